package client

import (
	"encoding/binary"

	"hushmarket.example/hush/client/internal/store"
)

// tableTextOrder indexes a conversation's texts by author and sequence number, so a late text finds its successor at
// any distance. It is built when a text is first more than maxReorderDistance late, and maintained from then on.

func (m *messageRecord) buildOrderKey() []byte {
	return tableTextOrder.buildKey(m.ConversationID[:], m.Author[:], encodeUint64(m.Sequence), m.ID[:])
}

func (t *messageTable) ensureOrderIndex(conversation *conversationRecord) {
	if conversation.HasOrderIndex {
		return
	}
	positions := map[string]uint64{}
	for message := range t.scanTexts(conversation) {
		positions[string(message.buildOrderKey())] = message.Position
	}
	for key, position := range positions {
		t.db.Put([]byte(key), encodeUint64(position))
	}
	conversation.HasOrderIndex = true
	t.db.SaveRecord(conversation)
}

// findSuccessorPosition returns the position of the author's next text after late, or 0 if there is none that late may precede.
func (t *messageTable) findSuccessorPosition(conversation *conversationRecord, late *messageRecord) uint64 {
	if late.Sequence >= t.authors.loadAuthor(conversation.ID, late.Author).TextSequence {
		return 0
	}
	t.ensureOrderIndex(conversation)
	span := store.SelectPrefix(tableTextOrder.buildKey(conversation.ID[:], late.Author[:]))
	span.Start = tableTextOrder.buildKey(conversation.ID[:], late.Author[:], encodeUint64(late.Sequence+1))
	for _, value := range t.db.Scan(span) {
		if position := binary.BigEndian.Uint64(value); late.isAhead || position <= conversation.LastPosition {
			return position
		}
		break
	}
	return 0
}
