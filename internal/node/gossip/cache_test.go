package gossip_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/node/gossip"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
)

// The cache holds the topology that the nodes kept, and the bundle holds a discarded one, or a later one.
func TestCachedTopologyWinsOverABundledOneOfItsVersion(t *testing.T) {
	const hop, cachedCount, bundledCount = directory.Entry + 1, 100, 101
	cluster := nodetest.Start(t, nodetest.Options{IsUnreplicated: true, BuildRoles: func(*role.Environment) ([]role.Role, error) { return nil, nil }})
	buildStore := func(version, memberCount uint64) *directory.Store {
		topology, store := proto.CloneOf(cluster.Store.Topology(hop).Topology), directory.NewStore(cluster.Network)
		topology.Version, topology.ActiveMemberCount = version, memberCount
		testutil.RequireNoError(t, store.Merge(&hushpb.PublicState{Topologies: []*hushpb.Signed{cluster.Network.Sign(cluster.IdentityKeys[hop], topology)}}))
		return store
	}
	dataDirectory := t.TempDir()
	testutil.RequireNoError(t, gossip.SaveCache(buildStore(5, cachedCount), dataDirectory))
	for bundledVersion, expected := range map[uint64]uint64{4: cachedCount, 5: cachedCount, 6: bundledCount} {
		store := buildStore(bundledVersion, bundledCount)
		testutil.RequireNoError(t, gossip.LoadCache(store, dataDirectory))
		if actual := store.Topology(hop).ActiveMemberCount; actual != expected {
			t.Errorf("with a bundle of version %d, the member count is %d, expected %d", bundledVersion, actual, expected)
		}
	}
}
