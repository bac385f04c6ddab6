package transport

import (
	"context"
	"encoding/binary"
	"net"
	"sync"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/protocol/directory"
)

var errRequestMemory = status.Errorf(codes.ResourceExhausted, "the unfinished requests of the caller's operator exceed %d bytes", maxRequestMemory)

// memoryBudgets bounds the bytes of unfinished requests by operator, since an operator can list any number of nodes.
type memoryBudgets map[directory.Operator]*semaphore.Weighted

func newMemoryBudgets() memoryBudgets {
	budgets := memoryBudgets{}
	for _, operator := range directory.Operators {
		budgets[operator] = semaphore.NewWeighted(maxRequestMemory)
	}
	return budgets
}

// meteredCredentials makes each gRPC connection a meteredConn.
type meteredCredentials struct {
	credentials.TransportCredentials
	budgets memoryBudgets
}

// Numbers fixed by HTTP/2.
const (
	http2PrefaceSize = 24
	http2HeaderSize  = 9
	http2TypeData    = 0
)

func (c meteredCredentials) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn, authInfo, err := c.TransportCredentials.ServerHandshake(socket)
	if err != nil {
		return nil, nil, err
	}
	operator, _ := parseCaller(authInfo)
	return &meteredConn{Conn: conn, budget: c.budgets[operator], unreadSize: http2PrefaceSize, streamSizes: map[uint32]int64{}}, authInfo, nil
}

// meteredConn charges budget for the DATA frames of metered calls, and fails once that is exhausted. gRPC buffers a
// whole request before it calls any hook, and limits only single messages.
type meteredConn struct {
	net.Conn
	budget *semaphore.Weighted

	// These describe the newest frame. Only the reading goroutine uses them.
	header                 [http2HeaderSize]byte
	headerSize, unreadSize int
	streamID               uint32

	mutex sync.Mutex
	// streamSizes holds the charged bytes of each unfinished metered call.
	streamSizes map[uint32]int64
}

// meteredAddress leads from a call's context to its connection.
type meteredAddress struct {
	net.Addr
	conn *meteredConn
}

func (c *meteredConn) RemoteAddr() net.Addr { return meteredAddress{c.Conn.RemoteAddr(), c} }

func (c *meteredConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	for data := buffer[:size]; len(data) > 0; {
		skippedSize := min(c.unreadSize, len(data))
		copiedSize := copy(c.header[c.headerSize:], data[skippedSize:])
		data, c.unreadSize, c.headerSize = data[skippedSize+copiedSize:], c.unreadSize-skippedSize, c.headerSize+copiedSize
		if c.headerSize == http2HeaderSize && !c.admitFrame() {
			return 0, errRequestMemory
		}
	}
	return size, err
}

// admitFrame consumes header, which is body size (3 bytes) || type || flags || a reserved bit || stream ID (31 bits).
func (c *meteredConn) admitFrame() bool {
	c.headerSize, c.unreadSize, c.streamID = 0, int(binary.BigEndian.Uint32(c.header[:])>>8), binary.BigEndian.Uint32(c.header[5:])&^(1<<31)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isMetered := c.streamSizes[c.streamID]; isMetered && c.header[3] == http2TypeData {
		if !c.budget.TryAcquire(int64(c.unreadSize)) {
			return false
		}
		c.streamSizes[c.streamID] += int64(c.unreadSize)
	}
	return true
}

// meterCall charges for the request of the call with ctx, until ctx ends. It must run in the tap handle, which gRPC
// calls on the reading goroutine. Without a read buffer, the newest frame is then the call's.
func meterCall(ctx context.Context) {
	caller, _ := peer.FromContext(ctx)
	c := caller.Addr.(meteredAddress).conn
	streamID := c.streamID
	c.mutex.Lock()
	c.streamSizes[streamID] = 0
	c.mutex.Unlock()
	context.AfterFunc(ctx, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.budget.Release(c.streamSizes[streamID])
		delete(c.streamSizes, streamID)
	})
}
