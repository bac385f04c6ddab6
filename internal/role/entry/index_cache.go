package entry

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A replay ends with the frame that reaches maxReplayBytes, so that it fits in maxWriteBacklogSize.
const maxReplayBytes = 256 << 10

// roundIndexes holds the frames of one decided round.
type roundIndexes struct {
	decided decision
	// bucketFrames is indexed by bucket. It is empty if digests have replaced them.
	bucketFrames []*hushpb.ServerFrame
}

// advance moves a foreground cursor past indexes and returns its frame, or nil if they are not next.
func (c *indexCursor) advance(indexes *roundIndexes) *hushpb.ServerFrame {
	bucketBits := uint32(bits.Len(uint(len(indexes.bucketFrames) / 2)))
	if !c.request.Foreground || !indexes.decided.settlesRound(c.nextRound) || len(indexes.bucketFrames) == 0 || !c.hasPrefix(bucketBits) {
		return nil
	}
	c.nextRound = indexes.decided.Round + 1
	return indexes.bucketFrames[directory.BucketOf(c.request.BucketPrefix, bucketBits)]
}

// indexCache holds the indexes of the newest decided rounds, which no digest covers yet.
type indexCache struct {
	capacity   int
	addedCount atomic.Uint64

	mutex sync.Mutex
	// recentRounds is in round order. Its elements are never overwritten.
	recentRounds []*roundIndexes
}

func (c *indexCache) addRound(decided decision, set *hushpb.RoundIndexSet) *roundIndexes {
	indexes := &roundIndexes{decided: decided}
	for _, signed := range set.GetBuckets() {
		frame := &hushpb.ServerFrame{RoundIndex: &hushpb.RoundIndex{Bucket: signed, BroadcastHints: set.BroadcastHints}}
		indexes.bucketFrames = append(indexes.bucketFrames, frame)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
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
		if frame := cursor.advance(indexes); frame != nil {
			if frames, size = append(frames, frame), size+proto.Size(frame); size >= maxReplayBytes {
				break
			}
		}
	}
	return frames
}
