package entry

import (
	"context"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/directory"
	"hushmarket.example/hush/internal/hushpb"
	"hushmarket.example/hush/internal/notify"
	"hushmarket.example/hush/internal/role"
)

// indexSubscription is a connection's cursor in its bucket's index. A foreground cursor at the head
// is fed from the decision stream. Every other cursor is fed by catchUpIndex.
type indexSubscription struct {
	mutex sync.Mutex
	// request is nil until the member subscribes.
	request *hushpb.IndexRequest
	// nextRound is the first round that the member has not been sent, or 0 for the next decided round.
	nextRound    uint64
	isCatchingUp bool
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

// findMissingLocked returns the rounds, up to decidedRound, that the member is due.
func (u *indexSubscription) findMissingLocked(network *directory.Network, decidedRound uint64) (missing indexRange, found bool) {
	end := decidedRound + 1
	if !u.request.Foreground {
		end -= end % network.Schedule.BackgroundIndexRounds
	}
	return indexRange{u.request.BucketPrefix, u.nextRound, end - 1}, 0 < u.nextRound && u.nextRound < end
}

func (s *Shard) subscribeToIndex(ctx context.Context, conn *connection, request *hushpb.IndexRequest) {
	subscription := &conn.subscription
	subscription.mutex.Lock()
	defer subscription.mutex.Unlock()
	subscription.request, subscription.nextRound = request, request.FirstRound
	s.startCatchUpLocked(ctx, conn, s.decisions.getNewest().GetRound())
}

// publishIndexes sends the indexes of a round that has just been decided.
func (s *Shard) publishIndexes(ctx context.Context, decided decision, response *hushpb.WatchDecisionsResponse) {
	var broadcast []*hushpb.Signed
	if response.BroadcastIndex != nil {
		broadcast = append(broadcast, response.BroadcastIndex)
	}
	broadcastFrame := &hushpb.ServerFrame{Indexes: broadcast}
	bucketFrames := make([]*hushpb.ServerFrame, len(response.Indexes))
	for bucket, index := range response.Indexes {
		bucketFrames[bucket] = &hushpb.ServerFrame{Indexes: append([]*hushpb.Signed{index}, broadcast...)}
	}
	bucketBits := uint32(bits.Len(uint(len(bucketFrames) / 2)))

	delayed := new(delayedIndexes)
	sendToEach(s.members.listConnections(), func(conn *connection) {
		subscription := &conn.subscription
		subscription.mutex.Lock()
		defer subscription.mutex.Unlock()
		if request := subscription.request; request != nil {
			if subscription.nextRound == 0 {
				subscription.nextRound = decided.PreviousRound + 1
			}
			if request.Foreground && decided.settlesRound(subscription.nextRound) && len(bucketFrames) > 0 {
				delayed.sendIndex(conn, bucketFrames[directory.BucketOf(request.BucketPrefix, bucketBits)])
				subscription.nextRound = decided.Round + 1
			} else if request.Foreground {
				conn.sendFrames(broadcastFrame)
			}
			s.startCatchUpLocked(ctx, conn, decided.Round)
		}
	})
	s.workers.Go(func() { delayed.flushAtDeadlines(ctx) })
}

// delayedIndexes lists the connections on which one round's index waits to share a write, and so a
// packet, with replies or a receipt.
type delayedIndexes struct {
	mutex   sync.Mutex
	entries []delayedIndex
}

type delayedIndex struct {
	conn     *connection
	deadline time.Time
}

func (d *delayedIndexes) sendIndex(conn *connection, frame *hushpb.ServerFrame) {
	if deadline := conn.sendIndex(frame); !deadline.IsZero() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.entries = append(d.entries, delayedIndex{conn, deadline})
	}
}

// flushAtDeadlines follows the last call of sendIndex.
func (d *delayedIndexes) flushAtDeadlines(ctx context.Context) {
	for len(d.entries) > 0 && ctx.Err() == nil {
		var due []*connection
		nextFlushTime := time.Now().Add(indexFlushInterval)
		d.entries = slices.DeleteFunc(d.entries, func(entry delayedIndex) bool {
			isDue := entry.deadline.Before(nextFlushTime)
			if isDue {
				due = append(due, entry.conn)
			}
			return isDue
		})
		sendToEach(due, func(conn *connection) { conn.sendFrames() })
		time.Sleep(time.Until(nextFlushTime))
	}
}

func (s *Shard) startCatchUpLocked(ctx context.Context, conn *connection, decidedRound uint64) {
	if _, found := conn.subscription.findMissingLocked(s.env.Network, decidedRound); found && !conn.subscription.isCatchingUp {
		conn.subscription.isCatchingUp = true
		s.workers.Go(func() { s.catchUpIndex(ctx, conn) })
	}
}

// catchUpIndex sends one response at a time, as fast as the member reads, until the cursor is at the head.
func (s *Shard) catchUpIndex(ctx context.Context, conn *connection) {
	subscription := &conn.subscription
	for conn.waitUntilDrained() && ctx.Err() == nil {
		subscription.mutex.Lock()
		request := subscription.request
		missing, found := subscription.findMissingLocked(s.env.Network, s.decisions.getNewest().GetRound())
		subscription.isCatchingUp = found
		subscription.mutex.Unlock()
		if !found {
			return
		}
		response, err := s.indexes.getIndexes(ctx, missing.alignStart(s.env.Network.Parameters.EpochRounds))
		if err == nil && response.LastRound < missing.firstRound {
			response, err = s.indexes.getIndexes(ctx, missing)
		}
		if err != nil {
			_ = notify.Sleep(ctx, retryInterval)
			continue
		}
		subscription.mutex.Lock()
		if subscription.request == request && subscription.nextRound == missing.firstRound {
			conn.sendFrames(&hushpb.ServerFrame{Indexes: response.Indexes})
			subscription.nextRound = response.LastRound + 1
		}
		subscription.mutex.Unlock()
	}
}

// indexCache shares one call to the mailbox tier among the members who miss the same range: a
// bucket's background members, or those who reconnect after a failover.
type indexCache struct {
	env         *role.Environment
	lookupSlots *semaphore.Weighted
	calls       singleflight.Group
	responses   *lru.Cache[indexRange, *hushpb.GetIndexesResponse]
}

func newIndexCache(env *role.Environment) *indexCache {
	responses, _ := lru.New[indexRange, *hushpb.GetIndexesResponse](indexCacheSize) // It fails only for a size below 1.
	return &indexCache{env: env, lookupSlots: semaphore.NewWeighted(maxConcurrentLookups), responses: responses}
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
		response, err := hushpb.NewMailboxRoundsClient(connection).GetIndexes(ctx, request)
		if err == nil && response.LastRound < missing.firstRound {
			err = fmt.Errorf("the replica has no index for round %d yet", missing.firstRound)
		}
		return response, err
	})
}
