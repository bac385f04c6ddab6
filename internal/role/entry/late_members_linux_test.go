package entry

import (
	"io"
	"net"
	"testing"
	"time"

	"hushmarket.example/hush/internal/net/netpoll"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestMemberWhoSendsLateIsNoBacklog(t *testing.T) {
	testutil.SkipInQuickTier(t, "it waits for real rounds")
	s, listener := newUnstartedShard(t), testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	peer := testutil.RequireValue(net.Dial("tcp", listener.Addr().String()))
	defer peer.Close()
	conn := newPipeConnection(t)
	go func() { _, _ = io.Copy(io.Discard, conn.link.(*pipeLink).peer) }()
	conn.socket = newMemberSocket(testutil.RequireValue(listener.Accept()))
	defer conn.socket.Close()

	var poller netpoll.Poller
	isRead := make(chan struct{})
	poller.StartServing(conn.socket, func() error {
		size, err := io.Copy(io.Discard, conn.socket)
		if size > 0 {
			s.admitter.receiveSubmission(t.Context(), conn, &hushpb.Submission{Round: 1, FirstAttempt: true, Slots: make([]byte, s.log.slotSize)})
			isRead <- struct{}{}
		}
		return err
	}, func(error) {})
	// A busy machine may really delay some reads.
	if !testutil.PollUntil(30*time.Second, s.env.Network.RoundInterval, func() bool {
		round := s.env.CurrentRound()
		testutil.RequireValue(peer.Write([]byte{0}))
		<-isRead
		metered := s.admitter.load.getRound(round)
		return round > 2 && metered.readCount == 1 && metered.lateCount == 0
	}) {
		t.Error("each submission for round 1 counts as a late read, expected a replica that keeps up to count none")
	}
}
