package moderation

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"strings"
	"time"

	"golang.org/x/net/netutil"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"hushmarket.example/hush/internal/hushpb"
	"hushmarket.example/hush/internal/modclient"
	"hushmarket.example/hush/internal/moderation/state"
	"hushmarket.example/hush/internal/symmetric"
	"hushmarket.example/hush/internal/transport"
)

const (
	maxConsoleRequestSize = 256 << 10
	maxConsoleStreamCount = 64
	defaultPageSize       = 50
	maxPageSize           = 1000
	// maxTextSize bounds a note, a label, a query or an identifier, in bytes.
	maxTextSize = 1000

	// By default gRPC keeps any number of connections forever, and a replica stops when it has no file descriptor.
	maxConsoleConnectionCount = 512
	consoleIdleTimeout        = 10 * time.Second
)

// administrator is the caller who holds the token derived from the identity key.
var administrator = &hushpb.Moderator{Name: "admin", Senior: true}

// console implements hushpb.ModerationConsoleServer. Its methods run only after authenticate.
type console struct {
	hushpb.UnimplementedModerationConsoleServer
	*Moderation
}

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

func (m *Moderation) serveConsole(ctx context.Context) error {
	server := grpc.NewServer(
		grpc.Creds(credentials.NewTLS(transport.NewPublicTLSConfig(m.env.Certificate))),
		grpc.MaxRecvMsgSize(maxConsoleRequestSize),
		grpc.MaxHeaderListSize(maxConsoleRequestSize),
		grpc.MaxConcurrentStreams(maxConsoleStreamCount),
		grpc.ConnectionTimeout(consoleIdleTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionIdle: consoleIdleTimeout}),
		grpc.WaitForHandlers(true),
		grpc.UnaryInterceptor(m.authenticate),
	)
	hushpb.RegisterModerationConsoleServer(server, &console{Moderation: m})
	defer server.Stop()
	defer context.AfterFunc(ctx, server.Stop)()
	return server.Serve(netutil.LimitListener(m.listener, maxConsoleConnectionCount))
}

// authenticate follows a read barrier, so that a revocation takes effect at once on every replica.
func (m *Moderation) authenticate(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	readHeader := func(name string) []byte {
		return []byte(strings.Join(metadata.ValueFromIncomingContext(ctx, name), ""))
	}
	requestDigest := sha256.Sum256(append([]byte(info.FullMethod+"\x00"), hushpb.Marshal(request.(proto.Message))...))
	origin := caller{administrator, readHeader(modclient.TokenHeader), readHeader(modclient.NonceHeader), requestDigest}
	if len(origin.token) != modclient.TokenSize || len(origin.nonce) != modclient.NonceSize {
		return nil, status.Error(codes.PermissionDenied, "the call has no moderator credential")
	}
	if err := m.waitCurrent(ctx); err != nil {
		return nil, err
	}
	if adminToken := modclient.DeriveAdminToken(m.env.IdentityKey); !hmac.Equal(origin.token, adminToken[:]) {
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

// execute commits command in the caller's name, once however often the call is retried.
func (c *console) execute(ctx context.Context, command *hushpb.ModerationCommand) (*emptypb.Empty, error) {
	origin := getCaller(ctx)
	requestID := origin.deriveValue("request-id")
	command.Moderator, command.RequestId = origin.moderator, requestID[:]
	return new(emptypb.Empty), c.propose(ctx, command)
}

func (c *console) appendAudit(ctx context.Context, entry *hushpb.AuditEntry) error {
	_, err := c.execute(ctx, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_Audit{Audit: entry}})
	return err
}

// queryPage validates page, fills in its default size, and returns the result of list.
func queryPage[T any](c *console, page *hushpb.Page, list func(*state.View, *hushpb.Page) *T) (response *T, err error) {
	if err := checkLimit("page size", int(page.GetSize()), maxPageSize); err != nil {
		return nil, err
	}
	page = &hushpb.Page{Size: cmp.Or(page.GetSize(), defaultPageSize), Token: page.GetToken()}
	err = c.readState(func(view *state.View) { response = list(view, page) })
	return response, err
}

func checkLimit(name string, value, limit int) error {
	if value > limit {
		return status.Errorf(codes.InvalidArgument, "%s is %d, and the limit is %d", name, value, limit)
	}
	return nil
}

// normalizeIdentifier removes what typing or pasting adds to an ID or a fingerprint.
func normalizeIdentifier(text string) string {
	return strings.ToLower(strings.Join(strings.Fields(text), ""))
}
