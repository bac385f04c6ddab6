package entry

import (
	"context"
	"errors"
	"math"
	"net"
	"time"

	"golang.org/x/time/rate"

	"hushmarket.example/hush/internal/net/netpoll"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/internal/role"
)

// These bound a frame before Hello.
const (
	baseAnonymousFrameSize = 4 << 10
	maxJoinRequestSize     = 1 << 10
)

// memberServer reads members' frames, and gives each to the part that handles it.
type memberServer struct {
	env      *role.Environment
	registry *memberRegistry
	admitter *admitter
	indexes  *indexPublisher
	// sendWelcome is as memberRegistry.sendWelcome.
	sendWelcome func(conn *connection, genesis []byte, held *hushpb.SyncRequest) (slotAllowance uint32)

	joins  *joinForwarder
	poller netpoll.Poller
}

// serveMember implements memberPort.serveMember.
func (s *memberServer) serveMember(ctx context.Context, socket *netpoll.Socket, link *memberlink.Conn, onRegistered, onClosed func()) {
	conn := &connection{socket: socket, link: link}
	hello, err := s.authenticateMember(ctx, link, conn, socket.RemoteAddr())
	if err == nil {
		err = s.registry.registerMember(conn, hello)
	}
	if err != nil {
		closeConnection(conn, err)
		onClosed()
		return
	}
	conn.lastDemandRound = max(s.env.CurrentRound(), 2) - 2 // Otherwise each handshake could add the demand of many rounds.
	link.ReadLimit = memberlink.MaxClientFrameSize
	socket.SetReadLimit(math.MaxInt)
	onRegistered()
	s.startReader(ctx, link, conn, func(err error) {
		closeConnection(conn, err)
		s.registry.unregisterMember(conn) // A closing connection still has a backlog, which only the memberTable bounds.
		onClosed()
	})
}

// closeConnection returns once the socket is closed.
func closeConnection(conn *connection, err error) {
	if errors.Is(err, memberlink.ErrMalformedFrame) {
		err = errInvalidFrame
	}
	if cause, isRefusal := errors.AsType[*refusal](err); isRefusal {
		conn.closeWithRefusal(cause)
	} else {
		conn.closeImmediately()
	}
	<-conn.socket.Closed()
}

// authenticateMember answers join and appeal requests until a valid Hello arrives, and then sets conn.member.
func (s *memberServer) authenticateMember(ctx context.Context, link *memberlink.Conn, conn *connection, source net.Addr) (*hushpb.Hello, error) {
	for allowance := maxAnonymousFrames; allowance > 0; {
		// Only a caller with valid invites earns a large allowance. The socket's limit also bounds the buffers of TLS.
		link.ReadLimit = min(baseAnonymousFrameSize+allowance*maxJoinRequestSize, memberlink.MaxClientFrameSize)
		conn.socket.SetReadLimit(2 * link.ReadLimit)
		var frame hushpb.ClientFrame
		err := link.ReadFrame(&frame)
		switch hello, join := frame.GetHello(), frame.GetJoin(); {
		case err != nil:
			return nil, err
		case hello != nil:
			if conn.member, err = link.VerifyHello(s.env.Network, hello); err != nil {
				return nil, err
			}
			return hello, nil
		case frame.GetAppeal() != nil:
			allowance--
			if err := s.relayAppeal(ctx, conn, source, frame.GetAppeal()); err != nil {
				return nil, err
			}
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

// startReader handles an authenticated member's frames. No handler may block, because s.poller
// runs those of many members in sequence.
func (s *memberServer) startReader(ctx context.Context, link *memberlink.Conn, conn *connection, handleResult func(error)) {
	// One allocation holds the reader's state, because each separate one costs a cache miss per frame.
	reader := struct {
		limiter   rate.Limiter
		frame     hushpb.ClientFrame
		resetTime time.Time // of idleTimer
	}{limiter: *rate.NewLimiter(framesPerSecond, frameBurst)}
	idleTimer := time.AfterFunc(idleTimeout, conn.closeImmediately)
	s.poller.StartServing(conn.socket, func() error {
		// A write for each answer would make a backlog of stale submissions as costly as timely ones, so it would never shrink.
		conn.setCorked(true)
		defer conn.setCorked(false)
		for {
			if err := link.ReadFrame(&reader.frame); err != nil {
				return err
			}
			now := time.Now()
			if !reader.limiter.AllowN(now, 1) {
				return errFrameRate
			}
			if now.Sub(reader.resetTime) > idleTimerInterval {
				reader.resetTime = now
				idleTimer.Reset(idleTimeout + idleTimerInterval)
			}
			if err := s.handleRequest(ctx, conn, &reader.frame); err != nil {
				return err
			}
			reader.frame.Reset() // An idle connection must not retain its last submission.
		}
	}, func(err error) {
		idleTimer.Stop()
		handleResult(err)
	})
}

func (s *memberServer) handleRequest(ctx context.Context, conn *connection, frame *hushpb.ClientFrame) error {
	if conn.isStandby && frame.GetPing() == nil {
		conn.isStandby = false
		s.registry.admitConnection(conn)
	}
	switch request := frame.Frame.(type) {
	case *hushpb.ClientFrame_Submission, nil:
		return s.admitter.receiveSlots(ctx, conn, frame)
	case *hushpb.ClientFrame_IndexRequest:
		s.indexes.subscribeToIndex(ctx, conn, request.IndexRequest)
	case *hushpb.ClientFrame_Directory:
		return receiveDirectory(s.env.Store, conn, request.Directory)
	case *hushpb.ClientFrame_Ping:
		conn.sendAnswer(&hushpb.ServerFrame{Pong: &hushpb.Pong{UnixNs: s.env.Clock.Now().UnixNano()}})
	default:
		return errInvalidFrame
	}
	return nil
}
