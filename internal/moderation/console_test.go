package moderation_test

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"

	"hushmarket.example/hush/internal/modclient"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/internal/transport"
)

func TestConsoleClosesIdleConnection(t *testing.T) {
	t.Parallel()
	n := startFakeNetwork(t)
	credential := modclient.NewCredential(n.Store, [modclient.TokenSize]byte{})
	connection, err := grpc.NewClient("passthrough:///"+credential.Addresses[0], grpc.WithNoProxy(),
		grpc.WithTransportCredentials(credentials.NewTLS(transport.NewClientTLSConfig(credential.IdentityKey, ""))))
	testutil.RequireNoError(n.t, err)
	defer connection.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	connection.Connect()
	for state := connection.GetState(); state != connectivity.Ready && connection.WaitForStateChange(ctx, state); {
		state = connection.GetState()
	}
	if connection.WaitForStateChange(ctx, connectivity.Ready); ctx.Err() != nil {
		t.Errorf("connection state = %v after one minute, expected the server to have closed it", connection.GetState())
	}
}
