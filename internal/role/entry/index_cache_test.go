package entry

import (
	"fmt"
	"testing"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

func TestRecentIndexesAreReplayedFromMemory(t *testing.T) {
	cache := newIndexCache(nil)
	for round := uint64(2); round <= 100; round += 2 { // Odd rounds are skipped.
		newIndex := func(name string) *hushpb.Signed {
			return &hushpb.Signed{Payload: fmt.Appendf(nil, "%s%d ", name, round)}
		}
		cache.addRound(newRoundIndexes(decision{Decision: &hushpb.Decision{Round: round, PreviousRound: round - 2}},
			&hushpb.WatchDecisionsResponse{Indexes: []*hushpb.Signed{newIndex("low"), newIndex("high")}, BroadcastIndex: newIndex("all")}))
	}
	const lastEvictedRound = 100 - 2*recentIndexRoundCount
	for name, test := range map[string]struct {
		isForeground                 bool
		nextRound, expectedNextRound uint64
		expected                     string
	}{
		"after a failover":  {true, 97, 101, "high98 all98 high100 all100 "},
		"at the head":       {true, 101, 101, ""},
		"before the oldest": {true, lastEvictedRound, lastEvictedRound, ""},
		"in the background": {false, 97, 97, ""},
	} {
		subscription := &indexSubscription{request: &hushpb.IndexRequest{BucketPrefix: 1 << 31, Foreground: test.isForeground}, nextRound: test.nextRound}
		var actual []byte
		for _, frame := range cache.replayRounds(subscription) {
			for _, index := range frame.Indexes {
				actual = append(actual, index.Payload...)
			}
		}
		if string(actual) != test.expected || subscription.nextRound != test.expectedNextRound {
			t.Errorf("%s: replayed %q up to round %d, expected %q up to %d", name, actual, subscription.nextRound, test.expected, test.expectedNextRound)
		}
	}
}

// Colluding members can direct all hints of a round at one bucket.
func TestReplayFitsInTheWriteBacklog(t *testing.T) {
	const indexSize = 200_000 * onion.HintSize
	cache, response := newIndexCache(nil), &hushpb.WatchDecisionsResponse{Indexes: []*hushpb.Signed{{Payload: make([]byte, indexSize)}}}
	for round := range uint64(recentIndexRoundCount) {
		cache.addRound(newRoundIndexes(decision{Decision: &hushpb.Decision{Round: round + 1, PreviousRound: round}}, response))
	}
	subscription := &indexSubscription{request: &hushpb.IndexRequest{Foreground: true}, nextRound: 1}
	for subscription.nextRound <= recentIndexRoundCount {
		if size := len(cache.replayRounds(subscription)) * indexSize; size == 0 || size > maxWriteBacklogSize {
			t.Fatalf("one replay has %d bytes, expected 1 to %d", size, maxWriteBacklogSize)
		}
	}
}

func TestIndexRangeStartIsAligned(t *testing.T) {
	const epochRounds = 86_400
	for name, test := range map[string]struct{ firstRound, lastRound, expected uint64 }{
		"one round":        {5001, 5001, 5001},
		"background range": {5024, 5055, 5024},
		"short absence":    {5001, 5200, 4864},
		"long absence":     {5001, 900_000, 4096},
		"start of epoch":   {86_500, 900_000, 86_400},
		"start of network": {7, 900_000, 1},
	} {
		aligned := indexRange{3, test.firstRound, test.lastRound}.alignStart(epochRounds)
		if expected := (indexRange{3, test.expected, test.lastRound}); aligned != expected {
			t.Errorf("%s: the range is %+v, expected %+v", name, aligned, expected)
		}
	}
}
