package entry

import (
	"context"
	"errors"
	"net"
	"time"

	"golang.org/x/net/netutil"
	"golang.org/x/time/rate"

	"hushmarket.example/hush/internal/connlimit"
	"hushmarket.example/hush/internal/hushpb"
	"hushmarket.example/hush/internal/memberlink"
	"hushmarket.example/hush/internal/notify"
)

// acceptConnections serves members until ctx ends, and then closes listener.
func (s *Shard) acceptConnections(ctx context.Context, listener net.Listener) {
	listener = netutil.LimitListener(listener, maxConnectionCount)
	s.workers.Go(func() {
		<-ctx.Done()
		listener.Close()
	})
	s.workers.Go(func() { s.joins.serveQueue(ctx) })
	anonymous := connlimit.NewTable(maxAnonymousCount) // The connections that are not in the memberTable.
	for ctx.Err() == nil {
		raw, err := listener.Accept()
		if err != nil {
			if notify.Sleep(ctx, retryInterval) == nil {
				s.env.Logger.Warn("cannot accept a member connection", "error", err)
			}
			continue
		}
		if !anonymous.AddConnection(raw) {
			raw.Close()
			continue
		}
		s.workers.Go(func() {
			defer anonymous.RemoveConnection(raw)
			defer context.AfterFunc(ctx, func() { raw.Close() })()
			s.serveConnection(ctx, raw, func() { anonymous.RemoveConnection(raw) })
		})
	}
}

func (s *Shard) serveConnection(ctx context.Context, raw net.Conn, onRegistered func()) {
	_ = raw.SetDeadline(time.Now().Add(helloTimeout)) // It fails only if the handshake does.
	link, err := memberlink.NewServer(ctx, raw, s.env.Certificate)
	if err != nil {
		return
	}
	conn := newConnection(link)
	hello, err := s.authenticateMember(ctx, link, conn, raw.RemoteAddr())
	if err == nil {
		if err = s.registerMember(conn, hello); err == nil {
			onRegistered()
			err = s.readRequests(ctx, link, conn)
			s.unregisterMember(conn)
		}
	}
	if errors.Is(err, memberlink.ErrMalformedFrame) {
		err = errInvalidFrame
	}
	if cause, isRefusal := errors.AsType[*refusal](err); isRefusal {
		conn.closeWithRefusal(cause)
	} else {
		conn.closeImmediately()
	}
	conn.waitUntilDrained()
}

// authenticateMember answers join requests until a valid Hello arrives, and then sets conn.member.
func (s *Shard) authenticateMember(ctx context.Context, link *memberlink.Conn, conn *connection, source net.Addr) (*hushpb.Hello, error) {
	for allowance := maxAnonymousFrames; allowance > 0; {
		var frame hushpb.ClientFrame
		err := link.ReadFrame(&frame)
		switch hello, join := frame.GetHello(), frame.GetJoin(); {
		case err != nil:
			return nil, err
		case hello != nil:
			if conn.member, err = link.VerifyHello(s.env.Network, hello); err != nil {
				return nil, errInvalidHello
			}
			return hello, nil
		case join == nil:
			return nil, errInvalidFrame
		default:
			if allowance, err = s.answerJoin(ctx, conn, source, join.SealedRequests, allowance); err != nil {
				return nil, err
			}
		}
	}
	return nil, errFrameRate
}

// readRequests handles an authenticated member's frames. No handler blocks, so a Ping is answered at once.
func (s *Shard) readRequests(ctx context.Context, link *memberlink.Conn, conn *connection) error {
	limiter := rate.NewLimiter(framesPerSecond, frameBurst)
	var frame hushpb.ClientFrame
	for {
		_ = link.SetReadDeadline(time.Now().Add(idleTimeout)) // It fails only if the read does.
		if err := link.ReadFrame(&frame); err != nil {
			return err
		}
		if !limiter.Allow() {
			return errFrameRate
		}
		switch request := frame.Frame.(type) {
		case *hushpb.ClientFrame_Submission:
			s.receiveSubmission(ctx, conn, request.Submission)
		case *hushpb.ClientFrame_IndexRequest:
			s.subscribeToIndex(ctx, conn, request.IndexRequest)
		case *hushpb.ClientFrame_Ping:
			conn.sendFrames(&hushpb.ServerFrame{Pong: &hushpb.Pong{UnixNs: s.env.Clock.Now().UnixNano()}})
		default:
			return errInvalidFrame
		}
		frame.Reset() // An idle connection must not retain its last submission.
	}
}
