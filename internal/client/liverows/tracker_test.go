package liverows

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/testutil"
)

// offerOrdinals offers a segment of rowCount rows, among them those of the channel's ordinals.
func offerOrdinals(table *Table, channel Channel, round uint64, rowCount int, ordinals ...int) {
	var hints [][]byte
	for _, ordinal := range ordinals {
		hint := live.DeriveHintKey(channel.FindMailbox(round).Address).ComputeHint(round, ordinal)
		hints = append(hints, hint[:])
	}
	hints = append(hints, slices.Repeat([][]byte{make([]byte, live.HintSize)}, rowCount-len(hints))...)
	slices.SortFunc(hints, bytes.Compare)
	testutil.PanicOnError(table.AddOffer(&hushpb.LiveOffer{Round: round, BucketSegments: []*hushpb.LiveHints{{Hints: slices.Concat(hints...)}}}, time.Time{}))
}

func listSelected(selection Selection) (positions []int) {
	all := selection.ListPositions()
	return slices.DeleteFunc(slices.Sorted(slices.Values(all[:])), func(position int) bool { return position == live.NoRow })
}

func TestNewChannelMatchesTheWholeWindow(t *testing.T) {
	tracker, table, channel := NewTracker(nil), new(Table), new(modelChannel)
	offerOrdinals(table, channel, 1, 3)
	tracker.MatchOffer(table, true)
	offerOrdinals(table, channel, 2, 10, 0)
	tracker.MatchOffer(table, true)
	tracker.AddChannel(channel, false)
	offerOrdinals(table, channel, 3, 1, 0)
	if positions := listSelected(tracker.MatchOffer(table, true)); !slices.Equal(positions, []int{8 + 9, 8 + 16}) {
		t.Fatalf("the selected rows are %v, expected 17 and 24", positions)
	}
}

func TestUnansweredRowIsSelectedAgainOnANewConnection(t *testing.T) {
	tracker, channel := NewTracker(nil), new(modelChannel)
	tracker.AddChannel(channel, false)
	previous, next := new(Table), new(Table)
	offerOrdinals(previous, channel, 1, 1, 0)
	tracker.MatchOffer(previous, true)
	offerOrdinals(next, channel, 1, 1, 0)
	tracker.MatchOffer(next, false)
	for index, expectedCount := range []int{1, 0} {
		offerOrdinals(next, channel, uint64(index+2), 1)
		if positions := listSelected(tracker.MatchOffer(next, true)); len(positions) != expectedCount {
			t.Fatalf("round %d: the selected rows are %v, expected %d", index+2, positions, expectedCount)
		}
	}
}

func TestFullSegmentIsSearchedPastGaps(t *testing.T) {
	tracker, table, channel := NewTracker(nil), new(Table), new(modelChannel)
	tracker.AddChannel(channel, false)
	offerOrdinals(table, channel, 1, live.BucketLimits.SegmentRowCount, 9, live.MaxAddressRowCount-1)
	if positions := listSelected(tracker.MatchOffer(table, true)); len(positions) != 2 {
		t.Fatalf("the selected rows are %v, expected 2", positions)
	}
}

func TestAbortedAndPausedRowsGetNoSlot(t *testing.T) {
	tracker, table, channel := NewTracker(nil), new(Table), new(modelChannel)
	tracker.AddChannel(channel, false)
	tracker.PauseChannel(channel, 2)
	tracker.AddOutcomes([]*hushpb.LiveOutcome{{Round: 2}})
	for index, expectedCount := range []int{0, 0, 1} {
		offerOrdinals(table, channel, uint64(index+1), 8, 0)
		if positions := listSelected(tracker.MatchOffer(table, true)); len(positions) != expectedCount {
			t.Fatalf("round %d: the selected rows are %v, expected %d", index+1, positions, expectedCount)
		}
	}
}

func TestARowUsesEverySlot(t *testing.T) {
	tracker, table, channel, usedSlots := NewTracker(nil), new(Table), new(modelChannel), map[int]bool{}
	tracker.AddChannel(channel, false)
	for round := uint64(1); round < 200; round++ {
		tracker.AddOutcomes([]*hushpb.LiveOutcome{{Round: round - 1}})
		offerOrdinals(table, channel, round, 8, 0)
		selection := tracker.MatchOffer(table, true)
		usedSlots[slices.IndexFunc(selection.rows[:], func(r *row) bool { return r != nil })] = true
	}
	if len(usedSlots) != live.SlotCount || usedSlots[-1] {
		t.Fatalf("the used slots are %v, expected all %d", usedSlots, live.SlotCount)
	}
}

// FuzzOffers checks that no pair of offers makes the Tracker select a row outside the table.
func FuzzOffers(f *testing.F) {
	channel := new(modelChannel)
	hint := live.DeriveHintKey(channel.FindMailbox(0).Address).ComputeHint(5, 0)
	first := hushpb.Marshal(&hushpb.LiveOffer{Round: 6, BucketSegments: []*hushpb.LiveHints{{Age: 1, Hints: hint[:]}}, BroadcastSegments: []*hushpb.LiveHints{{Hints: hint[:]}}})
	f.Add(first, first)
	f.Add(first, hushpb.Marshal(&hushpb.LiveOffer{Round: 9, BucketSegments: []*hushpb.LiveHints{{Age: 10}, {Hints: []byte{1}}}}))
	f.Add(first, hushpb.Marshal(&hushpb.LiveOffer{Round: 9, BucketSegments: []*hushpb.LiveHints{{Hints: make([]byte, 1024)}}}))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		tracker, table := NewTracker(nil), new(Table)
		tracker.AddChannel(channel, false)
		for _, encoded := range [][]byte{first, second} {
			offer, err := hushpb.Unmarshal[hushpb.LiveOffer](encoded)
			if err != nil || table.AddOffer(offer, time.Time{}) != nil {
				return
			}
			positions, maxRowCount := listSelected(tracker.MatchOffer(table, true)), live.BucketLimits.WindowRowCount+2*live.BroadcastLimits.SegmentRowCount
			if table.CountRows() > maxRowCount || len(positions) > 0 && slices.Max(positions) >= table.CountRows() {
				t.Fatalf("the selected rows are %v of %d, expected at most %d rows", positions, table.CountRows(), maxRowCount)
			}
		}
	})
}

func TestHintWaitsForALateSegment(t *testing.T) {
	tracker, table, channel := NewTracker(nil), new(Table), new(modelChannel)
	tracker.AddChannel(channel, false)
	offerOrdinals(table, channel, 10, 8)
	tracker.MatchOffer(table, true)
	testutil.PanicOnError(table.AddOffer(&hushpb.LiveOffer{Round: 11}, time.Time{}))
	tracker.MatchOffer(table, true)
	tracker.answeredRound.Store(11)
	for _, test := range []struct {
		hintRound, decidedRound uint64
		isClaimed               bool
	}{{10, 11, true}, {11, 11, false}, {11, 11 + graceRounds, true}} {
		if isClaimed := tracker.ClaimRecord(Progress{Channel: channel, LastRound: 100}, 0, test.hintRound, test.decidedRound); isClaimed != test.isClaimed {
			t.Errorf("ClaimRecord returned %t for %+v", isClaimed, test)
		}
	}
}
