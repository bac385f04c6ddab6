// Package node runs one machine's roles: it builds their shared environment, serves it, and
// starts again from disk when a role fails or the topology changes what the node hosts.
package node

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"hushmarket.example/hush/internal/crypto/kernels"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/net/webpki"
	"hushmarket.example/hush/internal/node/clock"
	"hushmarket.example/hush/internal/node/gossip"
	"hushmarket.example/hush/internal/node/outlier"
	"hushmarket.example/hush/internal/node/removal"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/role"
)

const restartDelay = time.Second

var errRolesChanged = errors.New("the topology changed this node's roles")

// Config describes one node.
type Config struct {
	Name string
	// Store must hold a topology of every operator. Gossip replaces old ones.
	Store *directory.Store
	// IdentityKey may be nil on a node that is only a mix worker.
	IdentityKey   ed25519.PrivateKey
	Certificate   tls.Certificate
	DataDirectory string
	// ListenAddress and PublicListenAddress default to the node's addresses in the topology, and so do their ports.
	ListenAddress       string
	PublicListenAddress string
	// WebSocketListenAddress defaults to the port of the node's WebSocket URL. WebSocketCertificate needs no CacheDirectory.
	WebSocketListenAddress string
	WebSocketCertificate   webpki.Source
	// Listen defaults to net.Listen.
	Listen func(network, address string) (net.Listener, error)
	// BuildRoles constructs the roles that the topology assigns to the node.
	BuildRoles func(*role.Environment) ([]role.Role, error)
	Logger     *slog.Logger
	// OnHandlerPanic is transport.Server.OnPanic. Tests leave it nil, so that a panic fails them.
	OnHandlerPanic func(description string)
}

// Node is one server process.
type Node struct {
	// Clock outlives restarts of the roles.
	Clock *clock.Clock

	config   Config
	operator directory.Operator
	// current is nil while the roles are not running.
	current atomic.Pointer[generation]
	// lastFailure is the error that ended the previous generation.
	lastFailure atomic.Pointer[failure]
}

type failure struct {
	cause error
	time  time.Time
}

// generation is one start of a node's roles.
type generation struct {
	env     *role.Environment
	metrics *prometheus.Registry
	gossip  *gossip.Gossip
	roles   []role.Role
}

// New validates config.
func New(config Config) (*Node, error) {
	kernels.Enable()
	operator, err := directory.ParseNodeOperator(config.Name)
	if err != nil {
		return nil, err
	}
	if config.Store.Topology(operator).FindNode(config.Name) == nil {
		return nil, fmt.Errorf("node %s is not in the topology of %s", config.Name, directory.FormatOperator(operator))
	}
	if config.Listen == nil {
		config.Listen = net.Listen
	}
	return &Node{Clock: clock.New(), config: config, operator: operator}, nil
}

// Run serves until ctx ends. After a failure whose effect on the state is uncertain, such as a
// full disk, it closes everything and relies on ordinary startup recovery.
func (n *Node) Run(ctx context.Context) {
	if err := gossip.LoadCache(n.config.Store, n.config.DataDirectory); err != nil {
		n.config.Logger.Warn("cached public state is unreadable; fetching it from other nodes", "error", err)
	}
	for ctx.Err() == nil {
		err := n.runGeneration(ctx)
		if ctx.Err() != nil {
			return
		}
		if err != nil && !errors.Is(err, errRolesChanged) {
			n.lastFailure.Store(&failure{err, time.Now()})
		}
		n.config.Logger.Warn("restarting roles", "cause", err)
		if !errors.Is(err, errRolesChanged) {
			n.waitForRestart(ctx)
		}
	}
}

// waitForRestart takes restartDelay. It asks for a newer topology, since a failure that the current one causes stops gossip too.
func (n *Node) waitForRestart(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, restartDelay)
	defer cancel()
	gossip.RefreshStore(ctx, n.config.Store, n.config.Certificate, n.config.Store.Topology(n.operator).Control)
	<-ctx.Done()
}

// runDeparted erases the replicas of a node that has left the topology. It returns when ctx ends or the node is listed again.
func (n *Node) runDeparted(ctx context.Context) error {
	config, lastCause := n.config, ""
	departed := removal.DepartedNode{Operator: n.operator, Store: config.Store, Certificate: config.Certificate, DataDirectory: config.DataDirectory}
	// The cache keeps the next process from starting empty replicas. Without it, that process erases them again.
	_ = gossip.SaveCache(config.Store, config.DataDirectory)
	for ctx.Err() == nil && config.Store.Topology(n.operator).FindNode(config.Name) == nil {
		cause := fmt.Errorf("node %s was removed from the topology, and holds no replica: stop it, and delete its bundle", config.Name)
		if err := departed.EraseReplicas(ctx); err != nil {
			cause = fmt.Errorf("node %s was removed from the topology, and cannot erase its replicas yet: %w", config.Name, err)
		}
		n.lastFailure.Store(&failure{cause, time.Now()})
		if cause.Error() != lastCause && ctx.Err() == nil {
			config.Logger.Warn("the roles have stopped", "cause", cause)
			lastCause = cause.Error()
		}
		n.waitForRestart(ctx)
	}
	return errRolesChanged
}

