package mailbox_test

import (
	"context"
	"sync/atomic"
	"testing"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/mailbox/mailboxtest"
)

// A loaded machine can delay any one request, so one early request suffices.
func TestExitIsAskedBeforeTheClose(t *testing.T) {
	const maxRoundCount, leadRoundCount = 30, 6
	h := startHarness(t, 1)
	entry := h.chain.getEnvironment(directory.Entry)
	var isEarly atomic.Bool
	peel := func(ctx context.Context, plan *hushpb.RoundPlan, partition uint32) (dataflow.Output, error) {
		if h.Network.CloseTime(plan.Round).Sub(entry.Clock.Now()) > h.Network.RoundInterval/5 {
			isEarly.Store(true)
		}
		return h.newPeelHandler(nil)(ctx, plan, partition)
	}
	for range maxRoundCount {
		plan := &hushpb.RoundPlan{Round: entry.CurrentRound() + leadRoundCount, PreviousRound: h.round, PartitionCount: mailboxtest.ExitPartitionCount, EntryShards: []uint32{1}}
		h.round, plan.DirectorySerial = plan.Round, h.Network.EpochOf(plan.Round)+1
		h.chain.updateState(func() { h.chain.plan, h.chain.peel = plan, peel })
		if h.waitForDecision(plan, true); isEarly.Load() {
			return
		}
	}
	t.Errorf("the exit was asked for none of %d rounds before its close", maxRoundCount)
}
