package entry

import (
	"context"
	"fmt"
	"math/bits"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
)

const (
	// recentIndexRoundCount covers a member's failover, and the rounds that pass during a slow GetIndexes call.
	recentIndexRoundCount = 16
	// A replay ends with the frame that reaches maxReplayBytes, so that it fits in maxWriteBacklogSize.
	maxReplayBytes = 256 << 10
)

// roundIndexes holds the frames of one decided round.
type roundIndexes struct {
	decided        decision
	broadcastFrame *hushpb.ServerFrame
	// bucketFrames is indexed by bucket. Each includes the broadcast index.
	bucketFrames []*hushpb.ServerFrame
}

func newRoundIndexes(decided decision, response *hushpb.WatchDecisionsResponse) *roundIndexes {
	var broadcast []*hushpb.Signed
	if response.BroadcastIndex != nil {
		broadcast = append(broadcast, response.BroadcastIndex)
	}
	bucketFrames := make([]*hushpb.ServerFrame, len(response.Indexes))
	for bucket, index := range response.Indexes {
		bucketFrames[bucket] = &hushpb.ServerFrame{Indexes: append([]*hushpb.Signed{index}, broadcast...)}
	}
	return &roundIndexes{decided, &hushpb.ServerFrame{Indexes: broadcast}, bucketFrames}
}

// indexRange identifies one GetIndexes call.
type indexRange struct {
	bucketPrefix          uint32
	firstRound, lastRound uint64
}

// alignStart extends the range backward, to a multiple of a power of two that covers its length. The
// exact start is the round in which a member left, by which the mailbox tier could link that member's
// reads to its previous session. It stays in the epoch, since the prefix may not fit an earlier one.
func (r indexRange) alignStart(epochRounds uint64) indexRange {
	alignment := uint64(1) << bits.Len64(min(r.lastRound-r.firstRound, maxIndexAlignment-1))
	r.firstRound = max(r.firstRound-min(r.firstRound%alignment, r.firstRound%epochRounds), 1)
	return r
}

// chooseRequest returns the range to request for the missing rounds r. remainder is what the size limit cut from the
// previous response, if anything. Continuing there fetches no round twice, and does not reveal the exact start.
func (r indexRange) chooseRequest(remainder indexRange, epochRounds uint64) indexRange {
	request := r.alignStart(epochRounds)
	if remainder.bucketPrefix == r.bucketPrefix && remainder.firstRound <= min(remainder.lastRound, r.firstRound) {
		request.firstRound = max(request.firstRound, remainder.firstRound)
	}
	return request
}

// indexCache keeps index requests off the mailbox control group, which also decides rounds. It replays
// the newest rounds from memory, and shares one call among the members who miss the same older range.
type indexCache struct {
	env         *role.Environment
	lookupSlots *semaphore.Weighted
	calls       singleflight.Group
	responses   *lru.Cache[indexRange, *hushpb.GetIndexesResponse]

	mutex sync.Mutex
	// recentRounds is in round order. Its elements are never overwritten.
	recentRounds []*roundIndexes
}

func newIndexCache(env *role.Environment) *indexCache {
	responses, _ := lru.New[indexRange, *hushpb.GetIndexesResponse](indexCacheSize) // It fails only for a size below 1.
	return &indexCache{env: env, lookupSlots: semaphore.NewWeighted(maxConcurrentLookups), responses: responses}
}

func (c *indexCache) addRound(indexes *roundIndexes) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recentRounds = append(c.recentRounds[max(len(c.recentRounds)+1-recentIndexRoundCount, 0):], indexes)
}

// replayRounds advances subscription, which the caller has locked, through the rounds in memory, up to maxReplayBytes.
func (c *indexCache) replayRounds(subscription *indexSubscription) (frames []*hushpb.ServerFrame) {
	c.mutex.Lock()
	recentRounds := c.recentRounds
	c.mutex.Unlock()
	size := 0
	for _, indexes := range recentRounds {
		if frame := subscription.advanceLocked(indexes); frame != nil {
			if frames, size = append(frames, frame), size+proto.Size(frame); size >= maxReplayBytes {
				break
			}
		}
	}
	return frames
}

// getIndexes returns a response that covers at least missing.firstRound.
func (c *indexCache) getIndexes(ctx context.Context, missing indexRange) (*hushpb.GetIndexesResponse, error) {
	response, err, _ := c.calls.Do(fmt.Sprint(missing), func() (any, error) {
		if cached, found := c.responses.Get(missing); found {
			return cached, nil
		}
		fetched, err := c.fetchIndexes(ctx, missing)
		if err == nil && proto.Size(fetched) <= maxCachedIndexBytes {
			c.responses.Add(missing, fetched)
		}
		return fetched, err
	})
	return response.(*hushpb.GetIndexesResponse), err
}

func (c *indexCache) fetchIndexes(ctx context.Context, missing indexRange) (*hushpb.GetIndexesResponse, error) {
	if err := c.lookupSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.lookupSlots.Release(1)
	request := &hushpb.GetIndexesRequest{BucketPrefix: missing.bucketPrefix, FirstRound: missing.firstRound, LastRound: missing.lastRound}
	return callControl(ctx, c.env, directory.Mailbox, func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.GetIndexesResponse, error) {
		response, err := hushrpc.NewMailboxRoundsClient(connection).GetIndexes(ctx, request)
		if err == nil && response.LastRound < missing.firstRound {
			err = fmt.Errorf("the replica has no index for round %d yet", missing.firstRound)
		}
		return response, err
	})
}
