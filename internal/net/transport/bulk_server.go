package transport

import (
	"context"
	"io"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/directory"
)

// BulkHandler writes the response to request. The server flushes it, and appends any error. GetCaller
// accepts ctx. It ends with the server and not with the call, so the handler must bound its own waits.
type BulkHandler func(ctx context.Context, request []byte, response *BulkConn) error

// BulkService selects a handler. The request of any but DefaultService starts with its number, which is
// below 8 and so cannot start a protobuf message.
type BulkService byte

// Numbers fixed by the protocol.
const (
	// DefaultService serves dataflow fetches.
	DefaultService BulkService = iota
	// ShareService, RelayService and OutcomeService serve live reads.
	ShareService
	RelayService
	OutcomeService

	bulkServiceCount = 8
)

// EncodeRequest returns the argument of CallBulk for a service other than DefaultService.
func (b BulkService) EncodeRequest(message proto.Message) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend([]byte{byte(b)}, message)
}

type bulkRoute struct {
	handler   BulkHandler
	operators []directory.Operator
}

// RegisterBulkHandler is RegisterBulkService for DefaultService.
func (s *Server) RegisterBulkHandler(handler BulkHandler, operators ...directory.Operator) {
	s.RegisterBulkService(DefaultService, handler, operators...)
}

// RegisterBulkService sets the handler of the given operators' calls to service. Use it before Serve.
func (s *Server) RegisterBulkService(service BulkService, handler BulkHandler, operators ...directory.Operator) {
	name := parseServiceName(bulkProtocol)
	s.bulkRoutes[service], s.callers[name] = bulkRoute{handler, operators}, append(s.callers[name], operators...)
}

func (s *Server) routeBulkRequest(ctx context.Context, request []byte, response *BulkConn) (err error) {
	defer s.recoverPanic(&err)
	service := DefaultService
	if len(request) > 0 && request[0] != byte(DefaultService) && request[0] < bulkServiceCount && s.bulkRoutes[request[0]].handler != nil {
		service, request = BulkService(request[0]), request[1:]
	}
	if operator, nodeName := GetCaller(ctx); !slices.Contains(s.bulkRoutes[service].operators, operator) {
		return status.Errorf(codes.PermissionDenied, "node %s may not call bulk service %d", nodeName, service)
	}
	return s.bulkRoutes[service].handler(ctx, request, response)
}

// dispatchingCredentials takes bulk connections away from the gRPC server after their handshake.
type dispatchingCredentials struct {
	credentials.TransportCredentials
	serveBulk func(net.Conn, credentials.AuthInfo)
}

func (c dispatchingCredentials) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn, authInfo, err := c.TransportCredentials.ServerHandshake(socket)
	if err != nil || authInfo.(credentials.TLSInfo).State.NegotiatedProtocol != bulkProtocol {
		return conn, authInfo, err
	}
	c.serveBulk(conn, authInfo) // Each handshake has its own goroutine, for which grpc.Server.Stop waits.
	return nil, nil, credentials.ErrConnDispatched
}

// serveBulk answers calls until conn fails, ctx ends, or a handler fails after it has written a frame.
func (s *Server) serveBulk(ctx context.Context, conn net.Conn, authInfo credentials.AuthInfo) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	ctx = peer.NewContext(ctx, &peer.Peer{LocalAddr: conn.LocalAddr(), AuthInfo: authInfo})
	bulk := &BulkConn{conn: conn}
	for err := conn.SetDeadline(time.Time{}); err == nil; err = bulk.Flush() {
		callError, err := s.serveBulkCall(ctx, bulk)
		if err != nil {
			return
		}
		if callError != nil {
			failure := status.Convert(callError)
			if bulk.appendFrame(failure.Code(), []byte(failure.Message()), nil); bulk.writtenFrameCount > 1 {
				_ = bulk.Flush() // The connection ends either way.
				return
			}
		}
	}
}

// serveBulkCall reads and answers one request. It allocates no memory for one that it refuses. err is the connection's.
func (s *Server) serveBulkCall(ctx context.Context, bulk *BulkConn) (callError, err error) {
	operator, _ := GetCaller(ctx)
	var skippedSize, chargedSize int64
	defer func() { s.bulkBudgets[operator].Release(chargedSize) }()
	request, err := bulk.ReadFrame(func(size int) []byte {
		switch callError = s.authorizeCall(ctx, bulkProtocol); {
		case callError != nil, size <= readBufferSize: // Large requests for shares must not exclude a round's fetches.
		case s.bulkBudgets[operator].TryAcquire(int64(size)):
			chargedSize = int64(size)
		default:
			callError = errRequestMemory
		}
		if callError != nil {
			skippedSize = int64(size)
			return nil
		}
		return make([]byte, size)
	})
	if bulk.writtenFrameCount = 0; err == nil && callError == nil {
		callError = s.routeBulkRequest(ctx, request, bulk)
	} else if err == nil {
		_, err = io.CopyN(io.Discard, bulk.conn, skippedSize)
	}
	return callError, err
}