func (n *Node) runGeneration(ctx context.Context) error {
	config, topology := n.config, n.config.Store.Topology(n.operator)
	self := topology.FindNode(config.Name)
	if self == nil {
		return n.runDeparted(ctx)
	}
	if config.IdentityKey == nil && len(role.ListGroups(topology, config.Name)) > 0 {
		return fmt.Errorf("node %s hosts a replica, and so needs its operator's identity key", config.Name)
	}
	if err := os.MkdirAll(config.DataDirectory, 0o700); err != nil {
		return err
	}
	listener, err := config.Listen("tcp", resolveListenAddress(config.ListenAddress, self.Address))
	if err != nil {
		return err
	}
	defer listener.Close()

	metrics := prometheus.NewRegistry()
	env := &role.Environment{
		NodeName:      config.Name,
		Operator:      n.operator,
		IdentityKey:   config.IdentityKey,
		Certificate:   config.Certificate,
		DataDirectory: config.DataDirectory,
		ListenPublic:  func() (net.Listener, error) { return n.listenPublic(topology) },

		Network: config.Store.Network,
		Store:   config.Store,
		Clock:   n.Clock,
		Server:  transport.NewServer(config.Store, config.Certificate),
		Pool:    transport.NewPool(config.Store, config.Certificate),
		Logger:  config.Logger,
		Metrics: metrics,
	}
	env.Pool.NodeName, env.Pool.Dialer = config.Name, transport.GetDialer(ctx)
	defer env.Pool.Close()
	env.Server.OnPanic = config.OnHandlerPanic
	env.Dataflow = dataflow.NewEngine(config.Name, n.operator, env.Store, env.Server, env.Pool, metrics)
	env.Replicas = replica.NewHost(replica.HostConfig{NodeName: config.Name, Dial: env.Pool.Dial, Logger: config.Logger, Metrics: metrics})
	env.Replicas.Register(env.Server.AllowCallers(n.operator))
	env.Outlier = outlier.NewDetector(outlier.Config{
		Operator: n.operator, ListNodes: func() []string { return role.ListSimilarNodes(env.Topology(), config.Name) },
		FindReferenceNode: func() string { return role.FindReferenceNode(env.Topology(), config.Name) },
		Store:             env.Store, Server: env.Server, Pool: env.Pool, Replicas: env.Replicas, Logger: config.Logger, Metrics: metrics,
	})
	documents := gossip.New(env)
	sharedRoles := []role.Role{documents, env.Dataflow, env.Outlier}
	roles, err := config.BuildRoles(env)
	if err != nil {
		return errors.Join(err, env.Replicas.Close())
	}
	sharedRoles = append(sharedRoles, removal.NewEraser(env, roles), removal.DepartureWatcher{Env: env, Gossip: documents})

	// The server outlives the replicas, which transfer their leadership as they close.
	serverContext, stopServer := context.WithCancel(context.WithoutCancel(ctx))
	var server errgroup.Group
	server.Go(func() error { return env.Server.Serve(serverContext, listener) })
	n.current.Store(&generation{env, metrics, documents, roles})
	err = n.runRoles(ctx, env, topology, append(sharedRoles, roles...))
	n.current.Store(nil)
	err = errors.Join(err, env.Replicas.Close())
	stopServer()
	return errors.Join(err, server.Wait())
}

// runRoles returns when ctx ends, a role or replica fails, or the node's roles differ from those in initial.
func (n *Node) runRoles(ctx context.Context, env *role.Environment, initial *directory.Topology, roles []role.Role) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, hosted := range roles {
		group.Go(func() error { return hosted.Run(ctx) })
	}
	group.Go(func() error {
		for {
			changed := env.Store.Changed()
			if !haveSameRoles(initial, env.Topology(), env.NodeName) || n.getPublicListenAddress(initial) != n.getPublicListenAddress(env.Topology()) {
				return errRolesChanged
			}
			select {
			case <-changed:
			case err := <-env.Replicas.Failed():
				return err
			case <-ctx.Done():
				return nil
			}
		}
	})
	return group.Wait()
}

func (n *Node) getPublicListenAddress(topology *directory.Topology) string {
	return resolveListenAddress(n.config.PublicListenAddress, topology.FindNode(n.config.Name).GetPublicAddress())
}

func haveSameRoles(a, b *directory.Topology, nodeName string) bool {
	return slices.Equal(role.ListGroups(a, nodeName), role.ListGroups(b, nodeName)) &&
		a.FindNode(nodeName).GetAddress() == b.FindNode(nodeName).GetAddress() &&
		a.FindNode(nodeName).GetWebsocketUrl() == b.FindNode(nodeName).GetWebsocketUrl() &&
		(a.FindNode(nodeName).GetPublicAddress() == "") == (b.FindNode(nodeName).GetPublicAddress() == "")
}
