package front

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	sessions, queryRate                        prometheus.Gauge
	refusals                                   *prometheus.CounterVec
	frames, answers, emptyAnswers, lostFetches prometheus.Counter
	extraQueries, spilledRequests              prometheus.Counter
	offerLatency, offerDuration                prometheus.Histogram
	shareDelay, answerDelay                    prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	newHistogram := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(0.002, 1.5, 20)})
	}
	return &metrics{
		sessions:  factory.NewGauge(prometheus.GaugeOpts{Name: "hush_live_sessions", Help: "Open live sessions."}),
		queryRate: factory.NewGauge(prometheus.GaugeOpts{Name: "hush_live_query_rate", Help: "Share of the sessions that the last offer could ask for a query. Below 1, this front sheds load."}),
		refusals: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "hush_live_refusals_total", Help: "Live connections that this front has refused or ended.",
		}, []string{"reason"}),
		frames:          newCounter("hush_live_frames_total", "Frames written to live connections."),
		answers:         newCounter("hush_live_answers_total", "Queries answered with rows."),
		emptyAnswers:    newCounter("hush_live_empty_answers_total", "Queries answered without rows, because they or their shares were late."),
		extraQueries:    newCounter("hush_live_extra_queries_total", "Queries that made up for a round without one."),
		spilledRequests: newCounter("hush_live_spilled_requests_total", "Share requests that went to other workers, because this front's own were slow."),
		lostFetches:     newCounter("hush_live_failed_fetches_total", "Segment fetches that failed, including those of aborted rounds."),
		offerLatency:    newHistogram("hush_live_close_to_offer_seconds", "Time from a round's close to its last offer."),
		offerDuration:   newHistogram("hush_live_offer_seconds", "Time from a round's segments to its last offer."),
		shareDelay:      newHistogram("hush_live_shares_seconds", "Time from a round's segments to the end of each share request."),
		answerDelay:     newHistogram("hush_live_answer_seconds", "Time from a query's arrival to its answer's write."),
	}
}
