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

// Hop 4 has one node, so the result does not depend on which nodes a fetch suspects.
func TestFetchOfAReleasedRoundPeelsNothingOnAnyExitNode(t *testing.T) {
	chain := startChain(t, newLongTimeoutParameters(), directory.Exit)
	plan := chain.planRound(1)
	_, elements := chain.buildMessages(plan, 3)
	chain.setInput(elements, 1)
	_, err := chain.fetchAs("hop1-1", plan, dataflow.Task{Operator: directory.Entry, Stage: dataflow.Wrap})
	testutil.RequireNoError(t, err)
	// Each successful fetch postpones the release.
	if !testutil.PollUntil(20*time.Second, 2*dataflow.ReleaseDelay, func() bool {
		_, err = chain.fetchAs("hop5-1", plan, dataflow.Task{Operator: directory.Exit - 1, Stage: dataflow.Shuffle})
		return status.Code(err) == codes.Aborted
	}) {
		t.Fatalf("hop 4 returned error %v, expected code Aborted", err)
	}
	selector := &hushpb.Selector{AddressPartitions: bytes.Repeat([]byte{0xff}, len(dataflow.AddressPartitions{}))}
	for _, isRestarted := range []bool{false, true} {
		if isRestarted {
			chain.restartNodes(directory.Exit)
		}
		initialCount := chain.countPeeledOnions()
		for _, nodeName := range chain.ListNodes(directory.Exit) {
			_, err := chain.getEnvironment("mailbox-1").Dataflow.FetchAll(t.Context(), plan, dataflow.ListTasks(directory.Exit, dataflow.Peel, 1), selector, nodeName)
			// Until its restart, a node that ran only a copy of the forward task serves its memoized output.
			if isMemoized := err == nil && !isRestarted; !isMemoized && status.Code(err) != codes.Aborted {
				t.Errorf("%s, restarted %t: got error %v, expected code Aborted", nodeName, isRestarted, err)
			}
		}
		if count := chain.countPeeledOnions() - initialCount; count != 0 {
			t.Errorf("restarted %t: the hops peeled %v onions again, expected 0", isRestarted, count)
		}
	}
}

func (c *testChain) countPeeledOnions() (count float64) {
	for _, hop := range directory.Hops {
		count += c.SumMetric(hop, "hush_mix_onions_total", "")
	}
	return count
}
