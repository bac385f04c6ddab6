package client

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/history"
	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// messageRecord is the row of a text, a name or a request: a cache of its update for paging and search, and its local state.
type messageRecord struct {
	ID             identifier
	ConversationID identifier
	// Position is the Round of the projection.Position. The log changes it, so a writer first calls refreshPosition.
	Position, Sequence uint64
	Author             [32]byte
	// OrderSequence replaces Sequence in the position of a migrated text for which no lower round remained.
	OrderSequence uint64 `cbor:",omitzero"`
	// AuthorName is set only on a text that an earlier release stored.
	AuthorName string `cbor:",omitzero"`
	Content    franking.Content
	State      MessageState
	ReplyTo    identifier `cbor:",omitzero"`
	TimeMs     int64
	Round      uint64
	Tag        []byte
	// OriginalRound is that of an incoming update.
	OriginalRound uint64 `cbor:",omitzero"`
	// Seed is kept for this member's direct texts, so that they can be sent again with the same tag. It is
	// kept for a contact's paired text too, whose evidence lacks the secret.
	Seed     []byte `cbor:",omitempty"`
	IsPaired bool   `cbor:",omitzero"`
	// IsDated is Payload.IsDated.
	IsDated bool `cbor:",omitzero"`
	// FragmentRounds holds, for this member's direct text, the rounds of the fragments that were stored outside the period of Round.
	FragmentRounds []uint64 `cbor:",omitempty"`
	// IsLate is Message.IsLate.
	IsLate bool `cbor:",omitzero"`
	// IsRecovered is set on a text that a contact sent again or returned, and on a post of another copy of the profile.
	IsRecovered  bool   `cbor:",omitzero"`
	IsUnread     bool   `cbor:",omitzero"`
	IsCancelling bool   `cbor:",omitzero"`
	TimerSeconds uint32 `cbor:",omitzero"`
	ExpiryMs     int64  `cbor:",omitzero"`
	// IsUnsentInBackup is set on this member's disappearing text if a backup has it unsent. See recordSentMark.
	IsUnsentInBackup bool `cbor:",omitzero"`
	// IsCollapsed is set on a text that is projection.Collapsed, until the member expands it.
	IsCollapsed bool `cbor:",omitzero"`

	// evidence and announcementRound are set on a new incoming message. completionRound is also set at a delivery.
	evidence                           []byte
	announcementRound, completionRound uint64
	// unknownContent and extension replace Content in a new message of a kind that this release does not define.
	unknownContent, extension []byte
	// pairedName is the valid name that a new incoming text carries, or nil.
	pairedName *messageRecord
	// senderTimerSeconds is set on a new incoming text that carries a timer.
	senderTimerSeconds *uint32
}

func (m *messageRecord) getPosition() projection.Position {
	return projection.Position{Round: m.Position, Sequence: cmp.Or(m.OrderSequence, m.Sequence), ID: m.ID}
}

func (m *messageRecord) buildKey() []byte {
	list := tableNames
	if m.isInHistory() {
		list = tableHistory
	}
	return list.buildKey(m.ConversationID[:], history.EncodePosition(m.getPosition()))
}

// buildPayload returns the text m with a new seed, and without its timer.
func (m *messageRecord) buildPayload() *hushpb.Payload {
	payload := newContentPayload(m.Content)
	payload.Sequence, payload.IsPaired, payload.IsDated = m.Sequence, m.IsPaired, m.IsDated
	if !m.ReplyTo.isZero() {
		payload.ReplyTo = m.ReplyTo[:]
	}
	return payload
}

// markDelivered takes the round that stored the head of entry, which carries m.
func (m *messageRecord) markDelivered(entry *outboxEntry, round uint64) {
	tag := entry.Seed.ComputeTag(round, entry.Content)
	m.State, m.Round, m.Tag = MessageDelivered, round, tag[:]
}

func (m *messageRecord) isInHistory() bool {
	return m.Content.Kind == franking.KindText && !m.IsCollapsed
}

