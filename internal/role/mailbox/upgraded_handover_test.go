package mailbox_test

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/mailbox/controlstate"
	"hushmarket.example/hush/internal/testutil"
)

// The restored state is that of the fourth release, which has no holdings. Shard 1 has drained to shard 2, which was restored with it.
func TestRestoreAnnouncesTheHandoverOfAnEarlierRelease(t *testing.T) {
	const uploadRound, lostRound = 1, 9
	h := newDigestHistory(t, smallSpans, 1)
	for range 3 {
		h.decideRound(true)
	}
	evidence, partitionMap := proto.CloneOf(h.Head.LastDecision), proto.CloneOf(h.Head.PartitionMap)
	evidence.PreviousRound, evidence.Round, evidence.MailboxShards = lostRound-1, lostRound, []uint32{2}
	for partition := range partitionMap.Owners {
		partitionMap.Owners[partition] = 2
	}
	h.ApplyCommand(&controlstate.Command{Command: &hushpb.MailboxControlCommand_Evidence{Evidence: evidence}})
	resume := &hushpb.MailboxControlCommand_Resume{HaltCount: h.Head.HaltCount, PartitionMap: partitionMap, LastLostRound: lostRound}
	h.ApplyCommand(&controlstate.Command{Command: &hushpb.MailboxControlCommand_Resume_{Resume: resume}})

	// Shard 1 has removed its chunks without an export serial.
	next := &hushpb.HoldingsRecord{Marker: &hushpb.ChunkMarker{IncarnationId: 1, StoredRound: uploadRound}, Round: lostRound}
	update := &hushpb.HoldingsUpdate{Shard: 1, Previous: new(hushpb.HoldingsRecord), Next: next}
	h.ApplyCommand(&controlstate.Command{Command: &hushpb.MailboxControlCommand_Holdings{Holdings: update}})
	if h.Head.AcceptedLossRound != lostRound || controlstate.GetHoldings(h.Head, 1).Revision == 0 {
		t.Fatalf("the head is %v, expected an accepted loss and a record of shard 1", h.Head)
	}
	var err error
	if !slices.ContainsFunc(h.Head.Losses, func(loss *hushpb.AcceptedLoss) bool { return loss.FirstRound <= uploadRound }) {
		err = fmt.Errorf("the losses are %v, expected one that contains round %d", h.Head.Losses, uploadRound)
	}
	testutil.ExpectFailure(t, "a restore from during the fourth release's handover of chunks announces no loss of them", err)
}
