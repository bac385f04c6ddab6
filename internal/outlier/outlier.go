// Package outlier makes a node that is much slower than its peers leave its work to them. Such a node
// answers probes, so no failure detector suspects it, and yet every round would wait for it.
//
// A node's lag is the time from a timer's deadline until one of two peers has told it its commit
// indexes, and it has applied them. That includes its scheduling delay, its links, its log's syncs and
// its state machines, and a slow peer does not add to it. Only a comparison of lags makes an outlier,
// so an overload of all nodes moves no work. No safety property depends on this package.
package outlier

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"hushmarket.example/hush/internal/directory"
	"hushmarket.example/hush/internal/hushpb"
	"hushmarket.example/hush/internal/notify"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/transport"
)

const (
	peerCount = 2
	// sampleInterval is a mean. Intervals are random, so that samples fall in every phase of a round.
	sampleInterval = 200 * time.Millisecond
	// peerTimeout is how long after its last answer a peer counts as unreachable.
	peerTimeout       = 1500 * time.Millisecond
	applyPollInterval = 2 * time.Millisecond
)

// Config holds the parts of a node that a Detector uses.
type Config struct {
	Operator directory.Operator
	// ListNodes returns the nodes that have the same work as this one, and includes it.
	ListNodes func() []string
	Server    *transport.Server
	Pool      *transport.Pool
	Replicas  *replica.Host
	Logger    *slog.Logger
	Metrics   prometheus.Registerer
}

// Detector keeps one node's Level.
type Detector struct {
	hushpb.UnimplementedOutlierServer
	config Config
	level  atomic.Int32
	lag    atomic.Int64
	calls  sync.WaitGroup
	// peerReports holds each peer's last answer, or nil.
	peerReports [peerCount]atomic.Pointer[peerReport]
}

type peerReport struct {
	lag      time.Duration
	received time.Time
}

// NewDetector returns a detector, and registers its service with config.Server.
func NewDetector(config Config) *Detector {
	d := &Detector{config: config}
	hushpb.RegisterOutlierServer(config.Server.AllowCallers(config.Operator), d)
	promauto.With(config.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "hush_outlier_level",
		Help: "1 if this node is avoided because it is much slower than its peers, and 2 if it also refuses members.",
	}, func() float64 { return float64(d.GetLevel()) })
	return d
}

// GetLevel returns the node's current level.
func (d *Detector) GetLevel() Level { return Level(d.level.Load()) }

// GetProgress implements hushpb.OutlierServer.
func (d *Detector) GetProgress(context.Context, *hushpb.GetProgressRequest) (*hushpb.NodeProgress, error) {
	progress := &hushpb.NodeProgress{LagNs: d.lag.Load(), CommitIndexes: map[string]uint64{}}
	for _, status := range d.config.Replicas.Statuses() {
		progress.CommitIndexes[status.Name] = status.CommitIndex
	}
	return progress, nil
}

// Run samples the lag and applies the level until ctx ends.
func (d *Detector) Run(ctx context.Context) error {
	defer d.calls.Wait()
	var samples classifier
	for deadline := time.Now(); notify.Sleep(ctx, time.Until(deadline)) == nil; {
		d.waitForPeerProgress(ctx, deadline.Add(maxLag))
		now, peerLag := time.Now(), d.findPeerLag()
		level := samples.addSample(now, now.Sub(deadline), peerLag)
		d.lag.Store(int64(samples.computeLag()))
		if Level(d.level.Swap(int32(level))) != level {
			d.config.Logger.Warn("outlier level changed", "outlier_level", level, "lag", samples.computeLag(), "peer_lag", peerLag)
			d.config.Server.SetAvoided(level != LevelNormal)
		}
		if level != LevelNormal {
			d.config.Replicas.TransferLeaderships()
		}
		if deadline = deadline.Add(sampleInterval/2 + rand.N(sampleInterval)); deadline.Before(now) {
			deadline = now
		}
	}
	return nil
}

// waitForPeerProgress returns once this node has applied the commit indexes of the first peer to answer,
// or at deadline. It returns at once if there are too few peers for a comparison.
func (d *Detector) waitForPeerProgress(ctx context.Context, deadline time.Time) {
	nodeNames := transport.PreferNode(d.config.ListNodes(), d.config.Pool.NodeName)
	if len(nodeNames) <= peerCount {
		return
	}
	answers := make(chan *hushpb.NodeProgress, peerCount)
	for index, name := range nodeNames[1:][:peerCount] {
		d.calls.Go(func() {
			if progress, err := d.fetchProgress(ctx, name); err == nil {
				d.peerReports[index].Store(&peerReport{time.Duration(progress.LagNs), time.Now()})
				answers <- progress
			}
		})
	}
	waitContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	select {
	case progress := <-answers:
		isBehind := func(status replica.Status) bool { return status.AppliedIndex < progress.CommitIndexes[status.Name] }
		for slices.ContainsFunc(d.config.Replicas.Statuses(), isBehind) && waitContext.Err() == nil {
			time.Sleep(applyPollInterval)
		}
	case <-waitContext.Done():
	}
}

func (d *Detector) fetchProgress(ctx context.Context, nodeName string) (*hushpb.NodeProgress, error) {
	connection, err := d.config.Pool.Dial(nodeName)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	return hushpb.NewOutlierClient(connection).GetProgress(ctx, new(hushpb.GetProgressRequest))
}

func (d *Detector) findPeerLag() (lag time.Duration) {
	for index := range d.peerReports {
		report := d.peerReports[index].Load()
		if report == nil || time.Since(report.received) > peerTimeout {
			return maxLag
		}
		lag = max(lag, report.lag)
	}
	return lag
}
