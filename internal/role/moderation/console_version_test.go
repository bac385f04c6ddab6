package moderation_test

import (
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/types/known/emptypb"

	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/net/identitytls"
	"hushmarket.example/hush/internal/testutil"
)

func TestConsoleOfAnEarlierReleaseIsToldToUpgrade(t *testing.T) {
	t.Parallel()
	credential := modclient.NewCredential(startFakeNetwork(t).Store, [modclient.TokenSize]byte{})
	connection := testutil.RequireValue(grpc.NewClient(credential.Addresses[0], grpc.WithNoProxy(),
		grpc.WithTransportCredentials(credentials.NewTLS(identitytls.NewClientTLSConfig(credential.IdentityKey, "")))))
	defer connection.Close()
	err := connection.Invoke(t.Context(), "/hush.v1.ModerationConsole/GetSummary", new(emptypb.Empty), new(emptypb.Empty), grpc.WaitForReady(true))
	if err == nil || !strings.Contains(err.Error(), "upgrade required") {
		t.Errorf("error = %v, expected \"upgrade required\"", err)
	}
}
