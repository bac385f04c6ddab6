package transport_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/test/bufconn"

	"hushmarket.example/hush/internal/net/identitytls"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

// mtuListener accepts connections that discard their first write of more than maxWriteSize bytes. They also discard
// every later write, because TCP delivers in order. A maxWriteSize of 0 means no limit.
type mtuListener struct {
	*bufconn.Listener
	maxWriteSize atomic.Int64
}

func (l *mtuListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return mtuSocket{droppingSocket{socket, new(atomic.Bool)}, &l.maxWriteSize}, nil
}

type mtuSocket struct {
	droppingSocket
	maxWriteSize *atomic.Int64
}

func (s mtuSocket) Write(data []byte) (int, error) {
	if limit := s.maxWriteSize.Load(); limit > 0 && int64(len(data)) > limit {
		s.isDropping.Store(true)
	}
	return s.droppingSocket.Write(data)
}

// simulateLink runs test in virtual time, with the pool of hop1-2 connected in memory to hop1-1, which serves handler.
func simulateLink(t *testing.T, handler transport.BulkHandler, test func(*testing.T, *transport.Pool, *mtuListener)) {
	simulateServer(t, func(server *transport.Server) { server.RegisterBulkHandler(handler, directory.Entry) }, test)
}

// simulateServer is simulateLink for the services that register adds.
func simulateServer(t *testing.T, register func(*transport.Server), test func(*testing.T, *transport.Pool, *mtuListener)) {
	cluster := startEchoNetwork(t)
	cluster.StopNode("hop1-1") // Only the topology and the identity keys are used.
	synctest.Test(t, func(t *testing.T) {
		certificate, err := identitytls.IssueCertificate(cluster.IdentityKeys[directory.Entry], "hop1-1")
		testutil.RequireNoError(t, err)
		server, listener := transport.NewServer(cluster.Store, certificate), &mtuListener{Listener: bufconn.Listen(32 << 10)}
		register(server)
		serveErrors := make(chan error, 1)
		go func() { serveErrors <- server.Serve(t.Context(), listener) }()
		t.Cleanup(func() { testutil.RequireNoError(t, <-serveErrors) })
		pool := newPool(t, cluster, directory.Entry, "hop1-2")
		pool.Dialer = func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }
		test(t, pool, listener)
	})
}

// sendBulkRequest makes one attempt on hop1-1, and reads one response frame.
func sendBulkRequest(ctx context.Context, pool *transport.Pool, request []byte) error {
	attemptError, err := transport.Hedge(ctx, pool, []string{"hop1-1"}, nil, func(ctx context.Context, attempt *transport.Attempt) (error, error) {
		return attempt.CallBulk(ctx, request, func(response *transport.BulkConn) error {
			_, err := response.ReadFrame(func(size int) []byte { return make([]byte, size) })
			return err
		}), nil
	})
	if err != nil {
		return err
	}
	return attemptError
}

func TestLinkThatDropsOnlyLargeResponsesIsDetected(t *testing.T) {
	const mtu, detectionTimeout = 1500, 10 * time.Second
	echoRequest := func(_ context.Context, request []byte, response *transport.BulkConn) error {
		return response.WriteFrame(request)
	}
	simulateLink(t, echoRequest, func(t *testing.T, pool *transport.Pool, listener *mtuListener) {
		request := make([]byte, 10*mtu)
		testutil.RequireNoError(t, sendBulkRequest(t.Context(), pool, request))
		// The probes' connection must precede the fault, because its TLS handshake exceeds mtu.
		connection, err := pool.Dial("hop1-1")
		testutil.RequireNoError(t, err)
		_, err = grpc_health_v1.NewHealthClient(connection).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
		testutil.RequireNoError(t, err)
		listener.maxWriteSize.Store(mtu)
		testutil.RequireNoError(t, sendBulkRequest(t.Context(), pool, request[:1]))
		ctx, cancel := context.WithTimeout(t.Context(), detectionTimeout)
		defer cancel()
		if sendBulkRequest(ctx, pool, request) == nil {
			t.Fatalf("received a response of %d bytes, expected the link to drop it", len(request))
		}
		if pool.IsAvailable("hop1-1") {
			t.Errorf("hop1-1 is available %v after its response was dropped, expected unavailable", detectionTimeout)
		}
		listener.maxWriteSize.Store(0)
		if time.Sleep(3 * detectionTimeout); !pool.IsAvailable("hop1-1") {
			t.Errorf("hop1-1 is unavailable %v after the end of the fault, expected available", 3*detectionTimeout)
		}
	})
}
