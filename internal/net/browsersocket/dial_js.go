package browsersocket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall/js"
	"time"
)

const (
	// maxQueuedSize bounds the bytes that wait for Read. A browser's WebSocket has no flow control, so the connection closes instead.
	maxQueuedSize = 16 << 20
	maxWriteSize  = 32 << 10
	// A message of at least minBulkSize bytes is presumably followed by the rest of its frame.
	minBulkSize = 4 << 10
)

var uint8Array = js.Global().Get("Uint8Array")

// message is the unread part of a WebSocket message.
type message struct {
	data   []byte
	isBulk bool
	// arrival is a duration since socketWorker.origin.
	arrival time.Duration
}

// Conn is a WebSocket. Its Write never blocks. It has no deadlines: Close interrupts a Read.
type Conn struct {
	id     int
	opened chan struct{}
	// changed has capacity 1, and signals a change of received or isClosed.
	changed chan struct{}

	mutex        sync.Mutex
	received     []message
	receivedSize int
	isClosed     bool
	// releaseAtMs is the latest argument of HoldWrites, on the socket worker's clock.
	releaseAtMs float64
}

// Dial opens a WebSocket, and returns a *Conn.
func Dial(ctx context.Context, url string) (net.Conn, error) {
	c := &Conn{opened: make(chan struct{}), changed: make(chan struct{}, 1)}
	getWorker().addConnection(c)
	getWorker().postCommand(command{"kind": "open", "id": c.id, "url": url})
	select {
	case <-c.opened:
	case <-c.changed:
	case <-ctx.Done():
	}
	select {
	case <-c.opened:
		return c, nil
	default:
		return nil, errors.Join(fmt.Errorf("cannot open a WebSocket to %s", url), ctx.Err(), c.Close())
	}
}

// HoldWrites makes the socket worker send the later writes no earlier than releaseAt.
func (c *Conn) HoldWrites(releaseAt time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.releaseAtMs = max(c.releaseAtMs, getWorker().encodeTime(releaseAt))
}

// Write implements net.Conn.
func (c *Conn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return 0, net.ErrClosed
	}
	for chunk := range slices.Chunk(data, maxWriteSize) {
		array := uint8Array.New(len(chunk))
		js.CopyBytesToJS(array, chunk)
		getWorker().postCommand(command{"kind": "write", "id": c.id, "data": array, "releaseAt": c.releaseAtMs})
	}
	return len(data), nil
}

// Close discards the writes that are held, and never waits for the peer.
func (c *Conn) Close() error {
	getWorker().postCommand(command{"kind": "close", "id": c.id})
	c.markClosed()
	return nil
}

func (c *Conn) markClosed() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	c.signalChange()
}

func (c *Conn) signalChange() {
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

func (c *Conn) receiveData(array js.Value, arrival time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer c.signalChange()
	size := array.Length()
	if c.isClosed = c.isClosed || c.receivedSize+size > maxQueuedSize; !c.isClosed && size > 0 {
		data := make([]byte, size)
		c.receivedSize += js.CopyBytesToGo(data, array)
		c.received = append(c.received, message{data, size >= minBulkSize, arrival})
	}
}

// Read first returns what arrived before a close, such as a refusal.
func (c *Conn) Read(buffer []byte) (int, error) {
	for {
		if size, isClosed := c.takeReceived(buffer); size > 0 || len(buffer) == 0 {
			return size, nil
		} else if isClosed {
			return 0, io.EOF
		}
		<-c.changed
	}
}

// takeReceived stops at the end of a short message, so that a frame does not get the arrival of a later one if the reader was late.
func (c *Conn) takeReceived(buffer []byte) (size int, isClosed bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for isBulk := true; isBulk && size < len(buffer) && len(c.received) > 0; {
		first := &c.received[0]
		copiedSize := copy(buffer[size:], first.data)
		size, first.data, isBulk = size+copiedSize, first.data[copiedSize:], first.isBulk
		if getWorker().lastArrival.Store(int64(first.arrival)); len(first.data) == 0 {
			*first, c.received = message{}, c.received[1:]
		}
	}
	c.receivedSize -= size
	return size, c.isClosed
}

// LocalAddr implements net.Conn. A browser shows no addresses.
func (*Conn) LocalAddr() net.Addr { return new(net.TCPAddr) }

// RemoteAddr implements net.Conn.
func (*Conn) RemoteAddr() net.Addr { return new(net.TCPAddr) }

// SetDeadline implements net.Conn.
func (*Conn) SetDeadline(time.Time) error { return os.ErrNoDeadline }

// SetReadDeadline implements net.Conn.
func (*Conn) SetReadDeadline(time.Time) error { return os.ErrNoDeadline }

// SetWriteDeadline implements net.Conn.
func (*Conn) SetWriteDeadline(time.Time) error { return nil }
