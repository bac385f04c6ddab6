package netpoll

import "time"

// Serve calls readAvailable at once, and then whenever socket is readable, until socket closes or a
// call returns an error other than ErrWouldBlock. It returns that error, after the last call.
//
// readAvailable must read until an error, and must block on nothing else. Read deadlines do not apply.
// To wait for something else, return an error from readAvailable, and call Serve again afterward.
func (p *Poller) Serve(socket *Socket, readAvailable func() error) error {
	result := make(chan error, 1)
	p.StartServing(socket, readAvailable, func(err error) { result <- err })
	return <-result
}

// StartServing is Serve, but passes the error to handleResult, on a new goroutine. On Linux it holds no
// goroutine until then, so the collector has no stack to scan for the socket.
func (p *Poller) StartServing(socket *Socket, readAvailable func() error, handleResult func(error)) {
	_ = socket.SetReadDeadline(time.Time{}) // It fails only if the read does.
	if p.startPolling(socket, readAvailable, handleResult) != nil {
		go func() { handleResult(readAvailable()) }() // Its reads block, and never return ErrWouldBlock.
	}
}
