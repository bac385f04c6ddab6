// Package modclient is the client of the moderator console, whose methods proto/hush/v1/console.proto
// documents.
//
// A call moves between replicas until one answers, and takes effect at most once however often it
// is retried. A refusal's text is written for the moderator, and status.Code gives its kind:
// InvalidArgument, NotFound, FailedPrecondition or PermissionDenied. After Unavailable, the call
// may or may not have taken effect. Aborted means that a sanction is recorded, but that no other operator has confirmed it.
package modclient

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/net/identitytls"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/hushrpc"
)

const (
	// defaultCallTimeout applies to a context without a deadline.
	defaultCallTimeout = 30 * time.Second
	// initialAttemptTimeout doubles after each attempt that times out.
	initialAttemptTimeout = 2 * time.Second
	retryDelay            = 50 * time.Millisecond
	maxReconnectDelay     = 500 * time.Millisecond
	// maxResponseSize holds the largest page of the largest cases.
	maxResponseSize = 16 << 20
)

// Client is safe for concurrent use.
type Client struct {
	hushrpc.ModerationConsoleV2Client
	replicas *replicaSet
}

// New returns a client. It does not wait for the network.
func New(credential Credential, options ...grpc.DialOption) (*Client, error) {
	return NewWithCache(credential, "", options...)
}

// NewWithCache is New for a client that keeps moderation's addresses in cacheDirectory once they differ from those of credential.
func NewWithCache(credential Credential, cacheDirectory string, options ...grpc.DialOption) (*Client, error) {
	if len(credential.Addresses) == 0 {
		return nil, errors.New("the moderator credential lists no address")
	}
	addresses, err := newAddressBook(credential, cacheDirectory, func(address string) (*grpc.ClientConn, error) {
		return grpc.NewClient("passthrough:///"+address, append([]grpc.DialOption{
			grpc.WithTransportCredentials(credentials.NewTLS(identitytls.NewClientTLSConfig(credential.IdentityKey, ""))),
			grpc.WithNoProxy(),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxResponseSize)),
			grpc.WithConnectParams(grpc.ConnectParams{
				Backoff:           backoff.Config{BaseDelay: retryDelay, Multiplier: 2, MaxDelay: maxReconnectDelay},
				MinConnectTimeout: defaultCallTimeout,
			}),
		}, options...)...)
	})
	if err != nil {
		return nil, err
	}
	replicas := &replicaSet{token: credential.Token, addresses: addresses}
	return &Client{hushrpc.NewModerationConsoleV2Client(replicas), replicas}, nil
}

// Close closes the connections.
func (c *Client) Close() error { return c.replicas.addresses.closeConnections() }

// NewError returns a gRPC status whose text is only message.
func NewError(code codes.Code, message string) error { return statusError{status.New(code, message)} }

// FailFast is a call option. The call returns Unavailable as soon as connecting has failed at every
// replica, instead of waiting for one to start.
type FailFast struct{ grpc.EmptyCallOption }

// replicaSet is a grpc.ClientConnInterface with failover.
type replicaSet struct {
	token     [TokenSize]byte
	addresses *addressBook
	// preferred is the connection that last answered.
	preferred atomic.Pointer[grpc.ClientConn]
}

func (r *replicaSet) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	// gRPC reports a request that cannot be encoded as Internal, like a transport failure.
	if _, err := proto.Marshal(request.(proto.Message)); err != nil {
		return NewError(codes.InvalidArgument, "an argument is not valid UTF-8")
	}
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, defaultCallTimeout)
		defer cancel()
	}
	var nonce [NonceSize]byte
	rand.Read(nonce[:])
	ctx = metadata.AppendToOutgoingContext(ctx, TokenHeader, string(r.token[:]), NonceHeader, string(nonce[:]))
	isFailFast := slices.ContainsFunc(options, func(option grpc.CallOption) bool { return option == FailFast{} })
	var isSent bool
	connections := r.addresses.listConnections()
	if len(connections) == 0 {
		return newUnavailableError(false) // The client is closed.
	}
	for index, timeout := max(slices.Index(connections, r.preferred.Load()), 0), initialAttemptTimeout; ; index = (index + 1) % len(connections) {
		attemptContext, cancel := context.WithTimeout(ctx, timeout)
		var replica peer.Peer
		var header metadata.MD
		err := connections[index].Invoke(attemptContext, method, request, response, append(slices.Clip(options), grpc.Peer(&replica), grpc.Header(&header))...)
		cancel()
		r.addresses.learnAddresses(header.Get(AddressesHeader))
		isSent = isSent || replica.Addr != nil
		switch outcome := status.Convert(err); {
		case err == nil:
			r.preferred.Store(connections[index])
			return nil
		case transport.IsFinal(err) || outcome.Code() == codes.NotFound:
			r.preferred.Store(connections[index])
			return statusError{outcome}
		case outcome.Code() == codes.Unimplemented:
			return NewError(codes.FailedPrecondition, "moderation runs another release of Hush than this program, so nothing was changed")
		case outcome.Code() == codes.ResourceExhausted:
			return NewError(codes.InvalidArgument, outcome.Message())
		case isFailFast && areUnreachable(connections) || notify.Sleep(ctx, retryDelay) != nil:
			return newUnavailableError(isSent)
		case outcome.Code() == codes.DeadlineExceeded:
			timeout *= 2
		}
	}
}

func areUnreachable(connections []*grpc.ClientConn) bool {
	return !slices.ContainsFunc(connections, func(connection *grpc.ClientConn) bool { return connection.GetState() != connectivity.TransientFailure })
}

func newUnavailableError(isSent bool) error {
	if isSent {
		return NewError(codes.Unavailable, "moderation did not answer in time, so check whether an action took effect before you repeat it. "+
			"If this continues, ask its operator whether a majority of its replicas, and the entry, are running")
	}
	return NewError(codes.Unavailable, "moderation cannot be reached, so nothing was changed. Check your connection, or tell its operator")
}

func (r *replicaSet) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, errors.ErrUnsupported // The console has no streaming method.
}

// statusError is a gRPC status whose text is only its message.
type statusError struct{ status *status.Status }

func (e statusError) Error() string              { return e.status.Message() }
func (e statusError) GRPCStatus() *status.Status { return e.status }
