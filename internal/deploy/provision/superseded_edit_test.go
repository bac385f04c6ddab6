package provision

import (
	"testing"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestSignedEditThatTheNetworkSupersedesIsReported(t *testing.T) {
	first, store := createNetwork(t, Shape{})
	second := copyDeployment(t, first)
	own := testutil.RequireValue(signEdit(t, first, setMemberCount))
	running := testutil.RequireValue(signEdit(t, first, func(topology *hushpb.Topology) { topology.ActiveMemberCount++ }))
	testutil.RequireNoError(t, first.DiscardDivergedVersions(store.Network, own))
	testutil.RequireNoError(t, first.DiscardDivergedVersions(store.Network, running))

	testutil.RequireValue(signEdit(t, second, removeWorker))
	expectError(t, second.DiscardDivergedVersions(store.Network, running), "repeat the edit")
}
