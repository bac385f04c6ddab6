package moderation

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/net/connlimit"
	"hushmarket.example/hush/internal/net/identitytls"
	"hushmarket.example/hush/internal/protocol/hushrpc"
)

const (
	maxConsoleRequestSize = 256 << 10
	maxConsoleHeaderSize  = 2 << 10
	// A client queues the calls beyond maxConsoleStreamCount.
	maxConsoleStreamCount = 16
	consoleIdleTimeout    = 10 * time.Second
	// maxConsoleConnectionCount includes authenticated connections. A replica stops when it has no file descriptor.
	maxConsoleConnectionCount = 1024
)

// unauthenticatedLimits apply to a console connection until one of its calls has a valid credential.
var unauthenticatedLimits = connlimit.Limits{MaxCount: 256, MaxReadSize: connlimit.MaxHandshakeSize, Timeout: consoleIdleTimeout}

func (m *Moderation) serveConsole(ctx context.Context) error {
	server := grpc.NewServer(
		grpc.Creds(credentials.NewTLS(identitytls.NewPublicTLSConfig(m.env.Certificate))),
		grpc.MaxRecvMsgSize(maxConsoleRequestSize),
		grpc.MaxHeaderListSize(maxConsoleHeaderSize),
		grpc.MaxConcurrentStreams(maxConsoleStreamCount),
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionIdle: consoleIdleTimeout}),
		grpc.WaitForHandlers(true),
		grpc.UnknownServiceHandler(refuseUnknownMethod),
	)
	service := hushrpc.ModerationConsoleV2_ServiceDesc
	service.Methods, service.Streams = nil, nil
	for _, method := range hushrpc.ModerationConsoleV2_ServiceDesc.Methods {
		service.Streams = append(service.Streams, grpc.StreamDesc{StreamName: method.MethodName, Handler: m.newConsoleHandler(method.Handler)})
	}
	server.RegisterService(&service, &console{Moderation: m})
	defer server.Stop()
	defer context.AfterFunc(ctx, server.Stop)()
	listener := connlimit.LimitListener(m.listener, connlimit.Limits{MaxCount: maxConsoleConnectionCount})
	return server.Serve(connlimit.LimitListener(listener, unauthenticatedLimits))
}

// refuseUnknownMethod tells a client of the first three releases to upgrade. Those print the text of this code unchanged.
func refuseUnknownMethod(any, grpc.ServerStream) error {
	return status.Error(codes.Unimplemented, "upgrade required: install the release of Hush that moderation runs")
}

// newConsoleHandler serves a unary method as a stream, which is the same on the wire. That lets it check the credential
// before it receives the request. authenticateCall checks it again, because the caller can delay the request.
func (m *Moderation) newConsoleHandler(handleMethod grpc.MethodHandler) grpc.StreamHandler {
	return func(service any, stream grpc.ServerStream) error {
		ctx := stream.Context()
		if _, err := m.identifyCaller(ctx); err != nil {
			return err
		}
		connection, _ := peer.FromContext(ctx)
		connlimit.MarkAuthenticated(connection.LocalAddr)
		if err := stream.SetHeader(metadata.MD{modclient.AddressesHeader: modclient.ListAddresses(m.env.Store)}); err != nil {
			return err
		}
		response, err := handleMethod(service, ctx, stream.RecvMsg, m.authenticateCall)
		if err != nil {
			return err
		}
		return stream.SendMsg(response)
	}
}
