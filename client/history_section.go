package client

import (
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/store"
)

// backlogPositionCount is the number of positions that an aheadSection leaves for a backlog.
const backlogPositionCount = 1 << 32

// aheadSection is the end of a history: the texts that were shown ahead of a backlog, and whatever followed them.
// Its positions are far above conversationRecord.LastPosition, so the backlog is inserted before it, in order.
type aheadSection struct {
	// AheadPosition is the section's last position, or 0 without a section. AheadRound is that of its first text.
	AheadPosition, AheadRound uint64 `cbor:",omitzero"`
}

// takePosition returns a new position at the end of the history if isAhead, and otherwise before its aheadSection.
func (r *conversationRecord) takePosition(isAhead bool) uint64 {
	counter := &r.LastPosition
	if isAhead && r.AheadPosition != 0 {
		counter = &r.AheadPosition
	}
	*counter++
	return *counter
}

func (r *conversationRecord) mergeAheadSection() {
	r.LastPosition, r.aheadSection = max(r.LastPosition, r.AheadPosition), aheadSection{}
}

// selectSection sets message.isAhead if the text belongs in the aheadSection, which it starts or merges as needed.
func (t *messageTable) selectSection(conversation *conversationRecord, message *messageRecord) {
	switch {
	case conversation.AheadPosition == 0:
		if message.isAhead {
			conversation.aheadSection = aheadSection{conversation.LastPosition + backlogPositionCount, message.Round}
		}
	case message.isAhead || message.Round == 0:
		message.isAhead = true
	case message.Round >= conversation.AheadRound:
		conversation.mergeAheadSection()
	default: // A retry can store an author's earlier text after a later one.
		span := store.SelectPrefix(tableHistory.buildKey(conversation.ID[:]))
		span.Start = conversation.buildSectionBoundary()
		for other := range database.ScanValues[messageRecord](&t.db, span) {
			message.isAhead = message.isAhead || other.Author == message.Author && other.Sequence < message.Sequence
		}
	}
}

// buildSectionBoundary returns a key between the texts of the aheadSection and all others.
func (r *conversationRecord) buildSectionBoundary() []byte {
	return tableHistory.buildKey(r.ID[:], encodeUint64(r.LastPosition+1))
}
