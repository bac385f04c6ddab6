package schema

import (
	"slices"

	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/update"
)

// timerHistory lets two contacts reach the same answer for each text, whoever is offline or changes the timer meanwhile:
// a text disappears if it carries a timer to which its recipient agreed in the round that stored it.
type timerHistory struct {
	// OwnTimerRound and PeerTimerRound are the rounds of the newest changes.
	OwnTimerRound, PeerTimerRound uint64 `cbor:",omitzero"`
	// EndedTimers holds this member's earlier timers, while texts that carry them can arrive.
	EndedTimers []projection.TimerInterval `cbor:",omitempty"`
	// IsPeerTimerStale is set while this client may have missed a change. It then promises no timer.
	IsPeerTimerStale bool `cbor:",omitzero"`
	// StateQueryRound is when this member last asked for the contact's state because records had expired, or 0.
	StateQueryRound uint64 `cbor:",omitzero"`
}

func (r *Contact) GetPeerTimer() uint32 {
	if r.IsPeerTimerStale {
		return 0
	}
	return r.PeerTimerSeconds
}

func (r *Contact) GetAgreedTimer() uint32 {
	if r.OwnTimerSeconds != r.GetPeerTimer() {
		return 0
	}
	return r.OwnTimerSeconds
}

// SelectTimer returns the timer of the contact's new text.
func (r *Contact) SelectTimer(message *Message) uint32 {
	return projection.FindTimer(message.BuildUpdate(update.KindText), r.ListOwnTimers())
}

func (r *Contact) ListOwnTimers() []projection.TimerInterval {
	return append(slices.Clone(r.EndedTimers), projection.TimerInterval{
		Seconds: r.OwnTimerSeconds, FirstRound: r.OwnTimerRound, EndRound: projection.OpenEndRound,
	})
}
