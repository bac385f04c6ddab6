package chunkstore

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/protocol/hushrpc"
)

// replicaServiceName is the name under which a chunk store's replica.Host serves hush.v1.Replica, beside its node's own Host.
const replicaServiceName = "hush.v1.ChunkReplica"

// replicaService passes the calls of replicaServiceName to the newest Host that has registered with it.
type replicaService struct{ implementation atomic.Value }

func newReplicaService(registrar grpc.ServiceRegistrar) *replicaService {
	s, description := new(replicaService), hushrpc.Replica_ServiceDesc
	s.RegisterService(nil, hushrpc.UnimplementedReplicaServer{})
	description.ServiceName = replicaServiceName
	description.Methods, description.Streams = slices.Clone(description.Methods), slices.Clone(description.Streams)
	for index, method := range description.Methods {
		description.Methods[index].Handler = func(
			_ any, ctx context.Context, decode func(any) error, next grpc.UnaryServerInterceptor,
		) (any, error) {
			return method.Handler(s.getImplementation(), ctx, decode, next)
		}
	}
	for index, stream := range description.Streams {
		description.Streams[index].Handler = func(_ any, call grpc.ServerStream) error { return stream.Handler(s.getImplementation(), call) }
	}
	registrar.RegisterService(&description, nil)
	return s
}

// RegisterService implements grpc.ServiceRegistrar.
func (s *replicaService) RegisterService(_ *grpc.ServiceDesc, implementation any) {
	s.implementation.Store(&implementation)
}

func (s *replicaService) getImplementation() any { return *s.implementation.Load().(*any) }

// renameCalls returns a replica.HostConfig.Dial whose connections call replicaServiceName.
func renameCalls(dial func(string) (grpc.ClientConnInterface, error)) func(string) (grpc.ClientConnInterface, error) {
	return func(nodeName string) (grpc.ClientConnInterface, error) {
		connection, err := dial(nodeName)
		return renamingConnection{connection}, err
	}
}

type renamingConnection struct{ inner grpc.ClientConnInterface }

func renameMethod(method string) string {
	return strings.Replace(method, hushrpc.Replica_ServiceDesc.ServiceName, replicaServiceName, 1)
}

func (c renamingConnection) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	return c.inner.Invoke(ctx, renameMethod(method), request, response, options...)
}

func (c renamingConnection) NewStream(
	ctx context.Context, stream *grpc.StreamDesc, method string, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	return c.inner.NewStream(ctx, stream, renameMethod(method), options...)
}
