package mailbox_test

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/mailbox/controlstate"
)

// The restored state is that of the fourth release, which has no holdings. Shard 1 has drained to shard 2, which was restored with it.
func TestRestoreAnnouncesTheHandoverOfAnEarlierRelease(t *testing.T) {
	const uploadRound, lostRound = 1, 9
	for name, test := range map[string]struct {
		shard                      uint32
		holdingsRound              uint64
		isResumeFirst, isAnnounced bool
	}{
		"the first record follows the resumption": {2, lostRound, true, true},
		"the first record precedes the halt":      {2, lostRound + 1, false, true},
		"the backup has a record":                 {2, uploadRound, false, false},
		"the tier has had one shard":              {1, lostRound, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			h := newDigestHistory(t, smallSpans, 1)
			for range 3 {
				h.decideRound(true)
			}
			evidence, partitionMap := proto.CloneOf(h.Head.LastDecision), proto.CloneOf(h.Head.PartitionMap)
			evidence.PreviousRound, evidence.Round, evidence.MailboxShards = lostRound-1, lostRound, []uint32{test.shard}
			for partition := range partitionMap.Owners {
				partitionMap.Owners[partition] = test.shard
			}
			// Shard 1 has removed its chunks without an export serial.
			next := &hushpb.HoldingsRecord{Marker: &hushpb.ChunkMarker{IncarnationId: 1, StoredRound: uploadRound}, Round: test.holdingsRound}
			update := &hushpb.HoldingsUpdate{Shard: 1, Previous: new(hushpb.HoldingsRecord), Next: next}
			holdings := &controlstate.Command{Command: &hushpb.MailboxControlCommand_Holdings{Holdings: update}}
			if !test.isResumeFirst {
				h.ApplyCommand(holdings)
			}
			h.ApplyCommand(&controlstate.Command{Command: &hushpb.MailboxControlCommand_Evidence{Evidence: evidence}})
			resume := &hushpb.MailboxControlCommand_Resume{HaltCount: h.Head.HaltCount, PartitionMap: partitionMap, LastLostRound: lostRound}
			h.ApplyCommand(&controlstate.Command{Command: &hushpb.MailboxControlCommand_Resume_{Resume: resume}})
			h.ApplyCommand(holdings)
			if h.Head.AcceptedLossRound != lostRound || controlstate.GetHoldings(h.Head, 1).Revision == 0 {
				t.Fatalf("the head is %v, expected an accepted loss and a record of shard 1", h.Head)
			}
			isAnnounced := slices.ContainsFunc(h.Head.Losses, func(loss *hushpb.AcceptedLoss) bool { return loss.FirstRound <= uploadRound })
			if isAnnounced != test.isAnnounced {
				t.Errorf("whether the losses %v contain round %d is %t, expected %t", h.Head.Losses, uploadRound, isAnnounced, test.isAnnounced)
			}
		})
	}
}
