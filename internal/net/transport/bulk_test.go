package transport_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/net/identitytls"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
)

// startEchoNetwork starts hop1-1 and otherNames, which return each request of their own operator, and refuse an empty one.
func startEchoNetwork(t *testing.T, otherNames ...string) *nodetest.Cluster {
	cluster := nodetest.Start(t, nodetest.Options{ReplicatedOperators: nodetest.ReplicateUnderRace(directory.Entry), BuildRoles: func(env *role.Environment) ([]role.Role, error) {
		env.Server.RegisterBulkHandler(func(_ context.Context, request []byte, response *transport.BulkConn) error {
			if len(request) == 0 {
				return status.Error(codes.Aborted, "the request is empty")
			}
			return response.WriteFrame(request[:1], request[1:])
		}, env.Operator)
		return nil, nil
	}})
	nodetest.WaitUntil(t, "hop1-1 serves", cluster.GetNode("hop1-1").Clock.IsAgreed)
	for _, name := range cluster.ListNodes(directory.Operators...) {
		if name != "hop1-1" && !slices.Contains(otherNames, name) {
			cluster.StopNode(name) // Under the race detector, its CPU use causes timeouts, and its allocations look like hop1-1's.
		}
	}
	return cluster
}

func newPool(t *testing.T, cluster *nodetest.Cluster, issuer directory.Operator, nodeName string) *transport.Pool {
	certificate, err := identitytls.IssueCertificate(cluster.IdentityKeys[issuer], nodeName)
	testutil.RequireNoError(t, err)
	pool := transport.NewPool(cluster.Store, certificate)
	t.Cleanup(pool.Close)
	return pool
}

// callEcho returns the error of one attempt on hop1-1.
func callEcho(t *testing.T, pool *transport.Pool, request []byte) error {
	attemptError, err := transport.Hedge(t.Context(), pool, []string{"hop1-1"}, nil, func(ctx context.Context, attempt *transport.Attempt) (error, error) {
		return attempt.CallBulk(ctx, request, func(response *transport.BulkConn) error {
			body, err := response.ReadFrame(func(size int) []byte { return make([]byte, size) })
			if err == nil && !bytes.Equal(body, request) {
				t.Errorf("the response differs from the request of %d bytes", len(request))
			}
			return err
		}), nil
	})
	testutil.RequireNoError(t, err)
	return attemptError
}

func TestBulkCallersAreAuthenticatedAndAuthorized(t *testing.T) {
	cluster := startEchoNetwork(t)
	for _, caller := range []struct {
		issuer   directory.Operator
		nodeName string
		expected codes.Code
	}{
		{directory.Entry, "hop1-2", codes.OK},
		{directory.Exit, "hop5-1", codes.PermissionDenied},
		{directory.Entry, "hop1-removed", codes.Unauthenticated},
		{directory.Exit, "hop1-2", codes.Unknown}, // The handshake failed.
	} {
		if err := callEcho(t, newPool(t, cluster, caller.issuer, caller.nodeName), []byte{1}); status.Code(err) != caller.expected {
			t.Errorf("%+v: got %v", caller, err)
		}
	}
}

func TestBulkConnectionIsReusedUntilItBreaks(t *testing.T) {
	pool := newPool(t, startEchoNetwork(t), directory.Entry, "hop1-2")
	sockets := make(chan net.Conn, 100)
	pool.Dialer = func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			sockets <- socket
		}
		return socket, err
	}
	for _, size := range []int{1, 1 << 20, 20_000, 3} {
		testutil.RequireNoError(t, callEcho(t, pool, bytes.Repeat([]byte{1, 2, 3}, size)))
		if err := callEcho(t, pool, nil); status.Code(err) != codes.Aborted {
			t.Fatalf("got %v, expected code Aborted", err)
		}
	}
	if len(sockets) > 2 {
		t.Errorf("dialed %d connections, expected one for the calls and at most one for probes", len(sockets))
	}
	for range len(sockets) {
		(<-sockets).Close()
	}
	testutil.RequireNoError(t, callEcho(t, pool, []byte{1}))
}

// droppingSocket discards writes once isDropping is set, as a firewall does after it has lost a connection's state.
type droppingSocket struct {
	net.Conn
	isDropping *atomic.Bool
}

func (s droppingSocket) Write(data []byte) (int, error) {
	if s.isDropping.Load() {
		return len(data), nil
	}
	return s.Conn.Write(data)
}

func TestFailedProbeDiscardsIdleBulkConnections(t *testing.T) {
	pool := newPool(t, startEchoNetwork(t), directory.Entry, "hop1-2")
	var isDropping atomic.Bool
	pool.Dialer = func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil && !isDropping.Load() {
			socket = droppingSocket{socket, &isDropping}
		}
		return socket, err
	}
	nodeNames := []string{"hop1-1"}
	attempt, err := transport.Hedge(t.Context(), pool, nodeNames, nil, func(ctx context.Context, attempt *transport.Attempt) (*transport.Attempt, error) {
		_, err := grpc_health_v1.NewHealthClient(attempt.Connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
		return attempt, err
	})
	testutil.RequireNoError(t, errors.Join(err, callEcho(t, pool, []byte{1})))
	isDropping.Store(true)
	nodetest.WaitUntil(t, "the stalled connection is closed", func() bool { return pool.IsIsolatedFrom(nodeNames) && attempt.CountIdleConns() == 0 })
	testutil.RequireNoError(t, callEcho(t, pool, []byte{1}))
}

func TestRetriesWaitForAnUnreachableNode(t *testing.T) {
	cluster := startEchoNetwork(t)
	pool := newPool(t, cluster, directory.Entry, "hop1-2")
	cluster.StopNode("hop1-1")
	nodeNames := []string{"hop1-1"}
	nodetest.WaitUntil(t, "hop1-1 is suspected", func() bool { return pool.IsIsolatedFrom(nodeNames) })
	var attemptCount atomic.Int32
	pollCount := 0
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	ctx = transport.WithIsolationHandler(ctx, func() {
		if pollCount++; pollCount == 20 {
			cluster.StartNode("hop1-1")
		}
	})
	_, err := transport.Hedge(ctx, pool, nodeNames, nil, func(context.Context, *transport.Attempt) (any, error) {
		if attemptCount.Add(1) == 1 {
			return nil, errors.New("connection refused")
		}
		return nil, nil
	})
	if err != nil || pollCount < 20 {
		t.Errorf("got error %v after %d polls, expected a retry only after the restart at poll 20", err, pollCount)
	}
}

func TestWarmNodeHasAnIdleConnection(t *testing.T) {
	pool := newPool(t, startEchoNetwork(t), directory.Entry, "hop1-2")
	nodetest.WaitUntil(t, "a bulk connection is idle", func() bool {
		pool.WarmNodes("hop1-1")
		idleCount, _ := transport.Hedge(t.Context(), pool, []string{"hop1-1"}, nil,
			func(_ context.Context, attempt *transport.Attempt) (int, error) { return attempt.CountIdleConns(), nil })
		return idleCount == 1
	})
	if err := callEcho(t, pool, []byte("request")); err != nil {
		t.Errorf("the call on that connection failed: %v", err)
	}
}
