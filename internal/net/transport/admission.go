package transport

import (
	"net"
	"time"

	"google.golang.org/grpc/credentials"

	"hushmarket.example/hush/internal/net/connlimit"
	"hushmarket.example/hush/internal/net/netpoll"
)

// unauthenticatedLimits apply to a connection until its peer has proved that it is a node of a current topology.
var unauthenticatedLimits = connlimit.Limits{MaxCount: 1024, MaxReadSize: connlimit.MaxHandshakeSize, Timeout: connectTimeout + 2*time.Second}

// gatedCredentials passes each connection through gate. A wrapped listener would hide the TCP socket from gRPC, which
// sets TCP_USER_TIMEOUT on it.
type gatedCredentials struct {
	credentials.TransportCredentials
	gate   *connlimit.Gate
	server *Server
}

func (c gatedCredentials) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	socket, isAdmitted := c.gate.AdmitConnection(netpoll.BypassScheduler(raw))
	if !isAdmitted {
		return nil, nil, net.ErrClosed
	}
	conn, authInfo, err := c.TransportCredentials.ServerHandshake(socket)
	if err != nil {
		socket.Close()
		return nil, nil, err
	}
	release, err := c.server.connections.acquireSlot(parseCaller(authInfo))
	if err != nil {
		conn.Close()
		return nil, nil, err
	}
	if c.server.checkMembership(parseCaller(authInfo)) == nil {
		connlimit.MarkAuthenticated(socket.LocalAddr())
		tuneSocket(raw) // Only a node may fill a larger buffer.
	}
	return newCountedConn(conn, release), authInfo, nil
}
