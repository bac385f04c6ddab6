package lane

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

type metrics struct {
	sealedOnions, excludedOnions, failedRounds prometheus.Counter
	passDuration                               prometheus.Histogram
	outcomes                                   map[outcome]prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, class onion.Class) metrics {
	factory := promauto.With(registerer)
	describeCounter := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: dataflow.FormatMetricName(class, name), Help: help}
	}
	m := metrics{
		sealedOnions:   factory.NewCounter(describeCounter("lane_onions_total", "Onions that this replica's lane has sealed.")),
		excludedOnions: factory.NewCounter(describeCounter("lane_capped_onions_total", "Onions that exceeded the lane's quota.")),
		failedRounds:   factory.NewCounter(describeCounter("lane_failed_rounds_total", "Sealed rounds that ended without replies.")),
		passDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: dataflow.FormatMetricName(class, "lane_pass_seconds"), Help: "Time from a round's close to its replies.",
			Buckets: prometheus.ExponentialBuckets(0.025, 1.5, 16),
		}),
		outcomes: map[outcome]prometheus.Counter{},
	}
	outcomes := factory.NewCounterVec(describeCounter("lane_submissions_total", "Finished submissions."), []string{"outcome"})
	for name, value := range hushpb.LaneReplies_Outcome_value {
		m.outcomes[outcome(value)] = outcomes.WithLabelValues(strings.ToLower(strings.TrimPrefix(name, "OUTCOME_")))
	}
	return m
}
