package mailbox_test

import (
	"context"
	"math"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
)

func TestNoDecisionFollowsTheGreatestRound(t *testing.T) {
	t.Parallel()
	h := startHarness(t, 1)
	h.runRounds(1)
	ctx, cancel := context.WithCancel(h.ctx)
	defer cancel()
	connection := testutil.RequireValue(h.chain.getEnvironment(directory.Entry).Pool.Dial(h.listMembers(role.ControlGroup)[0]))
	request := &hushpb.WatchDecisionsRequest{AfterRound: math.MaxUint64}
	stream := testutil.RequireValue(hushrpc.NewMailboxDecisionsClient(connection).WatchDecisions(ctx, request))
	h.runRounds(2)
	cancel()
	if response, err := stream.Recv(); err == nil || status.Code(err) == codes.Internal {
		t.Errorf("the stream returned %v and %v, expected it to wait", response, err)
	}
}
