package front

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/hintcode"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/role/share"
	"hushmarket.example/hush/internal/testutil"
)

const testRowSize = 64

type testFeed struct {
	feed
	now    time.Time
	rounds map[uint64]*roundFetches
}

func newTestFeed(rounds ...uint64) *testFeed {
	f := &testFeed{feed: feed{outcomes: new(outcomeLog)}, now: time.Unix(1, 0), rounds: map[uint64]*roundFetches{}}
	for _, round := range rounds {
		f.openRound(round)
	}
	return f
}

func (f *testFeed) openRound(round uint64) {
	f.addPlan(&hushpb.RoundPlan{Round: round})
	f.rounds[round] = f.takeFetches()[0]
}

func (f *testFeed) addSegment(round uint64, kind, rowCount int, header *hushpb.LiveSegmentHeader) {
	rows := testutil.RequireValue(share.NewSegment(bytes.Repeat([]byte{byte(round)}, rowCount*testRowSize), testRowSize, live.BroadcastLimits))
	added := &segment{rows, f.rounds[round].plan, make([]byte, rowCount*live.HintSize), windowKey{isBroadcast: kind == broadcastFetch}}
	f.addResult(f.rounds[round], kind, &fetchResult{segments: []*segment{added}, header: header, time: f.now})
}

// expectUpdate advances the clock to each wake time, and compares the next update and its delay.
func (f *testFeed) expectUpdate(t *testing.T, expected string) {
	t.Helper()
	start, actual := f.now, "none"
	for {
		update, wakeTime := f.takeUpdate(f.now, time.Time{})
		if update != nil {
			actual = fmt.Sprintf("round %d after %v:", update.plan.Round, f.now.Sub(start))
			for _, segment := range update.segments {
				actual += fmt.Sprintf(" %s %d", map[bool]string{false: "bucket", true: "broadcast"}[segment.window.isBroadcast], segment.plan.Round)
			}
		}
		if update != nil || wakeTime.IsZero() {
			break
		}
		f.now = wakeTime
	}
	if actual != expected {
		t.Fatalf("the update is %q, expected %q", actual, expected)
	}
}

func TestLateSegmentsDelayNoOfferForLong(t *testing.T) {
	f := newTestFeed(1, 2, 3, 4, 5, 6)
	f.expectUpdate(t, "none")
	f.addSegment(1, bucketFetch, 1, nil)
	f.addSegment(1, broadcastFetch, 1, nil)
	f.expectUpdate(t, "round 1 after 0s: bucket 1 broadcast 1")

	f.addSegment(2, broadcastFetch, 1, nil)
	f.expectUpdate(t, "round 2 after 150ms: broadcast 2")
	f.addSegment(2, bucketFetch, 1, nil)
	f.expectUpdate(t, "none")
	f.addSegment(3, bucketFetch, 1, nil)
	f.addSegment(3, broadcastFetch, 1, nil)
	f.expectUpdate(t, "round 3 after 0s: bucket 2 bucket 3 broadcast 3")

	// Round 4 aborts, and round 5's segments never arrive.
	f.addResult(f.rounds[4], bucketFetch, new(fetchResult))
	f.addResult(f.rounds[4], broadcastFetch, new(fetchResult))
	f.expectUpdate(t, "none")
	f.addSegment(6, bucketFetch, 1, nil)
	f.addSegment(6, broadcastFetch, 1, nil)
	f.expectUpdate(t, "round 6 after 700ms: bucket 6 broadcast 6")
	f.addSegment(5, bucketFetch, 1, nil)
	f.expectUpdate(t, "none")
}

// After a failover, two rounds arrive within lateTimeout. An offer of the second would leave the late segments of both to the third.
func TestEachPendingRoundWaitsForItsOtherSegment(t *testing.T) {
	f := newTestFeed(1, 2, 3)
	addLater := func(round uint64, kind int) {
		if update, _ := f.takeUpdate(f.now, time.Time{}); update != nil {
			t.Fatalf("round %d was offered before the segment of round %d", update.plan.Round, round)
		}
		f.now = f.now.Add(lateTimeout * 2 / 3)
		f.addSegment(round, kind, 1, nil)
	}
	addLater(1, broadcastFetch)
	addLater(2, broadcastFetch)
	addLater(1, bucketFetch)
	addLater(3, broadcastFetch)
	f.expectUpdate(t, "round 3 after 0s: broadcast 1 broadcast 2 bucket 1 broadcast 3")
}

// The chain takes up to 5 s to refuse a decided round that it no longer holds.
func TestFetchOfAStaleRoundBarelyDelaysAnOffer(t *testing.T) {
	for _, hasMissedPlans := range []bool{false, true} {
		f := newTestFeed()
		for round := uint64(1); round <= 4; round++ {
			if hasMissedPlans && round == 3 {
				f.takeFetches()
				continue
			}
			f.addPlan(&hushpb.RoundPlan{Round: round, PreviousRound: round - 1})
		}
		f.takeFetches()
		for _, started := range f.queues[bucketFetch][1:] {
			f.rounds[started.plan.Round], started.results = started, [fetchKindCount]*fetchResult{{}, {}}
		}
		f.addSegment(4, bucketFetch, 1, nil)
		f.addSegment(4, broadcastFetch, 1, nil)
		f.expectUpdate(t, "round 4 after 150ms: bucket 4 broadcast 4")
	}
}

