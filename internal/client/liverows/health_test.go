package liverows

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
)

// A front that reaches no relay still answers, but has no round keys with which a row could be opened.
func TestLiveReadsDoNotWorkWithoutOutcomes(t *testing.T) {
	tracker := NewTracker(directory.NewStore(new(directory.Network)))
	rows := make([]byte, live.SlotCount*live.GetRowSize(tracker.store.Network.OnionLayout))
	for round := uint64(1); round <= 30; round++ {
		tracker.AddAnswer(new(Selection), live.Query{}, &hushpb.LiveAnswer{Round: round, Rows: rows}, time.Time{})
		if round <= 10 || round > 20 {
			tracker.AddOutcomes([]*hushpb.LiveOutcome{{Round: round}, {Round: round - 1}})
		}
		if isWorking, expected := tracker.IsWorking(round), round <= 10+graceRounds || round > 20; isWorking != expected {
			t.Errorf("round %d: IsWorking = %t, expected %t", round, isWorking, expected)
		}
	}
}
