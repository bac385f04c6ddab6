package moderation

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/moderation/state"
)

// caller is the authenticated origin of one console call.
type caller struct {
	moderator *hushpb.Moderator
	token     []byte
	// nonce is the same in each retry of the call. The caller chooses it, and could repeat it in another
	// call to avoid that call's audit entry. So a call is identified by nonce and requestDigest together.
	nonce         []byte
	requestDigest [32]byte
}

type callerKey struct{}

func getCaller(ctx context.Context) caller { return ctx.Value(callerKey{}).(caller) }

// deriveValue returns a secret value that every replica computes identically for this call.
func (c caller) deriveValue(purpose string) [32]byte {
	return symmetric.ComputeMAC(c.token, []byte("hush/v1/console/"+purpose+"\x00"), c.nonce, c.requestDigest[:])
}

// authenticateCall follows a read barrier, so that a revocation takes effect at once on every replica.
func (m *Moderation) authenticateCall(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	readHeader := func(name string) []byte {
		return []byte(strings.Join(metadata.ValueFromIncomingContext(ctx, name), ""))
	}
	requestDigest := sha256.Sum256(append([]byte(info.FullMethod+"\x00"), hushpb.Marshal(request.(proto.Message))...))
	origin := caller{administrator, readHeader(modclient.TokenHeader), readHeader(modclient.NonceHeader), requestDigest}
	if len(origin.token) != modclient.TokenSize || len(origin.nonce) != modclient.NonceSize {
		return nil, status.Error(codes.PermissionDenied, "the call has no moderator credential")
	}
	if err := m.waitUntilCurrent(ctx); err != nil {
		return nil, err
	}
	if adminToken := modclient.DeriveAdminToken(m.env.IdentityKey); !hmac.Equal(origin.token, adminToken[:]) {
		if err := m.waitForRevocations(ctx); err != nil {
			return nil, err
		}
		if err := m.readState(func(view *state.View) { origin.moderator = view.FindModerator(hashToken(origin.token)) }); err != nil {
			return nil, err
		}
	}
	if origin.moderator == nil {
		return nil, status.Error(codes.PermissionDenied, "this moderator credential is unknown or revoked: ask the administrator for a new one")
	}
	return handler(context.WithValue(ctx, callerKey{}, origin), request)
}

func hashToken(token []byte) []byte {
	sum := sha256.Sum256(token)
	return sum[:]
}
