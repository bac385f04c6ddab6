// Package loopback picks free loopback ports for nodes that share one machine.
package loopback

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
)

// The range lies below the ephemeral ports of Linux, macOS and Windows. Otherwise an outgoing
// connection could take a node's port while that node is down.
const (
	firstPort    = 10000
	portCount    = 22000
	attemptCount = 1000
)

// allocated holds the addresses that this process has handed out, which may not be bound yet.
var allocated sync.Map

// AllocateAddress returns a loopback host:port that is free now.
func AllocateAddress() (string, error) {
	for range attemptCount {
		address := fmt.Sprintf("127.0.0.1:%d", firstPort+rand.IntN(portCount))
		if _, isTaken := allocated.LoadOrStore(address, true); isTaken {
			continue
		}
		if listener, err := net.Listen("tcp", address); err == nil {
			return address, listener.Close()
		}
	}
	return "", errors.New("found no free loopback port")
}
