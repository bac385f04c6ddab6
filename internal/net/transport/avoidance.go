package transport

import (
	"context"
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"
)

// A slow node asks to be avoided through its gRPC health status. Every link watches that status, so all
// callers move a task to the same other node at the same time, and an unchanged status costs nothing.

// SetAvoided sets whether callers ask this node only after the other responsive ones. It serves them either way.
func (s *Server) SetAvoided(isAvoided bool) {
	if isAvoided {
		s.health.SetServingStatus("", grpc_health_v1.HealthCheckResponse_NOT_SERVING)
	} else {
		s.health.SetServingStatus("", grpc_health_v1.HealthCheckResponse_SERVING)
	}
}

// startStatusStream passes the status to l.detector until the connection fails. It does nothing if a stream is open.
func (l *link) startStatusStream() {
	if l.hasStatusStream.Swap(true) {
		return
	}
	go func() {
		defer l.hasStatusStream.Store(false)
		stream, err := grpc_health_v1.NewHealthClient(l.connection).Watch(context.Background(), new(grpc_health_v1.HealthCheckRequest))
		for err == nil {
			var response *grpc_health_v1.HealthCheckResponse
			response, err = stream.Recv()
			l.detector.SetAvoided(time.Now(), response.GetStatus() == grpc_health_v1.HealthCheckResponse_NOT_SERVING)
		}
	}()
}
