package mix

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/dataflow"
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
	isRefusedBy := func(nodeName string) bool {
		_, err = chain.getEnvironment("mailbox-1").Dataflow.FetchAll(t.Context(), plan, dataflow.ListTasks(directory.Exit, dataflow.Peel, 1), selector, nodeName)
		return status.Code(err) == codes.Aborted
	}
	// Only the node that had the round refuses it. Each successful fetch postpones its release.
	if !testutil.PollUntil(20*time.Second, 2*dataflow.ReleaseDelay, func() bool { return slices.ContainsFunc(chain.ListNodes(directory.Exit), isRefusedBy) }) {
		t.Errorf("got error %v, expected code Aborted", err)
	}
}
