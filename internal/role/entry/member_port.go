package entry

import (
	"context"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/net/connlimit"
	"hushmarket.example/hush/internal/net/netpoll"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/front"
)

// A memberPort accepts connections at a node's public address. It passes the live ones to front, and the others to serveMember.
type memberPort struct {
	env   *role.Environment
	front *front.Front
	// serveMember takes over a connection after its handshake, as startConnection does before it.
	serveMember func(ctx context.Context, socket *netpoll.Socket, link *memberlink.Conn, onRegistered, onClosed func())
	// connections holds the authenticated connections of both kinds.
	connections connlimit.Budget
	handshakes  handshakeGate
	// workers counts the goroutines that serveConnections waits for.
	workers sync.WaitGroup
}

// serveConnections returns once ctx has ended and every connection is closed.
func (p *memberPort) serveConnections(ctx context.Context, listener net.Listener) {
	p.connections.Limit = getConnectionLimit() * evictionPercent / 100
	p.workers.Go(func() { p.front.Run(ctx) })
	p.acceptConnections(ctx, listener)
	p.workers.Wait()
}

// getConnectionLimit returns the number of member connections at which none is accepted.
func getConnectionLimit() int {
	descriptorLimit := connlimit.GetDescriptorLimit()
	return min(descriptorLimit-min(descriptorLimit/4, reservedDescriptorCount), maxConnectionCount)
}

// acceptConnections serves members until ctx ends, and then closes listener.
func (p *memberPort) acceptConnections(ctx context.Context, listener net.Listener) {
	p.workers.Go(func() {
		<-ctx.Done()
		listener.Close()
	})
	anonymous := connlimit.NewTable(maxAnonymousCount) // The connections that are not in the memberTable.
	connectionSlots := semaphore.NewWeighted(int64(getConnectionLimit()))
	for ctx.Err() == nil {
		raw, err := listener.Accept()
		if err != nil {
			if notify.Sleep(ctx, retryInterval) == nil {
				p.env.Logger.Warn("cannot accept a member connection", "error", err)
			}
			continue
		}
		if connectionSlots.Acquire(ctx, 1) != nil {
			raw.Close()
			return
		}
		socket := newMemberSocket(raw)
		if !anonymous.AddConnection(socket) {
			socket.Close()
			connectionSlots.Release(1)
			continue
		}
		p.workers.Add(1)
		stopClosing := context.AfterFunc(ctx, func() { socket.Close() })
		go p.startConnection(ctx, socket, func() { anonymous.RemoveConnection(socket) }, func() {
			stopClosing()
			anonymous.RemoveConnection(socket)
			p.connections.RemoveConnection(socket)
			connectionSlots.Release(1)
			p.workers.Done()
		})
	}
}

func newMemberSocket(raw net.Conn) *netpoll.Socket {
	if tcpConn, isTCP := raw.(*net.TCPConn); isTCP {
		// idleTimeout detects a dead peer. Keepalive probes would wake each background member every 15 s.
		_ = tcpConn.SetKeepAlive(false)
	}
	return netpoll.NewSocket(raw, maxWriteBacklogSize, writeTimeout)
}

// startConnection returns after the handshake. It calls onClosed once socket is closed and no handler runs.
func (p *memberPort) startConnection(ctx context.Context, socket *netpoll.Socket, onRegistered, onClosed func()) {
	if !p.handshakes.waitForTurn(socket.Closed()) {
		socket.Close()
		onClosed()
		return
	}
	_ = socket.SetReadDeadline(time.Now().Add(helloTimeout)) // It fails only if the handshake does.
	socket.SetReadLimit(connlimit.MaxHandshakeSize)
	link, err := memberlink.NewServer(ctx, socket.GetStream(), p.env.Certificate)
	if err != nil {
		onClosed()
		return
	}
	if link.IsLive() {
		p.front.ServeConnection(socket, link, func(evict func()) bool {
			isAdmitted := p.connections.AdmitConnection(socket, connlimit.Optional, evict)
			if isAdmitted {
				onRegistered()
			}
			return isAdmitted
		}, onClosed)
		return
	}
	p.serveMember(ctx, socket, link, onRegistered, onClosed)
}
