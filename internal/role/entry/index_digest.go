package entry

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/digest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/onion"
)

const (
	// recentDigestBytes bounds the digests that are useful for minutes, and historyDigestBytes those that are for 30 days.
	recentDigestBytes  = 64 << 20
	historyDigestBytes = 512 << 20
	// cachedSpanOverhead approximates the memory of a cached span beyond its encoding.
	cachedSpanOverhead = 400
	// A request for a bucket's history starts at a multiple of historyBlockSpans long spans. The exact start is the time
	// when a member left, by which the mailbox tier could link that member's reads to its previous session.
	historyBlockSpans = 36
)

// spanKey identifies a hushpb.DigestSpan. That of a long one has no LastRound, which only the mailbox tier knows.
type spanKey struct {
	digest.Span
	bucket, bucketBits uint32
}

// spanCache is an LRU cache with a bound on its bytes.
type spanCache struct {
	maxSize int

	mutex sync.Mutex
	spans *simplelru.LRU[spanKey, *hushpb.DigestSpan]
	size  int
}

func measureSpan(span *hushpb.DigestSpan) int { return proto.Size(span) + cachedSpanOverhead }

func newSpanCache(maxSize int) *spanCache {
	c := &spanCache{maxSize: maxSize}
	releaseSpan := func(_ spanKey, span *hushpb.DigestSpan) { c.size -= measureSpan(span) }
	c.spans, _ = simplelru.NewLRU(math.MaxInt, releaseSpan) // The size is valid.
	return c
}

func (c *spanCache) addSpan(rounds digest.Span, span *hushpb.DigestSpan) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := spanKey{rounds, span.Bucket, span.BucketBits}
	c.spans.Remove(key)
	c.spans.Add(key, span)
	for c.size += measureSpan(span); c.size > c.maxSize; {
		c.spans.RemoveOldest()
	}
}

// findSpan returns the span of rounds that belongs to bucketPrefix, whatever its bucket_bits, or nil.
func (c *spanCache) findSpan(rounds digest.Span, bucketPrefix uint32) *hushpb.DigestSpan {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for bucketBits := range uint32(directory.MaxBucketBits + 1) {
		if span, isFound := c.spans.Get(spanKey{rounds, directory.BucketOf(bucketPrefix, bucketBits), bucketBits}); isFound {
			return span
		}
	}
	return nil
}

func (c *spanCache) findGroupSpan(rounds digest.Span) *hushpb.DigestSpan {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	span, _ := c.spans.Get(spanKey{Span: rounds, bucket: onion.BucketBroadcast})
	return span
}

func (c *spanCache) getSize() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.size
}

// digestSource is the mailbox control group's service.
type digestSource interface {
	fetchIssue(context.Context, *hushpb.GetIssuedDigestsRequest) ([]*hushpb.DigestSpan, error)
	fetchHistory(context.Context, *hushpb.GetBucketDigestsRequest) ([]*hushpb.DigestSpan, error)
}

// digestCache keeps returning members off the mailbox control group, which also decides rounds. It loads every issue
// as it appears. It asks again only for what precedes this replica's start or has been evicted, once for all members.
type digestCache struct {
	spans           digest.Spans
	source          digestSource
	recent, history *spanCache
	calls           singleflight.Group
}

func newDigestCache(spans digest.Spans, source digestSource) *digestCache {
	return &digestCache{spans: spans, source: source, recent: newSpanCache(recentDigestBytes), history: newSpanCache(historyDigestBytes)}
}

// selectGroupCache keeps the group digests that end a day, which no later issue replaces.
func (c *digestCache) selectGroupCache(lastRound uint64) *spanCache {
	if c.spans.FindDay(lastRound).LastRound == lastRound {
		return c.history
	}
	return c.recent
}

// loadIssue caches and returns the spans that end with lastRound.
func (c *digestCache) loadIssue(ctx context.Context, lastRound uint64, omitsBuckets bool) ([]*hushpb.DigestSpan, error) {
	spans, err, _ := c.calls.Do(fmt.Sprint("issue", lastRound, omitsBuckets), func() (any, error) {
		spans, err := c.source.fetchIssue(ctx, &hushpb.GetIssuedDigestsRequest{LastRound: lastRound, OmitsBuckets: omitsBuckets})
		for _, span := range spans {
			switch rounds := (digest.Span{FirstRound: span.FirstRound, LastRound: span.LastRound}); {
			case span.IsLong:
				c.history.addSpan(digest.Span{FirstRound: span.FirstRound}, span)
			case span.Bucket == onion.BucketBroadcast:
				c.selectGroupCache(lastRound).addSpan(rounds, span)
			default:
				c.recent.addSpan(rounds, span)
			}
		}
		return spans, err
	})
	return spans.([]*hushpb.DigestSpan), err
}

// getIssuedSpan returns the result of find, after loading the issue of lastRound if it is nil.
func (c *digestCache) getIssuedSpan(
	ctx context.Context, lastRound uint64, omitsBuckets bool, find func() *hushpb.DigestSpan,
) (*hushpb.DigestSpan, error) {
	if span := find(); span != nil {
		return span, nil
	}
	if _, err := c.loadIssue(ctx, lastRound, omitsBuckets); err != nil {
		return nil, err
	}
	if span := find(); span != nil {
		return span, nil
	}
	return nil, fmt.Errorf("the issue of round %d lacks a digest", lastRound)
}

