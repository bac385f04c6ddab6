package session

import (
	"bytes"
	"testing"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestExtraQueryIsSentWithoutWaitingRowsAndHasItsOwnVectors(t *testing.T) {
	t.Parallel()
	entry := startFakeEntry(t)
	entry.startLiveMember(NewShared(), testChannel{})
	front, round := entry.acceptFront(), entry.getPastRound()
	testutil.RequireNoError(t, front.WriteFrame(&hushpb.LiveServerFrame{Offer: &hushpb.LiveOffer{
		Round: round, DirectorySerial: 1, TableDigest: make([]byte, 32), HasExtraQuery: true, BucketSegments: []*hushpb.LiveHints{{Hints: make([]byte, 256)}},
	}}))
	first, extra := front.readQuery(), front.readQuery()
	if first.GetIsExtra() || !extra.GetIsExtra() || extra.Round != round || len(first.Vectors) != len(extra.Vectors) || bytes.Equal(first.Vectors, extra.Vectors) {
		t.Errorf("the queries are %v and %v, expected a query and an extra query of round %d, with different vectors", first, extra, round)
	}
}
