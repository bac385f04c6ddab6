package mailbox_test

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
)

// commitWithoutEntry commits a round whose decision the entry does not store, so that it sends the plan again.
func (h *harness) commitWithoutEntry() *hushpb.RoundPlan {
	plan := h.publishPlan(h.newPeelHandler(nil))
	h.waitForDecision(plan, true)
	h.chain.updateState(func() { h.chain.plan, h.chain.lastDecision = plan, nil })
	return plan
}

// requestAbort returns nil if control has executed the request within timeout.
func (h *harness) requestAbort(round uint64, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(h.ctx, timeout)
	defer cancel()
	_, err := transport.Call(ctx, h.chain.getEnvironment(directory.Entry).Pool, h.listMembers(role.ControlGroup), func(ctx context.Context, connection grpc.ClientConnInterface) (any, error) {
		return hushrpc.NewMailboxRoundsClient(connection).AbortRound(ctx, &hushpb.AbortRoundRequest{Round: round})
	})
	return err
}

func (h *harness) editControlNodes(edit func(nodeName, dataDirectory string) error) {
	h.editDisks(role.ControlGroup, func(nodeName, _ string) error { return edit(nodeName, h.GetDataDirectory(nodeName)) })
}

func TestRolledBackControlAbortsNothingWithoutEveryShard(t *testing.T) {
	t.Parallel()
	h := startHarness(t, 2)
	h.runRounds(2)
	h.editControlNodes(saveBackup)
	plan := h.commitWithoutEntry()
	h.waitForShardHead(2, "shard 2 has applied the commit", func(head *hushpb.MailboxShardHead) bool { return head.LastDecision.GetRound() == plan.Round })
	h.restartGroup(role.ShardGroup(2), func() {
		h.editControlNodes(restoreBackup)
		h.waitForShardHead(1, "shard 1 has staged the round again", func(head *hushpb.MailboxShardHead) bool { return len(head.StagedRounds) > 0 })
		if h.requestAbort(plan.Round, time.Second) == nil {
			t.Fatalf("control has aborted round %d, which it had committed", plan.Round)
		}
	})
	h.waitForMetric(role.ControlGroup, "hush_mailbox_control_lost_round")
	h.acceptLoss()
	h.waitForDecision(plan, true)
}
