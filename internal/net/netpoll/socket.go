// Package netpoll serves many mostly idle TCP connections without a goroutine wake-up for each packet.
//
// [Socket.Write] never blocks, so one goroutine can write to any number of peers, and a slow peer
// delays no other. On Linux, a [Poller] reads all of its readable sockets in one pass. On other
// systems the same API uses a goroutine for each reader and for each write.
package netpoll

import (
	"context"
	"errors"
	"io"
	"math"
	"net"
	"sync"
	"time"
)

// ErrWouldBlock is returned by Socket.Read during Poller.Serve. It is a temporary net.Error, so a
// tls.Conn stays usable after it.
var ErrWouldBlock net.Error = wouldBlockError{}

// ErrBacklogFull is returned by the Socket.Write that exceeds the backlog limit.
var ErrBacklogFull = errors.New("the peer reads too slowly: the write backlog is full")

// ErrReadLimit is returned by the Socket.Read that would exceed the argument of SetReadLimit.
var ErrReadLimit = errors.New("the peer has exceeded its read limit")

type wouldBlockError struct{}

func (wouldBlockError) Error() string   { return "the read would block" }
func (wouldBlockError) Timeout() bool   { return true }
func (wouldBlockError) Temporary() bool { return true }

const noDescriptor = -1

// blockingWriter is a handle that waits in the runtime's poller.
type blockingWriter interface {
	io.WriteCloser
	SetWriteDeadline(deadline time.Time) error
}

// Socket is a net.Conn whose Write never blocks. It sets its own write deadlines. A failed write closes it.
type Socket struct {
	// mutex is held during each use of descriptor, so that no call reaches a reused number.
	mutex sync.Mutex
	// descriptor is noDescriptor after Close, and if only blocking I/O is available.
	descriptor int
	// isPolled means that descriptor has replaced Conn, and is unknown to the runtime's poller.
	isPolled bool
	isClosed bool
	// isDraining is true while drainBacklog runs. Otherwise backlog is empty.
	isDraining bool
	backlog    []byte
	// drained is signaled when isDraining becomes false.
	drained sync.Cond
	// writer is the handle of the latest blocking write. Close closes it to interrupt that write.
	writer blockingWriter

	// readMutex is held during each call of readAvailable. It guards the next five fields.
	readMutex     sync.Mutex
	readAvailable func() error // nil outside Poller.Serve
	// readBudget is the number of bytes that Read may still take in this pass of the Poller.
	readBudget int
	// isEmpty means that a read in this pass was short, so that another would fail.
	isEmpty bool
	// earliestArrival precedes the arrival of the bytes of this pass. It is zero unless a Poller reads the socket.
	earliestArrival time.Time
	// stopReader takes the error that ends Poller.Serve.
	stopReader context.CancelCauseFunc

	// remainingReadSize is the state of SetReadLimit. Only the reading goroutine uses it.
	remainingReadSize int
	// prefetch is nil unless runBlockingPasses has run. Only the reading goroutine uses it.
	prefetch *prefetch

	net.Conn
	// tunnel is nil unless the argument of NewSocket was one.
	tunnel         Tunnel
	maxBacklogSize int
	writeTimeout   time.Duration
	// lifetime ends with Close.
	lifetime    context.Context
	endLifetime context.CancelCauseFunc
}

// Tunnel is a stream inside a carrier connection. Its Read must pass on ErrWouldBlock, and continue at the next call.
type Tunnel interface {
	net.Conn
	GetCarrier() net.Conn
	// SetCarrier precedes the first Read or Write.
	SetCarrier(carrier net.Conn)
}

// NewSocket takes ownership of conn. The Socket buffers up to maxBacklogSize bytes behind a blocked
// write, which may last writeTimeout. If conn is a Tunnel, the Socket becomes its carrier, and its limits count the carrier's bytes.
func NewSocket(conn net.Conn, maxBacklogSize int, writeTimeout time.Duration) *Socket {
	tunnel, isTunnel := conn.(Tunnel)
	if isTunnel {
		conn = tunnel.GetCarrier()
	}
	s := &Socket{
		Conn: conn, writer: conn, descriptor: findDescriptor(conn),
		remainingReadSize: math.MaxInt, maxBacklogSize: maxBacklogSize, writeTimeout: writeTimeout,
	}
	s.lifetime, s.endLifetime = context.WithCancelCause(context.Background())
	if s.drained.L = &s.mutex; isTunnel {
		s.tunnel = tunnel
		tunnel.SetCarrier(s)
	}
	return s
}

