package chunkstore

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"hushmarket.example/hush/internal/role/mailbox/chunkstate"
)

type metrics struct {
	storeSize, headroom prometheus.Gauge
	storeDuration       prometheus.Histogram
	uploads, lookups    *prometheus.CounterVec
}

func newMetrics(s *Store) metrics {
	factory := promauto.With(s.Env.Metrics)
	registerGauge := func(name, help string, read func() uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(read()) })
	}
	registerGauge("hush_chunk_store_ready", "1 if this replica of the chunk store is ready, and otherwise 0.", func() uint64 {
		if _, err := s.getReadyInstance(); err != nil {
			return 0
		}
		return 1
	})
	registerGauge("hush_chunk_store_chunks", "Chunks that this replica holds.", func() uint64 { return s.getHead().GetChunkCount() })
	registerGauge("hush_chunk_store_full_replicas", "Replicas below their disk reserve. With any, the shard refuses chunks.",
		func() uint64 { return uint64(len(s.listFullNodes())) })
	registerGauge("hush_chunk_store_losses", "Announced ranges of rounds whose chunks may be lost.",
		func() uint64 { return uint64(len(s.getHead().GetLosses())) })
	m := metrics{
		storeSize: factory.NewGauge(prometheus.GaugeOpts{Name: "hush_chunk_store_size_bytes", Help: "Size of this replica's database."}),
		headroom: factory.NewGauge(prometheus.GaugeOpts{
			Name: "hush_chunk_store_headroom_bytes", Help: "Free disk space of this replica, less its reserve.",
		}),
		storeDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "hush_chunk_store_commit_seconds", Help: "Time that a quorum takes to sync the chunks of an upload round.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
		}),
		uploads: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "hush_chunk_store_uploads_total", Help: "Uploaded chunks that this replica has answered.",
		}, []string{"outcome"}),
		lookups: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "hush_chunk_store_lookups_total", Help: "Distinct chunks of each read round that this replica has looked up.",
		}, []string{"outcome"}),
	}
	// An alert on a counter's increase needs its initial zero.
	m.uploads.WithLabelValues("refused")
	m.lookups.WithLabelValues("unavailable")
	return m
}

func (m metrics) recordRound(chunks []*chunkstate.Chunk, storedRounds []uint64, duration time.Duration) {
	m.storeDuration.Observe(duration.Seconds())
	for index, round := range storedRounds {
		switch {
		case chunkstate.IsPadding(chunks[index]):
			m.uploads.WithLabelValues("padding").Inc()
		case round == 0:
			m.uploads.WithLabelValues("refused").Inc()
		default:
			m.uploads.WithLabelValues("stored").Inc()
		}
	}
}

func (m metrics) recordLookup(foundCount, missingCount int, isComplete bool) {
	outcome := "unavailable"
	if isComplete {
		outcome = "absent"
	}
	m.lookups.WithLabelValues("found").Add(float64(foundCount))
	m.lookups.WithLabelValues(outcome).Add(float64(missingCount))
}
