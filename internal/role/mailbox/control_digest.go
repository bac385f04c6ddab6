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

// cachedIssueCount covers what the entry's replicas ask for after they restart together: a long span's issues, and each day's last.
const cachedIssueCount = 64

// digestService signs digests for the entry, which caches them. An issue is built once for all of the entry's replicas.
type digestService struct {
	hushrpc.UnimplementedMailboxDigestsServer
	*Control
	config        controlstate.Config
	issues        *lru.Cache[issueKey, func() ([]*hushpb.DigestSpan, error)]
	buildDuration *prometheus.HistogramVec
}

type issueKey struct {
	lastRound    uint64
	omitsBuckets bool
}

func newDigestService(control *Control, config controlstate.Config) *digestService {
	issues, _ := lru.New[issueKey, func() ([]*hushpb.DigestSpan, error)](cachedIssueCount) // It fails only for a size below 1.
	return &digestService{Control: control, config: config, issues: issues, buildDuration: promauto.With(control.env.Metrics).NewHistogramVec(
		prometheus.HistogramOpts{
			Name:    "hush_mailbox_digest_build_seconds",
			Help:    "Time to build and sign an issue of digests, or to read and sign a bucket's history for an entry that has not cached it.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 13),
		}, []string{"kind"})}
}

// waitForRound returns once this replica may sign what concerns the rounds up to round, which the entry knows to be decided.
func (s *digestService) waitForRound(ctx context.Context, round uint64) error {
	if err := s.checkAvailable(); err != nil {
		return err
	}
	return s.waitForRelease(ctx, round)
}

func (s *digestService) GetIssuedDigests(request *hushpb.GetIssuedDigestsRequest, stream grpc.ServerStreamingServer[hushpb.DigestSpan]) error {
	round, spans := request.LastRound, s.config.Spans
	if spans.FindShort(round).LastRound != round && spans.FindDay(round).LastRound != round {
		return status.Errorf(codes.InvalidArgument, "last_round is %d, expected the last of a short span or of a day", round)
	}
	if err := s.waitForRound(stream.Context(), round); err != nil {
		return err
	}
	key := issueKey{round, request.OmitsBuckets}
	load := sync.OnceValues(func() ([]*hushpb.DigestSpan, error) {
		return s.signSpans(context.Background(), "issue", func(reader *kv.Reader, head *controlstate.Head) []controlstate.SpanContent {
			contents := s.config.ListGroupSpans(reader, head, round)
			if !key.omitsBuckets {
				contents = append(contents, s.config.ListBucketSpans(reader, head, round)...)
			}
			return contents
		})
	})
	if cached, isFound, _ := s.issues.PeekOrAdd(key, load); isFound {
		load = cached
	}
	signed, err := load()
	if err != nil {
		s.issues.Remove(key)
		return err
	}
	return sendSpans(stream, signed)
}

func (s *digestService) GetBucketDigests(request *hushpb.GetBucketDigestsRequest, stream grpc.ServerStreamingServer[hushpb.DigestSpan]) error {
	if s.config.Spans.FindLong(request.LastRound).LastRound != request.LastRound {
		return status.Errorf(codes.InvalidArgument, "last_round is %d, expected the last of a long span", request.LastRound)
	}
	if err := s.waitForRound(stream.Context(), request.LastRound); err != nil {
		return err
	}
	signed, err := s.signSpans(stream.Context(), "history", func(reader *kv.Reader, head *controlstate.Head) (contents []controlstate.SpanContent) {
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
	})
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
			Bucket: content.Bucket, BucketBits: content.BucketBits, FirstRound: content.FirstRound, LastRound: content.LastRound, IsLong: content.IsLong,
		}
		if content.Digest != nil {
			span.Digest, signed = signed[0], signed[1:]
		}
		span.Indexes, signed = signed[:len(content.Indexes)], signed[len(content.Indexes):]
		spans = append(spans, span)
	}
	return spans, nil
}

func sendSpans(stream grpc.ServerStreamingServer[hushpb.DigestSpan], spans []*hushpb.DigestSpan) error {
	for _, span := range spans {
		if err := stream.Send(span); err != nil {
			return err
		}
	}
	return nil
}
