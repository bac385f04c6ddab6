// Package replicatest runs a replicated group in one process, on loopback sockets and temporary directories.
package replicatest

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"

	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/testutil"
)

const (
	// NodeCount is the number of replicas in a Cluster.
	NodeCount   = 3
	waitTimeout = time.Minute
)

// A Node is one running replica. Restart creates a new Node.
type Node struct {
	Index     int
	Name      string          // "replica0", "replica1", ...
	Directory string          // bootstrapped; use it as GroupConfig.Directory
	Members   func() []string // use it as GroupConfig.Members
	Host      *replica.Host
	Server    *grpc.Server // not yet serving when the start function runs, so that it can register services

	disconnect context.CancelFunc
}

// A Cluster is a group of three replicas. T is what the start function returns, such as a role's server. Get and
// Dial are safe for concurrent use; call the other methods from the test's goroutine.
type Cluster[T any] struct {
	t           testing.TB
	start       func(node *Node) (T, error)
	directory   string
	names       []string
	connections [NodeCount]*grpc.ClientConn
	nodes       [NodeCount]*Node // nil while stopped

	mutex     sync.Mutex
	values    [NodeCount]T
	listeners [NodeCount]net.Listener // nil while stopped; each start gets a new port
}

// Start calls start for each of three nodes, and again on each Restart, and waits until all are ready. start must
// call node.Host.StartGroup. If T has a Close method, Stop calls it. The cluster stops when the test ends.
func Start[T any](t testing.TB, start func(node *Node) (T, error)) *Cluster[T] {
	t.Helper()
	c := &Cluster[T]{t: t, start: start, directory: t.TempDir()}
	for index := range NodeCount {
		c.names = append(c.names, fmt.Sprintf("replica%d", index))
		c.connections[index] = c.newConnection(index)
	}
	t.Cleanup(func() {
		for index := range NodeCount {
			c.Stop(index)
		}
	})
	for index, name := range c.names {
		testutil.RequireNoError(c.t, replica.Bootstrap(c.GetDirectory(index), name, c.names, 1))
		c.Restart(index)
	}
	c.WaitReady()
	return c
}

func (c *Cluster[T]) newConnection(index int) *grpc.ClientConn {
	connection, err := grpc.NewClient("passthrough:///"+c.names[index],
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(replica.MaxMessageSize)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 10 * time.Millisecond, Multiplier: 1, MaxDelay: 10 * time.Millisecond},
			MinConnectTimeout: waitTimeout,
		}),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			c.mutex.Lock()
			defer c.mutex.Unlock() // Stop cannot release the port during the dial.
			if c.listeners[index] == nil {
				return nil, net.ErrClosed
			}
			return new(net.Dialer).DialContext(ctx, "tcp", c.listeners[index].Addr().String())
		}))
	testutil.RequireNoError(c.t, err)
	c.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// Get returns the latest result of start for the node at index.
func (c *Cluster[T]) Get(index int) T {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.values[index]
}

// GetDirectory returns Node.Directory of the node at index.
func (c *Cluster[T]) GetDirectory(index int) string {
	return filepath.Join(c.directory, c.names[index])
}

// Dial returns a connection to the gRPC server of the node at index. It stays valid across restarts.
func (c *Cluster[T]) Dial(index int) grpc.ClientConnInterface { return c.connections[index] }

func (c *Cluster[T]) dialName(name string) (grpc.ClientConnInterface, error) {
	if index := slices.Index(c.names, name); index >= 0 {
		return c.Dial(index), nil
	}
	return nil, fmt.Errorf("unknown node %q", name)
}

// WaitLeader waits until a running node is the ready leader of its first group by name, and returns its index.
func (c *Cluster[T]) WaitLeader() (index int) {
	c.t.Helper()
	c.waitUntil("a node is the leader", func() bool {
		index = slices.IndexFunc(c.nodes[:], func(node *Node) bool {
			statuses := getStatuses(node)
			return len(statuses) > 0 && statuses[0].IsLeader && statuses[0].Ready
		})
		return index >= 0
	})
	return index
}

// WaitReady waits until every running node is ready.
func (c *Cluster[T]) WaitReady() {
	c.t.Helper()
	for index, node := range c.nodes {
		c.waitUntil(c.names[index]+" is ready", func() bool {
			return !slices.ContainsFunc(getStatuses(node), func(status replica.Status) bool { return !status.Ready })
		})
	}
}

func getStatuses(node *Node) []replica.Status {
	if node == nil {
		return nil
	}
	return node.Host.Statuses()
}

func (c *Cluster[T]) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	if !testutil.PollUntil(waitTimeout, 2*time.Millisecond, condition) {
		for index, node := range c.nodes {
			c.t.Logf("%s: %+v", c.names[index], getStatuses(node))
		}
		c.t.Fatalf("timeout after %v waiting until %s", waitTimeout, description)
	}
}

// Stop disconnects the node at index, so that it cannot transfer leadership, and stops it.
// The next start recovers as after a crash.
func (c *Cluster[T]) Stop(index int) {
	node := c.nodes[index]
	if node == nil {
		return
	}
	c.nodes[index] = nil
	c.mutex.Lock()
	value, hasStarted := c.values[index], c.listeners[index] != nil
	c.listeners[index] = nil
	c.mutex.Unlock()
	node.disconnect()
	node.Server.Stop()
	if hasStarted {
		switch closer := any(value).(type) {
		case interface{ Close() error }:
			_ = closer.Close()
		case interface{ Close() }:
			closer.Close()
		}
	}
	if err := node.Host.Close(); err != nil {
		c.t.Errorf("close %s: %v", node.Name, err)
	}
}

// Restart starts the node at index again, stopping it first if it is running. It does not wait for readiness.
func (c *Cluster[T]) Restart(index int) {
	c.t.Helper()
	c.Stop(index)
	ctx, disconnect := context.WithCancel(context.Background())
	node := &Node{
		Index: index, Name: c.names[index], Directory: c.GetDirectory(index), disconnect: disconnect,
		Members: func() []string { return c.names },
		Server: grpc.NewServer(grpc.MaxRecvMsgSize(replica.MaxMessageSize),
			grpc.StaticStreamWindowSize(16<<20), grpc.StaticConnWindowSize(64<<20)),
		Host: replica.NewHost(replica.HostConfig{
			NodeName: c.names[index],
			Logger:   slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("node", c.names[index]),
			Dial: func(name string) (grpc.ClientConnInterface, error) {
				connection, err := c.dialName(name)
				return nodeConnection{connection, ctx}, err
			},
		}),
	}
	c.nodes[index] = node
	node.Host.Register(node.Server)
	value, err := c.start(node)
	testutil.RequireNoError(c.t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(c.t, err)
	c.mutex.Lock()
	c.values[index], c.listeners[index] = value, listener
	c.mutex.Unlock()
	go func() { _ = node.Server.Serve(listener) }()
}

// Wipe stops the node at index and deletes its directory.
func (c *Cluster[T]) Wipe(index int) {
	c.t.Helper()
	c.Stop(index)
	testutil.RequireNoError(c.t, os.RemoveAll(c.GetDirectory(index)))
}

// A nodeConnection cancels its streams once nodeCtx is done.
type nodeConnection struct {
	grpc.ClientConnInterface
	nodeCtx context.Context
}

func (c nodeConnection) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	streamCtx, cancel := context.WithCancel(c.nodeCtx)
	context.AfterFunc(ctx, cancel)
	return c.ClientConnInterface.NewStream(streamCtx, desc, method, options...)
}
