package moderation_test

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"

	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/net/identitytls"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/testutil"
)

func TestConsoleClosesIdleConnection(t *testing.T) {
	t.Parallel()
	n := startFakeNetwork(t)
	credential := modclient.NewCredential(n.Store, [modclient.TokenSize]byte{})
	connection, err := grpc.NewClient("passthrough:///"+credential.Addresses[0], grpc.WithNoProxy(),
		grpc.WithTransportCredentials(credentials.NewTLS(identitytls.NewClientTLSConfig(credential.IdentityKey, ""))))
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

// The test is not parallel, because its connections have a deadline.
func TestOneSourceCannotExcludeModerators(t *testing.T) {
	credential := modclient.NewCredential(startFakeNetwork(t).Store, [modclient.TokenSize]byte{})
	// An attempt that a stalled machine delays past its timeout shows nothing, so it is repeated with new connections.
	nodetest.WaitUntil(t, "a handshake succeeds while another source fills the console", func() bool {
		err := runHandshakeBesideIdleConnections(t, credential)
		if timeoutError, isNetError := errors.AsType[net.Error](err); err != nil && (!isNetError || !timeoutError.Timeout()) {
			t.Fatalf("a connection failed while another source filled the console: %v", err)
		}
		return err == nil
	})
}

func runHandshakeBesideIdleConnections(t *testing.T, credential modclient.Credential) error {
	// The count exceeds the console's limit. The timeout ends before the console closes idle connections.
	const connectionCount, timeout = 520, 9 * time.Second
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	otherSource := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	for range connectionCount {
		idle, err := otherSource.DialContext(ctx, "tcp", credential.Addresses[0])
		if errors.Is(err, syscall.EADDRNOTAVAIL) {
			t.Skip("127.0.0.2 is not a loopback address on this system")
		} else if err != nil {
			return err
		}
		defer idle.Close()
	}
	moderator := tls.Dialer{Config: identitytls.NewClientTLSConfig(credential.IdentityKey, "")}
	connection, err := moderator.DialContext(ctx, "tcp", credential.Addresses[0])
	if err == nil {
		connection.Close()
	}
	return err
}
