package transport

import (
	"net"
	"runtime"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/protocol/directory"
)

// Each connection and each call holds memory beside its request. An operator can list any number of nodes, so it has a limit too.
// A node keeps maxIdleConnCount idle bulk connections to another, and has 9 replication streams to it at most.
const (
	maxNodeConnectionCount, maxOperatorConnectionCount     = 1024, 16384
	maxNodeCallCount, maxOperatorCallCount                 = 4096, 32768
	maxNodeClientStreamCount, maxOperatorClientStreamCount = 64, 512
	// Once an operator has used half of its limit, each of its nodes has only this fraction of its own. A few busy
	// nodes then exclude no other.
	crowdedLimitDivisor = 4
)

// callerLimiter bounds how many of one resource each calling node and operator hold.
type callerLimiter struct {
	resourceName                   string
	maxNodeCount, maxOperatorCount int

	mutex          sync.Mutex
	nodeCounts     map[string]int // positive
	operatorCounts map[directory.Operator]int
}

func newCallerLimiter(resourceName string, maxNodeCount, maxOperatorCount int) *callerLimiter {
	return &callerLimiter{
		resourceName: resourceName, maxNodeCount: maxNodeCount, maxOperatorCount: maxOperatorCount,
		nodeCounts: map[string]int{}, operatorCounts: map[directory.Operator]int{},
	}
}

// acquireSlot returns an idempotent function that releases the slot.
func (l *callerLimiter) acquireSlot(operator directory.Operator, nodeName string) (release func(), err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	nodeCount, operatorCount, maxNodeCount := l.nodeCounts[nodeName], l.operatorCounts[operator], l.maxNodeCount
	if operatorCount >= l.maxOperatorCount/2 {
		maxNodeCount /= crowdedLimitDivisor
	}
	if nodeCount >= maxNodeCount || operatorCount >= l.maxOperatorCount {
		return nil, status.Errorf(codes.ResourceExhausted, "node %s has %d %s and its operator has %d, expected less than %d and %d",
			nodeName, nodeCount, l.resourceName, operatorCount, maxNodeCount, l.maxOperatorCount)
	}
	l.nodeCounts[nodeName]++
	l.operatorCounts[operator]++
	return sync.OnceFunc(func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.operatorCounts[operator]--
		if l.nodeCounts[nodeName]--; l.nodeCounts[nodeName] == 0 {
			delete(l.nodeCounts, nodeName)
		}
	}), nil
}

// countedConn releases its slot when it is closed.
type countedConn struct {
	net.Conn
	release func()
}

func newCountedConn(conn net.Conn, release func()) net.Conn {
	counted := &countedConn{conn, release}
	// If gRPC cannot write its first frames, it closes only the TCP socket.
	runtime.AddCleanup(counted, func(release func()) { release() }, release)
	return counted
}

func (c *countedConn) writeParts(first, second []byte) error {
	return writeParts(c.Conn, first, second)
}

func (c *countedConn) Close() error {
	c.release()
	return c.Conn.Close()
}
