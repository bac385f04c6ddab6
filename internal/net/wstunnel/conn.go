// Package wstunnel accepts byte streams that browsers send inside WebSockets.
//
// The tunnel adds no security: its user runs an authenticated protocol inside. So it accepts every origin and every path.
package wstunnel

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/coder/websocket"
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
// new connection also cover the upgrade. The embedded connection supplies the addresses and deadlines.
type serverConn struct {
	net.Conn
	credit    atomic.Int64
	getStream func() (net.Conn, error)
	// endLifetime releases the library's state.
	endLifetime context.CancelFunc
}

// NewServerConn returns the stream inside the WebSocket that the peer of raw opens. config is nil for a URL with the scheme ws.
// Close never waits for the peer.
func NewServerConn(raw net.Conn, config *tls.Config) net.Conn {
	lifetime, endLifetime := context.WithCancel(context.Background())
	c := &serverConn{Conn: raw, endLifetime: endLifetime}
	c.credit.Store(initialCredit)
	var outer net.Conn = meteredConn{raw, &c.credit}
	if config != nil {
		outer = tls.Server(outer, config)
	}
	c.getStream = sync.OnceValues(func() (net.Conn, error) { return acceptWebSocket(lifetime, outer) })
	return c
}

func acceptWebSocket(lifetime context.Context, conn net.Conn) (net.Conn, error) {
	limited := &io.LimitedReader{R: conn, N: maxRequestSize}
	buffers := bufio.NewReadWriter(bufio.NewReader(limited), bufio.NewWriter(conn))
	request, err := http.ReadRequest(buffers.Reader)
	if err != nil {
		return nil, err
	}
	limited.N = math.MaxInt64
	socket, err := websocket.Accept(&upgradeWriter{conn, buffers, http.Header{}}, request, &websocket.AcceptOptions{InsecureSkipVerify: true})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(lifetime, func() { _ = socket.CloseNow() })
	return websocket.NetConn(lifetime, socket, websocket.MessageBinary), nil
}

func (c *serverConn) Read(buffer []byte) (int, error) {
	stream, err := c.getStream()
	if err != nil {
		return 0, err
	}
	size, err := stream.Read(buffer)
	c.credit.Store(min(c.credit.Load()+int64(size)*creditPerByte, maxCredit))
	return size, err
}

func (c *serverConn) Write(data []byte) (int, error) {
	stream, err := c.getStream()
	if err != nil {
		return 0, err
	}
	return stream.Write(data)
}

func (c *serverConn) Close() error {
	defer c.endLifetime()
	return c.Conn.Close()
}

// meteredConn fails a Read once credit is spent.
type meteredConn struct {
	net.Conn
	credit *atomic.Int64
}

func (c meteredConn) Read(buffer []byte) (int, error) {
	credit := c.credit.Load()
	if credit <= 0 {
		return 0, errNoCredit
	}
	size, err := c.Conn.Read(buffer[:min(int64(len(buffer)), credit)])
	c.credit.Add(-int64(size))
	return size, err
}

// upgradeWriter is the http.ResponseWriter of a connection's only request. It sends no body.
type upgradeWriter struct {
	conn    net.Conn
	buffers *bufio.ReadWriter
	header  http.Header
}

func (w *upgradeWriter) Header() http.Header { return w.header }

func (w *upgradeWriter) WriteHeader(status int) {
	response := http.Response{StatusCode: status, ProtoMajor: 1, ProtoMinor: 1, Header: w.header}
	_ = response.Write(w.buffers) // The buffer keeps an error for the next write.
	_ = w.buffers.Flush()
}

func (w *upgradeWriter) Write(data []byte) (int, error) { return len(data), nil }

func (w *upgradeWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) { return w.conn, w.buffers, nil }