func TestFirstSessionGetsTheLastRounds(t *testing.T) {
	f := newTestFeed()
	for round := range uint64(100) {
		f.addPlan(&hushpb.RoundPlan{Round: round + 1})
	}
	for range 2 {
		if started := f.takeFetches(); len(started) != backfillRoundCount+1 || started[backfillRoundCount].plan.Round != 100 || len(f.takeFetches()) != 0 {
			t.Fatalf("%d fetches started, expected the open round and %d earlier ones, once", len(started), backfillRoundCount)
		}
		f.resetFetches()
	}
}

// The mailbox tier chooses what each node's decision stream holds, and may leave the key out of the header for all fronts.
func TestOwnDecisionStreamGivesSessionsNoOutcome(t *testing.T) {
	f, key := newTestFeed(1, 2, 3), bytes.Repeat([]byte{1}, len(live.RoundKey{}))
	front := &Front{feed: &f.feed, relay: new(relay)}
	for round := range uint64(3) {
		f.addSegment(round+1, broadcastFetch, 1, new(hushpb.LiveSegmentHeader))
	}
	front.AddDecision(&hushpb.Decision{Round: 1, Committed: true}, key)
	front.AddDecision(&hushpb.Decision{Round: 2}, nil)
	front.AddDecision(&hushpb.Decision{Round: 3, Committed: true}, nil)
	if outcomes, _ := f.outcomes.listSince(0); len(outcomes) > 0 || front.outcomes.hasRound(1) {
		t.Fatalf("the sessions' outcomes are %v, expected none", outcomes)
	}
	if relayed, _ := front.relay.decided.listSince(0); len(relayed) != 2 || !bytes.Equal(relayed[0].RoundKey, key) || len(relayed[1].RoundKey) > 0 {
		t.Fatalf("the relay's outcomes are %v, expected the key of round 1 and the abort of round 2", relayed)
	}
}

func TestNextHeaderSuppliesAMissingOutcome(t *testing.T) {
	f, key := newTestFeed(2), bytes.Repeat([]byte{1}, len(live.RoundKey{}))
	f.addSegment(2, broadcastFetch, 1, &hushpb.LiveSegmentHeader{PreviousRound: 1, PreviousRoundKey: key})
	if outcome := f.outcomes.findOutcome(1); !bytes.Equal(outcome.GetRoundKey(), key) {
		t.Fatalf("the outcome of round 1 is %v, expected the header's key", outcome)
	}
}

// A member that applies every offer must hold the front's windows, whenever it connects and however the segments arrive.
func TestOffersReproduceTheWindows(t *testing.T) {
	for seed := range uint64(20) {
		random, f, current := rand.New(rand.NewPCG(seed, 0)), newTestFeed(), new(view)
		var running []func()
		var members []*[2][]*hushpb.LiveHints
		applyOffer := func(windows *[2][]*hushpb.LiveHints, offer *hushpb.LiveOffer) {
			for kind, added := range [][]*hushpb.LiveHints{offer.BucketSegments, offer.BroadcastSegments} {
				for _, hints := range added {
					decoded := hints.Hints
					if kind == broadcastFetch {
						decoded, _, _ = hintcode.Decode(nil, hints.CodedHints) // The comparison below fails after an error.
					}
					windows[kind] = live.TrimWindow(append(windows[kind], &hushpb.LiveHints{Age: offer.Round - hints.Age, Hints: decoded}),
						[]live.Limits{live.BucketLimits, live.BroadcastLimits}[kind], func(hints *hushpb.LiveHints) int { return len(hints.Hints) / live.HintSize })
				}
				if !slices.EqualFunc(windows[kind], current.windows[windowKey{isBroadcast: kind == broadcastFetch}], func(hints *hushpb.LiveHints, held *segment) bool {
					return hints.Age == held.plan.Round && len(hints.Hints) == len(held.hints)
				}) || !slices.IsSortedFunc(windows[kind], func(a, b *hushpb.LiveHints) int { return int(a.Age) - int(b.Age) }) {
					t.Fatalf("seed %d: a member's window differs from the front's in round %d", seed, offer.Round)
				}
			}
		}
		for round := uint64(1); round < 200; round++ {
			f.openRound(round)
			for kind := range fetchKindCount {
				running = append(running, func() { f.addSegment(round, kind, random.IntN(257)>>random.IntN(6), nil) })
			}
			for ; len(running) > random.IntN(8); f.now = f.now.Add(200 * time.Millisecond) {
				index := random.IntN(len(running))
				running[index]()
				running = slices.Delete(running, index, index+1)
				if update, _ := f.takeUpdate(f.now, time.Time{}); update != nil {
					current = current.applyUpdate(update, []uint32{0}, testRowSize)
					for _, windows := range members {
						applyOffer(windows, current.buckets[windowKey{}]().offers[1])
					}
					members = append(members[max(len(members)-8, 0):], new([2][]*hushpb.LiveHints))
					applyOffer(members[len(members)-1], current.buildOffer(current.windows, windowKey{}))
				}
			}
		}
		if current.round < 190 {
			t.Fatalf("seed %d: the last offer is of round %d", seed, current.round)
		}
	}
}
