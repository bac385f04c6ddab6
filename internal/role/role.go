// Package role defines what a node gives to each role that it hosts, and what it expects back.
package role

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"log/slog"
	"net"
	"path/filepath"

	"github.com/prometheus/client_golang/prometheus"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/node/clock"
	"hushmarket.example/hush/internal/node/outlier"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/replica"
)

// Role is one job of a node. Its constructor takes an Environment, starts its Raft group, and
// registers its services and stages, without waiting for other nodes.
type Role interface {
	// Run does the background work until ctx ends. An earlier error makes the node close all of
	// its roles and start again from its disk.
	Run(ctx context.Context) error
}

// ShardUser is a Role on the control replicas that knows which shards hold data.
type ShardUser interface {
	// NeedsShard reports whether erasing the numbered shard could lose data.
	NeedsShard(number uint32) bool
}

// Waiter is a Role whose node is not ready while the role lacks something.
type Waiter interface {
	// DescribeWait completes a sentence that starts with the node's name, or returns "" if nothing is lacking.
	DescribeWait() string
}

// ProblemReporter is a Role that can need an operator's action although its node is ready.
type ProblemReporter interface {
	// DescribeProblem completes a sentence that starts with the group's name, or returns "".
	DescribeProblem() string
}

// Environment holds what the roles of one node share.
type Environment struct {
	NodeName string
	Operator directory.Operator
	// IdentityKey is the operator's key. It is nil on a node that is only a mix worker.
	IdentityKey   ed25519.PrivateKey
	Certificate   tls.Certificate
	DataDirectory string
	// ListenPublic opens the node's plain TCP listener for members or moderators.
	ListenPublic func() (net.Listener, error)

	Network *directory.Network
	// Store is kept current, and saved, by gossip.
	Store    *directory.Store
	Clock    *clock.Clock
	Server   *transport.Server
	Pool     *transport.Pool
	Dataflow *dataflow.Engine
	Replicas *replica.Host
	Outlier  *outlier.Detector
	Logger   *slog.Logger
	Metrics  prometheus.Registerer
}

// Topology returns the current topology of this node's operator.
func (e *Environment) Topology() *directory.Topology {
	return e.Store.Topology(e.Operator)
}

// CurrentRound returns the round that accepts submissions now, by the agreed clock.
func (e *Environment) CurrentRound() uint64 {
	return e.Network.RoundAt(e.Clock.Now())
}

// StartGroup starts this node's replica of group. The node closes it. version is replica.GroupConfig.Version.
func (e *Environment) StartGroup(group Group, version int, open func(stateDirectory string) (replica.StateMachine, error)) (*replica.Group, error) {
	return e.Replicas.StartGroup(replica.GroupConfig{
		Name:       group.Name,
		Version:    version,
		Directory:  filepath.Join(e.DataDirectory, group.Name),
		Members:    func() []string { return group.ListMembers(e.Topology()) },
		Successors: func() []string { return group.listSuccessors(e.Topology()) },
		// Otherwise this node's next fetch from a silent leader would detect the failure again.
		OnLeaderLost: e.Pool.ProbeNode,
		Open:         open,
		IsIsolated:   group.IsChunkStore(), // Texts continue while a chunk store fails.
	})
}
