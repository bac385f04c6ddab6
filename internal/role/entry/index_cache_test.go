package entry

import (
	"fmt"
	"testing"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

func TestRecentIndexesAreReplayedFromMemory(t *testing.T) {
	cache := &indexCache{capacity: replayRoundCount}
	for round := uint64(2); round <= 100; round += 2 { // Odd rounds are skipped.
		newIndex := func(name string) *hushpb.Signed {
			return &hushpb.Signed{Payload: fmt.Appendf(nil, "%s%d ", name, round)}
		}
		cache.addRound(newRoundIndexes(decision{Decision: &hushpb.Decision{Round: round, PreviousRound: round - 2}},
			&hushpb.WatchDecisionsResponse{Indexes: []*hushpb.Signed{newIndex("low"), newIndex("high")}, BroadcastIndex: newIndex("all")}))
	}
	const lastEvictedRound = 100 - 2*replayRoundCount
	for name, test := range map[string]struct {
		isForeground                 bool
		nextRound, expectedNextRound uint64
		expected                     string
	}{
		"after a failover":  {true, 97, 101, "all98 high98 all100 high100 "},
		"at the head":       {true, 101, 101, ""},
		"before the oldest": {true, lastEvictedRound, lastEvictedRound, ""},
		"in the background": {false, 97, 97, ""},
	} {
		subscription := &indexCursor{request: &hushpb.IndexRequest{BucketPrefix: 1 << 31, Foreground: test.isForeground}, nextRound: test.nextRound}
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
	cache, response := &indexCache{capacity: replayRoundCount}, &hushpb.WatchDecisionsResponse{Indexes: []*hushpb.Signed{{Payload: make([]byte, indexSize)}}}
	for round := range uint64(replayRoundCount) {
		cache.addRound(newRoundIndexes(decision{Decision: &hushpb.Decision{Round: round + 1, PreviousRound: round}}, response))
	}
	subscription := &indexCursor{request: &hushpb.IndexRequest{Foreground: true}, nextRound: 1}
	for subscription.nextRound <= replayRoundCount {
		if size := len(cache.replayRounds(subscription)) * indexSize; size == 0 || size > maxWriteBacklogSize {
			t.Fatalf("one replay has %d bytes, expected 1 to %d", size, maxWriteBacklogSize)
		}
	}
}
