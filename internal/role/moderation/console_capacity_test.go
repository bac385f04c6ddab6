package moderation_test

import (
	"net"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/net/identitytls"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/testutil"
)

func TestConnectionsWithoutCredentialDoNotFillTheConsole(t *testing.T) {
	t.Parallel()
	n := startFakeNetworkWithOptions(t, nodetest.Options{IsUnreplicated: true})
	testutil.RequireValue(n.admin.GetSummary(n.ctx, new(emptypb.Empty)))
	credential := modclient.NewCredential(n.Store, [modclient.TokenSize]byte{})
	for range 600 {
		defer testutil.RequireValue(net.Dial("tcp", credential.Addresses[0])).Close()
	}
	connection := testutil.RequireValue(grpc.NewClient(credential.Addresses[0], grpc.WithNoProxy(),
		grpc.WithTransportCredentials(credentials.NewTLS(identitytls.NewClientTLSConfig(credential.IdentityKey, "")))))
	defer connection.Close()
	// Without WaitForReady, a refused connection fails the call with Unavailable.
	err := connection.Invoke(n.ctx, "/hush.v1.ModerationConsole/GetSummary", new(emptypb.Empty), new(emptypb.Empty))
	if status.Code(err) != codes.Unimplemented {
		t.Errorf("a new connection's call returned %v, expected the console's own answer", err)
	}
	testutil.RequireValue(n.admin.GetSummary(n.ctx, new(emptypb.Empty)))
}
