package transport

import (
	"context"
	"crypto/tls"
	"time"
)

// CallBulk sends request to the node's BulkHandler, on a connection that no other call is using.
// readResponse must return nil only after it has read the whole response.
func (a *Attempt) CallBulk(ctx context.Context, request []byte, readResponse func(*BulkConn) error) error {
	return a.CallBulkLazily(ctx, func() []byte { return request }, readResponse)
}

// CallBulkLazily is CallBulk for a request that depends on when it is sent. It calls buildRequest after any handshake.
func (a *Attempt) CallBulkLazily(ctx context.Context, buildRequest func() []byte, readResponse func(*BulkConn) error) error {
	if idle := a.link.takeIdleConn(); idle != nil {
		if hasResponse, err := a.link.callBulk(ctx, idle, buildRequest(), readResponse); hasResponse || ctx.Err() != nil {
			return err
		}
		a.link.closeIdleConns() // The node may have restarted since their last use.
	}
	dialed, err := a.link.dialBulk(ctx)
	if err != nil {
		return err
	}
	_, err = a.link.callBulk(ctx, dialed, buildRequest(), readResponse)
	return err
}

// CountIdleConns returns the number of concurrent calls of CallBulk that would need no handshake now.
func (a *Attempt) CountIdleConns() int { return a.link.countIdleConns() }

func (l *link) countIdleConns() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.idleConns)
}

// callBulk closes conn or makes it idle, after which another call may own it.
func (l *link) callBulk(ctx context.Context, conn *BulkConn, request []byte, readResponse func(*BulkConn) error) (hasResponse bool, err error) {
	stopCancellation := context.AfterFunc(ctx, func() { conn.conn.Close() })
	conn.readFrameCount, conn.remoteError = 0, nil
	err = conn.WriteFrame(request)
	if err == nil {
		err = conn.Flush()
	}
	if err == nil {
		err = readResponse(conn)
	}
	hasResponse = conn.readFrameCount > 0
	l.releaseConn(conn, stopCancellation() && (err == nil || conn.remoteError != nil && conn.readFrameCount == 1))
	return hasResponse, err
}

// releaseConn makes conn idle if it isReusable, and otherwise closes it.
func (l *link) releaseConn(conn *BulkConn, isReusable bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isReusable && !l.isClosed && len(l.idleConns) < maxIdleConnCount {
		l.idleConns = append(l.idleConns, conn)
	} else {
		conn.conn.Close()
	}
}

// WarmNodes opens a bulk connection in the background to each named node that has no idle one, so that a later call
// needs no handshake. The background probes then keep its route in use.
func (p *Pool) WarmNodes(nodeNames ...string) {
	for _, name := range nodeNames {
		link, err := p.getLink(name)
		if err != nil || link.isLocal || link.countIdleConns() > 0 || link.detector.IsSuspected(time.Now()) || link.isWarming.Swap(true) {
			continue
		}
		go func() {
			defer link.isWarming.Store(false)
			if conn, err := link.dialBulk(context.Background()); err == nil {
				link.releaseConn(conn, true)
			}
		}()
	}
}

func (l *link) dialBulk(ctx context.Context) (*BulkConn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	socket, err := l.dial(ctx, l.address)
	if err != nil {
		return nil, err
	}
	records := newRecordConn(socket)
	secured := tls.Client(records, l.bulkConfig)
	if err := secured.HandshakeContext(ctx); err != nil {
		socket.Close()
		return nil, err
	}
	return &BulkConn{conn: &coalescingConn{Conn: secured, records: records}}, nil
}

// takeIdleConn returns the most recently used connection, or nil.
func (l *link) takeIdleConn() (conn *BulkConn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if last := len(l.idleConns) - 1; last >= 0 {
		conn, l.idleConns = l.idleConns[last], l.idleConns[:last]
	}
	return conn
}

func (l *link) closeIdleConns() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, idle := range l.idleConns {
		idle.conn.Close()
	}
	l.idleConns = nil
}