// messageTable stores texts, names and requests, in order and once each, with their evidence and their expiry.
type messageTable struct {
	*environment
	conversations *conversationTable
	authors       *authorTable
	timeline      *timeline

	// nextExpiryMs is at most the earliest expiry of a disappearing message.
	nextExpiryMs int64
}

// insertRow stores the row of an update, unless another transmission has.
func (t *messageTable) insertRow(conversation *conversationRecord, message *messageRecord, round uint64) {
	if message.ConversationID = conversation.ID; t.refreshPosition(message) {
		return
	}
	t.db.SaveRecord(conversation)
	if t.relocateRow(nil, message, round); message.evidence != nil {
		t.db.Put(tableEvidence.buildKey(message.ID[:]), message.evidence)
	}
}

// relocateRow stores message and its indexes at the position of round. previousKey is nil for a new row.
func (t *messageTable) relocateRow(previousKey []byte, message *messageRecord, round uint64) {
	if previousKey != nil {
		if t.db.Delete(previousKey); message.IsUnread {
			t.db.Delete(tableUnread.buildKey(previousKey))
		}
	}
	message.Position = round
	id, key := message.ID, message.buildKey()
	t.db.PutValue(key, message)
	if t.db.Put(tableMessageKeys.buildKey(id[:]), key); message.IsUnread {
		t.db.Put(tableUnread.buildKey(key), id[:])
	}
}

func (t *messageTable) moveRow(id identifier, round uint64) {
	if message := t.findMessage(id); message != nil {
		t.relocateRow(message.buildKey(), message, round)
	}
}

// refreshPosition reports whether message has a row, which may have moved since it was loaded.
func (t *messageTable) refreshPosition(message *messageRecord) bool {
	key := t.db.Get(tableMessageKeys.buildKey(message.ID[:]))
	if key != nil {
		message.Position = binary.BigEndian.Uint64(key[1+len(identifier{}):])
	}
	return key != nil
}

// putMessage stores a change of the local state of message.
func (t *messageTable) putMessage(message *messageRecord) {
	if message.Author == t.profile.MemberKey && message.State != MessageSaved && message.State != MessageRetrying {
		t.syncOwnText(message)
	}
	if t.refreshPosition(message) {
		t.db.PutValue(message.buildKey(), message)
	}
}

// saveState is putMessage for a change that the subscribers are told of.
func (t *messageTable) saveState(message *messageRecord) {
	t.putMessage(message)
	t.emitMessage(EventMessageState, message)
}

func (t *messageTable) findMessage(id identifier) *messageRecord {
	message := new(messageRecord)
	if key := t.db.Get(tableMessageKeys.buildKey(id[:])); key == nil || !t.db.LoadValue(key, message) {
		return nil
	}
	return message
}

// getMessage also accepts a former ID of a resealed text.
func (t *messageTable) getMessage(messageID string) (*messageRecord, error) {
	for id := new(parseIdentifier(messageID)); id != nil; id = database.FindTransient[identifier](&t.db, tableResealedIDs.buildKey(id[:])) {
		if message := t.findMessage(*id); message != nil {
			return message, nil
		}
	}
	return nil, fmt.Errorf("message %.40q %w", messageID, ErrNotFound)
}

func (t *messageTable) getHistoryMessage(conversationID identifier, messageID string) (*messageRecord, error) {
	message, err := t.getMessage(messageID)
	if err == nil && (message.ConversationID != conversationID || !message.isInHistory()) {
		return nil, fmt.Errorf("message %.40q %w in this conversation", messageID, ErrNotFound)
	}
	return message, err
}

// scanTexts yields a conversation's history, oldest first. The caller must not write meanwhile.
func (t *messageTable) scanTexts(conversation *conversationRecord) iter.Seq[*messageRecord] {
	return database.ScanValues[messageRecord](&t.db, store.SelectPrefix(tableHistory.buildKey(conversation.ID[:])))
}

