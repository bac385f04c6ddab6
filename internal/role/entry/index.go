package entry

import (
	"context"
	"math/bits"
	"sync"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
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

// findMissingLocked returns the rounds, up to decidedRound, that the member is due.
func (u *indexSubscription) findMissingLocked(network *directory.Network, decidedRound uint64) (missing indexRange, found bool) {
	end := decidedRound + 1
	if !u.request.Foreground {
		end -= end % network.Schedule.BackgroundIndexRounds
	}
	return indexRange{u.request.BucketPrefix, u.nextRound, end - 1}, 0 < u.nextRound && u.nextRound < end
}

// advanceLocked moves a foreground cursor past indexes and returns its frame, or nil if they are not next.
func (u *indexSubscription) advanceLocked(indexes *roundIndexes) *hushpb.ServerFrame {
	if !u.request.Foreground || !indexes.decided.settlesRound(u.nextRound) || len(indexes.bucketFrames) == 0 {
		return nil
	}
	u.nextRound = indexes.decided.Round + 1
	bucketBits := uint32(bits.Len(uint(len(indexes.bucketFrames) / 2)))
	return indexes.bucketFrames[directory.BucketOf(u.request.BucketPrefix, bucketBits)]
}

// indexPublisher feeds the indexSubscription of every connection.
type indexPublisher struct {
	env       *role.Environment
	decisions *decisionFeed
	members   *memberTable
	flushes   *flushSchedule
	workers   *sync.WaitGroup

	cache *indexCache
}

func (p *indexPublisher) subscribeToIndex(ctx context.Context, conn *connection, request *hushpb.IndexRequest) {
	subscription := &conn.subscription
	subscription.mutex.Lock()
	defer subscription.mutex.Unlock()
	subscription.request, subscription.nextRound = request, request.FirstRound
	p.startCatchUpLocked(ctx, conn, p.decisions.getNewest().GetRound())
}

// publishIndexes sends the indexes of a round that has just been decided.
func (p *indexPublisher) publishIndexes(ctx context.Context, decided decision, response *hushpb.WatchDecisionsResponse) {
	indexes := newRoundIndexes(decided, response)
	p.cache.addRound(indexes)
	sendToEach(p.members.listConnections(), func(conn *connection) {
		subscription := &conn.subscription
		subscription.mutex.Lock()
		defer subscription.mutex.Unlock()
		if request := subscription.request; request != nil {
			if subscription.nextRound == 0 {
				subscription.nextRound = decided.PreviousRound + 1
			}
			if frame := subscription.advanceLocked(indexes); frame != nil {
				p.flushes.scheduleFlush(conn, conn.sendIndex(frame, p.env.Network.RoundInterval))
			} else if request.Foreground {
				conn.sendFrames(indexes.broadcastFrame)
			}
			p.startCatchUpLocked(ctx, conn, decided.Round)
		}
	})
}

func (p *indexPublisher) startCatchUpLocked(ctx context.Context, conn *connection, decidedRound uint64) {
	if _, found := conn.subscription.findMissingLocked(p.env.Network, decidedRound); found && !conn.subscription.isCatchingUp {
		conn.subscription.isCatchingUp = true
		p.workers.Go(func() { p.catchUpIndex(ctx, conn) })
	}
}

// catchUpIndex sends one response at a time, as fast as the member reads, until the cursor is at the head.
func (p *indexPublisher) catchUpIndex(ctx context.Context, conn *connection) {
	subscription := &conn.subscription
	var remainder indexRange
	for conn.waitUntilDrained() && ctx.Err() == nil {
		subscription.mutex.Lock()
		request := subscription.request
		if frames := p.cache.replayRounds(subscription); len(frames) > 0 {
			conn.sendFrames(frames...)
			subscription.mutex.Unlock()
			continue
		}
		missing, found := subscription.findMissingLocked(p.env.Network, p.decisions.getNewest().GetRound())
		subscription.isCatchingUp = found
		subscription.mutex.Unlock()
		if !found {
			return
		}
		requested := missing.chooseRequest(remainder, p.env.Network.Parameters.EpochRounds)
		response, err := p.cache.getIndexes(ctx, requested)
		if err != nil {
			_ = notify.Sleep(ctx, retryInterval)
			continue
		}
		if remainder = (indexRange{requested.bucketPrefix, response.LastRound + 1, requested.lastRound}); response.LastRound < missing.firstRound {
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
