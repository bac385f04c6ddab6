package entry

import (
	"context"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/digest"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

var testSpans = digest.Spans{ShortRounds: 20, LongRounds: 200, DayRounds: 28_800}

// fakeDigestSource has two buckets. The payload of each of its digests is the DigestSpan without it.
type fakeDigestSource struct {
	issueCount     int
	historyFetches []*hushpb.GetBucketDigestsRequest
}

func buildFakeSpan(bucket uint32, rounds digest.Span, isLong bool) *hushpb.DigestSpan {
	span := &hushpb.DigestSpan{Bucket: bucket, FirstRound: rounds.FirstRound, LastRound: rounds.LastRound, IsLong: isLong}
	if bucket != onion.BucketBroadcast {
		span.BucketBits = 1
	}
	span.Digest = &hushpb.Signed{Payload: hushpb.Marshal(span)}
	return span
}

func (s *fakeDigestSource) fetchIssue(_ context.Context, request *hushpb.GetIssuedDigestsRequest) (spans []*hushpb.DigestSpan, _ error) {
	s.issueCount++
	for _, rounds := range testSpans.ListGroupSpans(request.LastRound) {
		spans = append(spans, buildFakeSpan(onion.BucketBroadcast, rounds, false))
	}
	for bucket := uint32(0); bucket < 2 && !request.OmitsBuckets; bucket++ {
		spans = append(spans, buildFakeSpan(bucket, testSpans.FindShort(request.LastRound), false))
		if long := testSpans.FindLong(request.LastRound); long.LastRound == request.LastRound {
			spans = append(spans, buildFakeSpan(bucket, long, true))
		}
	}
	return spans, nil
}

func (s *fakeDigestSource) fetchHistory(_ context.Context, request *hushpb.GetBucketDigestsRequest) (spans []*hushpb.DigestSpan, _ error) {
	s.historyFetches = append(s.historyFetches, request)
	for round := request.FirstRound; round <= request.LastRound && len(spans) < 50; round += testSpans.LongRounds {
		spans = append(spans, buildFakeSpan(request.BucketPrefix>>31, testSpans.FindLong(round), true))
	}
	return spans, nil
}

func newTestIndexSource() (*indexSource, *fakeDigestSource) {
	fake := new(fakeDigestSource)
	return &indexSource{spans: testSpans, maxAgeRounds: 3 * testSpans.DayRounds, digests: newDigestCache(testSpans, fake)}, fake
}

func (s *indexSource) publishIssue(t *testing.T, lastRound uint64) {
	testutil.RequireValue(s.digests.loadIssue(t.Context(), lastRound, false))
	s.issueRound.Store(lastRound)
}

// checkReturn requires that a member of bucket 1 gets the group digests and then its own, from about firstRound to lastRound.
func checkReturn(t *testing.T, source *indexSource, request *hushpb.IndexRequest, firstRound, lastRound uint64) {
	t.Helper()
	cursor := &indexCursor{request: request, nextRound: request.FirstRound}
	nextRounds := map[uint32]uint64{1: firstRound, onion.BucketBroadcast: firstRound}
	for frames := []*hushpb.ServerFrame{nil}; len(frames) > 0; {
		frames = testutil.RequireValue(source.listFrames(t.Context(), cursor))
		for _, frame := range frames {
			span := testutil.RequireValue(hushpb.Unmarshal[hushpb.DigestSpan](frame.Digest.Payload))
			if next := nextRounds[span.Bucket]; span.FirstRound > next || span.LastRound < next {
				t.Fatalf("from round %d, the member got %v, expected round %d of bucket 1 or of the groups", firstRound, span, next)
			}
			if nextRounds[span.Bucket] = span.LastRound + 1; nextRounds[1] > nextRounds[onion.BucketBroadcast] {
				t.Fatalf("%v precedes the group digests of its rounds", span)
			}
		}
	}
	if nextRounds[1] != lastRound+1 || nextRounds[onion.BucketBroadcast] != lastRound+1 {
		t.Fatalf("from round %d, the member's next rounds are %v, expected %d", firstRound, nextRounds, lastRound+1)
	}
}

func newIndexRequest(firstRound uint64) *hushpb.IndexRequest {
	return &hushpb.IndexRequest{BucketPrefix: 1 << 31, PrefixBits: proto.Uint32(1), FirstRound: firstRound, Foreground: true}
}

func TestReturningMembersCauseNoCallToTheMailboxTier(t *testing.T) {
	source, fake := newTestIndexSource()
	random, lastRound := rand.New(rand.NewPCG(1, 2)), 2*testSpans.DayRounds+139
	for round := testSpans.ShortRounds - 1; round <= lastRound; round += testSpans.ShortRounds {
		source.publishIssue(t, round)
	}
	issueCount := fake.issueCount
	for range 300 {
		firstRound := lastRound - random.Uint64N(lastRound>>random.IntN(12))
		checkReturn(t, source, newIndexRequest(firstRound), firstRound, lastRound)
	}
	if fake.issueCount != issueCount || len(fake.historyFetches) > 0 {
		t.Errorf("the members caused %d calls for issues and %d for histories", fake.issueCount-issueCount, len(fake.historyFetches))
	}
}

func TestRestartedReplicaFetchesHistoryOnceAndHidesItsStart(t *testing.T) {
	source, fake := newTestIndexSource()
	lastRound := 5*testSpans.DayRounds + 139
	source.publishIssue(t, lastRound)
	if source.loadEarlierDays(t.Context(), lastRound); fake.issueCount != 1+3 {
		t.Errorf("the replica has loaded %d issues, expected the newest and those of 3 days", fake.issueCount)
	}
	checkReturn(t, source, newIndexRequest(lastRound-5555), lastRound-5555, lastRound)
	if firstRound := fake.historyFetches[0].FirstRound; firstRound%(historyBlockSpans*testSpans.LongRounds) != 0 {
		t.Errorf("the first request starts at round %d, expected the start of a block", firstRound)
	}
	checkReturn(t, source, newIndexRequest(1), lastRound-source.maxAgeRounds, lastRound)

	issueCount, historyCount := fake.issueCount, len(fake.historyFetches)
	for firstRound := lastRound - source.maxAgeRounds; firstRound <= lastRound; firstRound += 997 {
		checkReturn(t, source, newIndexRequest(firstRound), firstRound, lastRound)
	}
	if fake.issueCount != issueCount || len(fake.historyFetches) != historyCount {
		t.Errorf("later members caused %d calls", fake.issueCount-issueCount+len(fake.historyFetches)-historyCount)
	}
}

func TestFullDigestCacheStaysBoundedAndServesEverything(t *testing.T) {
	source, _ := newTestIndexSource()
	history, lastRound := source.digests.history, testSpans.DayRounds+139
	history.maxSize = 30 * cachedSpanOverhead
	source.publishIssue(t, lastRound)
	checkReturn(t, source, newIndexRequest(1), 1, lastRound)
	if size := history.getSize(); size == 0 || size > history.maxSize {
		t.Errorf("the cache has %d bytes, expected 1 to %d", size, history.maxSize)
	}
}

func TestBackgroundMemberGetsOnlyItsIssues(t *testing.T) {
	source, _ := newTestIndexSource()
	for lastRound := uint64(19); lastRound < 400; lastRound += testSpans.ShortRounds {
		source.publishIssue(t, lastRound)
		request := newIndexRequest(1)
		request.Foreground = false
		checkReturn(t, source, request, 1, testSpans.FindBackgroundIssueRound(lastRound))
	}
}

// A member asks before the Welcome has told it of a directory with more buckets.
func TestShortPrefixGetsNoBucketDigest(t *testing.T) {
	source, _ := newTestIndexSource()
	source.publishIssue(t, 419)
	cursor := &indexCursor{request: &hushpb.IndexRequest{PrefixBits: proto.Uint32(0), Foreground: true}, nextRound: 1}
	if frames := testutil.RequireValue(source.listFrames(t.Context(), cursor)); len(frames) != 1 || cursor.nextRound != 1 {
		t.Errorf("the member got %d frames, up to round %d, expected only the group digest", len(frames), cursor.nextRound-1)
	}
}
