package entry

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/roundindex"
)

// A replay ends with the frame that reaches maxReplayBytes, so that it fits in maxWriteBacklogSize.
const maxReplayBytes = 256 << 10

// roundIndexes holds the frames of one decided round, by bucket.
type roundIndexes struct {
	decided decision
	// bucketFrames is empty if digests have replaced them.
	bucketFrames []*hushpb.ServerFrame
	// batchFrames, unless it is empty, can replace bucketFrames and earlierFrames, which are those of the previous rounds.
	batchFrames   []*hushpb.ServerFrame
	earlierFrames [roundindex.BatchSize - 1][]*hushpb.ServerFrame
}

func buildIndexFrames(set *hushpb.RoundIndexSet) (frames []*hushpb.ServerFrame) {
	for _, signed := range set.GetBuckets() {
		frames = append(frames, &hushpb.ServerFrame{RoundIndex: &hushpb.RoundIndex{Bucket: signed, BroadcastHints: set.BroadcastHints}})
	}
	return frames
}

// advance moves a foreground cursor past indexes and returns its bucket, unless they are not next.
func (c *indexCursor) advance(indexes *roundIndexes) (bucket uint32, isNext bool) {
	bucketBits := uint32(bits.Len(uint(len(indexes.bucketFrames) / 2)))
	if !c.request.Foreground || !indexes.decided.settlesRound(c.nextRound) || len(indexes.bucketFrames) == 0 || !c.hasPrefix(bucketBits) {
		return 0, false
	}
	c.nextRound = indexes.decided.Round + 1
	return directory.BucketOf(c.request.BucketPrefix, bucketBits), true
}

// mergeBatch adds the round to frames that are not yet written, if they hold the rest of its batch. That saves two signatures.
func mergeBatch[F comparable](frames []F, indexes *roundIndexes, bucket uint32) (merged []F, isMerged bool) {
	if len(indexes.batchFrames) == 0 {
		return frames, false
	}
	var positions [len(indexes.earlierFrames)]int
	for age, earlier := range indexes.earlierFrames {
		if positions[age] = slices.Index(frames, any(earlier[bucket]).(F)); positions[age] < 0 {
			return frames, false
		}
	}
	frames[positions[0]] = any(indexes.batchFrames[bucket]).(F)
	for _, position := range slices.Backward(positions[1:]) {
		frames = slices.Delete(frames, position, position+1)
	}
	return frames, true
}

// mergeIndex is mergeBatch for the delayed frames, whose deadline stays.
func (c *connection) mergeIndex(indexes *roundIndexes, bucket uint32) (isMerged bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unsent, isMerged = mergeBatch(c.unsent, indexes, bucket)
	return isMerged
}

// indexCache holds the indexes of the newest decided rounds, which no digest covers yet.
type indexCache struct {
	capacity   int
	addedCount atomic.Uint64

	mutex sync.Mutex
	// recentRounds is in round order. Its elements are never overwritten.
	recentRounds []*roundIndexes
}

func (c *indexCache) addRound(decided decision, response *hushpb.WatchDecisionsResponse) *roundIndexes {
	indexes := &roundIndexes{decided: decided, bucketFrames: buildIndexFrames(response.RoundIndexes)}
	indexes.batchFrames = buildIndexFrames(response.BatchIndexes)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for position := range indexes.earlierFrames {
		if earlier := len(c.recentRounds) - len(indexes.earlierFrames) + position; earlier >= 0 {
			indexes.earlierFrames[position] = c.recentRounds[earlier].bucketFrames
		}
		if len(indexes.earlierFrames[position]) != len(indexes.batchFrames) {
			indexes.batchFrames = nil
		}
	}
	c.recentRounds = append(c.recentRounds[max(len(c.recentRounds)+1-c.capacity, 0):], indexes)
	c.addedCount.Add(1)
	return indexes
}

// replayRounds advances cursor through the rounds in memory, up to maxReplayBytes.
func (c *indexCache) replayRounds(cursor *indexCursor) (frames []*hushpb.ServerFrame) {
	c.mutex.Lock()
	recentRounds := c.recentRounds
	c.mutex.Unlock()
	size := 0
	for _, indexes := range recentRounds {
		bucket, isNext := cursor.advance(indexes)
		if !isNext {
			continue
		}
		var isMerged bool
		if frames, isMerged = mergeBatch(frames, indexes, bucket); !isMerged {
			frames = append(frames, indexes.bucketFrames[bucket])
		}
		if size += proto.Size(indexes.bucketFrames[bucket]); size >= maxReplayBytes {
			break
		}
	}
	return frames
}
