package digest

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// defaultSpans are those of 500 ms rounds.
var defaultSpans = Spans{ShortRounds: 60, LongRounds: 1200, DayRounds: 172_800}

type address = [onion.AddressSize]byte

func drawAddresses(source *rand.ChaCha8, count int) []address {
	addresses := make([]address, count)
	for index := range addresses {
		_, _ = source.Read(addresses[index][:])
	}
	return addresses
}

func newDraft(span Span, addresses []address) Draft {
	draft := Draft{Secret: []byte("secret"), Spans: defaultSpans, Span: span}
	for _, written := range addresses {
		draft.Tokens = append(draft.Tokens, DeriveToken(written))
	}
	return draft
}

func countMatches(document *hushpb.Digest, addresses []address) (matchCount int) {
	hints := testutil.RequireValue(defaultSpans.Parse(document))
	for _, tested := range addresses {
		if hints.Contains(tested) {
			matchCount++
		}
	}
	return matchCount
}

func TestDigestListsEachWrittenMailboxAndFewOthers(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	others := drawAddresses(source, 40_000)
	for _, writtenCount := range []int{0, 1, 700, 20_000} {
		written := drawAddresses(source, writtenCount)
		draft := newDraft(Span{1200, 2399}, written)
		bucket, group := draft.BuildBucketDigest(new(hushpb.Digest), nil, 701), draft.BuildGroupDigest(false)
		for document, falseRate := range map[*hushpb.Digest]float64{bucket: float64(bucket.HintCount) / (1 << 24), group: 1.0 / 64} {
			if count := countMatches(document, written); count != writtenCount {
				t.Errorf("the digest of bucket %d lists %d of %d mailboxes", document.Bucket, count, writtenCount)
			}
			expected := falseRate * float64(len(others))
			if count := countMatches(document, others); math.Abs(float64(count)-expected) > 4*math.Sqrt(expected)+1 {
				t.Errorf("the digest of bucket %d has %d false matches, expected about %.0f", document.Bucket, count, expected)
			}
		}
	}
	if count := countMatches(newDraft(Span{0, 59}, nil).BuildGroupDigest(true), others); count != len(others) {
		t.Errorf("an incomplete digest lists %d of %d mailboxes", count, len(others))
	}
}

func TestDigestIgnoresOrderAndRepetition(t *testing.T) {
	written := drawAddresses(rand.NewChaCha8([32]byte{}), 50)
	repeated := slices.Concat(written, written[:20])
	slices.Reverse(repeated)
	buildDigest := func(addresses []address) *hushpb.Digest {
		return newDraft(Span{60, 119}, addresses).BuildBucketDigest(new(hushpb.Digest), []uint64{61}, 55)
	}
	if !proto.Equal(buildDigest(written), buildDigest(repeated)) {
		t.Error("two builds of one set of mailboxes differ")
	}
}

func TestCommittedRoundsRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var committed []uint64
		span, share := defaultSpans.FindShort(random.Uint64N(1e6)), random.Float64()*1.2
		for round := span.FirstRound; round <= span.LastRound; round++ {
			if random.Float64() < share {
				committed = append(committed, round)
			}
		}
		document := newDraft(span, nil).BuildBucketDigest(new(hushpb.Digest), committed, 1)
		testutil.RequireValue(defaultSpans.Parse(document))
		if listed := slices.Collect(ScanCommittedRounds(document)); !slices.Equal(listed, committed) || GetSpan(document) != span {
			t.Fatalf("the digest of %v has the committed rounds %v, expected %v", span, listed, committed)
		}
	}
}

// The second value has rounds of 700 ms, whose spans do not divide each other.
func TestSpansCoverEveryAbsence(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, spans := range []Spans{defaultSpans, {42, 857, 123_428}, {1, 1, 1}} {
		for range 300 {
			firstRound := 1 + random.Uint64N(3*spans.DayRounds)
			decidedRound := firstRound + random.Uint64N(1+3*spans.DayRounds>>random.IntN(14))
			issueRound := spans.FindIssueRound(decidedRound)
			if issueRound > decidedRound || decidedRound-issueRound >= spans.ShortRounds {
				t.Fatalf("%v: the issue round of %d is %d", spans, decidedRound, issueRound)
			}
			for round := firstRound; round <= issueRound; {
				span := spans.FindBucketSpan(round, issueRound)
				if span.FirstRound > round || span.LastRound < round || span.LastRound > issueRound {
					t.Fatalf("%v: the bucket span for rounds %d to %d is %v", spans, round, issueRound, span)
				}
				round = span.LastRound + 1
			}
			for round := firstRound; round <= issueRound; {
				span := spans.FindGroupSpan(round, issueRound)
				if span.FirstRound > round || span.LastRound < round || span.LastRound > issueRound ||
					spans.FindDay(span.FirstRound) != spans.FindDay(span.LastRound) ||
					span.CountRounds() > (span.LastRound-round+1)*7/5+spans.ShortRounds {
					t.Fatalf("%v: the group span for rounds %d to %d is %v", spans, round, issueRound, span)
				}
				round = span.LastRound + 1
			}
		}
	}
}

func FuzzParse(f *testing.F) {
	draft := newDraft(Span{60, 119}, []address{{1}})
	f.Add(hushpb.Marshal(draft.BuildBucketDigest(new(hushpb.Digest), []uint64{60, 62}, 3)))
	f.Add(hushpb.Marshal(draft.BuildGroupDigest(false)))
	f.Fuzz(func(t *testing.T, payload []byte) {
		document, err := hushpb.Unmarshal[hushpb.Digest](payload)
		if err != nil {
			return
		}
		hints, err := defaultSpans.Parse(document)
		if err != nil {
			return
		}
		hints.Contains(address{})
		span := GetSpan(document)
		for round := range ScanCommittedRounds(document) {
			if round < span.FirstRound || round > span.LastRound {
				t.Fatalf("committed round %d is outside of %v", round, span)
			}
		}
	})
}
