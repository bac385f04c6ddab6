package replica

import "github.com/prometheus/client_golang/prometheus"

var statusGauges = map[*prometheus.Desc]func(Status) float64{
	newGaugeDesc("ready", "1 if the replica is ready."):            func(s Status) float64 { return boolToFloat(s.Ready && !s.IsStalled) },
	newGaugeDesc("scrubbed", "1 if caught up and verified."):       func(s Status) float64 { return boolToFloat(s.Scrubbed) },
	newGaugeDesc("leader", "1 if the replica is the leader."):      func(s Status) float64 { return boolToFloat(s.IsLeader) },
	newGaugeDesc("term", "Current Raft term."):                     func(s Status) float64 { return float64(s.Term) },
	newGaugeDesc("commit_index", "Highest known committed index."): func(s Status) float64 { return float64(s.CommitIndex) },
	newGaugeDesc("applied_index", "Highest applied index."):        func(s Status) float64 { return float64(s.AppliedIndex) },
	newGaugeDesc("voters", "Number of voters."):                    func(s Status) float64 { return float64(len(s.Voters)) },
}

func newGaugeDesc(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("hush_replica_"+name, help, []string{"raft_group"}, nil)
}

func boolToFloat(value bool) float64 {
	if value {
		return 1
	}
	return 0
}

// metrics is the prometheus.Collector of a Host.
type metrics struct {
	getStatuses func() []Status
	durations   *prometheus.HistogramVec
}

func newMetrics(getStatuses func() []Status) *metrics {
	return &metrics{getStatuses, prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "hush_replica_duration_seconds",
		Help:    "Duration of proposals, log writes, scrubs and snapshot transfers.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 2, 16),
	}, []string{"raft_group", "operation"})}
}

func (m *metrics) startTimer(group, operation string) *prometheus.Timer {
	return prometheus.NewTimer(m.durations.WithLabelValues(group, operation))
}

func (m *metrics) Describe(descs chan<- *prometheus.Desc) {
	m.durations.Describe(descs)
	for desc := range statusGauges {
		descs <- desc
	}
}

func (m *metrics) Collect(samples chan<- prometheus.Metric) {
	m.durations.Collect(samples)
	for _, status := range m.getStatuses() {
		for desc, getValue := range statusGauges {
			samples <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, getValue(status), status.Name)
		}
	}
}
