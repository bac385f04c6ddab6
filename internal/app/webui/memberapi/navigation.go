package memberapi

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"sync"

	"hushmarket.example/hush/client"
)

// pageState is what a reload of the page needs. It is only in this process's memory, because a
// browser writes a tab's storage and history to disk.
type pageState struct {
	routeSecret string
	mutex       sync.Mutex
	// drafts has at most one entry for each conversation, by ID.
	drafts map[string]draft
}

type draft struct{ text, replyToID string }

type draftView struct {
	Text    string          `json:"text"`
	ReplyTo *client.Message `json:"replyTo,omitempty"`
}

func newPageState() *pageState {
	return &pageState{routeSecret: rand.Text(), drafts: map[string]draft{}}
}

// deriveRouteKey returns the name of a conversation in the browser's history. The ID, which all
// members of the conversation share, would link their computers.
func (p *pageState) deriveRouteKey(conversationID string) string {
	mac := hmac.New(sha256.New, []byte(p.routeSecret))
	mac.Write([]byte(conversationID))
	return hex.EncodeToString(mac.Sum(nil)[:16])
}

func (p *pageState) setDraft(conversationID string, saved draft) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.drafts[conversationID] = saved; saved == (draft{}) {
		delete(p.drafts, conversationID)
	}
}

func saveDraft(c call) (any, error) {
	conversation, err := c.FindConversation(c.ConversationID)
	if err == nil {
		c.page.setDraft(conversation.ID, draft{c.Text, c.ReplyTo})
	}
	return nil, err
}

func listDrafts(c call) (any, error) {
	c.page.mutex.Lock()
	defer c.page.mutex.Unlock()
	views := map[string]draftView{}
	for conversationID, saved := range c.page.drafts {
		view := draftView{Text: saved.text}
		if quoted, err := c.GetMessage(saved.replyToID); err == nil {
			view.ReplyTo = &quoted
		}
		views[conversationID] = view
	}
	return views, nil
}

func deleteConversation(c call) (any, error) {
	err := c.DeleteConversation(c.ConversationID)
	if err == nil {
		c.page.setDraft(c.ConversationID, draft{})
	}
	return nil, err
}
