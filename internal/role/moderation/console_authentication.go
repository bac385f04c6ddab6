package moderation

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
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

// inviterMethods are all that an inviter can call, so a new method is refused to them until it is listed.
var inviterMethods = []string{
	hushrpc.ModerationConsoleV2_GetSummary_FullMethodName, hushrpc.ModerationConsoleV2_CreateInvite_FullMethodName,
	hushrpc.ModerationConsoleV2_RevokeInvite_FullMethodName, hushrpc.ModerationConsoleV2_ListInvites_FullMethodName,
}

type callerKey struct{}

func getCaller(ctx context.Context) caller { return ctx.Value(callerKey{}).(caller) }

// deriveValue returns a secret value that every replica computes identically for this call.
func (c caller) deriveValue(purpose string) [32]byte {
	return symmetric.ComputeMAC(c.token, []byte("hush/v1/console/"+purpose+"\x00"), c.nonce, c.requestDigest[:])
}

// authenticateCall passes handler a context for getCaller.
func (m *Moderation) authenticateCall(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	origin, err := m.identifyCaller(ctx)
	if err != nil {
		return nil, err
	}
	if state.IsInviter(origin.moderator) && !slices.Contains(inviterMethods, info.FullMethod) {
		return nil, status.Error(codes.PermissionDenied, "an inviter can only create, list and revoke their own invites")
	}
	origin.requestDigest = sha256.Sum256(append([]byte(info.FullMethod+"\x00"), hushpb.Marshal(request.(proto.Message))...))
	return handler(context.WithValue(ctx, callerKey{}, origin), request)
}

// identifyCaller needs only the call's headers. It follows a read barrier, so that a revocation takes effect at once
// on every replica.
func (m *Moderation) identifyCaller(ctx context.Context) (caller, error) {
	readHeader := func(name string) []byte {
		return []byte(strings.Join(metadata.ValueFromIncomingContext(ctx, name), ""))
	}
	origin := caller{moderator: administrator, token: readHeader(modclient.TokenHeader), nonce: readHeader(modclient.NonceHeader)}
	if len(origin.token) != modclient.TokenSize || len(origin.nonce) != modclient.NonceSize {
		return caller{}, status.Error(codes.PermissionDenied, "the call has no moderator credential")
	}
	if err := m.waitUntilCurrent(ctx); err != nil {
		return caller{}, err
	}
	if adminToken := modclient.DeriveAdminToken(m.env.IdentityKey); !hmac.Equal(origin.token, adminToken[:]) {
		if err := m.waitForRevocations(ctx); err != nil {
			return caller{}, err
		}
		if err := m.readState(func(view *state.View) { origin.moderator = view.FindModerator(hashToken(origin.token)) }); err != nil {
			return caller{}, err
		}
	}
	if origin.moderator == nil {
		return caller{}, status.Error(codes.PermissionDenied, "this moderator credential is unknown or revoked: ask the administrator for a new one")
	}
	return origin, nil
}

func hashToken(token []byte) []byte {
	sum := sha256.Sum256(token)
	return sum[:]
}