// maxReorderDistance is how many texts a scan for a round reads beyond the first earlier one. Rounds only roughly order a history.
const maxReorderDistance = 256

// scanTextsBackward is scanTexts, newest first.
func (t *messageTable) scanTextsBackward(conversation *conversationRecord) iter.Seq[*messageRecord] {
	span := store.SelectPrefix(tableHistory.buildKey(conversation.ID[:]))
	span.IsDescending = true
	return database.ScanValues[messageRecord](&t.db, span)
}

// loadEvidence returns the encoded report of an incoming message, which the caller must not modify.
func (t *messageTable) loadEvidence(message *messageRecord) []byte {
	return t.db.Get(tableEvidence.buildKey(message.ID[:]))
}

// listReferencedMessages returns the first limit messages whose IDs are the values in span.
func (t *messageTable) listReferencedMessages(span store.Span, limit int) (messages []*messageRecord) {
	for _, id := range t.db.Scan(span) {
		if message := t.findMessage(identifier(id)); message != nil {
			messages = append(messages, message)
		}
		if len(messages) == limit {
			break
		}
	}
	return messages
}

func (t *messageTable) clearUnread(message *messageRecord) {
	conversation := t.conversations.byID[message.ConversationID]
	if t.refreshPosition(message) && message.IsUnread {
		message.IsUnread = false
		conversation.UnreadCount--
		t.db.Delete(tableUnread.buildKey(message.buildKey()))
		t.db.SaveRecord(conversation)
	}
	t.conversations.emitConversation(conversation)
}

// markUnread undoes clearUnread.
func (t *messageTable) markUnread(message *messageRecord) {
	conversation := t.conversations.byID[message.ConversationID]
	message.IsUnread = true
	conversation.UnreadCount++
	t.db.SaveRecord(conversation)
	t.refreshPosition(message)
	t.relocateRow(nil, message, message.Position)
}

// deleteMessage erases a row and its evidence, and the update of a text.
func (t *messageTable) deleteMessage(message *messageRecord) {
	t.clearUnread(message)
	t.removeFailure(message)
	t.takeHeldEntry(message)
	t.db.Delete(message.buildKey())
	t.db.Delete(message.buildExpiryKey())
	t.db.Delete(tableMessageKeys.buildKey(message.ID[:]))
	t.db.Delete(tableEvidence.buildKey(message.ID[:]))
	if message.Author == t.profile.MemberKey {
		t.db.Delete(buildSentEnvelopeKey(message.ConversationID, message.ID))
		t.recordSentMark(message, message.Sequence)
		if message.Seed != nil { // The contact would return it after a restore.
			t.markReceivedFrom(message.ConversationID, message.ID, message.Round)
		}
	}
	if t.eraseUpdate(message); message.IsCollapsed {
		t.db.Delete(buildEventKey(message.ConversationID, message.getPosition()))
	}
}

// selectUnread returns the span of the references to a conversation's unread texts.
func selectUnread(conversationID identifier) store.Span {
	return store.SelectPrefix(tableUnread.buildKey(tableHistory.buildKey(conversationID[:])))
}

// markSpanRead marks the first limit texts of span, a part of selectUnread, as read, except the disappearing ones
// whose keys precede firstTimedKey. It removes those limit texts from span, and returns their number.
func (t *messageTable) markSpanRead(span *store.Span, firstTimedKey []byte, limit int) int {
	messages := t.listReferencedMessages(*span, limit)
	for _, message := range messages {
		key := message.buildKey()
		if span.Start = tableUnread.buildKey(key, []byte{0}); message.TimerSeconds != 0 && bytes.Compare(key, firstTimedKey) < 0 {
			continue
		}
		earlier := store.Span{Start: selectUnread(message.ConversationID).Start, End: tableUnread.buildKey(key)}
		// A mark covers the earlier texts too, and a restore would drop one that has stayed unread.
		if firstTimedKey == nil || len(t.listReferencedMessages(earlier, 1)) == 0 {
			t.recordReadMark(message)
		}
		t.clearUnread(message)
		t.startTimer(message)
		t.putMessage(message)
	}
	return len(messages)
}

