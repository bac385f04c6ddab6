package nodetest

import (
	"context"
	"net"
	"sync/atomic"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A Pauser stalls all connections of one node without an error, as pausing its process does. The zero value stalls none.
type Pauser struct {
	paused  atomic.Pointer[hushpb.Node]
	changed notify.Signal
}

// SetPausedNode resumes the previous node. paused may be nil.
func (p *Pauser) SetPausedNode(paused *hushpb.Node) {
	p.paused.Store(paused)
	p.changed.Broadcast()
}

// NewDialer is a value for Options.NewDialer. A member's dialer can have any other nodeName.
func (p *Pauser) NewDialer(nodeName string) transport.Dialer {
	return func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		lifetime, cancel := context.WithCancel(context.Background())
		return &pausableConn{conn, cancel, func() error {
			return p.changed.WaitUntil(lifetime, func() bool {
				paused := p.paused.Load()
				return paused == nil || paused.Name != nodeName && paused.Address != address && paused.PublicAddress != address
			})
		}}, nil
	}
}

type pausableConn struct {
	net.Conn
	cancel           context.CancelFunc
	waitUntilResumed func() error
}

func (c *pausableConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if c.waitUntilResumed() != nil {
		return 0, net.ErrClosed
	}
	return size, err
}

func (c *pausableConn) Write(buffer []byte) (int, error) {
	if c.waitUntilResumed() != nil {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(buffer)
}

func (c *pausableConn) Close() error {
	c.cancel()
	return c.Conn.Close()
}
