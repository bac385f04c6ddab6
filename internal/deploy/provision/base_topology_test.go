package provision

import (
	"os"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

var testedOperator = directory.Hops[1]

func copyDeployment(t *testing.T, d Deployment) Deployment {
	destination := t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(destination, os.DirFS(string(d))))
	return Deployment(destination)
}

func copySignedTopology(t *testing.T, source, destination Deployment) {
	testutil.RequireNoError(t, writeFile(destination.GetSignedTopologyPath(testedOperator), []byte(readText(t, source.GetSignedTopologyPath(testedOperator)))))
}

// signEdit edits topology.toml, and signs it.
func signEdit(t *testing.T, d Deployment, edit func(*hushpb.Topology)) (*directory.Topology, error) {
	edited := testutil.RequireValue(parseFile(d.GetTopologyPath(testedOperator), parseTopology))
	edit(edited)
	testutil.RequireNoError(t, d.WriteTopology(edited))
	return d.SignTopology(testutil.RequireValue(d.LoadNetwork()), testedOperator, nil)
}

func setMemberCount(topology *hushpb.Topology) { topology.ActiveMemberCount = 1234 }
func removeWorker(topology *hushpb.Topology)   { topology.Workers = topology.Workers[1:] }

func TestCopiedNewerTopologyIsNotReverted(t *testing.T) {
	for name, hasSigned := range map[string]bool{"higher version": false, "same version": true} {
		t.Run(name, func(t *testing.T) {
			first, _ := createNetwork(t, Shape{})
			second := copyDeployment(t, first)
			published := testutil.RequireValue(signEdit(t, first, setMemberCount))
			if hasSigned {
				testutil.RequireValue(signEdit(t, second, removeWorker))
			}
			copySignedTopology(t, first, second)
			_, err := signEdit(t, second, removeWorker)
			expectError(t, err, "repeat the edit")
			if repeated := testutil.RequireValue(signEdit(t, second, removeWorker)); repeated.Version != 3 || repeated.ActiveMemberCount != published.ActiveMemberCount || len(repeated.Workers) != 2 {
				t.Errorf("the repeated edit gave %v, expected version 3 with both changes", repeated.Topology)
			}
		})
	}
}

func TestCopiedOlderTopologyReusesNoVersion(t *testing.T) {
	d, _ := createNetwork(t, Shape{})
	old := copyDeployment(t, d)
	testutil.RequireValue(signEdit(t, d, setMemberCount))
	copySignedTopology(t, old, d)
	if next := testutil.RequireValue(signEdit(t, d, removeWorker)); next.Version != 3 {
		t.Errorf("version = %d, expected 3", next.Version)
	}
}

func TestUnpublishedSignaturesKeepAQuorum(t *testing.T) {
	d, store := createNetwork(t, Shape{ExtraWorkerCount: 2})
	replaceReplica := func(topology *hushpb.Topology) {
		index := slices.IndexFunc(topology.Nodes, func(node *hushpb.Node) bool { return node.Name > slices.Max(topology.Control) })
		topology.Control = append(topology.Control[1:], topology.Nodes[index].Name)
	}
	second := testutil.RequireValue(signEdit(t, d, replaceReplica))
	_, err := signEdit(t, d, replaceReplica)
	expectError(t, err, "without a quorum")
	if saved := testutil.RequireValue(d.LoadStore()).Topology(testedOperator); !proto.Equal(saved.Topology, second.Topology) {
		t.Fatalf("a refused signature saved version %d", saved.Version)
	}
	testutil.RequireNoError(t, d.MarkPublished(second))
	if third := testutil.RequireValue(d.SignTopology(store.Network, testedOperator, nil)); strings.Join(third.Control, " ") != "hop2-3 hop2-4 hop2-5" {
		t.Errorf("control is %v after the first change was published", third.Control)
	}
}

func TestSaveTopologiesReportsOnlyADiscardedEdit(t *testing.T) {
	for _, hasEdit := range []bool{false, true} {
		first, store := createNetwork(t, Shape{})
		second := copyDeployment(t, first)
		testutil.RequireValue(signEdit(t, first, setMemberCount))
		if edited := proto.CloneOf(store.Topology(testedOperator).Topology); hasEdit {
			removeWorker(edited)
			testutil.RequireNoError(t, second.WriteTopology(edited))
		}
		if err := second.SaveTopologies(testutil.RequireValue(first.LoadStore())); hasEdit {
			expectError(t, err, "repeat the edit")
		} else {
			testutil.RequireNoError(t, err)
		}
		if version := testutil.RequireValue(second.LoadStore()).Topology(testedOperator).Version; version != 2 {
			t.Errorf("with hasEdit = %t, the saved version is %d, expected 2", hasEdit, version)
		}
	}
}