func (t *messageTable) addFailure(message *messageRecord) {
	conversation := t.conversations.byID[message.ConversationID]
	conversation.FailedIDs = appendBounded(conversation.FailedIDs, message.ID, MaxOutboxSize)
	t.conversations.saveConversation(conversation)
}

func (t *messageTable) removeFailure(message *messageRecord) {
	conversation := t.conversations.byID[message.ConversationID]
	if index := slices.Index(conversation.FailedIDs, message.ID); index >= 0 {
		conversation.FailedIDs = slices.Delete(conversation.FailedIDs, index, index+1)
		t.db.SaveRecord(conversation)
	}
}

func buildHeldKey(entry *outboxEntry) []byte {
	if entry.MessageID.isZero() {
		return tableHeld.buildKey(entry.ConversationID[:], []byte{0}, encodeUint64(entry.Number))
	}
	return tableHeld.buildKey(entry.ConversationID[:], entry.MessageID[:])
}

// listHeldEntries returns the held entries of one conversation, or of all if conversationID is nil.
func (t *messageTable) listHeldEntries(conversationID []byte) []*outboxEntry {
	return database.ListValues[outboxEntry](&t.db, tableHeld.buildKey(conversationID))
}

// countHeldTexts returns the number of a conversation's texts in MessageHeld.
func (t *messageTable) countHeldTexts(conversationID identifier) (count int) {
	prefix := tableHeld.buildKey(conversationID[:])
	for key := range t.db.Scan(store.SelectPrefix(prefix)) {
		if len(key) == len(prefix)+len(identifier{}) {
			count++
		}
	}
	return count
}

// takeHeldEntry removes and returns the entry of message, or returns nil unless message is held.
func (t *messageTable) takeHeldEntry(message *messageRecord) *outboxEntry {
	key, entry := tableHeld.buildKey(message.ConversationID[:], message.ID[:]), new(outboxEntry)
	if message.State != MessageHeld || !t.db.LoadValue(key, entry) {
		return nil
	}
	t.db.Delete(key)
	return entry
}

// settleHeldMessage follows evidence that the lost profile stored message in round.
func (t *messageTable) settleHeldMessage(message *messageRecord, round uint64) {
	if entry := t.takeHeldEntry(message); entry != nil {
		message.markDelivered(entry, round)
		t.startTimer(message)
		t.saveState(message)
	}
}

// listUnacceptedMessages returns what the conversation holds from members who are not, or not yet, part of it.
func (t *messageTable) listUnacceptedMessages(conversation *conversationRecord) []*messageRecord {
	g, id := conversation.Group, conversation.ID[:]
	if g == nil && conversation.isListed() {
		return nil
	}
	messages := database.ListValues[messageRecord](&t.db, tableNames.buildKey(id))
	if g == nil {
		return append(messages, database.ListValues[messageRecord](&t.db, tableHistory.buildKey(id))...)
	}
	return slices.DeleteFunc(messages, func(message *messageRecord) bool {
		if isRequest := message.Content.Kind == franking.KindContactRequest; !isRequest || g.state == nil {
			return !isRequest
		}
		_, isInRoster := g.state.FindMember(message.Author)
		return isInRoster
	})
}

// emitMessage tells the subscribers of message, unless the member has deleted its group.
func (t *messageTable) emitMessage(kind EventKind, message *messageRecord) {
	if conversation := t.conversations.byID[message.ConversationID]; conversation == nil || !conversation.isDeletedGroup() {
		t.events.emitMessage(kind, message)
	}
}

// findReportDeadline returns the time until which an incoming message can be reported.
func (t *messageTable) findReportDeadline(message *messageRecord) time.Time {
	frankedMs := max(message.TimeMs, t.network.CloseTime(message.Round).UnixMilli()) // A renewed post keeps its time.
	return time.UnixMilli(frankedMs).Add(directory.MessageLifetime)
}
