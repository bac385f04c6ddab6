package transport_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

func TestGatedCallLeavesASilentNode(t *testing.T) {
	cluster := startEchoNetwork(t, "hop1-3")
	pool := newPool(t, cluster, directory.Entry, "hop1-2")
	var isDropping atomic.Bool
	pool.Dialer = func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil && address == cluster.Store.Topology(directory.Entry).FindNode("hop1-1").Address {
			socket = droppingSocket{socket, &isDropping}
		}
		return socket, err
	}
	testutil.RequireNoError(t, callEcho(t, pool, []byte{1}))
	isDropping.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	pendingGate := make(chan struct{})
	nodeName, err := transport.Hedge(ctx, pool, []string{"hop1-1", "hop1-3"}, pendingGate, func(ctx context.Context, attempt *transport.Attempt) (string, error) {
		return attempt.NodeName, attempt.CallBulk(ctx, []byte{1}, func(response *transport.BulkConn) error {
			_, err := response.ReadFrame(func(size int) []byte { return make([]byte, size) })
			return err
		})
	})
	if err != nil || nodeName != "hop1-3" {
		t.Fatalf("got node %q and error %v, expected an answer from hop1-3", nodeName, err)
	}
}
