package wstunnel

import (
	"io"
	"net"
	"net/http"
	"net/url"

	"github.com/gobwas/ws"
)

// upgradedConn sends each Write as one binary message. Close sends no close frame, and so never waits for the peer.
type upgradedConn struct {
	net.Conn
	stream *frameStream
}

func (c upgradedConn) Read(buffer []byte) (int, error) { return c.stream.Read(buffer) }

func (c upgradedConn) Write(data []byte) (int, error) { return c.stream.Write(data) }

// newUpgradedConn reads from reader, which holds any bytes that arrived with the handshake.
func newUpgradedConn(conn net.Conn, reader io.Reader, side ws.State) net.Conn {
	return upgradedConn{conn, newFrameStream(struct {
		io.Reader
		io.Writer
	}{reader, conn}, side)}
}

// UpgradeRequest accepts the WebSocket of a request that the caller has authenticated, with the first subprotocol that it offers.
// After an error, it has answered the request.
func UpgradeRequest(writer http.ResponseWriter, request *http.Request) (net.Conn, error) {
	conn, buffered, _, err := ws.HTTPUpgrader{Protocol: func(string) bool { return true }}.Upgrade(request, writer)
	if err != nil {
		if conn != nil {
			conn.Close()
		}
		return nil, err
	}
	return newUpgradedConn(conn, buffered, ws.StateServerSide), nil
}

// NewClientConn opens a WebSocket to host over conn, as a browser does.
func NewClientConn(conn net.Conn, host string) (net.Conn, error) {
	buffered, _, err := ws.Dialer{}.Upgrade(conn, &url.URL{Host: host})
	if err != nil {
		return nil, err
	}
	if buffered == nil {
		return newUpgradedConn(conn, conn, ws.StateClientSide), nil
	}
	return newUpgradedConn(conn, buffered, ws.StateClientSide), nil
}
