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
		set := &hushpb.RoundIndexSet{Buckets: []*hushpb.Signed{
			{Payload: fmt.Appendf(nil, "low%d ", round)}, {Payload: fmt.Appendf(nil, "high%d ", round)},
		}}
		cache.addRound(decision{Decision: &hushpb.Decision{Round: round, PreviousRound: round - 2}}, set)
	}
	const lastEvictedRound = 100 - 2*replayRoundCount
	for name, test := range map[string]struct {
		isForeground                 bool
		nextRound, expectedNextRound uint64
		expected                     string
	}{
		"after a failover":  {true, 97, 101, "high98 high100 "},
		"at the head":       {true, 101, 101, ""},
		"before the oldest": {true, lastEvictedRound, lastEvictedRound, ""},
		"in the background": {false, 97, 97, ""},
	} {
		cursor := &indexCursor{request: &hushpb.IndexRequest{BucketPrefix: 1 << 31, Foreground: test.isForeground}, nextRound: test.nextRound}
		var actual []byte
		for _, frame := range cache.replayRounds(cursor) {
			actual = append(actual, frame.RoundIndex.Bucket.Payload...)
		}
		if string(actual) != test.expected || cursor.nextRound != test.expectedNextRound {
			t.Errorf("%s: replayed %q up to round %d, expected %q up to %d", name, actual, cursor.nextRound, test.expected, test.expectedNextRound)
		}
	}
}

// Colluding members can direct all hints of a round at one bucket.
func TestReplayFitsInTheWriteBacklog(t *testing.T) {
	const indexSize = 200_000 * onion.HintSize
	cache, set := &indexCache{capacity: replayRoundCount}, &hushpb.RoundIndexSet{Buckets: []*hushpb.Signed{{Payload: make([]byte, indexSize)}}}
	for round := range uint64(replayRoundCount) {
		cache.addRound(decision{Decision: &hushpb.Decision{Round: round + 1, PreviousRound: round}}, set)
	}
	cursor := &indexCursor{request: &hushpb.IndexRequest{Foreground: true}, nextRound: 1}
	for cursor.nextRound <= replayRoundCount {
		if size := len(cache.replayRounds(cursor)) * indexSize; size == 0 || size > maxWriteBacklogSize {
			t.Fatalf("one replay has %d bytes, expected 1 to %d", size, maxWriteBacklogSize)
		}
	}
}
