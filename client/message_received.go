package client

import (
	"math"
	"slices"

	"hushmarket.example/hush/client/internal/database"
)

// buildScopedKey returns the key of a transient mark on id that only ownerID's channel can observe.
func buildScopedKey(ownerID, id identifier) []byte { return tableReceived.buildKey(ownerID[:], id[:]) }

func (t *messageTable) isReceived(id identifier) bool {
	return t.db.HasKey(tableReceived.buildKey(id[:])) || t.db.HasKey(tableMessageKeys.buildKey(id[:]))
}

// receivedMark is a database.Transient with another value. ContactID is the direct conversation whose envelope or text has the ID, or zero.
type receivedMark struct {
	Round     uint64
	ContactID identifier `cbor:",omitzero"`
}

func (t *messageTable) markReceived(id identifier) {
	database.PutTransient(&t.db, tableReceived.buildKey(id[:]), t.clock.getCurrentRound(), true)
}

// markReceivedFrom is markReceived for an ID of round from ownerID's channel. A contact can copy another conversation's
// envelope, or choose the ID of a returned text, so its mark counts only in its own conversation.
func (t *messageTable) markReceivedFrom(ownerID, id identifier, round uint64) {
	mark := receivedMark{Round: max(round, t.clock.getCurrentRound())}
	if conversation := t.conversations.byID[ownerID]; conversation != nil && conversation.Contact != nil {
		mark.ContactID = ownerID
	}
	t.db.PutValue(tableReceived.buildKey(id[:]), mark)
}

// buildTombstoneKey hashes conversationID, so that the key does not reveal an erased conversation.
func buildTombstoneKey(conversationID, messageID identifier) []byte {
	return buildScopedKey(deriveIdentifier(slices.Concat([]byte("deleted text\x00"), conversationID[:], messageID[:])), identifier{})
}

// recordTombstone marks a deleted text as received, without expiry. An author who lacks the acknowledgement
// writes the same envelope again, after any length of time.
func (t *messageTable) recordTombstone(conversation *conversationRecord, id identifier) {
	if conversation.Group == nil || hasMembership(conversation) {
		database.PutTransient(&t.db, buildTombstoneKey(conversation.ID, id), math.MaxUint64, true)
	}
}

// isDuplicate reports whether an envelope of ownerID's channel was received before.
//
// A contact chooses the ID of a recovered text, and could choose that of a post which this member has
// yet to read. So such a text gives way to another conversation's envelope, and gets a new ID.
func (t *messageTable) isDuplicate(ownerID identifier, envelope *receivedEnvelope) bool {
	if !t.isReceived(envelope.id) {
		return t.db.HasKey(buildTombstoneKey(ownerID, envelope.id))
	}
	switch message := t.findMessage(envelope.id); {
	case message == nil:
		var mark receivedMark
		t.db.LoadValue(tableReceived.buildKey(envelope.id[:]), &mark)
		return mark.ContactID.isZero() || mark.ContactID == ownerID || t.db.HasKey(buildTombstoneKey(ownerID, envelope.id))
	case message.ConversationID == ownerID && t.prefersCopy(message, envelope.head.Round):
		return false
	case message.ConversationID == ownerID:
		if held := (outboxEntry{ConversationID: ownerID, MessageID: message.ID}); message.State == MessageHeld && t.db.LoadValue(buildHeldKey(&held), &held) && !held.IsPartlyShown {
			if held.Route.Kind == routePost {
				return false // The group may have refused it. See applyGroupContent.
			}
			t.settleHeldMessage(message, envelope.head.Round)
		}
	case message.IsRecovered && t.conversations.byID[message.ConversationID].Contact != nil:
		u, moved := t.loadUpdate(message), *message
		moved.ID, moved.evidence = generateIdentifier(), t.loadEvidence(message)
		if t.deleteMessage(message); !moved.IsUnread {
			t.startTimer(&moved)
		}
		t.reinsertText(&moved, u)
		return false
	}
	return true
}
