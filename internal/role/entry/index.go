package entry

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/base/steptrace"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/digest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
)

const (
	// A foreground member who lacks fewer than replayRoundCount rounds of the newest issue gets their indexes instead.
	replayRoundCount = 16
	// maxDigestAge is less than the mailbox tier's retention, and more than that of records.
	maxDigestAge = directory.MessageLifetime + 24*time.Hour
)

// indexCursor is a member's position in its bucket's index and in the broadcast index.
type indexCursor struct {
	// request is nil until the member subscribes.
	request *hushpb.IndexRequest
	// nextRound is the first round that the member has not been sent, or 0 for the next decided round.
	nextRound uint64
	// Group digests go first. They have covered the rounds from nextRound to before nextGroupRound.
	nextGroupRound uint64
}

// hasPrefix reports whether the member has named its bucket among 2^bucketBits.
func (c *indexCursor) hasPrefix(bucketBits uint32) bool {
	return c.request.PrefixBits == nil || bucketBits <= *c.request.PrefixBits
}

// indexSubscription is a connection's cursor. A foreground cursor at the head is fed from the decision stream.
// Every other cursor is fed by catchUpIndex.
type indexSubscription struct {
	mutex sync.Mutex
	indexCursor
	isCatchingUp bool
}

// indexSource finds the frames that a cursor is due.
type indexSource struct {
	spans        digest.Spans
	maxAgeRounds uint64
	rounds       indexCache
	digests      *digestCache
	// issueRound ends the newest issue that digests has loaded, so no member waits for one to be built.
	issueRound atomic.Uint64
}

func newIndexSource(network *directory.Network, source digestSource) *indexSource {
	spans := digest.NewSpans(network)
	return &indexSource{
		spans: spans, maxAgeRounds: network.CountRounds(maxDigestAge), digests: newDigestCache(spans, source),
		rounds: indexCache{capacity: int(2*spans.ShortRounds) + replayRoundCount},
	}
}

// findIssueRound returns the last round that digests cover for cursor.
func (s *indexSource) findIssueRound(cursor *indexCursor) uint64 {
	if cursor.request.Foreground {
		return s.issueRound.Load()
	}
	return s.spans.FindBackgroundIssueRound(s.issueRound.Load())
}

// loadEarlierDays loads the group digests of the days before issueRound, newest first, so that no member waits for their
// builds. It ends at an error, and leaves the rest to the members' requests.
func (s *indexSource) loadEarlierDays(ctx context.Context, issueRound uint64) {
	for end := s.spans.FindDay(issueRound).FirstRound; end > 0 && end+s.maxAgeRounds > issueRound; end -= s.spans.DayRounds {
		if _, err := s.digests.getGroupSpan(ctx, end-1, issueRound); err != nil {
			return
		}
	}
}

// getProgress returns a value that increases with each issue and each decided round.
func (s *indexSource) getProgress() uint64 { return s.issueRound.Load() + s.rounds.addedCount.Load() }

// listFrames advances cursor by up to about maxReplayBytes. It returns frames or an error, or neither if nothing is due.
func (s *indexSource) listFrames(ctx context.Context, cursor *indexCursor) (frames []*hushpb.ServerFrame, err error) {
	issueRound := s.findIssueRound(cursor)
	if cursor.nextRound+replayRoundCount <= issueRound || !cursor.request.Foreground {
		cursor.nextRound = max(cursor.nextRound, issueRound-min(issueRound, s.maxAgeRounds))
	} else if frames = s.rounds.replayRounds(cursor); len(frames) > 0 {
		return frames, nil
	}
	for size := 0; cursor.nextRound <= issueRound && size < maxReplayBytes; {
		var span *hushpb.DigestSpan
		nextRound := &cursor.nextRound
		if cursor.nextGroupRound = max(cursor.nextGroupRound, cursor.nextRound); cursor.nextGroupRound <= issueRound {
			nextRound = &cursor.nextGroupRound
			span, err = s.digests.getGroupSpan(ctx, *nextRound, issueRound)
		} else {
			span, err = s.digests.getBucketSpan(ctx, cursor.request.BucketPrefix, *nextRound, issueRound)
		}
		if err != nil || !cursor.hasPrefix(span.BucketBits) {
			break
		}
		// A range without a decision can end after issueRound, which the group digests have not passed.
		*nextRound, size = min(span.LastRound, issueRound)+1, size+proto.Size(span)
		frames = append(frames, &hushpb.ServerFrame{Digest: span.Digest, Indexes: span.Indexes})
	}
	if len(frames) > 0 {
		return frames, nil
	}
	return nil, err
}

// indexPublisher feeds the indexSubscription of every connection.
type indexPublisher struct {
	env       *role.Environment
	decisions *decisionFeed
	members   *memberTable
	flushes   *flushSchedule
	workers   *sync.WaitGroup

	source *indexSource
}

