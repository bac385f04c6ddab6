package operatorcli_test

import (
	"os"
	"path/filepath"
	"testing"

	"hushmarket.example/hush/internal/deploy/localcluster"
	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestNodeCheckUsesTheCachedTopology(t *testing.T) {
	f, operator := fixture{t, t.Context()}, directory.Hops[1]
	network := provision.TestNetwork{Parameters: directory.NewDefaultParameters()}
	network.ExtraWorkerCount = 1
	cluster := testutil.RequireValue(localcluster.Create(t.TempDir(), network, localcluster.Options{}))
	dataDirectory := t.TempDir()
	configPath := testutil.RequireValue(cluster.Deployment.WriteBundle(t.TempDir(), "hop2-4", dataDirectory, "127.0.0.1:7402"))
	f.runCommand("node", "check", "--config", configPath)

	edited := cluster.Store.Topology(operator).Topology
	edited.Control = append(edited.Control, "hop2-4")
	testutil.PanicOnError(cluster.Deployment.WriteTopology(edited))
	signed := testutil.RequireValue(cluster.Deployment.SignTopology(cluster.Store.Network, operator, nil)).Signed
	cache := append([]byte{1}, hushpb.Marshal(&hushpb.PublicState{Topologies: []*hushpb.Signed{signed}})...)
	testutil.PanicOnError(os.WriteFile(filepath.Join(dataDirectory, "public-state"), cache, 0o600))
	f.expectFailure("identity_key_file is required", "node", "check", "--config", configPath)
}
