package localcluster_test

import (
	"errors"
	"path/filepath"
	"runtime"
	"sync"
	"testing"

	"hushmarket.example/hush/internal/deploy/localcluster"
	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestInterruptedCreationCanBeRepeated(t *testing.T) {
	root := t.TempDir()
	lastPattern := provision.Deployment(filepath.Join(root, "*")).GetSignedTopologyPath(directory.Operators[len(directory.Operators)-1])
	network := provision.TestNetwork{Allocate: func(node *hushpb.Node) (string, error) {
		if len(testutil.RequireValue(filepath.Glob(lastPattern))) > 0 {
			runtime.Goexit() // Like a kill, this skips the handling of errors.
		}
		return provision.AllocateLoopback(node)
	}}
	var creation sync.WaitGroup
	creation.Go(func() {
		_, err := localcluster.Create(root, network, localcluster.Options{})
		t.Errorf("the first Create returned %v, expected an interruption", err)
	})
	creation.Wait()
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

func TestCreateKeepsANetworkThatFollowedARefusedCreation(t *testing.T) {
	root := t.TempDir()
	refused := provision.TestNetwork{Allocate: func(*hushpb.Node) (string, error) { return "", errors.New("no address") }}
	if _, err := localcluster.Create(root, refused, localcluster.Options{}); err == nil {
		t.Fatal("Create succeeded without addresses")
	}
	testutil.RequireNoError(t, provision.Deployment(root).CreateTestNetwork(provision.TestNetwork{}))
	if _, err := localcluster.Create(root, provision.TestNetwork{}, localcluster.Options{}); err == nil {
		t.Error("Create replaced a provisioned network")
	}
}
