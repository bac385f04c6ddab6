package summary

import (
	"math"
	"slices"
	"strconv"
	"time"
)

// Latency is a duration that may be Infinite. In JSON it is a number of milliseconds, or "inf".
type Latency time.Duration

// Infinite is the latency of a request that was never answered.
const Infinite = Latency(math.MaxInt64)

// String returns the latency in milliseconds.
func (l Latency) String() string {
	if l == Infinite {
		return "inf"
	}
	return strconv.FormatFloat(float64(l)/float64(time.Millisecond), 'f', 1, 64)
}

// MarshalJSON implements json.Marshaler.
func (l Latency) MarshalJSON() ([]byte, error) {
	if l == Infinite {
		return []byte(`"inf"`), nil
	}
	return []byte(l.String()), nil
}

// Percentiles are exact, by the nearest-rank method.
type Percentiles struct {
	Count int     `json:"count"`
	P50   Latency `json:"p50_ms"`
	P95   Latency `json:"p95_ms"`
	P99   Latency `json:"p99_ms"`
	Max   Latency `json:"max_ms"`
}

// sample is the latency of a request that was scheduled at start, on the run's common time axis.
type sample struct {
	start   time.Duration
	latency Latency
}

// computeEnd returns never for an unanswered request.
func (s sample) computeEnd() time.Duration {
	if s.latency == Infinite {
		return never
	}
	return s.start + time.Duration(s.latency)
}

// newSample takes never as the end of an unanswered request.
func newSample(start, end time.Duration) sample {
	if end == never {
		return sample{start, Infinite}
	}
	return sample{start, Latency(end - start)}
}

// computePercentiles describes the samples that start in [from, to).
func computePercentiles(samples []sample, from, to time.Duration) Percentiles {
	var latencies []Latency
	for _, sample := range samples {
		if from <= sample.start && sample.start < to {
			latencies = append(latencies, sample.latency)
		}
	}
	if len(latencies) == 0 {
		return Percentiles{}
	}
	slices.Sort(latencies)
	selectRank := func(percent int) Latency { return latencies[(len(latencies)*percent+99)/100-1] }
	return Percentiles{Count: len(latencies), P50: selectRank(50), P95: selectRank(95), P99: selectRank(99), Max: selectRank(100)}
}
