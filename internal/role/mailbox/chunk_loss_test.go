package mailbox_test

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/mailbox/controlstate"
)

func TestLossOfChunksHidesNoLaterLossOfRecords(t *testing.T) {
	h := newDigestHistory(t, smallSpans, 1)
	reportLoss := func(isChunksOnly bool) {
		plan := &hushpb.RoundPlan{Round: h.round + 1}
		planDigest := dataflow.HashPlan(plan)
		h.round++
		h.ApplyCommand(&controlstate.Command{Command: &hushpb.MailboxControlCommand_Open_{Open: &controlstate.Open{
			Plan: plan, NoiseSeed: make([]byte, controlstate.NoiseSeedSize), ActiveShards: []uint32{1}, PaddingLevel: 1,
		}}})
		h.ApplyCommand(&controlstate.Command{Command: &hushpb.MailboxControlCommand_Staged{Staged: &hushpb.StagedReport{
			Shard: 1, Round: h.round, PlanDigest: planDigest[:], AddressPartitions: allPartitions,
			Losses: []*hushpb.AcceptedLoss{{FirstRound: 1, LastRound: 2, IsChunksOnly: isChunksOnly}},
		}}})
	}
	h.decideRound(true)
	h.decideRound(true)
	for _, isChunksOnly := range []bool{true, true, false, true, false} {
		reportLoss(isChunksOnly)
	}
	expected := []*hushpb.AcceptedLoss{
		{FirstRound: 1, LastRound: 2, AnnouncedRound: 3, IsChunksOnly: true}, {FirstRound: 1, LastRound: 2, AnnouncedRound: 5},
	}
	if !slices.EqualFunc(h.Head.Losses, expected, func(a, b *hushpb.AcceptedLoss) bool { return proto.Equal(a, b) }) {
		t.Errorf("the losses are %v, expected %v", h.Head.Losses, expected)
	}
}
