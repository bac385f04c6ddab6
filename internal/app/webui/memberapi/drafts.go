package memberapi

import (
	"hushmarket.example/hush/client"
)

// completedSend identifies a tab's newest stored send. A tab repeats a send until it has the
// result, and only then starts the next.
type completedSend struct {
	number    uint64
	messageID string
}

type draftView struct {
	Text    string          `json:"text"`
	ReplyTo *client.Message `json:"replyTo,omitempty"`
}

func saveDraft(c call) (any, error) {
	defer c.page.draftSignal.Broadcast()
	return nil, c.SaveDraft(client.Draft{ConversationID: c.ConversationID, Text: c.Text, ReplyToID: c.ReplyTo}, c.PreviousText)
}

func listDrafts(c call) (any, error) {
	drafts, err := c.ListDrafts()
	views := map[string]draftView{}
	for _, draft := range drafts {
		view := draftView{Text: draft.Text}
		if quoted, err := c.GetMessage(draft.ReplyToID); err == nil {
			view.ReplyTo = &quoted
		}
		views[draft.ConversationID] = view
	}
	return views, err
}

// sendMessage returns the message's ID.
func sendMessage(c call) (any, error) {
	c.page.sendMutex.Lock()
	defer c.page.sendMutex.Unlock()
	if last := c.page.lastSends[c.TabID]; c.SendNumber != 0 && c.SendNumber <= last.number {
		return last.messageID, nil
	}
	message, err := c.SendDraft(client.Draft{ConversationID: c.ConversationID, Text: c.Text, ReplyToID: c.ReplyTo}, c.PreviousText)
	if err == nil {
		c.page.lastSends[c.TabID] = completedSend{c.SendNumber, message.ID}
		c.page.draftSignal.Broadcast()
	}
	return message.ID, err
}
