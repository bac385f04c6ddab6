package client

import (
	"hushmarket.example/hush/client/internal/database"
)

// buildScopedKey returns the key of a transient mark on id that only ownerID's channel can observe.
func buildScopedKey(ownerID, id identifier) []byte { return tableReceived.buildKey(ownerID[:], id[:]) }

func (t *messageTable) isReceived(id identifier) bool {
	return t.db.HasKey(tableReceived.buildKey(id[:])) || t.db.HasKey(tableMessageKeys.buildKey(id[:]))
}

func (t *messageTable) markReceived(id identifier) {
	database.PutTransient(&t.db, tableReceived.buildKey(id[:]), t.clock.getCurrentRound(), true)
}

// isDuplicate reports whether an envelope of ownerID's channel was received before.
//
// A contact chooses the ID of a recovered text, and could choose that of a post which this member has
// yet to read. So such a text gives way to another conversation's envelope, and gets a new ID.
func (t *messageTable) isDuplicate(ownerID identifier, envelope *receivedEnvelope) bool {
	if !t.isReceived(envelope.id) {
		return false
	}
	switch message := t.findMessage(envelope.id); {
	case message == nil:
	case message.ConversationID == ownerID:
		t.settleHeldMessage(message, envelope.head.Round)
	case message.IsRecovered && t.conversations.byID[message.ConversationID].Contact != nil:
		conversation, moved := t.conversations.byID[message.ConversationID], *message
		moved.ID, moved.evidence = generateIdentifier(), t.loadEvidence(message)
		t.deleteMessage(message)
		if moved.IsUnread {
			conversation.UnreadCount++
		} else {
			t.startTimer(&moved)
		}
		t.insertMessage(conversation, &moved)
		return false
	}
	return true
}
