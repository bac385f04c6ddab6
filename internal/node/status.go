package node

import (
	"encoding/json"
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/replica"
)

// Status is a node's own view of its health.
type Status struct {
	// Ready means that the node has the agreed time and the current directory, and that all of
	// its replicas have recovered.
	Ready  bool                `json:"ready"`
	Round  uint64              `json:"round"`
	Groups []replica.Status    `json:"groups"`
	Tasks  []dataflow.Progress `json:"tasks"`
}

// GetStatus returns the node's current status.
func (n *Node) GetStatus() Status {
	current := n.current.Load()
	if current == nil {
		return Status{}
	}
	env := current.env
	status := Status{Round: env.CurrentRound(), Groups: env.Replicas.Statuses(), Tasks: env.Dataflow.ListRunningTasks()}
	status.Ready = env.Clock.IsAgreed() && env.Store.FindNewestDirectory(status.Round) != nil &&
		!slices.ContainsFunc(status.Groups, func(group replica.Status) bool { return !group.Ready })
	return status
}

// NewAdminHandler serves /status (JSON), /healthz (the process runs), /readyz and /metrics.
func (n *Node) NewAdminHandler() *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		if !n.GetStatus().Ready {
			http.Error(writer, "recovering", http.StatusServiceUnavailable)
		}
	})
	mux.HandleFunc("GET /status", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(n.GetStatus()) // It fails only if the client has gone.
	})
	mux.HandleFunc("GET /metrics", func(writer http.ResponseWriter, request *http.Request) {
		gatherers := prometheus.Gatherers{prometheus.DefaultGatherer}
		if current := n.current.Load(); current != nil {
			gatherers = append(gatherers, current.metrics)
		}
		promhttp.HandlerFor(gatherers, promhttp.HandlerOpts{}).ServeHTTP(writer, request)
	})
	return mux
}
