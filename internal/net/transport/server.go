package transport

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"strings"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/net/connlimit"
	"hushmarket.example/hush/internal/net/identitytls"
	"hushmarket.example/hush/internal/protocol/directory"
)

// Server serves each gRPC service, and each bulk service, only to the operators that it was registered for.
type Server struct {
	// OnPanic, if not nil, receives the description of a handler's panic, which then fails only that call. Set it before Serve.
	OnPanic func(description string)

	store      *directory.Store
	server     *grpc.Server
	health     *health.Server
	bulkRoutes [bulkServiceCount]bulkRoute
	stopBulk   context.CancelFunc
	// callers maps a service name to its allowed operators. It does not change after Serve.
	callers map[string][]directory.Operator
	// unlistedLimiters has an entry for each service that unlisted nodes may call, with a limiter for each operator.
	unlistedLimiters map[string]map[directory.Operator]*rate.Limiter
	// Bulk requests, gRPC requests and client streams have separate budgets.
	bulkBudgets, callBudgets, streamBudgets memoryBudgets
	// isClientStream has the full method names whose calls carry any number of messages.
	isClientStream                    map[string]bool
	connections, calls, clientStreams *callerLimiter
}

// NewServer returns a server that presents certificate and admits the nodes listed in store.
func NewServer(store *directory.Store, certificate tls.Certificate) *Server {
	bulkContext, stopBulk := context.WithCancel(context.Background())
	s := &Server{store: store, health: health.NewServer(), stopBulk: stopBulk, callers: map[string][]directory.Operator{}}
	s.unlistedLimiters = map[string]map[directory.Operator]*rate.Limiter{}
	s.bulkBudgets, s.callBudgets = newMemoryBudgets(maxRequestMemory), newMemoryBudgets(maxRequestMemory)
	s.streamBudgets, s.isClientStream = newMemoryBudgets(maxStreamMemory), map[string]bool{}
	s.connections = newCallerLimiter("connections", maxNodeConnectionCount, maxOperatorConnectionCount)
	s.calls = newCallerLimiter("calls", maxNodeCallCount, maxOperatorCallCount)
	s.clientStreams = newCallerLimiter("client streams", maxNodeClientStreamCount, maxOperatorClientStreamCount)
	serveBulk := func(conn net.Conn, authInfo credentials.AuthInfo) { s.serveBulk(bulkContext, conn, authInfo) }
	gated := gatedCredentials{newCredentials(identitytls.NewMutualTLSConfig(store.Network, certificate, bulkProtocol)), connlimit.NewGate(unauthenticatedLimits), s}
	s.server = grpc.NewServer(
		grpc.Creds(meteredCredentials{dispatchingCredentials{gated, serveBulk}}),
		grpc.MaxHeaderListSize(maxHeaderListSize),
		grpc.MaxRecvMsgSize(maxMessageSize),
		grpc.MaxConcurrentStreams(maxStreamCount),
		grpc.StaticStreamWindowSize(streamWindowSize),
		grpc.StaticConnWindowSize(connectionWindowSize),
		grpc.ReadBufferSize(0), // recordConn has the buffer, and meterCall relies on this.
		grpc.WriteBufferSize(writeBufferSize),
		grpc.WaitForHandlers(true),
		grpc.NumStreamWorkers(streamWorkerCount),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: keepaliveInterval / 2, PermitWithoutStream: true}),
		// Unlike an interceptor, this runs before a request is received.
		grpc.InTapHandle(func(ctx context.Context, info *tap.Info) (context.Context, error) {
			return s.admitCall(ctx, info.FullMethodName)
		}),
		grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (_ any, err error) {
			defer s.recoverPanic(&err)
			return handler(ctx, request)
		}),
		grpc.StreamInterceptor(func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) (err error) {
			defer s.recoverPanic(&err)
			operator, nodeName := GetCaller(stream.Context())
			return handler(service, revocableStream{stream, s, operator, nodeName, info.IsClientStream})
		}),
	)
	grpc_health_v1.RegisterHealthServer(s.AllowCallers(directory.Operators...), paddingHealthServer{s.health})
	return s
}

// paddingHealthServer pads its answer to a padded probe, which then tests both directions of the link.
type paddingHealthServer struct{ *health.Server }

func (s paddingHealthServer) Check(ctx context.Context, request *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	response, err := s.Server.Check(ctx, request)
	if err == nil && len(request.ProtoReflect().GetUnknown()) >= probePaddingSize {
		padProbeMessage(response)
	}
	return response, err
}

// AllowCallers returns a registrar whose services only the given operators' nodes may call.
// Use it before Serve.
func (s *Server) AllowCallers(operators ...directory.Operator) grpc.ServiceRegistrar {
	return registrar{owner: s, operators: operators}
}

