package client

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/history"
	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/base/textfold"
)

// historyReader reads and searches histories, and marks them as read.
type historyReader struct {
	*environment.Environment
	conversations *conversations.Table
	messages      *messages.Table
	presenter     *presenter
}

func (h *historyReader) listPage(conversationID string, page Page) ([]Message, error) {
	conversation, err := h.conversations.GetConversation(conversationID)
	if err != nil {
		return nil, err
	}
	span := store.SelectPrefix(schema.TableHistory.BuildKey(conversation.ID[:]))
	span.IsDescending = page.AfterID == ""
	if !span.IsDescending {
		boundary, err := h.messages.GetHistoryMessage(conversation.ID, page.AfterID)
		if err != nil {
			return nil, err
		}
		span.Start = append(boundary.BuildKey(), 0)
	}
	if page.BeforeID != "" {
		boundary, err := h.messages.GetHistoryMessage(conversation.ID, page.BeforeID)
		if err != nil {
			return nil, err
		}
		span.End = boundary.BuildKey()
	}
	messages, cache := []Message{}, history.Cache{}
	for stored := range database.ScanValues[schema.Message](&h.DB, span) {
		messages = append(messages, h.presenter.presentListedMessage(stored, cache))
		if len(messages) == page.Limit {
			break
		}
	}
	if span.IsDescending {
		slices.Reverse(messages)
	}
	return messages, nil
}

// listNames omits a name that its author has repeated next, because the repetition is reportable for longer.
func (h *historyReader) listNames(conversationID string) ([]Message, error) {
	conversation, err := h.conversations.GetConversation(conversationID)
	if err != nil {
		return nil, err
	}
	type seriesKey struct {
		author      [32]byte
		isGroupName bool
	}
	names, successors := []Message{}, map[seriesKey]franking.Content{}
	for _, name := range slices.Backward(database.ListValues[schema.Message](&h.DB, schema.TableNames.BuildKey(conversation.ID[:]))) {
		if name.IsCollapsed {
			continue
		}
		key := seriesKey{name.Author, name.Content.Kind == franking.KindGroupName}
		if successors[key] != name.Content || name.Content.Kind == franking.KindContactRequest {
			names = append(names, h.presenter.presentMessage(name))
		}
		successors[key] = name.Content
	}
	slices.Reverse(names)
	return append(names, presentAll(h.messages.ListRetainedReactions(conversation.ID), h.presenter.presentMessage)...), nil
}

func (h *historyReader) getQuotedMessage(reply Message) (Message, error) {
	stored, err := h.messages.GetHistoryMessage(schema.ParseID(reply.ConversationID), reply.ReplyTo)
	if err != nil {
		return Message{}, err
	}
	if !h.isQuoteTimely(reply, stored) {
		stored.Content.Text, stored.FileID, stored.Annotations.EditID = "", schema.ID{}, schema.ID{}
	}
	return h.presenter.presentMessage(stored), nil
}

// searchMessages is Client.SearchMessages. It takes the profile lock itself.
func (h *historyReader) searchMessages(conversationID, query string, limit int) ([]Message, error) {
	query = textfold.FoldPhrase(query)
	if query == "" {
		return nil, fmt.Errorf("%w: the search query is empty", ErrInvalidArgument)
	}
	prefix := schema.TableHistory.BuildKey()
	if conversationID != "" {
		conversation, err := database.Evaluate(&h.DB, func() (*schema.Conversation, error) {
			return h.conversations.GetConversation(conversationID)
		})
		if err != nil {
			return nil, err
		}
		prefix = schema.TableHistory.BuildKey(conversation.ID[:])
	}
	// Each batch is a transaction of its own, so that a long search does not delay a round.
	const batchSize = 2000
	matches, span := []Message{}, store.SelectPrefix(prefix)
	for scannedCount := batchSize; scannedCount == batchSize; {
		scannedCount = 0
		if err := h.DB.Run(func() error {
			for stored := range database.ScanValues[schema.Message](&h.DB, span) {
				shown := h.messages.FindShownVersion(stored)
				if shown != nil && !h.conversations.ByID[stored.ConversationID].IsListed() { // A request shows no edit.
					shown = stored
				}
				if shown != nil && (strings.Contains(textfold.FoldPhrase(shown.Content.Text), query) ||
					strings.Contains(textfold.FoldPhrase(stored.Content.Attachment.Name), query)) {
					matches = append(matches, h.presenter.presentMessage(stored))
				}
				scannedCount++
				if scannedCount == batchSize {
					span.Start = append(stored.BuildKey(), 0)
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

func (h *historyReader) findFirstUnread(conversationID string) (Message, error) {
	if unread := h.messages.ListReferencedMessages(messages.SelectUnread(schema.ParseID(conversationID)), 1); len(unread) > 0 {
		return h.presenter.presentMessage(unread[0]), nil
	}
	return Message{}, fmt.Errorf("unread message %w in conversation %.40q", ErrNotFound, conversationID)
}

func (h *historyReader) listHistoryEvents(conversationID string, page Page) ([]HistoryEvent, error) {
	conversation, err := h.conversations.GetConversation(conversationID)
	if err != nil {
		return nil, err
	}
	span := store.SelectPrefix(schema.TableHistoryEvents.BuildKey(conversation.ID[:]))
	span.IsDescending = true
	for bound, messageID := range map[*[]byte]string{&span.Start: page.AfterID, &span.End: page.BeforeID} {
		if messageID == "" {
			continue
		}
		boundary, err := h.messages.GetHistoryMessage(conversation.ID, messageID)
		if err != nil {
			return nil, err
		}
		*bound = append(schema.BuildEventKey(conversation.ID, projection.GetLastPosition(boundary.Position, boundary.GetPosition().Sequence)), 0)
	}
	var records []*schema.HistoryEvent
	for stored := range database.ScanValues[schema.HistoryEvent](&h.DB, span) {
		records = append(records, stored)
		if len(records) == page.Limit {
			break
		}
	}
	events := []HistoryEvent{}
	for _, stored := range slices.Backward(records) {
		events = append(events, HistoryEvent{
			Kind: stored.Kind, BeforeID: h.findNextText(conversation, stored).String(), Time: time.UnixMilli(stored.TimeMs),
			Actor:   h.presenter.presentParticipant(conversation, stored.Actor),
			Subject: h.presenter.presentParticipant(conversation, stored.Subject), Text: stored.Text, Change: (*GroupChange)(stored.Change),
			MessageID: stored.MessageID.String(), TimerSeconds: stored.TimerSeconds,
		})
	}
	return events, nil
}

// findNextText returns the ID of the first text after event, or the zero identifier.
func (h *historyReader) findNextText(conversation *schema.Conversation, event *schema.HistoryEvent) schema.ID {
	span := store.SelectPrefix(schema.TableHistory.BuildKey(conversation.ID[:]))
	span.Start = schema.TableHistory.BuildKey(conversation.ID[:], schema.EncodeUint64(event.Position), schema.EncodeUint64(event.Sequence))
	for message := range database.ScanValues[schema.Message](&h.DB, span) {
		return message.ID
	}
	return schema.ID{}
}

// isQuoteTimely reports whether reply may show the text of quoted. Otherwise a reply would present
// another member's text anew, with little or none of its reporting window left.
func (h *historyReader) isQuoteTimely(reply Message, quoted *schema.Message) bool {
	return reply.Direction == Outgoing || quoted.Author == h.Profile.MemberKey || quoted.Round >= h.Clock.GetFirstTimelyRound(reply.Round)
}
