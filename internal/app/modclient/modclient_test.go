package modclient

import (
	"context"
	"crypto/ed25519"
	"net"
	"reflect"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/net/identitytls"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/textcode"
)

// startReplica answers every call with the error of handle, and returns its address.
func startReplica(t *testing.T, identityKey ed25519.PrivateKey, handle func(context.Context) error) string {
	certificate, err := identitytls.IssueCertificate(identityKey, "moderation-1")
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(identitytls.NewPublicTLSConfig(certificate))),
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error { return handle(stream.Context()) }))
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func TestFailoverKeepsTheNonceAndPinsTheIdentity(t *testing.T) {
	publicKey, identityKey, _ := ed25519.GenerateKey(nil)
	_, otherKey, _ := ed25519.GenerateKey(nil)
	nonces := make(chan []string, 16)
	client, err := New(Credential{IdentityKey: publicKey, Addresses: []string{
		startReplica(t, otherKey, func(context.Context) error { return status.Error(codes.NotFound, "wrong identity") }),
		startReplica(t, identityKey, func(ctx context.Context) error {
			nonces <- metadata.ValueFromIncomingContext(ctx, NonceHeader)
			<-ctx.Done()
			return ctx.Err()
		}),
		startReplica(t, identityKey, func(ctx context.Context) error {
			nonces <- metadata.ValueFromIncomingContext(ctx, NonceHeader)
			return status.Error(codes.NotFound, "no such case")
		}),
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	if _, err := client.GetCase(t.Context(), nil); status.Code(err) != codes.NotFound || err.Error() != "no such case" {
		t.Fatalf("error is %v, expected the third replica's refusal", err)
	}
	if first, second := <-nonces, <-nonces; len(first) != 1 || !reflect.DeepEqual(first, second) {
		t.Errorf("the attempts had the nonces %x and %x", first, second)
	}
}

func FuzzParseCredential(f *testing.F) {
	f.Add(append(make([]byte, credentialHeaderSize), "a:1 b:2"...))
	f.Fuzz(func(t *testing.T, payload []byte) {
		credential, err := ParseCredential(textcode.Encode(textcode.ModeratorCredential, credentialVersion, payload))
		if err != nil {
			return
		}
		if reparsed, err := ParseCredential(credential.Encode()); err != nil || !reflect.DeepEqual(reparsed, credential) {
			t.Fatalf("ParseCredential = %v, %v; expected %v", reparsed, err, credential)
		}
	})
}

func TestInvalidUTF8IsRefusedWithoutRetry(t *testing.T) {
	publicKey, identityKey, _ := ed25519.GenerateKey(nil)
	address := startReplica(t, identityKey, func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() })
	client, err := New(Credential{IdentityKey: publicKey, Addresses: []string{address}})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	if _, err := client.CreateInvite(t.Context(), &hushpb.CreateInviteRequest{Label: "caf\xe9"}); status.Code(err) != codes.InvalidArgument {
		t.Errorf("error = %v, expected InvalidArgument", err)
	}
}

func TestModerationOfAnotherReleaseIsNamed(t *testing.T) {
	publicKey, identityKey, _ := ed25519.GenerateKey(nil)
	address := startReplica(t, identityKey, func(context.Context) error { return status.Error(codes.Unimplemented, "unknown service") })
	client, err := New(Credential{IdentityKey: publicKey, Addresses: []string{address}})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	_, err = client.AddModerator(t.Context(), &hushpb.Moderator{Name: "steward", InviteQuota: 5})
	if status.Code(err) != codes.FailedPrecondition || !strings.Contains(err.Error(), "another release") {
		t.Errorf("error = %v, expected FailedPrecondition with the cause", err)
	}
}
