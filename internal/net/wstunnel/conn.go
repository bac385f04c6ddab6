// Package wstunnel accepts byte streams that browsers send inside WebSockets.
//
// The tunnel adds no security: its user runs an authenticated protocol inside. So it accepts every origin and every path.
package wstunnel

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"

	"github.com/gobwas/ws"
)

const (
	// maxRequestSize bounds the HTTP request of the upgrade.
	maxRequestSize = 8 << 10
	// A peer may send initialCredit bytes, and creditPerByte more for each byte of payload, up to maxCredit. That covers
	// the handshakes and the framing, and bounds what a peer can spend on pings, empty frames and TLS messages.
	initialCredit = 48 << 10
	creditPerByte = 4
	maxCredit     = 256 << 10
)

var errNoCredit = errors.New("the peer has sent too many bytes that are not WebSocket payload")

// serverConn upgrades at its first Read or Write, as a tls.Conn does. So the limits that its user applies to a
// new connection also cover the upgrade. It implements netpoll.Tunnel.
type serverConn struct {
	// meteredConn supplies the addresses and deadlines, and Close.
	meteredConn
	getStream func() (*frameStream, error)
}

// NewServerConn returns the stream inside the WebSocket that the peer of raw opens. config is nil for a URL with the scheme ws.
// Close never waits for the peer.
func NewServerConn(raw net.Conn, config *tls.Config) net.Conn {
	c := &serverConn{meteredConn: meteredConn{raw, initialCredit}}
	var outer net.Conn = &c.meteredConn
	if config != nil {
		outer = tls.Server(outer, config)
	}
	c.getStream = sync.OnceValues(func() (*frameStream, error) {
		_, err := ws.Upgrade(struct {
			io.Reader
			io.Writer
		}{io.LimitReader(outer, maxRequestSize), outer})
		if errors.Is(err, io.EOF) {
			err = fmt.Errorf("the upgrade request is incomplete, or exceeds %d bytes", maxRequestSize)
		}
		return newFrameStream(outer, ws.StateServerSide), err
	})
	return c
}

// GetCarrier implements netpoll.Tunnel.
func (c *serverConn) GetCarrier() net.Conn { return c.Conn }

// SetCarrier implements netpoll.Tunnel.
func (c *serverConn) SetCarrier(carrier net.Conn) { c.Conn = carrier }

func (c *serverConn) Read(buffer []byte) (int, error) {
	stream, err := c.getStream()
	if err != nil {
		return 0, err
	}
	size, err := stream.Read(buffer)
	c.credit = min(c.credit+size*creditPerByte, maxCredit)
	return size, err
}

func (c *serverConn) Write(data []byte) (int, error) {
	stream, err := c.getStream()
	if err != nil {
		return 0, err
	}
	return stream.Write(data)
}

// meteredConn fails a Read once credit is spent. Only the reader uses credit.
type meteredConn struct {
	net.Conn
	credit int
}

func (c *meteredConn) Read(buffer []byte) (int, error) {
	if c.credit <= 0 {
		return 0, errNoCredit
	}
	size, err := c.Conn.Read(buffer[:min(len(buffer), c.credit)])
	c.credit -= size
	return size, err
}
