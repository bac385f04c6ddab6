package operatorcli_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// copyHopDirectory returns a second operator directory of hop2.
func copyHopDirectory(t *testing.T, source provision.Deployment) provision.Deployment {
	destination := t.TempDir()
	for _, name := range []string{"hop2", "public"} {
		testutil.PanicOnError(os.CopyFS(filepath.Join(destination, name), os.DirFS(filepath.Join(string(source), name))))
	}
	return provision.Deployment(destination)
}

func editMemberCount(deployment provision.Deployment, count uint64) {
	edited := testutil.RequireValue(deployment.LoadStore()).Topology(directory.Hops[1]).Topology
	edited.ActiveMemberCount = count
	testutil.PanicOnError(deployment.WriteTopology(edited))
}

func TestOnlyOneOfConflictingEditsSucceeds(t *testing.T) {
	f := newFixture(t)
	cluster, _ := f.startCluster()
	var flags [3][]string
	for index := range flags {
		deployment := copyHopDirectory(t, cluster.Deployment)
		editMemberCount(deployment, uint64(100+index))
		adminAddress := testutil.RequireValue(cluster.GetNodeStatus(f.ctx, fmt.Sprint("hop2-", 2+index%2))).AdminAddress
		flags[index] = []string{"--dir", string(deployment), "--admin-address", adminAddress}
	}
	var results [2]error
	var publishers sync.WaitGroup
	for index := range results {
		publishers.Go(func() {
			_, results[index] = f.executeCommand(append([]string{"operator", "publish", "hop2"}, flags[index]...))
		})
	}
	publishers.Wait()
	if (results[0] == nil) == (results[1] == nil) || !strings.Contains(fmt.Sprint(results), "repeat the edit") {
		t.Errorf("concurrent publications returned %v, expected one success and one outdated edit", results)
	}

	// The third directory signs a version that the network already has.
	f.runCommand(append([]string{"operator", "sign", "hop2"}, flags[2][:2]...)...)
	f.expectFailure("repeat the edit", append([]string{"operator", "sync"}, flags[2]...)...)
}

func TestEditThatIsSupersededInTransitFails(t *testing.T) {
	f := newFixture(t)
	cluster, directoryFlag := f.startCluster()
	adminAddress := testutil.RequireValue(cluster.GetNodeStatus(f.ctx, "hop2-1")).AdminAddress
	second := copyHopDirectory(t, cluster.Deployment)
	editMemberCount(second, 100)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: adminAddress})
	publishTwice := sync.OnceFunc(func() {
		for count := range uint64(2) {
			editMemberCount(cluster.Deployment, 200+count)
			testutil.RequireValue(f.executeCommand([]string{"operator", "publish", "hop2", directoryFlag, "--admin-address", adminAddress}))
		}
	})
	tunnel := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if hasSigned := testutil.RequireValue(second.LoadStore()).Topology(directory.Hops[1]).Version == 2; hasSigned {
			publishTwice()
		}
		proxy.ServeHTTP(writer, request)
	}))
	defer tunnel.Close()
	f.expectFailure("repeat the edit", "operator", "publish", "hop2", "--dir", string(second), "--admin-address", tunnel.Listener.Addr().String())
}

func TestEditNeedsAMajorityOfTheControlReplicas(t *testing.T) {
	f := newFixture(t)
	cluster, directoryFlag := f.startCluster()
	adminFlag := "--admin-address=" + testutil.RequireValue(cluster.GetNodeStatus(f.ctx, "hop2-1")).AdminAddress
	testutil.RequireNoError(t, errors.Join(cluster.StopNode("hop2-2"), cluster.StopNode("hop2-3")))
	editMemberCount(cluster.Deployment, 100)
	f.expectFailure("no majority", "operator", "publish", "hop2", directoryFlag, adminFlag)
	if version := testutil.RequireValue(cluster.Deployment.LoadStore()).Topology(directory.Hops[1]).Version; version != 1 {
		t.Errorf("the refused publication signed version %d", version)
	}
	f.runCommand("operator", "sign", "hop2", directoryFlag)
	f.expectFailure("no majority", "operator", "sync", directoryFlag, adminFlag)
	f.runCommand("operator", "publish", "hop2", "--force", directoryFlag, adminFlag)
}

func TestWorkerRefusesAnUnpublishedEdit(t *testing.T) {
	f := newFixture(t)
	cluster, directoryFlag := f.startCluster()
	testutil.RequireNoError(t, cluster.ChangeTopology(f.ctx, directory.Hops[1], func(topology *hushpb.Topology) { provision.AddNodes(topology, 1) }))
	testutil.RequireNoError(t, cluster.WaitReady(f.ctx))
	editMemberCount(cluster.Deployment, 100)
	f.runCommand("operator", "sign", "hop2", directoryFlag)
	f.expectFailure("runs no control replica", "operator", "sync", directoryFlag, "--admin-address", testutil.RequireValue(cluster.GetNodeStatus(f.ctx, "hop2-4")).AdminAddress)
}
