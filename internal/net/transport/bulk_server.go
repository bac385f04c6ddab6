package transport

import (
	"context"
	"io"
	"net"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/protocol/directory"
)

// BulkHandler writes the response to request. The server flushes it, and appends any error. GetCaller
// accepts ctx. It ends with the server and not with the call, so the handler must bound its own waits.
type BulkHandler func(ctx context.Context, request []byte, response *BulkConn) error

// RegisterBulkHandler sets the handler of the given operators' bulk calls. Use it before Serve.
func (s *Server) RegisterBulkHandler(handler BulkHandler, operators ...directory.Operator) {
	s.bulkHandler, s.callers[parseServiceName(bulkProtocol)] = handler, operators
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

// serveBulk answers calls until conn fails or ctx ends.
func (s *Server) serveBulk(ctx context.Context, conn net.Conn, authInfo credentials.AuthInfo) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	ctx = peer.NewContext(ctx, &peer.Peer{LocalAddr: conn.LocalAddr(), AuthInfo: authInfo})
	bulk := &BulkConn{conn: conn}
	for err := conn.SetDeadline(time.Time{}); err == nil; err = bulk.Flush() {
		request, refusal, err := s.readBulkRequest(ctx, bulk)
		if err != nil {
			return
		}
		if err = refusal; err == nil {
			err = s.bulkHandler(ctx, request, bulk)
		}
		if err != nil {
			failure := status.Convert(err)
			bulk.appendFrame(failure.Code(), []byte(failure.Message()), nil)
		}
	}
}

// readBulkRequest allocates no memory for the request of a caller that it refuses.
func (s *Server) readBulkRequest(ctx context.Context, bulk *BulkConn) (request []byte, refusal, err error) {
	var skippedSize int64
	request, err = bulk.ReadFrame(func(size int) []byte {
		if refusal = s.authorizeCall(ctx, bulkProtocol); refusal != nil {
			skippedSize = int64(size)
			return nil
		}
		return make([]byte, size)
	})
	if err == nil && refusal != nil {
		_, err = io.CopyN(io.Discard, bulk.conn, skippedSize)
	}
	return request, refusal, err
}
