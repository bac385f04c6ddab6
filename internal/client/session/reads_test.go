package session

import (
	"cmp"
	"slices"
	"testing"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// startReader starts a member whose Handler fills every read slot, unless isIdle.
func (e *fakeEntry) startReader(shared *Shared, nextIndexRound uint64, isIdle bool) (*Session, *recordingHandler) {
	handler := newRecordingHandler(fillNothing)
	if !isIdle {
		handler.FillReads = func(offer Offer) []Slot {
			return slices.Repeat(fillRead(offer.Round), offer.SlotCounts[onion.ClassRead])
		}
	}
	return runSession(e.t, e.configureMember(shared, nextIndexRound), handler)
}

// mixReads answers each read slot of frame with result, as of the previous round.
func (e *fakeEntry) mixReads(frame *hushpb.ClientFrame, result onion.Result) (operations []onion.Operation, pages *hushpb.LaneReplies) {
	layout := testutil.RequireValue(e.network.ParseReadClass(nil)).Layout
	pages = &hushpb.LaneReplies{Round: cmp.Or(frame.Reads.Round, frame.GetSubmission().GetRound())}
	result.AsOf += pages.Round - 1
	for input := range slices.Chunk(frame.Reads.Onions, layout.OnionSize(int(directory.Entry))) {
		operation, page := e.mixOnion(layout, pages.Round, input, result)
		operations, pages.Data = append(operations, operation), append(pages.Data, page...)
	}
	return operations, pages
}

func TestOutcomesOfReads(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		alterPages          func(*hushpb.LaneReplies)
		asOfOffset          uint64
		expectedKind        OutcomeKind
		expectedRecordCount uint64
	}{
		"answered":        {func(*hushpb.LaneReplies) {}, 0, OutcomeReplied, 7},
		"altered":         {func(p *hushpb.LaneReplies) { p.Data[0] ^= 1 }, 0, OutcomeReplied, 0},
		"from the future": {func(*hushpb.LaneReplies) {}, 2, OutcomeReplied, 0},
		"empty prefix":    {func(p *hushpb.LaneReplies) { p.Data = nil }, 0, OutcomeReplied, 0},
		"partial page":    {func(p *hushpb.LaneReplies) { p.Data = p.Data[1:] }, 0, OutcomeUnknown, 0},
		"too many pages":  {func(p *hushpb.LaneReplies) { p.Data = slices.Repeat(p.Data, 2) }, 0, OutcomeUnknown, 0},
		"failed":          {func(p *hushpb.LaneReplies) { p.Outcome = hushpb.LaneReplies_OUTCOME_FAILED }, 0, OutcomeUnknown, 0},
		"overloaded":      {func(p *hushpb.LaneReplies) { p.Outcome = hushpb.LaneReplies_OUTCOME_OVERLOADED }, 0, OutcomeRefused, 0},
		"connection ends": {nil, 0, OutcomeUnknown, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			entry, shared := startFakeEntry(t), NewShared()
			shared.SkipCatchUp(true)
			_, handler := entry.startReader(shared, 0, false)
			for {
				next := testutil.ReceiveValue(t, entry.reads)
				operations, pages := entry.mixReads(next.message, onion.Result{Kind: onion.ResultRecords, RecordCount: 7, AsOf: test.asOfOffset})
				if operations[0].Kind != onion.OperationRead {
					continue // A loaded machine made the Handler miss the round.
				}
				if test.alterPages == nil {
					next.link.Close()
				} else {
					test.alterPages(pages)
					next.link.sendFrame(&hushpb.ServerFrame{Pages: pages})
				}
				outcome := receiveOutcome(t, handler, pages.Round)
				if outcome.Class != onion.ClassRead || outcome.Kind != test.expectedKind ||
					outcome.Kind == OutcomeReplied && outcome.Results[0].RecordCount != test.expectedRecordCount {
					t.Fatalf("outcome is %+v, expected %v with record count %d", outcome, test.expectedKind, test.expectedRecordCount)
				}
				return
			}
		})
	}
}

// Whatever the member reads, and whatever its pages hold, the entry sees the same waves and the same frames (I10).
func TestLowDataTrafficIgnoresReadsAndPages(t *testing.T) {
	t.Parallel()
	for _, variant := range []string{"idle", "busy", "altered pages"} {
		t.Run(variant, func(t *testing.T) {
			t.Parallel()
			entry := startFakeEntry(t)
			entry.isIgnoringHello.Store(true)
			session, _ := entry.startReader(NewShared(), 1<<40, variant == "idle")
			session.SetLowData(true)
			entry.isIgnoringHello.Store(false)
			var waves []int
			var frameRounds []uint64
			for lateFrameCount := 0; lateFrameCount < 2; {
				next := testutil.ReceiveValue(t, entry.reads)
				operations, pages := entry.mixReads(next.message, onion.Result{Kind: onion.ResultRecords, RecordCount: 1000})
				if variant == "altered pages" {
					clear(pages.Data)
				}
				next.link.sendFrame(&hushpb.ServerFrame{Pages: pages})
				submitted := next.message.GetSubmission()
				if submitted == nil {
					waves = append(waves, len(operations))
					continue
				}
				if frameRounds = append(frameRounds, submitted.Round); len(operations) != 1 || entry.countSlots(submitted) != 1 || !submitted.OverlaysReply {
					t.Fatalf("a frame has %d read and %d write slots, expected 1 and 1 with an overlaid reply", len(operations), entry.countSlots(submitted))
				}
				if submitted.AnswerDelayMs > 0 && len(waves) > 1 {
					lateFrameCount++
				}
			}
			periodRounds := lowDataPageFrames * entry.network.CountRoundsCeil(lowDataInterval)
			if !slices.Equal(waves, []int{8, 4}) || slices.ContainsFunc(frameRounds, func(round uint64) bool { return (round-frameRounds[0])%periodRounds != 0 }) {
				t.Errorf("the waves are %v and the frames' rounds %v, expected [8 4] and a period of %d", waves, frameRounds, periodRounds)
			}
		})
	}
}

// An overloaded entry can refuse waves for minutes, and separate answers would then double its packets.
func TestFramesAreMergedWhileWavesAreRefused(t *testing.T) {
	t.Parallel()
	entry := startFakeEntry(t)
	entry.isIgnoringHello.Store(true)
	session, _ := entry.startReader(NewShared(), 1<<40, true)
	session.SetLowData(true)
	entry.isIgnoringHello.Store(false)
	var waveRounds []uint64
	for len(waveRounds) < 3 {
		if next := testutil.ReceiveValue(t, entry.reads); next.message.GetSubmission() == nil {
			waveRounds = append(waveRounds, next.message.Reads.Round)
			refusal := &hushpb.LaneReplies{Round: next.message.Reads.Round, Outcome: hushpb.LaneReplies_OUTCOME_OVERLOADED}
			next.link.sendFrame(&hushpb.ServerFrame{Pages: refusal})
		}
	}
	// In some phases the waves replace every regular read slot, so entry.reads has no frame with a submission.
	for round := uint64(0); round < waveRounds[2]; {
		submitted := testutil.ReceiveValue(t, entry.submissions).message
		if round = submitted.Round; round >= waveRounds[0] && submitted.AnswerDelayMs == 0 {
			t.Errorf("AnswerDelayMs is 0 in round %d, expected a delay from the first of the refused waves %v on", round, waveRounds)
		}
	}
}
