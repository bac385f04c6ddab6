// Package nodetest runs a whole network in one test process, on real sockets and disks.
package nodetest

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/net/identitytls"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/node"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
)

const waitTimeout = 2 * time.Minute

// Options describes a test network.
type Options struct {
	// BuildRoles is called for each start of each node. It may give an operator fake roles, or none.
	BuildRoles func(*role.Environment) ([]role.Role, error)
	// Parameters defaults to the production parameters with 250 ms rounds. The race detector lengthens short rounds.
	Parameters *hushpb.Parameters
	// ShardCount (for the entry and the mailbox tier) and PartitionCount default to 1.
	ShardCount     int
	PartitionCount uint32
	// IsUnreplicated gives each operator one node, which needs less than half of the CPU time. It is for
	// tests of members and moderators that do not depend on replication.
	IsUnreplicated bool
	// ReplicatedOperators, if not empty, gives the other operators one node each.
	ReplicatedOperators []directory.Operator
	// IsExclusive keeps other networks off this one's cores, for a test that applies load or asserts a deadline.
	IsExclusive bool
	// ActiveMemberCount sets the number of buckets.
	ActiveMemberCount uint64
	// ShareWorkerCount and FrontCount are those of provision.Shape.
	ShareWorkerCount, FrontCount int
	// Sites label the nodes in turn.
	Sites []string
	// NewDialer, if not nil, returns the named node's dialer.
	NewDialer func(nodeName string) transport.Dialer
}

// Cluster is a running test network. An operator's nodes are named OPERATOR-1, OPERATOR-2 and so
// on. The first three are its control replicas, and shard s is on nodes 3s-2 to 3s.
type Cluster struct {
	Network *directory.Network
	// Store holds the topologies with which nodes start.
	Store        *directory.Store
	IdentityKeys map[directory.Operator]ed25519.PrivateKey

	t             testing.TB
	options       Options
	rootDirectory string

	mutex       sync.Mutex
	running     map[string]*runningNode
	clockOffset time.Duration
}

type runningNode struct {
	*node.Node
	store *directory.Store
	stop  func()
}

// Start creates a network and starts its nodes, without waiting for them. The test's cleanup stops them.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	testutil.SkipInQuickTier(t, "it starts a network")
	t.Cleanup(options.acquireSlots())
	if options.Parameters == nil {
		options.Parameters = directory.NewDefaultParameters()
		options.Parameters.RoundIntervalMs = 250
	}
	options.scaleRoundInterval()
	c := &Cluster{
		IdentityKeys:  map[directory.Operator]ed25519.PrivateKey{},
		t:             t,
		options:       options,
		rootDirectory: t.TempDir(),
		running:       map[string]*runningNode{},
	}
	var publicKeys []ed25519.PublicKey
	for _, operator := range directory.Operators {
		publicKey, privateKey, err := ed25519.GenerateKey(nil)
		testutil.RequireNoError(c.t, err)
		publicKeys, c.IdentityKeys[operator] = append(publicKeys, publicKey), privateKey
	}
	var err error
	c.Network, err = directory.NewNetwork(time.Now(), publicKeys, options.Parameters)
	testutil.RequireNoError(c.t, err)
	c.Store = directory.NewStore(c.Network)
	shape := provision.Shape{EntryShardCount: options.ShardCount, MailboxShardCount: options.ShardCount, PartitionCount: options.PartitionCount}
	shape.ActiveMemberCount, shape.ShareWorkerCount, shape.FrontCount = options.ActiveMemberCount, options.ShareWorkerCount, options.FrontCount
	for _, operator := range directory.Operators {
		shape.ControlCount = options.countControlReplicas(operator)
		c.PublishTopology(shape.BuildTopology(operator))
	}
	t.Cleanup(func() {
		var stopping sync.WaitGroup
		c.mutex.Lock()
		nodeNames := slices.Collect(maps.Keys(c.running)) // It includes the nodes that have left their topology.
		c.mutex.Unlock()
		for _, name := range nodeNames {
			stopping.Go(func() { c.StopNode(name) })
		}
		stopping.Wait()
	})
	for _, operator := range directory.Operators {
		topology := c.Store.Topology(operator)
		for _, name := range c.ListNodes(operator) {
			for _, group := range role.ListGroups(topology, name) {
				testutil.RequireNoError(c.t, group.Bootstrap(topology, name, c.GetDataDirectory(name), 1))
			}
			c.StartNode(name)
		}
	}
	return c
}

