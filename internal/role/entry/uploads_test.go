package entry_test

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/onion"
)

// sendChunks sends onions that hop 1 drops. Their replies are filler.
func (l *testLink) sendChunks(round uint64, slotCount, laterCount int) {
	keys := l.getDirectory(round)
	onions := make([]byte, slotCount*keys.GetLayout(onion.ClassUpload).OnionSize(1))
	chunks := &hushpb.LaneSubmission{Round: round, DirectorySerial: keys.Serial, Onions: onions, LaterSlotCount: uint32(laterCount)}
	l.sendFrame(&hushpb.ClientFrame{Chunks: chunks})
}

func (l *testLink) takeChunkReplies(round uint64) *hushpb.LaneReplies {
	return l.takeFrame(func(frame *hushpb.ServerFrame) bool { return frame.ChunkReplies.GetRound() == round }).ChunkReplies
}

// submitUntil repeats a submission until it has the expected outcome.
func (l *testLink) submitUntil(expected hushpb.LaneReplies_Outcome, slotCount, laterCount int) (replies *hushpb.LaneReplies) {
	l.t.Helper()
	nodetest.WaitUntil(l.t, "an upload has "+expected.String(), func() bool {
		l.updateClockOffset()
		round := l.getCurrentRound() + 1
		l.sendChunks(round, slotCount, laterCount)
		replies = l.takeChunkReplies(round)
		return replies.Outcome == expected
	})
	return replies
}

func TestMemberHasOneUploadBudgetOnAllReplicas(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, 250*time.Millisecond)
	member := newMember(t, cluster, 1)
	link := member.connectNode("hop1-1")
	if link.deliverWrite(); cluster.SumMetric(directory.Entry, "hush_upload_round_capacity", "") != 0 {
		t.Error("the entry planned an upload round without a submission")
	}
	class := link.getDirectory(link.getCurrentRound()).GetClass(onion.ClassUpload)
	link.submitUntil(hushpb.LaneReplies_OUTCOME_INVALID, class.MaxRoundSlots+1, 0)
	link.submitUntil(hushpb.LaneReplies_OUTCOME_OVER_BUDGET, 1, class.BurstSlots)
	link.submitUntil(hushpb.LaneReplies_OUTCOME_ANSWERED, 6, 0)

	// A replica that has restarted, and has sealed nothing, knows the charge.
	cluster.StopNode("hop1-2")
	cluster.StartNode("hop1-2")
	cluster.WaitReady()
	link = member.connectNode("hop1-2")
	link.updateClockOffset()
	round := link.getCurrentRound() + 1
	refusal := link.submitUntil(hushpb.LaneReplies_OUTCOME_OVER_BUDGET, 1, class.BurstSlots-1)
	if wait := cluster.Network.OpenTime(refusal.RetryRound).Sub(cluster.Network.OpenTime(round)); wait < 5*class.SlotInterval {
		t.Errorf("the budget is full again after %v, expected about 6 times %v", wait, class.SlotInterval)
	}
	if count := cluster.GetMetric("hop1-2", "hush_upload_lane_onions_total", ""); count != 0 {
		t.Errorf("the replica sealed %v onions before it refused, expected none", count)
	}
	newMember(t, cluster, 1).connectNode("hop1-2").submitUntil(hushpb.LaneReplies_OUTCOME_ANSWERED, 1, class.BurstSlots-1)
}

// connectWithFailingUploads returns a member of a new network in which every upload round fails.
func connectWithFailingUploads(t *testing.T) *testLink {
	buildRoles := func(env *role.Environment) ([]role.Role, error) {
		roles, err := server.BuildRoles(env)
		if env.Operator == directory.Entry+2 {
			failRound := func(context.Context, *hushpb.RoundPlan, uint32) (dataflow.Output, error) {
				return nil, status.Error(codes.FailedPrecondition, "the test refuses every upload round")
			}
			env.Dataflow.GetClassEngine(onion.ClassUpload).RegisterStage(dataflow.Shuffle, failRound)
		}
		return roles, err
	}
	cluster := nodetest.Start(t, nodetest.Options{BuildRoles: buildRoles, IsUnreplicated: true})
	cluster.WaitReady()
	link := newMember(t, cluster, 1).connectNode("hop1-1")
	link.deliverWrite()
	return link
}

func TestFailedUploadRoundIsNotCharged(t *testing.T) {
	t.Parallel()
	link := connectWithFailingUploads(t)
	class := link.getDirectory(link.getCurrentRound()).GetClass(onion.ClassUpload)
	// A round can also fail before it is sealed, and a charge is invisible while its command is being committed.
	for range 20 {
		link.submitUntil(hushpb.LaneReplies_OUTCOME_FAILED, class.MaxRoundSlots, 0)
		round := link.getCurrentRound() + 1
		if link.sendChunks(round, 1, class.BurstSlots-1); link.takeChunkReplies(round).Outcome == hushpb.LaneReplies_OUTCOME_OVER_BUDGET {
			t.Fatal("a whole burst is over the budget after only failed rounds, expected no charge")
		}
	}
}

func TestFailedUploadRoundsAbortNoWriteRound(t *testing.T) {
	t.Parallel()
	link := connectWithFailingUploads(t)
	nodetest.WaitUntil(t, "an upload round fails beside a write round", func() bool {
		link.updateClockOffset()
		write := link.buildSubmission(link.getCurrentRound()+1, 1)
		link.sendChunks(write.Round, 1, 0)
		isSaved := link.trySave(write)
		if isSaved {
			link.expectAcknowledgement(write)
		}
		return link.takeChunkReplies(write.Round).Outcome == hushpb.LaneReplies_OUTCOME_FAILED && isSaved
	})
}
