package front_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
)

func TestFrontThatIsCutOffFromHopTwoShedsItsSessions(t *testing.T) {
	var isolatedName atomic.Value
	var workers atomic.Pointer[[]*hushpb.Node]
	n := startNetworkWithDialer(t, 1, func(nodeName string, dial transport.Dialer) transport.Dialer {
		return func(ctx context.Context, address string) (net.Conn, error) {
			if isolatedName.Load() == nodeName && slices.ContainsFunc(*workers.Load(), func(node *hushpb.Node) bool { return node.Address == address }) {
				return nil, errors.New("the test has partitioned this link")
			}
			return dial(ctx, address)
		}
	})
	workers.Store(&n.Store.Topology(live.FirstShareHop).Nodes)
	frontName := live.NewRing(n.Store.Topology(directory.Entry)).ListFronts(bucketBits, 0, 1<<31)[0]
	isolatedName.Store(frontName)
	n.StopNode(frontName)
	n.StartNode(frontName)
	n.WaitReady()
	r, _ := n.startConversation(t, 0)
	r.waitForRows(4)
	if name, _ := r.getState(); name == frontName {
		t.Errorf("the reader stays with %s, which reaches no worker of hop 2", name)
	}
}