// AddNodes appends count nodes to topology, and returns their names. PublishTopology gives them addresses.
func (c *Cluster) AddNodes(topology *hushpb.Topology, count int) []string {
	return provision.AddNodes(topology, count)
}

// PublishTopology signs topology and gives it to its operator's running nodes.
func (c *Cluster) PublishTopology(topology *hushpb.Topology) {
	testutil.RequireNoError(c.t, provision.AssignAddresses(topology, provision.NewLoopbackAllocator(c.options.Sites)))
	documents := &hushpb.PublicState{Topologies: []*hushpb.Signed{c.Network.Sign(c.IdentityKeys[topology.Operator], topology)}}
	testutil.RequireNoError(c.t, c.Store.Merge(documents))
	for _, name := range c.ListNodes(topology.Operator) {
		if running := c.findRunning(name); running != nil {
			testutil.RequireNoError(c.t, running.store.Merge(documents))
		}
	}
}

// ListNodes returns the names of the operators' nodes.
func (c *Cluster) ListNodes(operators ...directory.Operator) (names []string) {
	for _, operator := range operators {
		for _, listed := range c.Store.Topology(operator).Nodes {
			names = append(names, listed.Name)
		}
	}
	return names
}

// GetDataDirectory returns the directory of a node's mutable state.
func (c *Cluster) GetDataDirectory(nodeName string) string {
	return filepath.Join(c.rootDirectory, nodeName)
}

// GetNode returns a running node.
func (c *Cluster) GetNode(nodeName string) *node.Node { return c.findRunning(nodeName).Node }

// GetNodeStore returns the topologies and directories that a running node holds.
func (c *Cluster) GetNodeStore(nodeName string) *directory.Store {
	return c.findRunning(nodeName).store
}

func (c *Cluster) findRunning(nodeName string) *runningNode {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.running[nodeName]
}

// StartNode starts a stopped node from its data directory.
func (c *Cluster) StartNode(nodeName string) {
	operator, err := directory.ParseNodeOperator(nodeName)
	testutil.RequireNoError(c.t, err)
	certificate, err := identitytls.IssueCertificate(c.IdentityKeys[operator], nodeName)
	testutil.RequireNoError(c.t, err)
	store := directory.NewStore(c.Network)
	testutil.RequireNoError(c.t, store.Merge(c.Store.Export(nil)))
	started, err := node.New(node.Config{
		Name:          nodeName,
		Store:         store,
		IdentityKey:   c.IdentityKeys[operator],
		Certificate:   certificate,
		DataDirectory: c.GetDataDirectory(nodeName),
		BuildRoles:    c.options.BuildRoles,
		Logger:        slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("node", nodeName),
	})
	testutil.RequireNoError(c.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	if c.options.NewDialer != nil {
		ctx = transport.WithDialer(ctx, c.options.NewDialer(nodeName))
	}
	var done sync.WaitGroup
	c.mutex.Lock()
	defer c.mutex.Unlock()
	started.Clock.SetWallOffset(c.clockOffset)
	done.Go(func() { started.Run(ctx) })
	c.running[nodeName] = &runningNode{started, store, func() { cancel(); done.Wait() }}
}

// StopNode stops a node, if it runs, and waits until it has released its files.
func (c *Cluster) StopNode(nodeName string) {
	c.mutex.Lock()
	running := c.running[nodeName]
	delete(c.running, nodeName)
	c.mutex.Unlock()
	if running != nil {
		running.stop()
	}
}

// SetClockOffset shifts the wall clock of every node, including those started later.
func (c *Cluster) SetClockOffset(offset time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.clockOffset = offset
	for _, running := range c.running {
		running.Clock.SetWallOffset(offset)
	}
}

// WaitReady blocks until every running node is ready.
func (c *Cluster) WaitReady() {
	c.t.Helper()
	for _, name := range c.ListNodes(directory.Operators...) {
		if running := c.findRunning(name); running != nil {
			WaitUntil(c.t, "node "+name+" is ready", func() bool { return running.GetStatus().Ready })
		}
	}
}

// WaitUntil polls condition, and fails the test if it stays false.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	if !testutil.PollUntil(waitTimeout, 20*time.Millisecond, condition) {
		t.Fatalf("timed out after %v waiting until %s", waitTimeout, description)
	}
}
