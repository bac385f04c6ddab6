package mailbox_test

import (
	"context"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
)

// storeDecisions makes the fake entry store each decision that it is offered, as the real one does.
func (h *harness) storeDecisions() {
	h.chain.updateState(func() {
		h.chain.storeDecision = func(offered *hushpb.Signed) (held *hushpb.Signed, err error) {
			parseRound := func(signed *hushpb.Signed) uint64 {
				return testutil.RequireValue(hushpb.Unmarshal[hushpb.Decision](signed.GetPayload())).Round
			}
			if parseRound(offered) > parseRound(h.chain.lastDecision) {
				h.chain.lastDecision = offered
			}
			return h.chain.lastDecision, nil
		}
	})
}

// isReleased reports whether any control replica signs the decision or an index of round within a second.
func (h *harness) isReleased(round uint64) bool {
	ctx, cancel := context.WithTimeout(h.ctx, time.Second)
	defer cancel()
	env, results := h.chain.getEnvironment(directory.Entry), make(chan bool, 2*len(h.listMembers(role.ControlGroup)))
	for _, nodeName := range h.listMembers(role.ControlGroup) {
		connection := testutil.RequireValue(env.Pool.Dial(nodeName))
		go func() {
			_, _, err := env.FetchDecision(ctx, connection, round-1, func(*hushpb.Decision) bool { return true })
			results <- err == nil
		}()
		go func() {
			request := &hushpb.GetIndexesRequest{FirstRound: round, LastRound: round}
			response, _ := hushrpc.NewMailboxRoundsClient(connection).GetIndexes(ctx, request)
			results <- len(response.GetIndexes()) > 0
		}()
	}
	for range cap(results) {
		if <-results {
			return true
		}
	}
	return false
}

// rollBackDuringRound restores the mailbox tier's disks, and lets the entry send plan again. The round then cannot commit.
func (h *harness) rollBackDuringRound(plan *hushpb.RoundPlan) {
	// Another digest makes the exit compute its output again, as it would after a restart.
	plan = proto.CloneOf(plan)
	plan.ShardQuota++
	h.chain.updateState(func() { h.chain.plan, h.chain.peel = plan, blockUntilCanceled })
	h.editControlNodes(restoreBackup)
}

func TestDecisionThatNoOtherGroupStoredIsNotRepeated(t *testing.T) {
	t.Parallel()
	h := startHarness(t, 1)
	h.runRounds(2)
	h.editControlNodes(saveBackup)
	h.chain.updateState(func() {
		h.chain.storeDecision = func(*hushpb.Signed) (*hushpb.Signed, error) { return nil, context.DeadlineExceeded }
	})
	plan := h.publishPlan(h.newPeelHandler(nil))
	h.waitForShardHead(1, "the round has committed", func(head *hushpb.MailboxShardHead) bool { return head.LastDecision.GetRound() == plan.Round })
	if h.isReleased(plan.Round) {
		t.Fatalf("the commit of round %d was released, although the entry has not stored it", plan.Round)
	}
	h.rollBackDuringRound(plan)
	h.storeDecisions()
	testutil.RequireNoError(t, h.requestAbort(plan.Round, time.Minute))
	h.waitForDecision(plan, false)
}

func TestReleasedDecisionHaltsARolledBackTier(t *testing.T) {
	t.Parallel()
	h := startHarness(t, 1)
	h.storeDecisions()
	h.runRounds(2)
	h.editControlNodes(saveBackup)
	plan := h.publishPlan(h.newPeelHandler(nil))
	nodetest.WaitUntil(t, "the commit is released", func() bool { return h.isReleased(plan.Round) })
	h.rollBackDuringRound(plan)
	if h.requestAbort(plan.Round, 3*time.Second) == nil {
		t.Fatalf("round %d has both a commit and an abort", plan.Round)
	}
	h.waitForMetric(role.ControlGroup, "hush_mailbox_control_lost_round")
	h.acceptLoss()
	h.waitForDecision(plan, true)
}
