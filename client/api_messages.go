package client

import (
	"context"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/schema"
)

// Send queues text for a contact or a group. The message is durable when Send returns.
func (c *Client) Send(conversationID, text string) (Message, error) {
	return c.SendReply(conversationID, text, "")
}

// SendReply is Send with a reference to another message of the conversation. The quoted text is not sent.
func (c *Client) SendReply(conversationID, text, replyToID string) (Message, error) {
	return c.evaluateMessage(func() (*schema.Message, error) { return c.sender.SendReply(conversationID, text, replyToID) })
}

// RetryMessage replaces a failed or cancelled message with a new one that has the same text, and a new ID.
// It sends a held message as it is.
func (c *Client) RetryMessage(messageID string) (Message, error) {
	return c.evaluateMessage(func() (*schema.Message, error) { return c.sender.RetryMessage(messageID) })
}

// CancelMessage stops sending a text. The result is MessageCancelled, unless every fragment may
// already be stored. The mailbox's answer then decides between that and MessageDelivered: see [Client.WaitMessage].
// If no answer can prove that the recipient lacks the text, the result is MessageHeld.
func (c *Client) CancelMessage(messageID string) (Message, error) {
	return c.evaluateMessage(func() (*schema.Message, error) { return c.outbox.CancelMessage(messageID) })
}

// WaitMessage blocks until the state of a message is final.
func (c *Client) WaitMessage(ctx context.Context, messageID string) (Message, error) {
	if err := c.env.DB.WaitUntil(ctx, func() bool {
		message, err := c.messages.GetMessage(messageID)
		return err != nil || message.State.IsFinal()
	}); err != nil {
		return Message{}, err
	}
	return c.GetMessage(messageID)
}

// GetMessage returns a text, a name or a request.
func (c *Client) GetMessage(messageID string) (Message, error) {
	return c.evaluateMessage(func() (*schema.Message, error) { return c.messages.GetMessage(messageID) })
}

// ExpandMessage adds the text of a [HistoryCollapsed] event to its history, as an unread message, and removes the event.
func (c *Client) ExpandMessage(messageID string) (Message, error) {
	return c.evaluateMessage(func() (*schema.Message, error) { return c.messages.ExpandMessage(messageID) })
}

// GetQuotedMessage returns the message that reply quotes, if that is in the same history. Text is empty
// if an incoming reply quotes another member's text that is over a day older: show a link to it instead.
func (c *Client) GetQuotedMessage(reply Message) (Message, error) {
	return database.Evaluate(&c.env.DB, func() (Message, error) { return c.pages.getQuotedMessage(reply) })
}

// ListMessages returns a page of a conversation's history, oldest first. Each author's messages are
// in the order in which that author sent them, so a late message may be inserted before others.
// This member's post is last until it is stored, and then has the position that its readers give it.
func (c *Client) ListMessages(conversationID string, page Page) ([]Message, error) {
	return database.Evaluate(&c.env.DB, func() ([]Message, error) {
		messages, err := c.pages.listPage(conversationID, page)
		for _, message := range messages {
			delete(c.messages.UnlistedIDs, schema.ParseID(message.ID))
		}
		return messages, err
	})
}

// ListNames returns the display names, group names and requests that a conversation has received,
// oldest first. A name that its author has since changed is still here, and still reportable.
func (c *Client) ListNames(conversationID string) ([]Message, error) {
	return database.Evaluate(&c.env.DB, func() ([]Message, error) { return c.pages.listNames(conversationID) })
}

// ListHistoryEvents returns the events between the messages that page names, oldest first. Page.Limit keeps the newest.
func (c *Client) ListHistoryEvents(conversationID string, page Page) ([]HistoryEvent, error) {
	return database.Evaluate(&c.env.DB, func() ([]HistoryEvent, error) {
		return c.pages.listHistoryEvents(conversationID, page)
	})
}

// ListGaps returns the gaps in a conversation's history, in order of Start.
func (c *Client) ListGaps(conversationID string) ([]Gap, error) {
	return database.Evaluate(&c.env.DB, func() ([]Gap, error) { return c.views.listGaps(conversationID) })
}

// SearchMessages returns the texts that contain query, newest first, ignoring letter case and accents.
// It searches every conversation if conversationID is empty. A positive limit bounds the result.
func (c *Client) SearchMessages(conversationID, query string, limit int) ([]Message, error) {
	return c.pages.searchMessages(conversationID, query, limit)
}

// FindFirstUnread returns the oldest unread message of a conversation.
func (c *Client) FindFirstUnread(conversationID string) (Message, error) {
	return database.Evaluate(&c.env.DB, func() (Message, error) { return c.pages.findFirstUnread(conversationID) })
}

// MarkShownRead marks exactly the messages in shown as read, and starts the timers of those that disappear. Only the ID and the EditID
// of each are used. It skips one that has since been erased, and one whose text has since been edited, which stays unread.
//
// A backlog arrives newest first, so a message can be inserted among those that the member sees. Prefer this to [Client.MarkRead].
func (c *Client) MarkShownRead(conversationID string, shown []Message) error {
	return c.pages.markShownRead(conversationID, shown)
}

// MarkEarlierRead marks the messages before messageID as read, although the member may have skipped them. It starts no timer:
// a disappearing message stays unread. So does an unread edit, unless the conversation is muted.
func (c *Client) MarkEarlierRead(conversationID, messageID string) error {
	return c.pages.markEarlierRead(conversationID, messageID)
}

// MarkRead marks a history as read up to and including lastMessageID, or wholly if that is empty.
// It starts the timers of disappearing messages, so pass the last message that the member has seen.
// A disappearing message that has arrived out of order before lastMessageID stays unread until [Client.ListMessages] has returned it.
func (c *Client) MarkRead(conversationID, lastMessageID string) error {
	return c.pages.markVisibleRead(conversationID, "", lastMessageID)
}

// MarkVisibleRead is MarkRead, except that the messages before firstMessageID stay unread if they disappear or have an unread edit.
// A late message or an edit can be above those that the member sees, and a timer must not start unseen.
func (c *Client) MarkVisibleRead(conversationID, firstMessageID, lastMessageID string) error {
	return c.pages.markVisibleRead(conversationID, firstMessageID, lastMessageID)
}

// DeleteMessage erases a text and its evidence from this profile only. A restore does not bring it back, once the profile has been online.
func (c *Client) DeleteMessage(messageID string) error {
	return c.env.DB.Run(func() error { return c.accountsync.Applier.DeleteText(messageID) })
}

func (c *Client) evaluateMessage(change func() (*schema.Message, error)) (Message, error) {
	return evaluateView(c, c.presenter.presentMessage, change)
}
