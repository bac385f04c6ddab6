package mailbox_test

import (
	"strings"
	"testing"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/mailbox/mailboxtest"
)

func TestControlOpensNoOversizedPlan(t *testing.T) {
	t.Parallel()
	h := startHarness(t, 1)
	h.runRounds(1)
	oversized := &hushpb.RoundPlan{
		Round: h.round + 1, PreviousRound: h.round, DirectorySerial: h.Network.EpochOf(h.round) + 1,
		PartitionCount: mailboxtest.ExitPartitionCount, EntryShards: []uint32{1}, SlowWorkers: []string{strings.Repeat("a", 1<<20)},
	}
	h.chain.updateState(func() { h.chain.plan = oversized })
	entry := h.chain.getEnvironment(directory.Entry)
	if err := entry.Clock.WaitUntil(h.ctx, h.Network.CloseTime(oversized.Round+20)); err != nil {
		t.Fatal(err)
	}
	h.runRounds(1) // It requires that the decision follows the earlier round's.
}
