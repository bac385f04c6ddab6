package entry

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

// addNamedRound adds a round of two buckets, whose payloads are their names.
func addNamedRound(cache *indexCache, round, previousRound uint64, hasBatch bool) *roundIndexes {
	newSet := func(kind string) *hushpb.RoundIndexSet {
		return &hushpb.RoundIndexSet{Buckets: []*hushpb.Signed{
			{Payload: fmt.Appendf(nil, "low%s%d ", kind, round)}, {Payload: fmt.Appendf(nil, "high%s%d ", kind, round)},
		}}
	}
	response := &hushpb.WatchDecisionsResponse{RoundIndexes: newSet("")}
	if hasBatch {
		response.BatchIndexes = newSet("-batch")
	}
	return cache.addRound(decision{Decision: &hushpb.Decision{Round: round, PreviousRound: previousRound}}, response)
}

func TestRecentIndexesAreReplayedFromMemory(t *testing.T) {
	cache := &indexCache{capacity: replayRoundCount}
	for round := uint64(2); round <= 100; round += 2 { // Odd rounds are skipped.
		addNamedRound(cache, round, round-2, round < 96)
	}
	const lastEvictedRound = 100 - 2*replayRoundCount
	for name, test := range map[string]struct {
		isForeground                 bool
		nextRound, expectedNextRound uint64
		expected                     string
	}{
		"after a failover":  {true, 97, 101, "high98 high100 "},
		"in batches":        {true, 82, 101, "high-batch86 high-batch92 high94 high96 high98 high100 "},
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

func TestDelayedIndexesAreMergedOnlyIntoAWholeBatch(t *testing.T) {
	cache := &indexCache{capacity: replayRoundCount}
	first, second, third := addNamedRound(cache, 1, 0, true), addNamedRound(cache, 2, 1, true), addNamedRound(cache, 3, 2, true)
	receipt := &hushpb.ServerFrame{Receipt: new(hushpb.Receipt)}
	if conn := (&connection{unsent: []proto.Message{receipt, second.bucketFrames[1]}}); conn.mergeIndex(third, 1) || conn.mergeIndex(second, 1) {
		t.Error("an index was merged although the first of its batch has been written, or is unknown")
	}
	conn := &connection{unsent: []proto.Message{first.bucketFrames[1], receipt, second.bucketFrames[1]}}
	if expected := []proto.Message{third.batchFrames[1], receipt}; !conn.mergeIndex(third, 1) || !slices.Equal(conn.unsent, expected) {
		t.Errorf("the delayed frames are %v, expected %v", conn.unsent, expected)
	}
}

// Colluding members can direct all hints of a round at one bucket.
func TestReplayFitsInTheWriteBacklog(t *testing.T) {
	const indexSize = 200_000 * onion.HintSize
	cache, set := &indexCache{capacity: replayRoundCount}, &hushpb.RoundIndexSet{Buckets: []*hushpb.Signed{{Payload: make([]byte, indexSize)}}}
	for round := range uint64(replayRoundCount) {
		cache.addRound(decision{Decision: &hushpb.Decision{Round: round + 1, PreviousRound: round}}, &hushpb.WatchDecisionsResponse{RoundIndexes: set})
	}
	cursor := &indexCursor{request: &hushpb.IndexRequest{Foreground: true}, nextRound: 1}
	for cursor.nextRound <= replayRoundCount {
		if size := len(cache.replayRounds(cursor)) * indexSize; size == 0 || size > maxWriteBacklogSize {
			t.Fatalf("one replay has %d bytes, expected 1 to %d", size, maxWriteBacklogSize)
		}
	}
}
