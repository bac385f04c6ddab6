// Package phases shows where the time of a round goes. It collects every node's steps from the admin endpoints,
// and summarizes each phase over its machines and rounds. docs/benchmarking.md explains the tables.
package phases

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/base/steptrace"
	"hushmarket.example/hush/internal/node/daemon"
)

const pollInterval = 2 * time.Second

// Node is what one node did during a collection.
type Node struct {
	Name string
	// ClockOffset is the node's wall clock less the collector's, at the poll with the shortest round trip.
	ClockOffset time.Duration
	Steps       []steptrace.Record
	// Usage is nil if the node was down at the start or the end, or has restarted.
	Usage *Usage
}

// Usage holds a node's cumulative counters, or their increase.
type Usage struct {
	Seconds, CPUSeconds, RunQueueSeconds float64
	// LogWriteSeconds is the time of the Raft logs' writes and fsyncs.
	LogWriteSeconds, LogWriteCount float64
	// SentBytes counts all processes of the node's network namespace.
	SentBytes float64
}

// Collect polls each of adminAddresses for duration. It fails only if no node answers.
func Collect(ctx context.Context, adminAddresses []string, duration time.Duration) (nodes []Node, _ error) {
	pollers, end := make([]poller, len(adminAddresses)), time.Now().Add(duration)
	var workers sync.WaitGroup
	for index, address := range adminAddresses {
		pollers[index] = poller{address: address, minRoundTrip: math.MaxInt64}
		workers.Go(func() { pollers[index].pollUntil(ctx, end) })
	}
	workers.Wait()
	var failures []error
	for _, polled := range pollers {
		if failures = append(failures, polled.lastError); polled.node.Name != "" {
			nodes = append(nodes, polled.node)
		}
	}
	if len(nodes) == 0 {
		return nil, fmt.Errorf("no node serves /debug/steps, which needs pprof = true: %w", errors.Join(failures...))
	}
	return nodes, ctx.Err()
}

type poller struct {
	address      string
	node         Node
	lastSequence uint64
	minRoundTrip time.Duration
	runQueueWait time.Duration
	lastError    error
}

func (p *poller) pollUntil(ctx context.Context, end time.Time) {
	p.pollSteps(ctx)
	p.node.Steps = nil // These ended before the collection.
	first := p.readUsage(ctx)
	for time.Until(end) > 0 && notify.Sleep(ctx, min(pollInterval, time.Until(end))) == nil {
		p.pollSteps(ctx)
	}
	if last := p.readUsage(ctx); first != nil && last != nil && last.CPUSeconds >= first.CPUSeconds {
		p.node.Usage = &Usage{
			last.Seconds - first.Seconds, last.CPUSeconds - first.CPUSeconds, max(last.RunQueueSeconds-first.RunQueueSeconds, 0),
			last.LogWriteSeconds - first.LogWriteSeconds, last.LogWriteCount - first.LogWriteCount, last.SentBytes - first.SentBytes,
		}
	}
}

func (p *poller) pollSteps(ctx context.Context) {
	start := time.Now()
	report, err := daemon.FetchSteps(ctx, p.address, p.lastSequence)
	if p.lastError = err; err != nil {
		return
	}
	// Each poll has a new connection, so its request arrives after three of its four one-way trips.
	if roundTrip := time.Since(start); roundTrip < p.minRoundTrip {
		p.minRoundTrip, p.node.ClockOffset = roundTrip, report.Time.Sub(start.Add(roundTrip*3/4))
	}
	p.node.Name, p.node.Steps, p.runQueueWait = report.Name, append(p.node.Steps, report.Steps...), report.RunQueueWait
	if len(report.Steps) > 0 {
		p.lastSequence = report.Steps[len(report.Steps)-1].Sequence
	}
}

// readUsage follows pollSteps. It returns nil if the node is down.
func (p *poller) readUsage(ctx context.Context) *Usage {
	text, err := daemon.FetchMetrics(ctx, p.address)
	if err != nil || p.lastError != nil {
		return nil
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(text))
	if err != nil {
		return nil
	}
	usage := &Usage{
		Seconds: float64(time.Now().UnixMilli()) / 1e3, RunQueueSeconds: p.runQueueWait.Seconds(),
		CPUSeconds: sumCounters(families["process_cpu_seconds_total"]), SentBytes: sumCounters(families["process_network_transmit_bytes_total"]),
	}
	for _, metric := range families["hush_replica_duration_seconds"].GetMetric() {
		for _, label := range metric.Label {
			if label.GetValue() == "log_write" {
				usage.LogWriteSeconds += metric.Histogram.GetSampleSum()
				usage.LogWriteCount += float64(metric.Histogram.GetSampleCount())
			}
		}
	}
	return usage
}

func sumCounters(family *dto.MetricFamily) (sum float64) {
	for _, metric := range family.GetMetric() {
		sum += metric.Counter.GetValue()
	}
	return sum
}
