package client

import (
	"errors"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/schema"
)

// ErrDraftChanged means that [Client.SaveDraft] would replace text that its caller has not seen.
var ErrDraftChanged = errors.New("the stored draft has changed")

// Draft is the unsent text of a conversation. It is stored in the profile, and is not in a result of
// [Client.WriteBackup], from which it could return after it was sent.
type Draft struct {
	ConversationID string
	Text           string
	ReplyToID      string
}

// SaveDraft stores draft, or deletes it if it is empty. previousText is the stored text that the caller has edited.
func (c *Client) SaveDraft(draft Draft, previousText string) error {
	return c.env.DB.Run(func() error {
		key, storedText, err := c.findDraft(draft.ConversationID)
		switch {
		case err != nil:
			return err
		case storedText != "" && storedText != previousText && storedText != draft.Text:
			return ErrDraftChanged
		case draft.Text == "" && draft.ReplyToID == "":
			c.env.DB.Delete(key)
		default:
			c.env.DB.PutValue(key, &draft)
		}
		return nil
	})
}

// ListDrafts returns the stored drafts.
func (c *Client) ListDrafts() ([]Draft, error) {
	return database.Evaluate(&c.env.DB, func() (drafts []Draft, _ error) {
		for _, draft := range database.ListValues[Draft](&c.env.DB, schema.TableDrafts.BuildKey()) {
			drafts = append(drafts, *draft)
		}
		return drafts, nil
	})
}

// SendDraft is [Client.SendReply]. The same transaction deletes the stored draft if its text is
// previousText or the sent text, so a crash leaves either the message or the draft.
func (c *Client) SendDraft(draft Draft, previousText string) (Message, error) {
	return c.evaluateMessage(func() (*schema.Message, error) {
		key, storedText, err := c.findDraft(draft.ConversationID)
		if err != nil {
			return nil, err
		}
		message, err := c.sender.SendReply(draft.ConversationID, draft.Text, draft.ReplyToID)
		if err == nil && (storedText == previousText || storedText == draft.Text) {
			c.env.DB.Delete(key)
		}
		return message, err
	})
}

func (c *Client) findDraft(conversationID string) (key []byte, text string, _ error) {
	conversation, err := c.conversations.Table.GetConversation(conversationID)
	if err != nil {
		return nil, "", err
	}
	var stored Draft
	key = schema.TableDrafts.BuildKey(conversation.ID[:])
	c.env.DB.LoadValue(key, &stored)
	return key, stored.Text, nil
}
