package client

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/base/textfold"
)

// ListMessages returns a page of a conversation's history, oldest first. Each author's messages are
// in the order in which that author sent them, so a late message may be inserted before others.
func (c *Client) ListMessages(conversationID string, page Page) ([]Message, error) {
	return c.listPage(tableHistory, conversationID, page)
}

// ListNames returns the display names, group names and requests that a conversation has received,
// oldest first. A name that its author has since changed is still here, and still reportable.
func (c *Client) ListNames(conversationID string) ([]Message, error) {
	return c.listPage(tableNames, conversationID, Page{})
}

func (c *Client) listPage(list table, conversationID string, page Page) ([]Message, error) {
	return evaluateTransaction(c, func() ([]Message, error) {
		conversation, err := c.getConversation(conversationID)
		if err != nil {
			return nil, err
		}
		span := store.SelectPrefix(list.buildKey(conversation.ID[:]))
		if span.IsDescending = page.AfterID == ""; !span.IsDescending {
			boundary, err := c.getHistoryMessage(conversation.ID, page.AfterID)
			if err != nil {
				return nil, err
			}
			span.Start = append(boundary.buildKey(), 0)
		}
		if page.BeforeID != "" {
			boundary, err := c.getHistoryMessage(conversation.ID, page.BeforeID)
			if err != nil {
				return nil, err
			}
			span.End = boundary.buildKey()
		}
		messages := []Message{}
		for stored := range scanValues[messageRecord](c, span) {
			if messages = append(messages, c.presentMessage(stored)); len(messages) == page.Limit {
				break
			}
		}
		if span.IsDescending {
			slices.Reverse(messages)
		}
		return messages, nil
	})
}

// GetMessage returns a text, a name or a request.
func (c *Client) GetMessage(messageID string) (Message, error) {
	return evaluateTransaction(c, func() (Message, error) {
		stored, err := c.getMessage(messageID)
		if err != nil {
			return Message{}, err
		}
		return c.presentMessage(stored), nil
	})
}

// GetQuotedMessage returns the message that reply quotes, if that is in the same history. Text is empty
// if an incoming reply quotes another member's text that is over a day older: show a link to it instead.
func (c *Client) GetQuotedMessage(reply Message) (Message, error) {
	return evaluateTransaction(c, func() (Message, error) {
		stored, err := c.getHistoryMessage(parseIdentifier(reply.ConversationID), reply.ReplyTo)
		if err != nil {
			return Message{}, err
		}
		if !c.isQuoteTimely(reply, stored) {
			stored.Content.Text = ""
		}
		return c.presentMessage(stored), nil
	})
}

// SearchMessages returns the texts that contain query, newest first, ignoring letter case and accents.
// It searches every conversation if conversationID is empty. A positive limit bounds the result.
func (c *Client) SearchMessages(conversationID, query string, limit int) ([]Message, error) {
	if query = textfold.Fold(strings.TrimSpace(query)); query == "" {
		return nil, fmt.Errorf("%w: the search query is empty", ErrInvalidArgument)
	}
	prefix := tableHistory.buildKey()
	if conversationID != "" {
		conversation, err := evaluateTransaction(c, func() (*conversationRecord, error) { return c.getConversation(conversationID) })
		if err != nil {
			return nil, err
		}
		prefix = tableHistory.buildKey(conversation.ID[:])
	}
	// Each batch is a transaction of its own, so that a long search does not delay a round.
	const batchSize = 2000
	matches, span := []Message{}, store.SelectPrefix(prefix)
	for scannedCount := batchSize; scannedCount == batchSize; {
		scannedCount = 0
		if err := c.runTransaction(func() error {
			for stored := range scanValues[messageRecord](c, span) {
				if strings.Contains(textfold.Fold(stored.Content.Text), query) {
					matches = append(matches, c.presentMessage(stored))
				}
				if scannedCount++; scannedCount == batchSize {
					span.Start = append(stored.buildKey(), 0)
					break
				}
			}
			return nil
		}); err != nil {
			return nil, err
		}
	}
	slices.Reverse(matches)
	slices.SortStableFunc(matches, func(a, b Message) int { return b.Time.Compare(a.Time) })
	return matches[:min(cmp.Or(max(limit, 0), len(matches)), len(matches))], nil
}

// FindFirstUnread returns the oldest unread message of a conversation.
func (c *Client) FindFirstUnread(conversationID string) (Message, error) {
	return evaluateTransaction(c, func() (Message, error) {
		id := parseIdentifier(conversationID)
		if unread := c.listReferencedMessages(store.SelectPrefix(tableUnread.buildKey(tableHistory.buildKey(id[:]))), 1); len(unread) > 0 {
			return c.presentMessage(unread[0]), nil
		}
		return Message{}, fmt.Errorf("unread message %w in conversation %.40q", ErrNotFound, conversationID)
	})
}

// MarkRead marks a history as read up to and including lastMessageID, or wholly if that is empty.
// It starts the timers of disappearing messages, so pass the last message that the member has seen.
func (c *Client) MarkRead(conversationID, lastMessageID string) error {
	var span store.Span
	err := c.updateConversation(conversationID, func(conversation *conversationRecord) error {
		if span = store.SelectPrefix(tableUnread.buildKey(tableHistory.buildKey(conversation.ID[:]))); lastMessageID == "" {
			return nil
		}
		last, err := c.getHistoryMessage(conversation.ID, lastMessageID)
		if err == nil {
			span.End = tableUnread.buildKey(last.buildKey(), []byte{0})
		}
		return err
	})
	// Each batch is a transaction of its own: a missed round would show the entry that much was unread.
	const batchSize = 500
	for markedCount := batchSize; err == nil && markedCount == batchSize; {
		err = c.runTransaction(func() error {
			messages := c.listReferencedMessages(span, batchSize)
			for _, message := range messages {
				c.markMessageRead(message)
			}
			markedCount = len(messages)
			return nil
		})
	}
	return err
}

func (c *Client) markMessageRead(message *messageRecord) {
	c.clearUnread(message)
	c.startTimer(message)
	c.putMessage(message)
}

// DeleteMessage erases a text and its evidence from this profile only.
func (c *Client) DeleteMessage(messageID string) error {
	return c.runTransaction(func() error {
		message, err := c.getMessage(messageID)
		if err != nil {
			return err
		}
		if !message.State.IsFinal() || message.Content.Kind != franking.KindText {
			return fmt.Errorf("%w: only a delivered, failed or cancelled text can be deleted", ErrNotAllowed)
		}
		c.deleteMessage(message)
		return nil
	})
}
