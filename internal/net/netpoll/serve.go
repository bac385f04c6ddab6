package netpoll

import (
	"errors"
	"time"
)

const (
	// passInterval is the least time between the starts of two passes that are not full, and so about the longest delay of a read.
	passInterval = 4 * time.Millisecond
	// prefetchSize is the most that a pass reads from a socket without a descriptor.
	prefetchSize = 16 << 10
)

// Serve calls readAvailable at once, and then whenever socket is readable, until socket closes or a
// call returns an error other than ErrWouldBlock. It returns that error, after the last call.
//
// readAvailable must read until an error, and must not block: Read returns ErrWouldBlock after the bytes that have arrived.
// Read deadlines do not apply. To wait for something else, return an error from readAvailable, and call Serve again afterward.
func (p *Poller) Serve(socket *Socket, readAvailable func() error) error {
	result := make(chan error, 1)
	p.StartServing(socket, readAvailable, func(err error) { result <- err })
	return <-result
}

// StartServing is Serve, but passes the error to handleResult, on a new goroutine. On Linux it holds no
// goroutine until then, so the collector has no stack to scan for the socket.
func (p *Poller) StartServing(socket *Socket, readAvailable func() error, handleResult func(error)) {
	_ = socket.SetReadDeadline(time.Time{}) // It fails only if the read does.
	if socket.prefetch != nil || p.startPolling(socket, readAvailable, handleResult) != nil {
		go func() { handleResult(socket.runBlockingPasses(readAvailable)) }()
	}
}

// prefetch holds the result of one blocking read, until readAvailable has taken it.
type prefetch struct {
	buffer [prefetchSize]byte
	unread []byte
	err    error
}

func (p *prefetch) Read(buffer []byte) (int, error) {
	if len(p.unread) > 0 {
		size := copy(buffer, p.unread)
		p.unread = p.unread[size:]
		return size, nil
	}
	if p.err != nil {
		return 0, p.err
	}
	return 0, ErrWouldBlock
}

// runBlockingPasses is Serve for a socket that no Poller can read.
func (s *Socket) runBlockingPasses(readAvailable func() error) error {
	if s.prefetch == nil {
		s.prefetch = new(prefetch)
	}
	for size := 0; ; s.prefetch.unread = s.prefetch.buffer[:size] {
		startTime := time.Now()
		if err := readAvailable(); !errors.Is(err, ErrWouldBlock) {
			return err
		}
		if size < prefetchSize {
			time.Sleep(passInterval - time.Since(startTime))
		}
		size, s.prefetch.err = s.readBlocking(s.prefetch.buffer[:])
	}
}
