package transport

import (
	"context"
	"encoding/binary"
	"math"
	"net"
	"sync"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/directory"
)

var errRequestMemory = status.Error(codes.ResourceExhausted, "the unfinished requests of the caller's operator exceed its memory budget")

// memoryBudgets bounds the bytes of unfinished requests by operator, since an operator can list any number of nodes.
type memoryBudgets map[directory.Operator]*semaphore.Weighted

func newMemoryBudgets(size int64) memoryBudgets {
	budgets := memoryBudgets{}
	for _, operator := range directory.Operators {
		budgets[operator] = semaphore.NewWeighted(size)
	}
	return budgets
}

// meteredCredentials makes each gRPC connection a meteredConn.
type meteredCredentials struct {
	credentials.TransportCredentials
}

// Numbers fixed by HTTP/2 and gRPC.
const (
	grpcHeaderSize   = 5
	http2PrefaceSize = 24
	http2HeaderSize  = 9
	http2TypeData    = 0
)

func (c meteredCredentials) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn, authInfo, err := c.TransportCredentials.ServerHandshake(socket)
	if err != nil {
		return nil, nil, err
	}
	return &meteredConn{Conn: conn, unreadSize: http2PrefaceSize, charges: map[uint32]*callCharge{}}, authInfo, nil
}

// meteredConn charges each call's budget for its DATA frames, and fails once that is exhausted. gRPC buffers a
// whole request before it calls any hook, and limits only single messages.
type meteredConn struct {
	net.Conn

	// These describe the newest frame. Only the reading goroutine uses them.
	header                 [http2HeaderSize]byte
	headerSize, unreadSize int
	streamID               uint32

	mutex sync.Mutex
	// charges holds the unfinished calls, by stream ID.
	charges map[uint32]*callCharge
}

// callCharge is what one call has taken from budget. conn.mutex guards size.
type callCharge struct {
	conn   *meteredConn
	budget *semaphore.Weighted
	size   int64
}

type callChargeKey struct{}

// releaseBytes returns at most size bytes to the budget.
func (c *callCharge) releaseBytes(size int64) {
	c.conn.mutex.Lock()
	defer c.conn.mutex.Unlock()
	size = min(size, c.size)
	c.size -= size
	c.budget.Release(size)
}

// releaseMessage ends the charge for a message that the handler of a client stream has received.
func releaseMessage(ctx context.Context, message proto.Message) {
	ctx.Value(callChargeKey{}).(*callCharge).releaseBytes(grpcHeaderSize + int64(proto.Size(message)))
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
	if charge := c.charges[c.streamID]; charge != nil && c.header[3] == http2TypeData {
		if !charge.budget.TryAcquire(int64(c.unreadSize)) {
			return false
		}
		charge.size += int64(c.unreadSize)
	}
	return true
}

// meterCall charges budget for the requests of the call with ctx, until ctx ends or releaseMessage gets the returned context.
// It must run in the tap handle, which gRPC calls on the reading goroutine. Without a read buffer, the newest frame is then the call's.
func meterCall(ctx context.Context, budget *semaphore.Weighted, releaseSlot func()) context.Context {
	caller, _ := peer.FromContext(ctx)
	c := caller.Addr.(meteredAddress).conn
	streamID, charge := c.streamID, &callCharge{conn: c, budget: budget}
	c.mutex.Lock()
	c.charges[streamID] = charge
	c.mutex.Unlock()
	context.AfterFunc(ctx, func() {
		c.mutex.Lock()
		delete(c.charges, streamID)
		c.mutex.Unlock()
		charge.releaseBytes(math.MaxInt64)
		releaseSlot()
	})
	return context.WithValue(ctx, callChargeKey{}, charge)
}
