package mailbox

import (
	"context"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/role/mailbox/controlstate"
)

const (
	// cachedIssueCount covers a long span's issues, which an entry replica asks for again after a restart.
	cachedIssueCount = 24
	// cachedDayCount covers the retention period.
	cachedDayCount = 33
)

type digestStream = grpc.ServerStreamingServer[hushpb.DigestSpan]

// issueCache holds one kind of digests of some issues, by their last round.
type issueCache struct {
	loads *lru.Cache[uint64, func() ([]*hushpb.DigestSpan, error)]
}

func newIssueCache(capacity int) issueCache {
	loads, _ := lru.New[uint64, func() ([]*hushpb.DigestSpan, error)](capacity) // It fails only for a size below 1.
	return issueCache{loads}
}

// getSpans calls build once for all callers, and again after an error.
func (c issueCache) getSpans(lastRound uint64, build func() ([]*hushpb.DigestSpan, error)) ([]*hushpb.DigestSpan, error) {
	load := sync.OnceValues(build)
	if cached, isFound, _ := c.loads.PeekOrAdd(lastRound, load); isFound {
		load = cached
	}
	spans, err := load()
	if err != nil {
		c.loads.Remove(lastRound)
	}
	return spans, err
}

// digestService signs digests for the entry, which caches them. An issue is built once for all of the entry's replicas.
type digestService struct {
	hushrpc.UnimplementedMailboxDigestsServer
	*Control
	config controlstate.Config
	// days holds the group digests that end a day.
	buckets, groups, days issueCache
	buildDuration         *prometheus.HistogramVec
}

func newDigestService(control *Control, config controlstate.Config) *digestService {
	s := &digestService{
		Control: control, config: config,
		buckets: newIssueCache(cachedIssueCount), groups: newIssueCache(cachedIssueCount), days: newIssueCache(cachedDayCount),
		buildDuration: promauto.With(control.env.Metrics).NewHistogramVec(prometheus.HistogramOpts{
			Name:    "hush_mailbox_digest_build_seconds",
			Help:    "Time to build and sign an issue's digests of one kind, or a bucket's history for an entry that has not cached it.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 13),
		}, []string{"kind"}),
	}
	s.buildDuration.WithLabelValues("history") // A rate needs the initial zero.
	return s
}

// waitForRound returns once this replica may sign what concerns the rounds up to round, which the entry knows to be decided.
func (s *digestService) waitForRound(ctx context.Context, round uint64) error {
	if err := s.checkAvailable(); err != nil {
		return err
	}
	return s.waitForRelease(ctx, round)
}

func (s *digestService) GetIssuedDigests(request *hushpb.GetIssuedDigestsRequest, stream digestStream) error {
	round, spans := request.LastRound, s.config.Spans
	if spans.FindShort(round).LastRound != round && spans.FindDay(round).LastRound != round {
		return status.Errorf(codes.InvalidArgument, "last_round is %d, expected the last of a short span or of a day", round)
	}
	if err := s.waitForRound(stream.Context(), round); err != nil {
		return err
	}
	sendIssue := func(cache issueCache, kind string, list func(*kv.Reader, *controlstate.Head, uint64) []controlstate.SpanContent) error {
		signed, err := cache.getSpans(round, func() ([]*hushpb.DigestSpan, error) {
			// Other callers share the result, so this one's departure does not end the build.
			return s.signSpans(context.Background(), kind, func(reader *kv.Reader, head *controlstate.Head) []controlstate.SpanContent {
				return list(reader, head, round)
			})
		})
		if err != nil {
			return err
		}
		return sendSpans(stream, signed)
	}
	groups := s.groups
	if spans.FindDay(round).LastRound == round {
		groups = s.days
	}
	if err := sendIssue(groups, "groups", s.config.ListGroupSpans); err != nil || request.OmitsBuckets {
		return err
	}
	return sendIssue(s.buckets, "buckets", s.config.ListBucketSpans)
}

func (s *digestService) GetBucketDigests(request *hushpb.GetBucketDigestsRequest, stream digestStream) error {
	if s.config.Spans.FindLong(request.LastRound).LastRound != request.LastRound {
		return status.Errorf(codes.InvalidArgument, "last_round is %d, expected the last of a long span", request.LastRound)
	}
	if err := s.waitForRound(stream.Context(), request.LastRound); err != nil {
		return err
	}
	readHistory := func(reader *kv.Reader, head *controlstate.Head) (contents []controlstate.SpanContent) {
		for nextRound, size := request.FirstRound, 0; nextRound <= request.LastRound && size < maxIndexResponseBytes; {
			content := s.config.ReadLongSpan(reader, head, request.BucketPrefix, nextRound, request.LastRound)
			if content.LastRound < nextRound { // The reader has an error.
				break
			}
			contents, nextRound, size = append(contents, content), content.LastRound+1, size+proto.Size(content.Digest)
			for _, index := range content.Indexes {
				size += proto.Size(index)
			}
		}
		return contents
	}
	signed, err := s.signSpans(stream.Context(), "history", readHistory)
	if err != nil {
		return err
	}
	return sendSpans(stream, signed)
}

func (s *digestService) signSpans(
	ctx context.Context, kind string, read func(*kv.Reader, *controlstate.Head) []controlstate.SpanContent,
) (spans []*hushpb.DigestSpan, err error) {
	if err := s.indexLookupSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.indexLookupSlots.Release(1)
	defer prometheus.NewTimer(s.buildDuration.WithLabelValues(kind)).ObserveDuration()
	var contents []controlstate.SpanContent
	if err := s.group.readState(func(reader *kv.Reader, head *controlstate.Head) { contents = read(reader, head) }); err != nil {
		return nil, err
	}
	var documents []proto.Message
	for _, content := range contents {
		if content.Digest != nil {
			documents = append(documents, content.Digest)
		}
		for _, index := range content.Indexes {
			documents = append(documents, index)
		}
	}
	signed := directory.SignBatch(s.env.Network, s.env.IdentityKey, documents)
	for _, content := range contents {
		span := &hushpb.DigestSpan{
			Bucket: content.Bucket, BucketBits: content.BucketBits,
			FirstRound: content.FirstRound, LastRound: content.LastRound, IsLong: content.IsLong,
		}
		if content.Digest != nil {
			span.Digest, signed = signed[0], signed[1:]
		}
		span.Indexes, signed = signed[:len(content.Indexes)], signed[len(content.Indexes):]
		spans = append(spans, span)
	}
	return spans, nil
}

func sendSpans(stream digestStream, spans []*hushpb.DigestSpan) error {
	for _, span := range spans {
		if err := stream.Send(span); err != nil {
			return err
		}
	}
	return nil
}
