package client

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/history"
	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/base/textfold"
)

// historyReader reads and searches histories, and marks them as read.
type historyReader struct {
	*environment
	conversations *conversationTable
	messages      *messageTable
	presenter     *presenter
}

func (h *historyReader) listPage(conversationID string, page Page) ([]Message, error) {
	conversation, err := h.conversations.getConversation(conversationID)
	if err != nil {
		return nil, err
	}
	span := store.SelectPrefix(tableHistory.buildKey(conversation.ID[:]))
	if span.IsDescending = page.AfterID == ""; !span.IsDescending {
		boundary, err := h.messages.getHistoryMessage(conversation.ID, page.AfterID)
		if err != nil {
			return nil, err
		}
		span.Start = append(boundary.buildKey(), 0)
	}
	if page.BeforeID != "" {
		boundary, err := h.messages.getHistoryMessage(conversation.ID, page.BeforeID)
		if err != nil {
			return nil, err
		}
		span.End = boundary.buildKey()
	}
	messages, cache := []Message{}, history.Cache{}
	for stored := range database.ScanValues[messageRecord](&h.db, span) {
		if messages = append(messages, h.presenter.presentListedMessage(stored, cache)); len(messages) == page.Limit {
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
	conversation, err := h.conversations.getConversation(conversationID)
	if err != nil {
		return nil, err
	}
	type seriesKey struct {
		author      [32]byte
		isGroupName bool
	}
	names, successors := []Message{}, map[seriesKey]franking.Content{}
	for _, name := range slices.Backward(database.ListValues[messageRecord](&h.db, tableNames.buildKey(conversation.ID[:]))) {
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
	return names, nil
}

func (h *historyReader) getQuotedMessage(reply Message) (Message, error) {
	stored, err := h.messages.getHistoryMessage(parseIdentifier(reply.ConversationID), reply.ReplyTo)
	if err != nil {
		return Message{}, err
	}
	if !h.isQuoteTimely(reply, stored) {
		stored.Content.Text = ""
	}
	return h.presenter.presentMessage(stored), nil
}

// searchMessages is Client.SearchMessages. It takes the profile lock itself.
func (h *historyReader) searchMessages(conversationID, query string, limit int) ([]Message, error) {
	if query = textfold.FoldPhrase(query); query == "" {
		return nil, fmt.Errorf("%w: the search query is empty", ErrInvalidArgument)
	}
	prefix := tableHistory.buildKey()
	if conversationID != "" {
		conversation, err := database.Evaluate(&h.db, func() (*conversationRecord, error) { return h.conversations.getConversation(conversationID) })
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
		if err := h.db.Run(func() error {
			for stored := range database.ScanValues[messageRecord](&h.db, span) {
				if strings.Contains(textfold.FoldPhrase(stored.Content.Text), query) {
					matches = append(matches, h.presenter.presentMessage(stored))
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

func (h *historyReader) findFirstUnread(conversationID string) (Message, error) {
	if unread := h.messages.listReferencedMessages(selectUnread(parseIdentifier(conversationID)), 1); len(unread) > 0 {
		return h.presenter.presentMessage(unread[0]), nil
	}
	return Message{}, fmt.Errorf("unread message %w in conversation %.40q", ErrNotFound, conversationID)
}

// markRead is Client.MarkVisibleRead. Either message ID may be empty. It takes the profile lock itself.
func (h *historyReader) markRead(conversationID, firstMessageID, lastMessageID string) error {
	var span store.Span
	var firstTimedKey []byte
	err := h.db.Run(func() error {
		conversation, err := h.conversations.getConversation(conversationID)
		if err != nil {
			return err
		}
		if firstMessageID != "" {
			first, err := h.messages.getHistoryMessage(conversation.ID, firstMessageID)
			if err != nil {
				return err
			}
			firstTimedKey = first.buildKey()
		}
		if span = selectUnread(conversation.ID); lastMessageID == "" {
			return nil
		}
		last, err := h.messages.getHistoryMessage(conversation.ID, lastMessageID)
		if err == nil {
			span.End = tableUnread.buildKey(last.buildKey(), []byte{0})
		}
		return err
	})
	// Each batch is a transaction of its own: a missed round would show the entry that much was unread.
	const batchSize = 500
	for markedCount := batchSize; err == nil && markedCount == batchSize; {
		err = h.db.Run(func() error {
			markedCount = h.messages.markSpanRead(&span, firstTimedKey, batchSize)
			return nil
		})
	}
	return err
}

func (h *historyReader) listHistoryEvents(conversationID string, page Page) ([]HistoryEvent, error) {
	conversation, err := h.conversations.getConversation(conversationID)
	if err != nil {
		return nil, err
	}
	span := store.SelectPrefix(tableHistoryEvents.buildKey(conversation.ID[:]))
	span.IsDescending = true
	for bound, messageID := range map[*[]byte]string{&span.Start: page.AfterID, &span.End: page.BeforeID} {
		if messageID == "" {
			continue
		}
		boundary, err := h.messages.getHistoryMessage(conversation.ID, messageID)
		if err != nil {
			return nil, err
		}
		*bound = append(buildEventKey(conversation.ID, projection.GetLastPosition(boundary.Position, boundary.getPosition().Sequence)), 0)
	}
	var records []*historyEventRecord
	for stored := range database.ScanValues[historyEventRecord](&h.db, span) {
		if records = append(records, stored); len(records) == page.Limit {
			break
		}
	}
	events := []HistoryEvent{}
	for _, stored := range slices.Backward(records) {
		events = append(events, HistoryEvent{
			Kind: stored.Kind, BeforeID: h.findNextText(conversation, stored).String(), Time: time.UnixMilli(stored.TimeMs),
			Actor: h.presenter.presentParticipant(conversation, stored.Actor), Subject: h.presenter.presentParticipant(conversation, stored.Subject), Text: stored.Text, Change: (*GroupChange)(stored.Change),
			MessageID: stored.MessageID.String(), TimerSeconds: stored.TimerSeconds,
		})
	}
	return events, nil
}

// findNextText returns the ID of the first text after event, or the zero identifier.
func (h *historyReader) findNextText(conversation *conversationRecord, event *historyEventRecord) identifier {
	span := store.SelectPrefix(tableHistory.buildKey(conversation.ID[:]))
	span.Start = tableHistory.buildKey(conversation.ID[:], encodeUint64(event.Position), encodeUint64(event.Sequence))
	for message := range database.ScanValues[messageRecord](&h.db, span) {
		return message.ID
	}
	return identifier{}
}

// isQuoteTimely reports whether reply may show the text of quoted. Otherwise a reply would present
// another member's text anew, with little or none of its reporting window left.
func (h *historyReader) isQuoteTimely(reply Message, quoted *messageRecord) bool {
	return reply.Direction == Outgoing || quoted.Author == h.profile.MemberKey || quoted.Round >= h.clock.getFirstTimelyRound(reply.Round)
}