// GetStream returns the connection that carries the application's bytes: the Tunnel, or else s.
func (s *Socket) GetStream() net.Conn {
	if s.tunnel != nil {
		return s.tunnel
	}
	return s
}

// SetReadLimit lets later calls of Read return size bytes in total. It must not run concurrently with Read. Restore
// math.MaxInt before Poller.Serve.
func (s *Socket) SetReadLimit(size int) { s.remainingReadSize = size }

func (s *Socket) readBlocking(buffer []byte) (int, error) {
	if s.remainingReadSize == 0 {
		return 0, ErrReadLimit
	}
	size, err := s.Conn.Read(buffer[:min(len(buffer), s.remainingReadSize)])
	if s.remainingReadSize != math.MaxInt {
		s.remainingReadSize -= size
	}
	return size, err
}

// Read implements net.Conn. Once Poller.Serve has started, only its readAvailable may call it.
func (s *Socket) Read(buffer []byte) (int, error) {
	s.mutex.Lock()
	if !s.isPolled {
		s.mutex.Unlock()
		if s.prefetch != nil {
			return s.prefetch.Read(buffer)
		}
		return s.readBlocking(buffer)
	}
	defer s.mutex.Unlock()
	if s.isEmpty || s.readBudget <= 0 {
		return 0, ErrWouldBlock
	}
	size, err := readDescriptor(s.descriptor, buffer)
	s.readBudget, s.isEmpty = s.readBudget-size, size < len(buffer)
	return size, err
}

// BoundReadDelay returns delay, or the longest time for which a busy Poller can have left the bytes of this pass unread, if
// that is known and shorter. The peer cannot influence it. Only readAvailable may call it.
func (s *Socket) BoundReadDelay(delay time.Duration) time.Duration {
	if s.earliestArrival.IsZero() {
		return delay
	}
	return min(delay, time.Since(s.earliestArrival))
}

// FlushAck is for a reader that will not answer what it has read, but will answer the next data at once. It sends TCP's
// pending acknowledgement now. If the kernel's timer sent it, Linux would acknowledge the next data in a packet of its own.
func (s *Socket) FlushAck() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.descriptor != noDescriptor {
		flushAck(s.descriptor)
	}
}

// Write passes data to the kernel, and buffers what the kernel does not accept at once.
func (s *Socket) Write(data []byte) (size int, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.isClosed:
		err = net.ErrClosed
	case len(s.backlog)+len(data) > s.maxBacklogSize:
		err = ErrBacklogFull
	case s.descriptor != noDescriptor && !s.isDraining:
		size, err = writeDescriptor(s.descriptor, data)
	}
	if err != nil {
		s.closeLocked()
		return 0, err
	}
	if s.backlog = append(s.backlog, data[size:]...); len(s.backlog) > 0 && !s.isDraining {
		s.isDraining = true
		go s.drainBacklog()
	}
	return len(data), nil
}

func (s *Socket) drainBacklog() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.backlog) > 0 {
		if s.writeBacklogLocked() != nil {
			s.closeLocked()
		}
	}
	s.isDraining = false
	s.drained.Broadcast()
}

// writeBacklogLocked releases mutex while it blocks.
func (s *Socket) writeBacklogLocked() error {
	if s.isPolled {
		file, err := openRuntimeFile(s.descriptor)
		if err != nil {
			return err
		}
		defer file.Close()
		s.writer = file
	}
	writer, data := s.writer, s.backlog
	s.backlog = nil
	s.mutex.Unlock()
	defer s.mutex.Lock()
	_ = writer.SetWriteDeadline(time.Now().Add(s.writeTimeout)) // It fails only if the write does.
	_, err := writer.Write(data)
	return err
}

// WaitUntilDrained blocks until the kernel has accepted all written bytes, or the Socket is closed.
func (s *Socket) WaitUntilDrained() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waitUntilDrainedLocked()
}

func (s *Socket) waitUntilDrainedLocked() {
	for s.isDraining {
		s.drained.Wait()
	}
}

// Closed returns a channel that is closed with the Socket.
func (s *Socket) Closed() <-chan struct{} { return s.lifetime.Done() }

// Close discards the backlog. It is idempotent, and never waits for the peer.
func (s *Socket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closeLocked()
	return nil
}

func (s *Socket) closeLocked() {
	if s.isClosed {
		return
	}
	s.writer.Close() // It is Conn unless isPolled.
	if s.isPolled {
		closeDescriptor(s.descriptor)
	}
	s.isClosed, s.isPolled, s.descriptor, s.backlog = true, false, noDescriptor, nil
	s.endLifetime(net.ErrClosed)
}
