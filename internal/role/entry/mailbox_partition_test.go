package entry_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// partitionedConn closes itself at the first read that ends during the partition.
type partitionedConn struct {
	net.Conn
	isPartitioned func() bool
}

func (c partitionedConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if c.isPartitioned() {
		return 0, errors.Join(net.ErrClosed, c.Close())
	}
	return size, err
}

func TestReplicaThatCannotReachTheMailboxTierReleasesItsMembers(t *testing.T) {
	var unreachable atomic.Pointer[hushpb.Node]
	cluster := nodetest.Start(t, nodetest.Options{
		BuildRoles: server.BuildRoles, ReplicatedOperators: []directory.Operator{directory.Entry},
		NewDialer: func(nodeName string) transport.Dialer {
			return func(ctx context.Context, address string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
				return partitionedConn{conn, func() bool { return nodeName == "hop1-2" && unreachable.Load().GetAddress() == address }}, err
			}
		},
	})
	cluster.WaitReady()
	link := newMember(t, cluster, 1).connectNode("hop1-2")
	link.deliverWrite()
	start := time.Now()
	unreachable.Store(cluster.Store.Topology(directory.Mailbox).Nodes[0])
	link.expectRefusal(0, hushpb.Refusal_REASON_UNAVAILABLE)
	if elapsed := time.Since(start); elapsed > 2*time.Second {
		t.Errorf("the replica kept its member for %v, expected at most 2s", elapsed)
	}
}