// getGroupSpan returns the next group digest for a member who lacks the rounds from firstRound to issueRound.
func (c *digestCache) getGroupSpan(ctx context.Context, firstRound, issueRound uint64) (*hushpb.DigestSpan, error) {
	rounds := c.spans.FindGroupSpan(firstRound, issueRound)
	return c.getIssuedSpan(ctx, rounds.LastRound, true, func() *hushpb.DigestSpan {
		return c.selectGroupCache(rounds.LastRound).findGroupSpan(rounds)
	})
}

// getBucketSpan is getGroupSpan for the member's bucket.
func (c *digestCache) getBucketSpan(ctx context.Context, bucketPrefix uint32, firstRound, issueRound uint64) (*hushpb.DigestSpan, error) {
	rounds := c.spans.FindBucketSpan(firstRound, issueRound)
	if rounds != c.spans.FindLong(firstRound) {
		return c.getIssuedSpan(ctx, rounds.LastRound, false, func() *hushpb.DigestSpan { return c.recent.findSpan(rounds, bucketPrefix) })
	}
	if span := c.history.findSpan(digest.Span{FirstRound: rounds.FirstRound}, bucketPrefix); span != nil && span.LastRound >= firstRound {
		return span, nil
	}
	blockRounds := historyBlockSpans * c.spans.LongRounds
	for nextRound := firstRound - firstRound%blockRounds; ; {
		spans := []*hushpb.DigestSpan{c.history.findSpan(digest.Span{FirstRound: nextRound}, bucketPrefix)}
		if spans[0] == nil {
			request := &hushpb.GetBucketDigestsRequest{
				BucketPrefix: bucketPrefix, FirstRound: nextRound, LastRound: c.spans.FindLong(issueRound+1).FirstRound - 1,
			}
			var err error
			if spans, err = c.loadHistory(ctx, request); err != nil {
				return nil, err
			}
		}
		for _, span := range spans {
			if nextRound = span.LastRound + 1; nextRound > firstRound {
				return span, nil
			}
		}
	}
}

// loadHistory caches each span under the round that follows its predecessor. The result covers at least request.FirstRound.
func (c *digestCache) loadHistory(ctx context.Context, request *hushpb.GetBucketDigestsRequest) ([]*hushpb.DigestSpan, error) {
	spans, err, _ := c.calls.Do(fmt.Sprint("history", request.BucketPrefix, request.FirstRound), func() (any, error) {
		spans, err := c.source.fetchHistory(ctx, request)
		nextRound := request.FirstRound
		for _, span := range spans {
			if span.LastRound < nextRound {
				return spans, fmt.Errorf("a span ends with round %d, expected at least %d", span.LastRound, nextRound)
			}
			c.history.addSpan(digest.Span{FirstRound: nextRound}, span)
			nextRound = span.LastRound + 1
		}
		if err == nil && len(spans) == 0 {
			err = fmt.Errorf("the mailbox tier has no digest for round %d", nextRound)
		}
		return spans, err
	})
	return spans.([]*hushpb.DigestSpan), err
}

// controlDigestSource calls the mailbox control group.
type controlDigestSource struct {
	env *role.Environment
	// historySlots leaves the calls for new issues unhindered.
	historySlots *semaphore.Weighted
	fetchCount   *prometheus.CounterVec
}

func newControlDigestSource(env *role.Environment) *controlDigestSource {
	fetchCount := promauto.With(env.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "hush_entry_digest_fetches_total",
		Help: "Calls to the mailbox tier for an issue of digests, or for a bucket's history that the cache lacks.",
	}, []string{"kind"})
	fetchCount.WithLabelValues("history") // A rate needs the initial zero.
	return &controlDigestSource{env, semaphore.NewWeighted(maxConcurrentLookups), fetchCount}
}

type digestStream = grpc.ServerStreamingClient[hushpb.DigestSpan]

func (s *controlDigestSource) fetchIssue(ctx context.Context, request *hushpb.GetIssuedDigestsRequest) ([]*hushpb.DigestSpan, error) {
	return s.fetchSpans(ctx, "issue", historyDigestBytes, func(ctx context.Context, client hushrpc.MailboxDigestsClient) (digestStream, error) {
		return client.GetIssuedDigests(ctx, request)
	})
}

func (s *controlDigestSource) fetchHistory(ctx context.Context, request *hushpb.GetBucketDigestsRequest) ([]*hushpb.DigestSpan, error) {
	if err := s.historySlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.historySlots.Release(1)
	return s.fetchSpans(ctx, "history", recentDigestBytes, func(ctx context.Context, client hushrpc.MailboxDigestsClient) (digestStream, error) {
		return client.GetBucketDigests(ctx, request)
	})
}

func (s *controlDigestSource) fetchSpans(
	ctx context.Context, kind string, maxSize int, open func(context.Context, hushrpc.MailboxDigestsClient) (digestStream, error),
) ([]*hushpb.DigestSpan, error) {
	s.fetchCount.WithLabelValues(kind).Inc()
	receiveSpans := func(ctx context.Context, connection grpc.ClientConnInterface) ([]*hushpb.DigestSpan, error) {
		var spans []*hushpb.DigestSpan
		stream, err := open(ctx, hushrpc.NewMailboxDigestsClient(connection))
		for size := 0; err == nil; {
			var span *hushpb.DigestSpan
			if span, err = stream.Recv(); errors.Is(err, io.EOF) {
				return spans, nil
			}
			if spans, size = append(spans, span), size+measureSpan(span); size > maxSize {
				err = fmt.Errorf("the digests exceed %d bytes", maxSize)
			}
		}
		return nil, err
	}
	return callControl(ctx, s.env, directory.Mailbox, receiveSpans)
}
