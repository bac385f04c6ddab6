package entry_test

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
)

func (l *testLink) takePermit() uint32 {
	return l.takeFrame(func(frame *hushpb.ServerFrame) bool { return frame.PermittedChunkCount != 0 }).PermittedChunkCount
}

func TestEntryHoldsABoundedNumberOfEarlyChunks(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{BuildRoles: server.BuildRoles, IsUnreplicated: true})
	cluster.WaitReady()
	link := newMember(t, cluster, 1).connectNode("hop1-1")
	link.deliverWrite()
	if link.sendFrame(&hushpb.ClientFrame{RequestedChunkCount: 1 << 31}); link.takePermit() != memberlink.MaxPermittedChunks {
		t.Errorf("the permit is not for %d slots", memberlink.MaxPermittedChunks)
	}
	nodetest.WaitUntil(t, "a submission that is 3 s early is answered", func() bool {
		round := link.getCurrentRound() + cluster.Network.CountRounds(3*time.Second)
		link.sendChunks(round, 1, 0)
		return link.takeChunkReplies(round).Outcome == hushpb.LaneReplies_OUTCOME_ANSWERED
	})

	round := link.getCurrentRound() + cluster.Network.CountRounds(memberlink.MaxChunkLead/2)
	for range memberlink.MaxPendingChunkSubmissions + 1 {
		round++
		link.sendChunks(round, 1, 0)
	}
	refusal := link.takeFrame(func(frame *hushpb.ServerFrame) bool { return frame.ChunkReplies != nil }).ChunkReplies
	if refusal.Round != round || refusal.Outcome != hushpb.LaneReplies_OUTCOME_OVERLOADED {
		t.Errorf("the first answer is %v, expected the refusal of round %d", refusal, round)
	}
}
