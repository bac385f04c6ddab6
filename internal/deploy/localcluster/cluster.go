// Package localcluster runs the nodes of a test network as processes on this machine.
//
// Each process re-executes the current binary as "node run", so the binary must mount
// operatorcli.NewNodeCommand. All state is in files: any number of processes may open one cluster.
package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/base/durable"
	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/node/daemon"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

const maxConcurrency = 256

// ErrNoCluster is returned by Open for a directory without a genesis.
var ErrNoCluster = errors.New("holds no cluster: create one with 'hush cluster up --dir DIRECTORY'")

// Options says how this process runs a cluster's nodes.
type Options struct {
	// Attached makes each node that this process starts exit when this process does, however it ends.
	Attached bool
	// Host selects the nodes on one host of a network that spans several. Empty selects those on loopback.
	Host string
	// StateDirectory receives data/NAME and run/NAME.*. It defaults to the cluster's directory,
	// which is otherwise only read.
	StateDirectory string
}

// Cluster is an opened test network. It is safe for concurrent use.
type Cluster struct {
	Deployment provision.Deployment
	Network    *directory.Network
	// Store holds the topologies, and no directories.
	Store *directory.Store

	options Options
}

// Open reads an existing cluster, or a network that was provisioned for other hosts. It writes nothing.
func Open(rootDirectory string, options Options) (*Cluster, error) {
	rootDirectory, err := filepath.Abs(rootDirectory)
	if err != nil {
		return nil, err
	}
	if options.StateDirectory, err = filepath.Abs(cmp.Or(options.StateDirectory, rootDirectory)); err != nil {
		return nil, err
	}
	deployment := provision.Deployment(rootDirectory)
	store, err := deployment.LoadStore()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s %w", rootDirectory, ErrNoCluster)
	} else if err != nil {
		return nil, err
	}
	return &Cluster{Deployment: deployment, Network: store.Network, Store: store, options: options}, nil
}

// Reload updates Store with the topologies that another process has changed.
func (c *Cluster) Reload() error {
	store, err := c.Deployment.LoadStore()
	if err != nil {
		return err
	}
	return c.Store.Merge(store.Export(nil))
}

// ListNodes returns the names of the nodes on this machine, in chain order.
func (c *Cluster) ListNodes() (names []string) {
	for _, node := range c.listAllNodes() {
		if c.isLocal(node) {
			names = append(names, node.Name)
		}
	}
	return names
}

func (c *Cluster) listAllNodes() (nodes []*hushpb.Node) {
	for _, operator := range directory.Operators {
		nodes = append(nodes, c.Store.Topology(operator).Nodes...)
	}
	return nodes
}

func getHost(node *hushpb.Node) string {
	host, _, _ := net.SplitHostPort(node.Address) // Signing validated the address.
	return host
}

func (c *Cluster) isLocal(node *hushpb.Node) bool {
	if c.options.Host == "" {
		return provision.IsLoopback(getHost(node))
	}
	return strings.EqualFold(getHost(node), strings.TrimSpace(c.options.Host))
}

// findLocalTopology returns the topology that lists the named node, if that node is on this machine.
func (c *Cluster) findLocalTopology(nodeName string) (*directory.Topology, error) {
	topology, err := provision.FindNodeTopology(c.Store, nodeName)
	if err == nil && !c.isLocal(topology.FindNode(nodeName)) {
		return nil, fmt.Errorf("node %s is on host %s: run the command there", nodeName, getHost(topology.FindNode(nodeName)))
	}
	return topology, err
}

// GetDataDirectory returns the directory of a node's mutable state. It holds no provisioning file.
func (c *Cluster) GetDataDirectory(nodeName string) string {
	return filepath.Join(c.options.StateDirectory, "data", nodeName)
}

// GetLogPath returns the file to which a node's output is appended.
func (c *Cluster) GetLogPath(nodeName string) string { return c.getRunPath(nodeName + ".log") }

func (c *Cluster) getPIDPath(nodeName string) string   { return c.getRunPath(nodeName + pidSuffix) }
func (c *Cluster) getClockPath(nodeName string) string { return c.getRunPath(nodeName + ".clock") }

func (c *Cluster) getRunPath(fileName string) string {
	return filepath.Join(c.options.StateDirectory, "run", fileName)
}

// SetClockOffset shifts the wall clocks of the named nodes, or of all on this machine if none is
// named. The offset survives restarts. A running operator's agreed time follows within about 1.2 s.
func (c *Cluster) SetClockOffset(offset time.Duration, nodeNames ...string) error {
	if len(nodeNames) == 0 {
		nodeNames = c.ListNodes()
	}
	for _, name := range nodeNames {
		if _, err := c.findLocalTopology(name); err != nil {
			return err
		}
	}
	if err := durable.MkdirAll(c.getRunPath("")); err != nil {
		return err
	}
	return runForEach(nodeNames, func(name string) error { return daemon.WriteClockOffset(c.getClockPath(name), offset) })
}

// GetClockOffset returns the offset of a node's wall clock.
func (c *Cluster) GetClockOffset(nodeName string) (time.Duration, error) {
	if _, err := c.findLocalTopology(nodeName); err != nil {
		return 0, err
	}
	return daemon.ReadClockOffset(c.getClockPath(nodeName))
}

// LoadAdminCredential derives the moderation administrator's credential from moderation's identity key.
func (c *Cluster) LoadAdminCredential() (modclient.Credential, error) {
	key, err := c.Deployment.LoadIdentityKey(c.Network, directory.Moderation)
	if err != nil {
		return modclient.Credential{}, err
	}
	return modclient.NewCredential(c.Store, modclient.DeriveAdminToken(key)), nil
}

// NewAdminClient returns a client of the moderator console with the administrator's rights. The caller closes it.
func (c *Cluster) NewAdminClient() (*modclient.Client, error) {
	credential, err := c.LoadAdminCredential()
	if err != nil {
		return nil, err
	}
	return modclient.New(credential)
}

// CreateInvite returns an invite code that useLimit members can redeem.
func (c *Cluster) CreateInvite(ctx context.Context, useLimit uint64) (string, error) {
	client, err := c.NewAdminClient()
	if err != nil {
		return "", err
	}
	defer client.Close()
	invite, err := client.CreateInvite(ctx, &hushpb.CreateInviteRequest{UseLimit: useLimit})
	return invite.GetCode(), err
}

// runForEach calls run concurrently for every item, also after a failure, and returns the first error.
func runForEach[T any](items []T, run func(T) error) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrency)
	for _, item := range items {
		group.Go(func() error { return run(item) })
	}
	return group.Wait()
}
