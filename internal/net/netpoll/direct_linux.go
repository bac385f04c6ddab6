//go:build !race

package netpoll

import (
	"errors"
	"net"
	"sync"
	"syscall"
)

// directConn waits in the runtime's poller as a net.TCPConn does, but hides its non-blocking system calls from the scheduler.
// The first ordinary call of an idle process wakes the runtime's monitor thread, which then polls every 20 µs for a millisecond.
type directConn struct {
	net.Conn
	raw           syscall.RawConn
	reads, writes transfer
}

// transfer is the state of one direction's current call, which then allocates no closure.
type transfer struct {
	mutex  sync.Mutex
	buffer []byte
	size   int
	err    error
	step   func(descriptor uintptr) (isDone bool)
}

// BypassScheduler returns a connection that behaves as conn does, and costs a mostly idle process less CPU time.
func BypassScheduler(conn net.Conn) net.Conn {
	tcpConn, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return conn
	}
	raw, err := tcpConn.SyscallConn()
	if err != nil {
		return conn
	}
	c := &directConn{Conn: conn, raw: raw}
	c.reads.step, c.writes.step = c.reads.readAvailable, c.writes.writeRemainder
	return c
}

func (c *directConn) Read(buffer []byte) (int, error)  { return c.reads.runSteps(c.raw.Read, buffer) }
func (c *directConn) Write(buffer []byte) (int, error) { return c.writes.runSteps(c.raw.Write, buffer) }

func (t *transfer) runSteps(poll func(func(uintptr) bool) error, buffer []byte) (int, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.buffer, t.size, t.err = buffer, 0, nil
	if err := poll(t.step); err != nil {
		t.err = err
	}
	t.buffer = nil
	return t.size, t.err
}

func (t *transfer) readAvailable(descriptor uintptr) bool {
	t.size, t.err = readDescriptor(int(descriptor), t.buffer)
	return !errors.Is(t.err, ErrWouldBlock)
}

func (t *transfer) writeRemainder(descriptor uintptr) bool {
	for t.size < len(t.buffer) && t.err == nil {
		var size int
		if size, t.err = writeDescriptor(int(descriptor), t.buffer[t.size:]); size == 0 && t.err == nil {
			return false
		}
		t.size += size
	}
	return true
}
