// Package digestsize computes the bytes of the digests of an absence, which a run of minutes cannot contain.
// It builds digests with the mailbox tier's code, for the numbers of mailboxes that a model of the network gives.
package digestsize

import (
	"crypto/ed25519"
	"encoding/binary"
	"time"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/digest"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/mailbox/controlstate"
)

// Load describes a network.
type Load struct {
	// BucketRate is the writes per second and bucket for which digests are padded.
	BucketRate float64
	// GroupCount groups have exponentially distributed rates, and BurstRate bursts of posts a second in all.
	GroupCount, BurstRate float64
}

// Production has 400,000 daily members in 256 buckets. They get 18 million texts a day, with half as many other writes, and
// the planned load is a quarter above that. Each is in 5 groups of 12, which get 3.5 million posts a day in bursts of 4.
var Production = Load{BucketRate: 18e6 * 1.5 * 1.25 / 256 / 86_400, GroupCount: 400_000 * 5 / 12.0, BurstRate: 3.5e6 / 4 / 86_400}

const (
	// A larger group digest's size is extrapolated from one with sampleCount mailboxes.
	sampleCount = 4096
	// frameHeaderSize is that of package memberlink.
	frameHeaderSize = 4
)

// Size is in bytes, without the headers of TLS, TCP and IP.
type Size struct{ Bucket, Group int }

// ComputeSize returns what a member downloads who lacks the rounds from firstRound to lastRound,
// apart from the indexes after the last issue.
func (l Load) ComputeSize(spans digest.Spans, roundInterval time.Duration, firstRound, lastRound uint64) (size Size) {
	issueRound, sizesByLength := spans.FindIssueRound(lastRound), map[uint64]int{}
	for round := firstRound; round <= issueRound; {
		span := spans.FindBucketSpan(round, issueRound)
		if sizesByLength[span.CountRounds()] == 0 {
			level := controlstate.ComputeCoveringLevel(l.BucketRate * float64(span.CountRounds()) * roundInterval.Seconds())
			header := &hushpb.Digest{Bucket: 200, BucketBits: 8, DirectoryDigests: [][]byte{make([]byte, 32)}}
			header = digest.Draft{Spans: spans, Span: span}.BuildBucketDigest(header, []uint64{span.FirstRound}, level)
			sizesByLength[span.CountRounds()] = measureFrame(header)
		}
		size.Bucket, round = size.Bucket+sizesByLength[span.CountRounds()], span.LastRound+1
	}
	for round := firstRound; round <= issueRound; {
		draft := digest.Draft{Spans: spans, Span: spans.FindGroupSpan(round, issueRound)}
		burstCount := l.BurstRate * float64(draft.Span.CountRounds()) * roundInterval.Seconds()
		mailboxCount := burstCount / (1 + burstCount/max(l.GroupCount, 1))
		draft.Tokens = make([]digest.Token, min(int(mailboxCount), sampleCount))
		for index := range draft.Tokens {
			binary.BigEndian.PutUint32(draft.Tokens[index][:], uint32(index))
		}
		size.Group += int(float64(measureFrame(draft.BuildGroupDigest(false))) * max(mailboxCount/sampleCount, 1))
		round = draft.Span.LastRound + 1
	}
	return size
}

func measureFrame(document *hushpb.Digest) int {
	signed := &hushpb.Signed{Payload: hushpb.Marshal(document), Signature: make([]byte, ed25519.SignatureSize)}
	return frameHeaderSize + proto.Size(&hushpb.ServerFrame{Digest: signed})
}
