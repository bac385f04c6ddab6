package netpoll

import (
	"net"
	"testing"

	"golang.org/x/net/nettest"
)

func TestConnectionThatBypassesTheSchedulerIsANetConn(t *testing.T) {
	nettest.TestConn(t, func() (client, server net.Conn, stop func(), err error) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, nil, nil, err
		}
		defer listener.Close()
		if client, err = net.Dial("tcp", listener.Addr().String()); err == nil {
			server, err = listener.Accept()
		}
		return BypassScheduler(client), BypassScheduler(server), func() { client.Close(); server.Close() }, err
	})
}
