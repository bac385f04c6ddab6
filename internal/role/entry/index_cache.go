package entry

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A replay ends with the frame that reaches maxReplayBytes, so that it fits in maxWriteBacklogSize.
const maxReplayBytes = 256 << 10

const (
	// maxIndexCacheBytes bounds what the mailbox tier can make a replica retain. A member who lacks an evicted round waits for its digest.
	maxIndexCacheBytes = 512 << 20
	// bucketFrameOverhead approximates the memory of a bucket's frame beyond its encoding.
	bucketFrameOverhead = 400
)

// roundIndexes holds the frames of one decided round.
type roundIndexes struct {
	decided decision
	// bucketFrames is indexed by bucket. It is empty if digests have replaced them.
	bucketFrames []*hushpb.ServerFrame
	size         int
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
	size         int
}

func (c *indexCache) addRound(decided decision, set *hushpb.RoundIndexSet) *roundIndexes {
	if len(set.GetBuckets()) > 1<<directory.MaxBucketBits {
		set = nil
	}
	indexes := &roundIndexes{decided: decided, size: proto.Size(set) + len(set.GetBuckets())*bucketFrameOverhead}
	for _, signed := range set.GetBuckets() {
		frame := &hushpb.ServerFrame{RoundIndex: &hushpb.RoundIndex{Bucket: signed, BroadcastHints: set.BroadcastHints}}
		indexes.bucketFrames = append(indexes.bucketFrames, frame)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	retained := c.recentRounds
	for c.size += indexes.size; len(retained) > 0 && (len(retained) >= c.capacity || c.size > maxIndexCacheBytes); retained = retained[1:] {
		c.size -= retained[0].size
	}
	c.recentRounds = append(slices.Clip(retained), indexes) // The copy releases the evicted rounds.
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
