// Package replicatest runs a replicated group in one process, on loopback sockets and temporary directories.
package replicatest

import (
	"testing"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/replica"
)

// A Node is one running replica. Restart creates a new Node.
type Node struct {
	Index     int
	Name      string          // "node0", "node1", ...
	Directory string          // bootstrapped; use it as GroupConfig.Directory
	Members   func() []string // use it as GroupConfig.Members
	Host      *replica.Host
	Server    *grpc.Server // not yet serving when the start function runs, so that it can register services
}

// A Cluster is a group of three replicas. T is what the start function returns, such as a role's server.
type Cluster[T any] struct{}

// Start calls start for each of three nodes, and again on each Restart, and waits until all are ready. start must
// call node.Host.StartGroup. If T has a Close method, Stop calls it. The cluster stops when the test ends.
func Start[T any](t testing.TB, start func(node *Node) (T, error)) *Cluster[T] {
	t.Skip("replicatest is not implemented yet")
	return nil
}

// Get returns the latest result of start for the node at index.
func (c *Cluster[T]) Get(index int) (value T) { return value }

// Dial returns a connection to the gRPC server of the node at index. It stays valid across restarts.
func (c *Cluster[T]) Dial(index int) grpc.ClientConnInterface { return nil }

// WaitLeader waits until a running node is the ready leader, and returns its index.
func (c *Cluster[T]) WaitLeader() int { return 0 }

// WaitReady waits until every running node is ready.
func (c *Cluster[T]) WaitReady() {}

// Stop disconnects the node at index, so that it cannot transfer leadership, and stops it.
func (c *Cluster[T]) Stop(index int) {}

// Restart starts the node at index again, stopping it first if it is running. It does not wait for readiness.
func (c *Cluster[T]) Restart(index int) {}

// Wipe stops the node at index and deletes its directory.
func (c *Cluster[T]) Wipe(index int) {}
