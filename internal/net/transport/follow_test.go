package transport_test

import (
	"context"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/net/identitytls"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/role"
)

// slowConnection delays every read by more than the failure detector's initial timeout.
type slowConnection struct{ net.Conn }

func (c slowConnection) Read(buffer []byte) (int, error) {
	defer time.Sleep(400 * time.Millisecond)
	return c.Conn.Read(buffer)
}

func TestFollowDeliversOverASlowPath(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{BuildRoles: func(*role.Environment) ([]role.Role, error) { return nil, nil }})
	certificate, err := identitytls.IssueCertificate(cluster.IdentityKeys[directory.Entry], "hop1-1")
	if err != nil {
		t.Fatal(err)
	}
	pool := transport.NewPool(cluster.Store, certificate)
	defer pool.Close()
	pool.Dialer = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return slowConnection{connection}, err
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	err = transport.Follow(ctx, pool, transport.Subscription[grpc_health_v1.HealthCheckResponse]{
		ListNodes: func() []string { return cluster.ListNodes(directory.Mailbox) },
		Open: func(ctx context.Context, connection grpc.ClientConnInterface) (grpc.ServerStreamingClient[grpc_health_v1.HealthCheckResponse], error) {
			return grpc_health_v1.NewHealthClient(connection).Watch(ctx, &grpc_health_v1.HealthCheckRequest{})
		},
		Handle: func(*grpc_health_v1.HealthCheckResponse) error {
			return status.Error(codes.Aborted, "received a message")
		},
		IdleTimeout: 5 * time.Second,
	})
	if status.Code(err) != codes.Aborted {
		t.Fatalf("Follow returned %v, expected it to deliver a message", err)
	}
}
