package session

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/digest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// A member who accepted only its bucket's digests would be current without its groups' posts. Its next session would start
// after those rounds, and so probe every group.
func TestBucketDigestWithoutItsGroupDigestEndsTheConnection(t *testing.T) {
	t.Parallel()
	entry := startFakeEntry(t)
	spans := digest.NewSpans(entry.network)
	draft := digest.Draft{Spans: spans, Span: spans.FindShort(entry.network.RoundAt(time.Now().Add(-time.Hour)))}
	header := &hushpb.Digest{Bucket: 0xa, BucketBits: 4, DirectoryDigests: [][]byte{entry.directoryDigest[:]}}
	buildFrame := func(document *hushpb.Digest) *hushpb.ServerFrame {
		return &hushpb.ServerFrame{Digest: entry.signDocument(directory.Mailbox, document)}
	}
	bucketFrame := buildFrame(draft.BuildBucketDigest(header, []uint64{draft.Span.LastRound}, 10))
	_, handler := entry.startMember(draft.Span.FirstRound, fillNothing)

	testutil.ReceiveValue(t, entry.subscriptions).link.sendFrame(bucketFrame)
	select {
	case index := <-handler.Indexes:
		t.Fatalf("the handler got rounds %d to %d of its bucket without their group digest", index.FirstRound, index.LastRound)
	case repeated := <-entry.subscriptions:
		if repeated.message.FirstRound != draft.Span.FirstRound {
			t.Fatalf("the next subscription has first_round %d, expected %d", repeated.message.FirstRound, draft.Span.FirstRound)
		}
		repeated.link.sendFrame(buildFrame(draft.BuildGroupDigest(false)))
		repeated.link.sendFrame(bucketFrame)
	}
	for _, isBroadcast := range []bool{true, false} {
		if index := testutil.ReceiveValue(t, handler.Indexes); index.IsBroadcast != isBroadcast || index.LastRound != draft.Span.LastRound {
			t.Fatalf("the index is %+v, expected IsBroadcast=%v and LastRound=%d", index, isBroadcast, draft.Span.LastRound)
		}
	}
}
