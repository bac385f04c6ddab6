package entry

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

var latencyBuckets = []float64{0.005, 0.01, 0.02, 0.05, 0.1, 0.25, 0.5, 0.75, 1, 1.5, 2, 3, 5, 10}

// controlMetrics are updated by the leader.
type controlMetrics struct {
	openedRounds, abortRequests                     prometheus.Counter
	roundCapacity, slotAllowance                    prometheus.Gauge
	partitionCount, unavailableWorkers, slowWorkers prometheus.Gauge
	decisionLatency                                 prometheus.Histogram
}

func newControlMetrics(registerer prometheus.Registerer) controlMetrics {
	factory := promauto.With(registerer)
	return controlMetrics{
		openedRounds:       factory.NewCounter(prometheus.CounterOpts{Name: "hush_entry_rounds_opened_total", Help: "Rounds that this replica opened."}),
		abortRequests:      factory.NewCounter(prometheus.CounterOpts{Name: "hush_entry_abort_requests_total", Help: "Requests to abort a round whose shard is silent."}),
		roundCapacity:      factory.NewGauge(prometheus.GaugeOpts{Name: "hush_entry_round_capacity", Help: "Onion limit of the last round that this replica opened."}),
		slotAllowance:      factory.NewGauge(prometheus.GaugeOpts{Name: "hush_entry_slot_allowance", Help: "Slot allowance of the last round that this replica opened. 1024 limits nobody."}),
		partitionCount:     factory.NewGauge(prometheus.GaugeOpts{Name: "hush_entry_partitions", Help: "Mix partitions of the last round that this replica opened."}),
		unavailableWorkers: factory.NewGauge(prometheus.GaugeOpts{Name: "hush_entry_unavailable_workers", Help: "Workers of all hops that were unavailable for that round."}),
		slowWorkers:        factory.NewGauge(prometheus.GaugeOpts{Name: "hush_entry_slow_workers", Help: "Workers of all hops that were ranked as slow for that round."}),
		decisionLatency: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "hush_entry_decision_seconds", Help: "Time from a round's close to its decision.", Buckets: latencyBuckets,
		}),
	}
}

type shardMetrics struct {
	connections, slotAllowance prometheus.Gauge
	receiptedOnions, lostLanes prometheus.Counter
	receiptLatency             prometheus.Histogram
	refusals                   map[hushpb.Refusal_Reason]prometheus.Counter
}

func newShardMetrics(registerer prometheus.Registerer) shardMetrics {
	factory := promauto.With(registerer)
	metrics := shardMetrics{
		connections:     factory.NewGauge(prometheus.GaugeOpts{Name: "hush_entry_connections", Help: "Authenticated member connections."}),
		slotAllowance:   factory.NewGauge(prometheus.GaugeOpts{Name: "hush_entry_published_slot_allowance", Help: "Slot allowance that this replica gives its members. 1024 limits nobody."}),
		receiptedOnions: factory.NewCounter(prometheus.CounterOpts{Name: "hush_entry_onions_total", Help: "Onions for which this replica sent a receipt."}),
		lostLanes:       factory.NewCounter(prometheus.CounterOpts{Name: "hush_entry_reply_failures_total", Help: "Lanes of committed rounds that ended without replies."}),
		receiptLatency: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "hush_entry_receipt_seconds", Help: "Time from a submission's arrival, or its round's opening if later, to its receipt.", Buckets: latencyBuckets,
		}),
		refusals: map[hushpb.Refusal_Reason]prometheus.Counter{},
	}
	metrics.slotAllowance.Set(directory.MaxSlotAllowance)
	refusals := factory.NewCounterVec(prometheus.CounterOpts{Name: "hush_entry_refusals_total", Help: "Refused submissions."}, []string{"reason"})
	for name, value := range hushpb.Refusal_Reason_value {
		metrics.refusals[hushpb.Refusal_Reason(value)] = refusals.WithLabelValues(strings.ToLower(strings.TrimPrefix(name, "REASON_")))
	}
	return metrics
}