func newIndexPublisher(
	env *role.Environment, decisions *decisionFeed, members *memberTable, flushes *flushSchedule, workers *sync.WaitGroup,
) *indexPublisher {
	source := newIndexSource(env.Network, newControlDigestSource(env))
	promauto.With(env.Metrics).NewGaugeFunc(
		prometheus.GaugeOpts{Name: "hush_entry_digest_cache_bytes", Help: "Memory of the cached digests."},
		func() float64 { return float64(source.digests.recent.getSize() + source.digests.history.getSize()) })
	promauto.With(env.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "hush_entry_digest_lag_seconds",
		Help: "Decided rounds whose issues of digests this replica has not loaded, in seconds. It is normally 0.",
	}, func() float64 {
		loadedRound := source.issueRound.Load()
		dueRound := max(source.spans.FindIssueRound(decisions.getNewest().GetRound()), loadedRound)
		return float64(dueRound-loadedRound) * env.Network.RoundInterval.Seconds()
	})
	return &indexPublisher{env, decisions, members, flushes, workers, source}
}

func (p *indexPublisher) subscribeToIndex(ctx context.Context, conn *connection, request *hushpb.IndexRequest) {
	subscription := &conn.subscription
	subscription.mutex.Lock()
	defer subscription.mutex.Unlock()
	subscription.request, subscription.nextRound = request, max(subscription.nextRound, request.FirstRound)
	p.startCatchUpLocked(ctx, conn)
}

// publishIndexes sends the indexes of a round that has just been decided.
func (p *indexPublisher) publishIndexes(ctx context.Context, decided decision, response *hushpb.WatchDecisionsResponse) {
	stepContext, endStep := p.env.Dataflow.StartStep(ctx, decided.Round, dataflow.IndexStep, 0)
	defer endStep(nil)
	indexes := p.source.rounds.addRound(decided, response.RoundIndexes)
	defer steptrace.StartActivity(stepContext, steptrace.Transfer)()
	p.visitSubscribers(ctx, func(conn *connection) {
		if conn.subscription.nextRound == 0 {
			conn.subscription.nextRound = decided.PreviousRound + 1
		}
		if frame := conn.subscription.advance(indexes); frame != nil {
			p.flushes.scheduleFlush(conn, conn.sendIndex(frame, p.env.Network.RoundInterval))
		}
	})
}

// visitSubscribers calls visit under the lock of each subscription, and then starts a catch-up if one is due.
func (p *indexPublisher) visitSubscribers(ctx context.Context, visit func(*connection)) {
	sendToEach(p.members.listConnections(), func(conn *connection) {
		conn.subscription.mutex.Lock()
		defer conn.subscription.mutex.Unlock()
		if conn.subscription.request != nil {
			visit(conn)
			p.startCatchUpLocked(ctx, conn)
		}
	})
}

// followIssues loads each issue of digests once its rounds are decided, until ctx ends.
func (p *indexPublisher) followIssues(ctx context.Context) {
	source := p.source
	findIssueRound := func() uint64 { return source.spans.FindIssueRound(p.decisions.getNewest().GetRound()) }
	for ctx.Err() == nil && p.decisions.WaitUntil(ctx, func() bool { return findIssueRound() > source.issueRound.Load() }) == nil {
		issueRound := findIssueRound()
		if _, err := source.digests.loadIssue(ctx, issueRound, false); err != nil {
			_ = notify.Sleep(ctx, retryInterval)
			continue
		}
		if isFirst := source.issueRound.Swap(issueRound) == 0; isFirst {
			p.workers.Go(func() { source.loadEarlierDays(ctx, issueRound) })
		}
		p.visitSubscribers(ctx, func(*connection) {})
	}
}

func (p *indexPublisher) startCatchUpLocked(ctx context.Context, conn *connection) {
	subscription, lastRound := &conn.subscription, p.decisions.getNewest().GetRound()
	if !subscription.request.Foreground {
		lastRound = p.source.findIssueRound(&subscription.indexCursor)
	}
	if !subscription.isCatchingUp && 0 < subscription.nextRound && subscription.nextRound <= lastRound {
		subscription.isCatchingUp = true
		p.workers.Go(func() { p.catchUpIndex(ctx, conn) })
	}
}

// catchUpIndex sends one batch of frames at a time, as fast as the member reads, until none is due.
func (p *indexPublisher) catchUpIndex(ctx context.Context, conn *connection) {
	subscription := &conn.subscription
	for isDue := true; isDue && conn.waitUntilDrained() && ctx.Err() == nil; {
		subscription.mutex.Lock()
		previous := subscription.indexCursor
		subscription.mutex.Unlock()
		cursor, progress := previous, p.source.getProgress()
		frames, err := p.source.listFrames(ctx, &cursor)
		if err != nil {
			_ = notify.Sleep(ctx, retryInterval)
			continue
		}
		subscription.mutex.Lock()
		if subscription.indexCursor == previous {
			if subscription.indexCursor = cursor; len(frames) > 0 {
				conn.sendFrames(frames...)
			}
			// What arrived after listFrames had looked found this catch-up running, and so started none.
			isDue = len(frames) > 0 || p.source.getProgress() != progress
			subscription.isCatchingUp = isDue
		}
		subscription.mutex.Unlock()
	}
}
