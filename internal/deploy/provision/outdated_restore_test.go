package provision

import (
	"os"
	"testing"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/testutil"
)

func TestReceivedTopologyWithAUsedVersionIsReported(t *testing.T) {
	current, store := createNetwork(t, Shape{})
	outdated, otherOperator := copyDeployment(t, current), copyDeployment(t, current)
	testutil.RequireNoError(t, os.RemoveAll(otherOperator.joinPath("hop2")))
	running := testutil.RequireValue(signEdit(t, current, setMemberCount))
	testutil.RequireValue(signEdit(t, outdated, removeWorker))
	copySignedTopology(t, outdated, otherOperator)
	expectError(t, otherOperator.DiscardDivergedVersions(store.Network, running), "another version 2")
	if saved := testutil.RequireValue(otherOperator.LoadStore()).Topology(testedOperator); !proto.Equal(saved.Topology, running.Topology) {
		t.Errorf("public/ holds %v, expected the network's topology", saved.Topology)
	}
	testutil.RequireNoError(t, otherOperator.DiscardDivergedVersions(store.Network, running))
}

func TestRestoreIdentityCompletesAnInterruptedCall(t *testing.T) {
	d, _ := createNetwork(t, Shape{})
	exported := testutil.RequireValue(d.ExportIdentity(testedOperator))
	testutil.RequireNoError(t, os.Remove(d.GetTopologyPath(testedOperator)))
	testutil.RequireNoError(t, d.RestoreIdentity(testedOperator, exported))
	edited := readText(t, d.GetTopologyPath(testedOperator)) + "# edit\n"
	testutil.RequireNoError(t, writeFile(d.GetTopologyPath(testedOperator), []byte(edited)))
	testutil.RequireNoError(t, d.RestoreIdentity(testedOperator, exported))
	if readText(t, d.GetTopologyPath(testedOperator)) != edited {
		t.Error("the repeated call replaced an edit of topology.toml")
	}
}
