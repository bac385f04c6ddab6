package client

import (
	"fmt"
	"iter"
	"slices"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/franking"
)

// messageRecord is a text, a name or a request.
type messageRecord struct {
	ID             identifier
	ConversationID identifier
	// A conversation's messages are ordered by Position, which follows arrival, and then by the
	// author's Sequence. A late message takes the Position of the first message that overtook it.
	Position, Sequence uint64
	Author             [32]byte
	// AuthorName is the author's display name in a text's round, if one was known when it arrived.
	AuthorName string `cbor:",omitzero"`
	Content    franking.Content
	State      MessageState
	ReplyTo    identifier `cbor:",omitzero"`
	TimeMs     int64
	Round      uint64
	Tag        []byte
	// Seed is kept for this member's direct texts, so that they can be sent again with the same tag. It is
	// kept for a contact's paired text too, whose evidence lacks the secret.
	Seed     []byte `cbor:",omitempty"`
	IsPaired bool   `cbor:",omitzero"`
	// IsDated is Payload.IsDated of this member's text.
	IsDated bool `cbor:",omitzero"`
	// FragmentRounds holds, for this member's direct text, the rounds of the fragments that were stored outside the period of Round.
	FragmentRounds []uint64 `cbor:",omitempty"`
	// IsRecovered is set on a text that a contact sent again or returned, and on a post of another copy of the profile.
	IsRecovered  bool   `cbor:",omitzero"`
	IsUnread     bool   `cbor:",omitzero"`
	IsCancelling bool   `cbor:",omitzero"`
	TimerSeconds uint32 `cbor:",omitzero"`
	ExpiryMs     int64  `cbor:",omitzero"`
	// CancelledTimerSeconds is the timer that an own text carries, while the contact is known to have ended it.
	CancelledTimerSeconds uint32 `cbor:",omitzero"`
	// IsTimerAssumed is set on a text of release 1, which carries no timer, while it has the agreed one.
	IsTimerAssumed bool `cbor:",omitzero"`
	// IsUnsentInBackup is set on this member's disappearing text if a backup has it unsent. See recordSentMark.
	IsUnsentInBackup bool `cbor:",omitzero"`
	// HasReplacement is set on this member's post of release 1 once a loss has made it queue a replacement.
	HasReplacement bool `cbor:",omitzero"`
	// IsProvisional is set on a post and its name from showNewPosts until confirmPost.
	IsProvisional bool `cbor:",omitzero"`

	// evidence and announcementRound are set on a new incoming message.
	evidence          []byte
	announcementRound uint64
	// isAhead is set on a new message that belongs in the aheadSection.
	isAhead bool
	// pairedName is the valid name that a new incoming text carries, or nil.
	pairedName *messageRecord
	// senderTimerSeconds is set on a new incoming text that carries a timer.
	senderTimerSeconds *uint32
}

func (m *messageRecord) buildKey() []byte {
	list := tableNames
	if m.Content.Kind == franking.KindText {
		list = tableHistory
	}
	return list.buildKey(m.ConversationID[:], encodeUint64(m.Position), encodeUint64(m.Sequence), m.ID[:])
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

func (t *messageTable) insertMessage(conversation *conversationRecord, message *messageRecord) {
	if message.ConversationID = conversation.ID; message.Position == 0 {
		message.Position = conversation.takePosition(message.isAhead)
	}
	t.db.SaveRecord(conversation)
	t.putMessage(message)
	id, key := message.ID, message.buildKey()
	t.db.Put(tableMessageKeys.buildKey(id[:]), key)
	if conversation.HasOrderIndex && message.Content.Kind == franking.KindText {
		t.db.Put(message.buildOrderKey(), encodeUint64(message.Position))
	}
	if message.evidence != nil {
		t.db.Put(tableEvidence.buildKey(id[:]), message.evidence)
	}
	if message.IsUnread {
		t.db.Put(tableUnread.buildKey(key), id[:])
	}
}

func (t *messageTable) putMessage(message *messageRecord) {
	t.db.PutValue(message.buildKey(), message)
}

func (t *messageTable) findMessage(id identifier) *messageRecord {
	message := new(messageRecord)
	if key := t.db.Get(tableMessageKeys.buildKey(id[:])); key == nil || !t.db.LoadValue(key, message) {
		return nil
	}
	return message
}

func (t *messageTable) getMessage(messageID string) (*messageRecord, error) {
	if message := t.findMessage(parseIdentifier(messageID)); message != nil {
		return message, nil
	}
	return nil, fmt.Errorf("message %.40q %w", messageID, ErrNotFound)
}

func (t *messageTable) getHistoryMessage(conversationID identifier, messageID string) (*messageRecord, error) {
	message, err := t.getMessage(messageID)
	if err == nil && (message.ConversationID != conversationID || message.Content.Kind != franking.KindText) {
		return nil, fmt.Errorf("message %.40q %w in this conversation", messageID, ErrNotFound)
	}
	return message, err
}

// scanTexts yields a conversation's history, oldest first. The caller must not write meanwhile.
func (t *messageTable) scanTexts(conversation *conversationRecord) iter.Seq[*messageRecord] {
	return database.ScanValues[messageRecord](&t.db, store.SelectPrefix(tableHistory.buildKey(conversation.ID[:])))
}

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
	if message.IsUnread {
		message.IsUnread = false
		conversation.UnreadCount--
		t.db.Delete(tableUnread.buildKey(message.buildKey()))
		t.db.SaveRecord(conversation)
	}
	t.conversations.emitConversation(conversation)
}

func (t *messageTable) deleteMessage(message *messageRecord) {
	t.clearUnread(message)
	t.removeFailure(message)
	t.takeHeldEntry(message)
	t.db.Delete(message.buildKey())
	t.db.Delete(message.buildExpiryKey())
	t.db.Delete(message.buildOrderKey())
	t.db.Delete(tableMessageKeys.buildKey(message.ID[:]))
	t.db.Delete(tableEvidence.buildKey(message.ID[:]))
	if message.Author == t.profile.MemberKey {
		t.db.Delete(buildSentEnvelopeKey(message.ConversationID, message.ID))
		t.recordSentMark(message, message.Sequence)
		if message.Seed != nil { // The contact would return it after a restore.
			t.markReceivedFrom(message.ConversationID, message.ID, message.Round)
		}
	} else if message.Content.Kind == franking.KindText {
		t.recordTombstone(message)
	}
}

// selectUnread returns the span of the references to a conversation's unread texts.
func selectUnread(conversationID identifier) store.Span {
	return store.SelectPrefix(tableUnread.buildKey(tableHistory.buildKey(conversationID[:])))
}

// markSpanRead marks the first limit texts of span, a part of selectUnread, as read. It returns their number.
func (t *messageTable) markSpanRead(span store.Span, limit int) int {
	messages := t.listReferencedMessages(span, limit)
	for _, message := range messages {
		t.clearUnread(message)
		t.startTimer(message)
		t.recordReadMark(message)
		t.putMessage(message)
	}
	return len(messages)
}

func (t *messageTable) addFailure(message *messageRecord) {
	conversation := t.conversations.byID[message.ConversationID]
	conversation.FailedIDs = append(conversation.FailedIDs[max(len(conversation.FailedIDs)+1-MaxOutboxSize, 0):], message.ID)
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
		tag := entry.Seed.ComputeTag(round, entry.Content)
		message.State, message.Round, message.Tag = MessageDelivered, round, tag[:]
		t.startTimer(message)
		t.putMessage(message)
		t.emitMessage(EventMessageState, message)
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
