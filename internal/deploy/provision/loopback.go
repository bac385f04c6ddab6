package provision

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// The range lies below the ephemeral ports of Linux, macOS and Windows. Otherwise an outgoing
// connection could take a node's port while that node is down.
const (
	firstLoopbackPort    = 10000
	loopbackPortCount    = 22000
	loopbackAttemptCount = 1000
)

// allocatedAddresses holds the addresses that this process has returned, which may not be bound yet.
var allocatedAddresses sync.Map

// chooseLoopbackHost returns a random address in 127.0.0.0/8, so that no other process allocates
// the port of a node that is down. macOS routes only 127.0.0.1.
var chooseLoopbackHost = sync.OnceValue(func() string {
	if host := fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254)); canListen(host + ":0") {
		return host
	}
	return "127.0.0.1"
})

// AllocateLoopback is the Allocator of a network that runs on this machine.
func AllocateLoopback(*hushpb.Node) (string, error) {
	for range loopbackAttemptCount {
		address := fmt.Sprintf("%s:%d", chooseLoopbackHost(), firstLoopbackPort+rand.IntN(loopbackPortCount))
		if _, isTaken := allocatedAddresses.LoadOrStore(address, true); !isTaken && canListen(address) {
			return address, nil
		}
	}
	return "", errors.New("found no free loopback port")
}

// NewLoopbackAllocator returns AllocateLoopback, except that it labels the nodes with sites in turn.
func NewLoopbackAllocator(sites []string) Allocator {
	nodeCount := 0
	return func(node *hushpb.Node) (string, error) {
		if node.Site == "" && len(sites) > 0 {
			node.Site = normalizeSite(sites[nodeCount%len(sites)])
			nodeCount++
		}
		if err := directory.ValidateSite(node.Site); err != nil {
			return "", err
		}
		return AllocateLoopback(node)
	}
}

// assignLoopbackWebSocket gives a WebSocket URL to an entry node whose public address came from AllocateLoopback.
// Any other node needs a certificate for one, so its operator adds the URL.
func assignLoopbackWebSocket(topology *hushpb.Topology, node *hushpb.Node) error {
	if _, isLocal := allocatedAddresses.Load(node.PublicAddress); !isLocal || topology.Operator != directory.Entry {
		return nil
	}
	address, err := AllocateLoopback(node)
	node.WebsocketUrl = "ws://" + address
	return err
}

func canListen(address string) bool {
	listener, err := net.Listen("tcp", address)
	return err == nil && listener.Close() == nil
}

// IsLoopback reports whether host is reachable only from this machine.
func IsLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }
