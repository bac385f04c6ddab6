package wstunnel

import (
	"crypto/tls"
	"errors"
	"net"
	"sync"
)

type acceptResult struct {
	conn net.Conn
	err  error
}

type mergedListener struct {
	net.Listener
	webSockets net.Listener
	// results is unbuffered, so each listener holds at most one connection that Accept has not returned.
	results     chan acceptResult
	closed      chan struct{}
	closeSignal func()
}

// MergeListeners returns a listener of the connections of direct, and of the streams inside those of webSockets.
// One set of limits can then cover both kinds. config is that of NewServerConn.
func MergeListeners(direct, webSockets net.Listener, config *tls.Config) net.Listener {
	if config != nil {
		config = config.Clone()
		config.DynamicRecordSizingDisabled = true // Each record is a system call.
	}
	l := &mergedListener{Listener: direct, webSockets: webSockets, results: make(chan acceptResult), closed: make(chan struct{})}
	l.closeSignal = sync.OnceFunc(func() { close(l.closed) })
	go l.forwardConnections(direct, func(raw net.Conn) net.Conn { return raw })
	go l.forwardConnections(webSockets, func(raw net.Conn) net.Conn {
		if tcpConn, isTCP := raw.(*net.TCPConn); isTCP {
			_ = tcpConn.SetKeepAlive(false) // The protocol inside detects a dead peer. Probes would wake a phone's radio.
		}
		return NewServerConn(raw, config)
	})
	return l
}

func (l *mergedListener) forwardConnections(listener net.Listener, wrap func(net.Conn) net.Conn) {
	for {
		conn, err := listener.Accept()
		if err == nil {
			conn = wrap(conn)
		}
		select {
		case l.results <- acceptResult{conn, err}:
		case <-l.closed:
			if err == nil {
				conn.Close()
			}
			return
		}
	}
}

func (l *mergedListener) Accept() (net.Conn, error) {
	select {
	case result := <-l.results:
		return result.conn, result.err
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *mergedListener) Close() error {
	l.closeSignal()
	return errors.Join(l.Listener.Close(), l.webSockets.Close())
}
