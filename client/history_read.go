package client

import (
	"bytes"
	"slices"

	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/store"
)

// The methods of this file take the profile lock themselves.

// markBatchSize bounds a transaction: a missed round would show the entry that much was unread.
const markBatchSize = 500

// markShownRead is Client.MarkShownRead.
func (h *historyReader) markShownRead(conversationID string, shown []Message) error {
	for isFirst := true; isFirst || len(shown) > 0; isFirst = false {
		batch := shown[:min(len(shown), markBatchSize)]
		shown = shown[len(batch):]
		if err := h.DB.Run(func() error {
			conversation, err := h.conversations.GetConversation(conversationID)
			if err == nil {
				h.messages.MarkTextsRead(h.listUnreadTexts(conversation, batch))
			}
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// listUnreadTexts returns the unread texts of conversation whose current versions are in shown, once each. The caller holds the lock.
func (h *historyReader) listUnreadTexts(conversation *schema.Conversation, shown []Message) (texts []*schema.Message) {
	for _, message := range shown {
		text, err := h.messages.GetHistoryMessage(conversation.ID, message.ID)
		if err == nil && text.IsUnread && h.presenter.presentMessage(text).EditID == message.EditID &&
			!slices.ContainsFunc(texts, func(other *schema.Message) bool { return other.ID == text.ID }) {
			texts = append(texts, text)
		}
	}
	return texts
}

// markEarlierRead is Client.MarkEarlierRead.
func (h *historyReader) markEarlierRead(conversationID, messageID string) error {
	var span store.Span
	var isMuted bool
	if err := h.DB.Run(func() error {
		conversation, err := h.conversations.GetConversation(conversationID)
		if err != nil {
			return err
		}
		end, err := h.messages.GetHistoryMessage(conversation.ID, messageID)
		if err == nil {
			span, isMuted = messages.SelectUnread(conversation.ID), h.conversations.IsMuted(conversation)
			span.End = schema.TableUnread.BuildKey(end.BuildKey())
		}
		return err
	}); err != nil {
		return err
	}
	return h.markSpanRead(span, func(text *schema.Message) bool {
		return text.TimerSeconds != 0 || text.HasUnreadEdit && !isMuted
	})
}

// markVisibleRead is Client.MarkVisibleRead. Either message ID may be empty.
func (h *historyReader) markVisibleRead(conversationID, firstMessageID, lastMessageID string) error {
	var span store.Span
	var firstVisibleKey []byte
	var lastID schema.ID
	if err := h.DB.Run(func() error {
		conversation, err := h.conversations.GetConversation(conversationID)
		if err != nil {
			return err
		}
		if firstMessageID != "" {
			first, err := h.messages.GetHistoryMessage(conversation.ID, firstMessageID)
			if err != nil {
				return err
			}
			firstVisibleKey = first.BuildKey()
			delete(h.messages.UnlistedIDs, first.ID)
		}
		span = messages.SelectUnread(conversation.ID)
		if lastMessageID == "" {
			return nil
		}
		last, err := h.messages.GetHistoryMessage(conversation.ID, lastMessageID)
		if err == nil {
			span.End, lastID = schema.TableUnread.BuildKey(last.BuildKey(), []byte{0}), last.ID
		}
		return err
	}); err != nil {
		return err
	}
	return h.markSpanRead(span, func(text *schema.Message) bool {
		return (text.TimerSeconds != 0 || text.HasUnreadEdit) && bytes.Compare(text.BuildKey(), firstVisibleKey) < 0 ||
			lastMessageID != "" && text.ID != lastID && h.messages.UnlistedIDs[text.ID]
	})
}

func (h *historyReader) markSpanRead(span store.Span, isSkipped func(*schema.Message) bool) (err error) {
	for textCount := markBatchSize; err == nil && textCount == markBatchSize; {
		err = h.DB.Run(func() error {
			textCount = h.messages.MarkSpanRead(&span, isSkipped, markBatchSize)
			return nil
		})
	}
	return err
}
