package schema

import (
	"time"

	"hushmarket.example/hush/client/internal/history"
	"hushmarket.example/hush/client/internal/projection"
)

type HistoryEvent struct {
	Kind HistoryEventKind
	// Position, Sequence and ID are the event's projection.Position. It precedes a text with the same round and Sequence.
	Position, Sequence uint64
	ID                 ID
	TimeMs             int64
	Actor, Subject     Participant  `cbor:",omitzero"`
	Text               string       `cbor:",omitzero"`
	MessageID          ID           `cbor:",omitzero"`
	TimerSeconds       uint32       `cbor:",omitzero"`
	Change             *GroupChange `cbor:",omitzero"`
}

// GroupChange is a GroupChange.
type GroupChange struct {
	Kind      GroupChangeKind  `cbor:"kind"`
	Member    string           `cbor:"member,omitempty"`
	MessageID string           `cbor:"message_id,omitempty"`
	LinkID    string           `cbor:"link_id,omitempty"`
	IsEnabled bool             `cbor:"is_enabled,omitempty"`
	State     GroupChangeState `cbor:"state"`
	Cause     FailureCause     `cbor:"cause,omitempty"`
	Time      time.Time        `cbor:"time,omitzero"`
}

func (e *HistoryEvent) GetPosition() projection.Position {
	return projection.Position{Round: e.Position, Sequence: e.Sequence, ID: e.ID}
}

func BuildEventKey(conversationID ID, position projection.Position) []byte {
	return TableHistoryEvents.BuildKey(conversationID[:], history.EncodePosition(position))
}

type Gap struct {
	Kind                  GapKind
	FirstRound, LastRound uint64
}
