package node

import (
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"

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
	// Failure says why the roles are not running.
	Failure string `json:"failure,omitempty"`
}

// GetStatus returns the node's current status.
func (n *Node) GetStatus() Status {
	current := n.current.Load()
	if current == nil {
		if failure := n.lastFailure.Load(); failure != nil {
			return Status{Failure: (*failure).Error()}
		}
		return Status{}
	}
	env := current.env
	status := Status{Round: env.CurrentRound(), Groups: env.Replicas.Statuses(), Tasks: env.Dataflow.ListRunningTasks()}
	status.Ready = env.Clock.IsAgreed() && env.Store.FindNewestDirectory(status.Round) != nil &&
		!slices.ContainsFunc(status.Groups, func(group replica.Status) bool { return !group.Ready })
	return status
}

// Gather implements prometheus.Gatherer for the metrics of the running roles.
func (n *Node) Gather() ([]*dto.MetricFamily, error) {
	if current := n.current.Load(); current != nil {
		return current.metrics.Gather()
	}
	return nil, nil
}

// NewAdminHandler returns a handler that serves /healthz, and /metrics with those of extra.
func (n *Node) NewAdminHandler(extra ...prometheus.Gatherer) *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	mux.Handle("GET /metrics", promhttp.HandlerFor(append(prometheus.Gatherers{prometheus.DefaultGatherer, n}, extra...), promhttp.HandlerOpts{}))
	return mux
}
