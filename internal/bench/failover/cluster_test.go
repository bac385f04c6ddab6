package failover

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/base/health"
	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/net/identitytls"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/node"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/outlier"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

const (
	memberHost = "member"
	// localRoundTrip is long, because it also stands for transfer and compute times.
	localRoundTrip  = 8 * time.Millisecond
	remoteRoundTrip = 40 * time.Millisecond
)

// cluster is a network with the production parameters. It stops when the test's context ends.
type cluster struct {
	network    *network
	store      *directory.Store
	nodes      map[string]*node.Node
	inviteCode string
	// environments maps a node's name to its *role.Environment.
	environments sync.Map
}

func startCluster(t *testing.T, shape provision.Shape, sites []string) *cluster {
	identityKeys, publicKeys := map[directory.Operator]ed25519.PrivateKey{}, []ed25519.PublicKey{}
	for _, operator := range directory.Operators {
		publicKey, privateKey, err := ed25519.GenerateKey(nil)
		testutil.RequireNoError(t, err)
		publicKeys, identityKeys[operator] = append(publicKeys, publicKey), privateKey
	}
	genesis := testutil.RequireValue(directory.NewNetwork(time.Now(), publicKeys, directory.NewDefaultParameters()))
	c := &cluster{store: directory.NewStore(genesis), nodes: map[string]*node.Node{}}
	c.network = &network{listeners: map[string]*listener{}, getRoundTrip: func(firstHost, secondHost string) time.Duration {
		if c.store.FindSite(firstHost) == c.store.FindSite(secondHost) {
			return localRoundTrip
		}
		return remoteRoundTrip
	}}
	for _, operator := range directory.Operators {
		topology := shape.BuildTopology(operator)
		testutil.RequireNoError(t, provision.AssignAddresses(topology, provision.NewLoopbackAllocator(sites)))
		testutil.RequireNoError(t, c.store.Merge(&hushpb.PublicState{Topologies: []*hushpb.Signed{genesis.Sign(identityKeys[operator], topology)}}))
	}
	rootDirectory := t.TempDir()
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for _, operator := range directory.Operators {
		for _, listed := range c.store.Topology(operator).Nodes {
			started := c.newNode(t, operator, listed.Name, identityKeys[operator], filepath.Join(rootDirectory, listed.Name))
			c.nodes[listed.Name] = started
			running.Go(func() { started.Run(transport.WithDialer(t.Context(), c.network.newDialer(listed.Name))) })
		}
	}
	for name, started := range c.nodes {
		nodetest.WaitUntil(t, "node "+name+" is ready", func() bool { return started.GetStatus().Ready })
	}
	credential := modclient.NewCredential(c.store, modclient.DeriveAdminToken(identityKeys[directory.Moderation]))
	moderator := testutil.RequireValue(modclient.New(credential, grpc.WithContextDialer(c.network.newDialer(memberHost))))
	defer moderator.Close()
	c.inviteCode = testutil.RequireValue(moderator.CreateInvite(context.Background(), &hushpb.CreateInviteRequest{UseLimit: 1000})).Code
	return c
}

func (c *cluster) newNode(t *testing.T, operator directory.Operator, name string, identityKey ed25519.PrivateKey, dataDirectory string) *node.Node {
	topology, store := c.store.Topology(operator), directory.NewStore(c.store.Network)
	for _, group := range role.ListGroups(topology, name) {
		testutil.RequireNoError(t, group.Bootstrap(topology, name, dataDirectory, 1))
	}
	testutil.RequireNoError(t, store.Merge(c.store.Export(nil)))
	return testutil.RequireValue(node.New(node.Config{
		Name: name, Store: store, IdentityKey: identityKey, Certificate: testutil.RequireValue(identitytls.IssueCertificate(identityKey, name)),
		DataDirectory: dataDirectory,
		BuildRoles: func(env *role.Environment) ([]role.Role, error) {
			c.environments.Store(name, env)
			return server.BuildRoles(env)
		},
		Listen: func(_, address string) (net.Listener, error) { return c.network.listen(name, address), nil },
		Logger: slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", name),
	}))
}

// findReplica returns the leader of an operator's Raft group, or else its first follower.
func (c *cluster) findReplica(operator directory.Operator, group role.Group, isLeader bool) string {
	for _, name := range group.ListMembers(c.store.Topology(operator)) {
		for _, status := range c.nodes[name].GetStatus().Groups {
			if status.Name == group.Name && status.IsLeader == isLeader {
				return name
			}
		}
	}
	panic(fmt.Sprintf("group %s of %s has no replica with IsLeader %t", group.Name, operator, isLeader))
}

// isAvoided reports whether the named node has found itself cut off or slow.
func (c *cluster) isAvoided(name string) bool {
	detector := c.getOutlierDetector(name)
	return detector.IsBehind() || detector.GetLevel() != health.LevelNormal
}

func (c *cluster) getOutlierDetector(name string) *outlier.Detector {
	env, _ := c.environments.Load(name)
	return env.(*role.Environment).Outlier
}

// countReadOnions returns the number of read slots that the named entry replicas have sealed.
func (c *cluster) countReadOnions(names []string) (count float64) {
	for _, name := range names {
		for _, family := range testutil.RequireValue(c.nodes[name].Gather()) {
			if family.GetName() == "hush_read_lane_onions_total" {
				count += family.Metric[0].Counter.GetValue()
			}
		}
	}
	return count
}

// listStepEnds maps each round of class that closed after start to the latest end, from its close, of the steps
// called stepName on the named nodes. It omits a round without such a step.
func (c *cluster) listStepEnds(names []string, class onion.Class, stepName string, start time.Time) map[uint64]time.Duration {
	ends := map[uint64]time.Duration{}
	for _, name := range names {
		for _, record := range c.nodes[name].ListSteps(0) {
			if record.Class == class.String() && record.Name == stepName && c.store.Network.CloseTime(record.Round).After(start) {
				ends[record.Round] = max(ends[record.Round], record.End)
			}
		}
	}
	return ends
}

// measureSteps returns the greatest value of listStepEnds, and its length.
func (c *cluster) measureSteps(names []string, class onion.Class, stepName string, start time.Time) (latestEnd time.Duration, roundCount int) {
	ends := c.listStepEnds(names, class, stepName, start)
	for _, end := range ends {
		latestEnd = max(latestEnd, end)
	}
	return latestEnd, len(ends)
}

func (c *cluster) listSiteNodes(site string) (names []string) {
	for name := range c.nodes {
		names = append(names, name)
	}
	return slices.DeleteFunc(names, func(name string) bool { return c.store.FindSite(name) != site })
}
