package localcluster_test

import (
	"errors"
	"os"
	"testing"

	"hushmarket.example/hush/internal/deploy/localcluster"
	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestInterruptedCreationCanBeRepeated(t *testing.T) {
	root := t.TempDir()
	lastPath := provision.Deployment(root).GetSignedTopologyPath(directory.Operators[len(directory.Operators)-1])
	errInterrupted := errors.New("interrupted")
	network := provision.TestNetwork{Allocate: func(node *hushpb.Node) (string, error) {
		if _, err := os.Stat(lastPath); err == nil {
			return "", errInterrupted
		}
		return provision.AllocateLoopback(node)
	}}
	if _, err := localcluster.Create(root, network, localcluster.Options{}); !errors.Is(err, errInterrupted) {
		t.Fatalf("the first Create gave %v, expected %v", err, errInterrupted)
	}
	if _, err := localcluster.Open(root, localcluster.Options{}); !errors.Is(err, localcluster.ErrNoCluster) {
		t.Errorf("Open of the partial cluster gave %v, expected ErrNoCluster", err)
	}
	_, err := localcluster.Create(root, provision.TestNetwork{}, localcluster.Options{})
	testutil.RequireNoError(t, err)
	_, err = localcluster.Open(root, localcluster.Options{})
	testutil.RequireNoError(t, err)
	if _, err := localcluster.Create(root, provision.TestNetwork{}, localcluster.Options{}); err == nil {
		t.Error("Create replaced a complete cluster")
	}
}
