package mailbox_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/mailbox/controlstate"
)

func TestControlListsTheRoundsThatCouldStoreNoReport(t *testing.T) {
	h := newDigestHistory(t, smallSpans, 1)
	decideRound := func(round uint64, isCommitted bool, limit hushpb.WriteLimit) {
		open := &controlstate.Open{
			Plan: &hushpb.RoundPlan{Round: round}, NoiseSeed: make([]byte, controlstate.NoiseSeedSize), ActiveShards: []uint32{1},
			WriteLimits: map[uint32]hushpb.WriteLimit{1: limit}, MinOutageRounds: 10,
		}
		h.ApplyCommand(&controlstate.Command{Command: &hushpb.MailboxControlCommand_Open_{Open: open}})
		planDigest := dataflow.HashPlan(open.Plan)
		report := &hushpb.StagedReport{Shard: 1, Round: round, PlanDigest: planDigest[:], AddressPartitions: allPartitions, Refused: !isCommitted}
		h.ApplyCommand(&controlstate.Command{Command: &hushpb.MailboxControlCommand_Staged{Staged: report}})
	}
	decideRound(100, true, 0)
	decideRound(110, true, hushpb.WriteLimit_WRITE_LIMIT_REPORTS_ONLY)
	decideRound(115, false, 0)
	decideRound(119, true, hushpb.WriteLimit_WRITE_LIMIT_NO_WRITES)
	decideRound(125, true, 0)
	if expected := (&hushpb.Outage{FirstRound: 111, LastRound: 124}); len(h.Head.Outages) != 1 || !proto.Equal(h.Head.Outages[0], expected) {
		t.Errorf("the outages are %v, expected only %v", h.Head.Outages, expected)
	}
}
