package entry

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
)

func TestMemberReplacesADiscardedTopology(t *testing.T) {
	deployment := provision.Deployment(t.TempDir())
	testutil.RequireNoError(t, deployment.CreateTestNetwork(provision.TestNetwork{}))
	entryStore, memberStore := testutil.RequireValue(deployment.LoadStore()), testutil.RequireValue(deployment.LoadStore())
	network, discarded := entryStore.Network, entryStore.Topology(directory.Entry)
	prevailing := proto.CloneOf(discarded.Topology)
	prevailing.ActiveMemberCount++
	signed := network.Sign(testutil.RequireValue(deployment.LoadIdentityKey(network, directory.Entry)), prevailing)
	if !entryStore.ReplaceTopology(discarded, testutil.RequireValue(network.ParseTopology(signed))) {
		t.Fatal("the entry keeps the discarded topology")
	}
	for _, frame := range buildPublicStateFrames(&role.Environment{Operator: directory.Entry, Store: entryStore}, memberStore.Summarize()) {
		testutil.RequireNoError(t, memberStore.Merge(frame.PublicState))
	}
	var checkErr error
	if !proto.Equal(memberStore.Topology(directory.Entry).Topology, prevailing) {
		checkErr = errors.New("the member's topology differs from the entry's")
	}
	testutil.ExpectFailure(t, "a member keeps a discarded entry topology until the next version", checkErr)
}
