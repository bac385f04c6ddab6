package server_test

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
)

// testNetwork is a cluster whose commits can be observed, and whose links can be cut.
type testNetwork struct {
	*nodetest.Cluster
	t              *testing.T
	committedRound atomic.Uint64
	// environments maps a node's name to its newest *role.Environment.
	environments sync.Map
	// cutLinks holds each pair of a caller's name and an address that it cannot reach.
	cutLinks sync.Map
}

type commitObserver struct {
	env   *role.Environment
	round *atomic.Uint64
}

func (o commitObserver) Run(ctx context.Context) error {
	o.env.FollowDecisions(ctx, role.DecisionSubscription{
		BuildRequest: func() *hushpb.WatchDecisionsRequest { return new(hushpb.WatchDecisionsRequest) },
		Handle: func(decision *hushpb.Decision, _ *hushpb.WatchDecisionsResponse) error {
			if decision.Committed {
				o.round.Store(decision.Round)
			}
			return nil
		},
		IdleTimeout: o.env.Network.RoundTimeout, RetryDelay: o.env.Network.RoundInterval,
	})
	return nil
}

type cuttableConn struct {
	net.Conn
	isCut func() bool
}

func (c cuttableConn) Write(data []byte) (int, error) {
	if c.isCut() {
		return 0, errors.Join(net.ErrClosed, c.Close())
	}
	return c.Conn.Write(data)
}

func startNetwork(t *testing.T, options nodetest.Options) *testNetwork {
	n := &testNetwork{t: t}
	options.BuildRoles = func(env *role.Environment) ([]role.Role, error) {
		n.environments.Store(env.NodeName, env)
		roles, err := server.BuildRoles(env)
		if env.NodeName == "moderation-1" {
			roles = append(roles, commitObserver{env, &n.committedRound})
		}
		return roles, err
	}
	options.NewDialer = func(nodeName string) transport.Dialer {
		return func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			if err != nil {
				return nil, err
			}
			return cuttableConn{conn, func() bool { _, isCut := n.cutLinks.Load([2]string{nodeName, address}); return isCut }}, nil
		}
	}
	n.Cluster = nodetest.Start(t, options)
	n.WaitReady()
	n.waitForCommit()
	return n
}

func (n *testNetwork) waitForCommit() {
	n.t.Helper()
	round := n.Network.RoundAt(time.Now()) + directory.MaxUndecidedRounds
	nodetest.WaitUntil(n.t, "a new round commits", func() bool { return n.committedRound.Load() > round })
}

func (n *testNetwork) getEnvironment(nodeName string) *role.Environment {
	env, _ := n.environments.Load(nodeName)
	return env.(*role.Environment)
}

// partitionNode cuts the links between nodeName and peerNames, in both directions.
func (n *testNetwork) partitionNode(nodeName string, peerNames ...string) {
	getAddress := func(name string) string {
		return n.Store.Topology(testutil.RequireValue(directory.ParseNodeOperator(name))).FindNode(name).Address
	}
	for _, peerName := range peerNames {
		n.cutLinks.Store([2]string{nodeName, getAddress(peerName)}, true)
		n.cutLinks.Store([2]string{peerName, getAddress(nodeName)}, true)
	}
}

func (n *testNetwork) electLeader(nodeName string, group role.Group) {
	n.t.Helper()
	nodetest.WaitUntil(n.t, nodeName+" leads "+group.Name, func() bool {
		n.getEnvironment(nodeName).Replicas.RequestLeadership(group.Name)
		return n.isLeader(nodeName, group)
	})
}
