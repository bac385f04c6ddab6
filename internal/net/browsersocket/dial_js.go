package browsersocket

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"syscall/js"
	"time"
)

const (
	// maxQueuedSize bounds the bytes that wait for Read. A browser's WebSocket has no flow control, so the connection closes instead.
	maxQueuedSize = 16 << 20
	maxWriteSize  = 32 << 10
)

var uint8Array = js.Global().Get("Uint8Array")

// Conn is a WebSocket. Its Write never blocks.
type Conn struct {
	// Conn is one end of a net.Pipe, which implements Read and its deadline.
	net.Conn
	id     int
	opened chan struct{}
	// changed has capacity 1, and signals a change of received or isClosed.
	changed chan struct{}

	mutex    sync.Mutex
	received []byte
	isClosed bool
	// releaseAtMs is the latest argument of HoldWrites, on the socket worker's clock.
	releaseAtMs float64
}

// Dial opens a WebSocket, and returns a *Conn.
func Dial(ctx context.Context, url string) (net.Conn, error) {
	local, remote := net.Pipe()
	c := &Conn{Conn: local, opened: make(chan struct{}), changed: make(chan struct{}, 1)}
	getWorker().addConnection(c)
	getWorker().postCommand(command{"kind": "open", "id": c.id, "url": url})
	select {
	case <-c.opened:
	case <-c.changed:
	case <-ctx.Done():
	}
	select {
	case <-c.opened:
		go c.copyToPipe(remote)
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
	return c.Conn.Close()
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

func (c *Conn) receiveData(array js.Value) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer c.signalChange()
	offset, size := len(c.received), array.Length()
	if c.isClosed = c.isClosed || offset+size > maxQueuedSize; !c.isClosed {
		c.received = append(c.received, make([]byte, size)...)
		js.CopyBytesToGo(c.received[offset:], array)
	}
}

// copyToPipe passes on what arrived before a close, such as a refusal.
func (c *Conn) copyToPipe(pipe net.Conn) {
	defer pipe.Close()
	for {
		c.mutex.Lock()
		data, isClosed := c.received, c.isClosed
		c.received = nil
		c.mutex.Unlock()
		switch {
		case len(data) > 0:
			if _, err := pipe.Write(data); err != nil {
				return
			}
		case isClosed:
			return
		default:
			<-c.changed
		}
	}
}
