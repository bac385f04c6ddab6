package mix

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestMailboxCannotHaveAReleasedRoundMixedAgain(t *testing.T) {
	chain := startChain(t, newLongTimeoutParameters())
	plan := chain.planRound(1)
	_, err := chain.fetchAs("hop1-1", plan, dataflow.Task{Operator: directory.Entry, Stage: dataflow.Wrap})
	testutil.RequireNoError(t, err)
	selector := &hushpb.Selector{AddressPartitions: bytes.Repeat([]byte{0xff}, len(dataflow.AddressPartitions{}))}
	request := hushpb.Marshal(&hushpb.FetchRequest{Plan: plan, Stage: dataflow.Peel, Selector: selector, StripeCount: 1})
	errServed := status.Error(codes.FailedPrecondition, "the node served the round")
	// Engine.Fetch would pass over a node that it has suspected during the round.
	isRefusedBy := func(nodeName string) bool {
		_, err = transport.Hedge(t.Context(), chain.getEnvironment("mailbox-1").Pool, []string{nodeName}, nil, func(ctx context.Context, attempt *transport.Attempt) (any, error) {
			return nil, attempt.CallBulk(ctx, request, func(response *transport.BulkConn) error {
				_, err := response.ReadFrame(func(size int) []byte { return make([]byte, size) })
				return cmp.Or(err, errServed)
			})
		})
		return status.Code(err) == codes.Aborted
	}
	// Only the node that had the round refuses it. Each successful fetch postpones its release.
	if !testutil.PollUntil(20*time.Second, 2*dataflow.ReleaseDelay, func() bool { return slices.ContainsFunc(chain.ListNodes(directory.Exit), isRefusedBy) }) {
		t.Errorf("got error %v, expected code Aborted", err)
	}
}