// AllowUnlistedCallers returns a registrar whose unary services every certified node may call, even if its topology
// does not list it. Such a node's calls are rate-limited, and its connection stays under unauthenticatedLimits.
func (s *Server) AllowUnlistedCallers() grpc.ServiceRegistrar {
	return registrar{owner: s, operators: directory.Operators, allowsUnlisted: true}
}

type registrar struct {
	owner          *Server
	operators      []directory.Operator
	allowsUnlisted bool
}

func (r registrar) RegisterService(description *grpc.ServiceDesc, implementation any) {
	r.owner.callers[description.ServiceName] = r.operators
	for _, stream := range description.Streams {
		r.owner.isClientStream["/"+description.ServiceName+"/"+stream.StreamName] = stream.ClientStreams
	}
	if r.allowsUnlisted {
		limiters := map[directory.Operator]*rate.Limiter{}
		for _, operator := range r.operators {
			limiters[operator] = rate.NewLimiter(unlistedCallsPerSecond, unlistedCallsPerSecond)
		}
		r.owner.unlistedLimiters[description.ServiceName] = limiters
	}
	r.owner.server.RegisterService(description, implementation)
}

// Serve accepts connections until ctx ends. It then closes listener and waits for the handlers.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	stop := func() {
		s.stopBulk()
		s.server.Stop()
	}
	defer stop()
	defer context.AfterFunc(ctx, stop)()
	if err := s.server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}

func parseServiceName(method string) string {
	serviceName, _, _ := strings.Cut(strings.TrimPrefix(method, "/"), "/")
	return serviceName
}

// admitCall authorizes a gRPC call, and charges its caller for it until ctx ends.
func (s *Server) admitCall(ctx context.Context, method string) (context.Context, error) {
	if err := s.authorizeCall(ctx, method); err != nil {
		return ctx, err
	}
	limiter, budgets := s.calls, s.callBudgets
	if s.isClientStream[method] {
		limiter, budgets = s.clientStreams, s.streamBudgets
	}
	operator, nodeName := GetCaller(ctx)
	release, err := limiter.acquireSlot(operator, nodeName)
	if err != nil {
		return ctx, err
	}
	return meterCall(ctx, budgets[operator], release), nil
}

func (s *Server) authorizeCall(ctx context.Context, method string) error {
	operator, nodeName := GetCaller(ctx)
	if !slices.Contains(s.callers[parseServiceName(method)], operator) {
		return status.Errorf(codes.PermissionDenied, "node %s may not call %s", nodeName, method)
	}
	if err := s.checkMembership(operator, nodeName); err != nil {
		if limiter := s.unlistedLimiters[parseServiceName(method)][operator]; limiter != nil && limiter.Allow() {
			return nil
		}
		return err
	}
	caller, _ := peer.FromContext(ctx)
	connlimit.MarkAuthenticated(caller.LocalAddr) // The node may have joined the topology since its handshake.
	return nil
}

func (s *Server) checkMembership(operator directory.Operator, nodeName string) error {
	if s.store.Topology(operator).FindNode(nodeName) == nil {
		// Retryable, because a new node's topology may still be spreading.
		return status.Errorf(codes.Unauthenticated, "node %s is not in its operator's topology", nodeName)
	}
	return nil
}

// revocableStream passes no message once its caller has left the topology. A removed node keeps
// its roles until its removal is committed, so over its open streams it would remain a Raft leader.
type revocableStream struct {
	grpc.ServerStream
	server         *Server
	operator       directory.Operator
	nodeName       string
	isClientStream bool
}

func (r revocableStream) RecvMsg(message any) error {
	if err := r.ServerStream.RecvMsg(message); err != nil {
		return err
	}
	if r.isClientStream {
		releaseMessage(r.Context(), message.(proto.Message))
	}
	return r.server.checkMembership(r.operator, r.nodeName)
}

func (r revocableStream) SendMsg(message any) error {
	if err := r.server.checkMembership(r.operator, r.nodeName); err != nil {
		return err
	}
	return r.ServerStream.SendMsg(message)
}

// GetCaller returns the authenticated caller of the handler that received ctx.
func GetCaller(ctx context.Context) (operator directory.Operator, nodeName string) {
	caller, _ := peer.FromContext(ctx)
	return parseCaller(caller.AuthInfo)
}

func parseCaller(authInfo credentials.AuthInfo) (operator directory.Operator, nodeName string) {
	nodeName = authInfo.(credentials.TLSInfo).State.PeerCertificates[0].Subject.CommonName
	operator, _ = directory.ParseNodeOperator(nodeName) // The handshake validated the name.
	return operator, nodeName
}
