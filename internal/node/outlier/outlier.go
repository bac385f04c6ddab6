// Package outlier makes a node that is much slower than its peers leave its work to them. Such a node
// answers probes, so no failure detector suspects it, and yet every round would wait for it.
//
// At a timer's deadline, a node asks two peers for their commit indexes. Its response lag ends with the
// first answer, and so covers its scheduling delay and its links. Its apply lag ends once it has applied
// those indexes, and also covers its syncs and state machines. The two are compared separately, because
// a leader with a slow link gives its followers an apply lag too. Both exclude the least round trip to
// that peer, so distance makes no outlier. Only a comparison with both peers makes one, so an overload
// of all nodes moves no work. The same samples show when a node has caught up after an outage, and may lead.
// A node also counts as cut off if it exchanges no large packets with its peers, or cannot connect to its leader.
// No safety property depends on this package.
package outlier

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"hushmarket.example/hush/internal/base/health"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/replica"
)

const (
	peerCount = 2
	// sampleInterval is a mean. Intervals are random, so that samples fall in every phase of a round.
	sampleInterval = 200 * time.Millisecond
	// idleSampleDivisor reduces the rate, and so the CPU cost, while neither this node nor a peer lags.
	idleSampleDivisor = 4
	// tickInterval is that of the node's other periodic tasks, whose wake-ups a sample shares.
	tickInterval = 50 * time.Millisecond
	// peerTimeout is how long after its last answer a peer counts as unreachable.
	peerTimeout = 1500 * time.Millisecond
	// maxSampleGap exceeds the time between two samples, unless the process was paused.
	maxSampleGap      = 2 * time.Second
	applyPollInterval = 2 * time.Millisecond
)

// Config holds the parts of a node that a Detector uses.
type Config struct {
	Operator directory.Operator
	// ListNodes returns the nodes that have the same work as this one, and includes it.
	ListNodes func() []string
	// FindReferenceNode returns a node of another shard that has the same work, or "".
	FindReferenceNode func() string
	Store             *directory.Store
	Server            *transport.Server
	Pool              *transport.Pool
	Replicas          *replica.Host
	Logger            *slog.Logger
	Metrics           prometheus.Registerer
}

// Detector keeps one node's Level.
type Detector struct {
	hushrpc.UnimplementedOutlierServer
	config                         Config
	level                          atomic.Int32
	isBehind                       atomic.Bool
	responseLag, applyLag, linkLag atomic.Int64
	calls                          sync.WaitGroup
	// isPeerLagging requests a sample in the next interval.
	isPeerLagging atomic.Bool
	// peerReports holds each peer's last answer, or nil.
	peerReports     [peerCount]atomic.Pointer[peerReport]
	referenceReport atomic.Pointer[peerReport]
}

type peerReport struct {
	*hushpb.NodeProgress
	nodeName string
	received time.Time
	// roundTrip is the duration of this call, and minRoundTrip the least of any call to nodeName.
	roundTrip, minRoundTrip time.Duration
}

// isFresh accepts a nil report.
func (r *peerReport) isFresh() bool { return r != nil && time.Since(r.received) <= peerTimeout }

// NewDetector returns a detector, and registers its service with config.Server.
func NewDetector(config Config) *Detector {
	d := &Detector{config: config}
	hushrpc.RegisterOutlierServer(config.Server.AllowCallers(config.Operator), d)
	promauto.With(config.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "hush_outlier_level",
		Help: "1 if this node is avoided because it is much slower than its peers, and 2 if it also refuses members.",
	}, func() float64 { return float64(d.GetLevel()) })
	return d
}

// GetLevel returns the node's current level.
func (d *Detector) GetLevel() health.Level { return health.Level(d.level.Load()) }

// IsBehind reports whether the node was cut off from its peers, and has not caught up since.
func (d *Detector) IsBehind() bool { return d.isBehind.Load() }

// GetProgress implements hushrpc.OutlierServer.
func (d *Detector) GetProgress(ctx context.Context, request *hushpb.GetProgressRequest) (*hushpb.NodeProgress, error) {
	if request.IsLagging {
		d.isPeerLagging.Store(true)
	}
	_, callerName := transport.GetCaller(ctx)
	progress := &hushpb.NodeProgress{
		ResponseLagNs: d.responseLag.Load(), ApplyLagNs: d.applyLag.Load(), LinkLagNs: d.linkLag.Load(), CommitIndexes: map[string]uint64{},
		SiteRoundTripNs: int64(d.config.Pool.FindSiteRoundTrip(d.config.Operator, d.config.Store.FindSite(callerName))),
	}
	for _, status := range d.listReplicas() {
		progress.CommitIndexes[status.Name] = status.CommitIndex
	}
	return progress, nil
}

// Run samples the lag and applies the level until ctx ends.
func (d *Detector) Run(ctx context.Context) error {
	defer d.calls.Wait()
	network := d.config.Store.Network
	state := &sampler{recovery: health.NewRecovery(network.OpenTime(0), network.RoundInterval), lastSample: time.Now(), backoffs: map[string]claimBackoff{}}
	deadline := time.Now()
	for intervalIndex := 0; ; intervalIndex++ {
		deadline = drawDeadline(deadline)
		for _, event := range []time.Time{state.recovery.LeadStart, state.recovery.HoldEnd} {
			if time.Now().Before(event) && event.Sub(deadline) < sampleInterval {
				deadline = event // No sample may be in progress then.
			}
		}
		if notify.Sleep(ctx, time.Until(deadline)) != nil {
			return nil
		}
		d.updateAvoidance(state)
		if d.isPeerLagging.Swap(false) || state.isLagging || intervalIndex%idleSampleDivisor == 0 {
			d.takeSample(ctx, deadline, state)
		}
	}
}

// sampler is the state of Run.
type sampler struct {
	response, apply, link, reference health.Classifier
	recovery                         *health.Recovery
	lastSample                       time.Time
	// leaderLossTime is the first of the consecutive samples at which a replica had an unreachable leader, or zero.
	leaderLossTime       time.Time
	isLagging, isAvoided bool
	backoffs             map[string]claimBackoff
}

func (d *Detector) takeSample(ctx context.Context, start time.Time, s *sampler) {
	request := &hushpb.GetProgressRequest{IsLagging: s.isLagging}
	referenceLags := d.askReference(ctx, start, request)
	responseSample, applySample := d.measureLags(ctx, start, request)
	select {
	case lag := <-referenceLags:
		responseSample = min(responseSample, lag)
	default:
	}
	now, reports := time.Now(), d.listFreshReports()
	wasPaused, isCurrent := now.Sub(s.lastSample) > maxSampleGap, d.isCurrent(applySample, reports)
	s.lastSample = now
	isIsolated := d.checkIsolation(now, reports, s)
	s.recovery.AddSample(now, isIsolated || wasPaused, isCurrent)
	if d.isBehind.Store(s.recovery.IsBehind); s.recovery.IsBehind {
		// Their hold would outlast that of the site's other nodes.
		s.response, s.apply, s.reference = health.Classifier{}, health.Classifier{}, health.Classifier{}
	}

	// A node without a replica only moves bursts of data. Its speed at that is health.Ranking's to judge.
	isBursty := len(d.listReplicas()) == 0
	s.response.IsBursty, s.apply.IsBursty = isBursty, isBursty
	peerResponseLag, peerApplyLag, peerLinkLag := d.findPeerLags()
	level := s.link.AddSample(now, d.measureLinkLag(), peerLinkLag)
	if d.config.Store.FindSite(d.config.Pool.NodeName) == "" {
		level = min(level, health.LevelAvoided) // Without a label, a replica that is merely far from both peers has a link lag too.
	}
	level = max(level, s.response.AddSample(now, responseSample, peerResponseLag), s.apply.AddSample(now, applySample, peerApplyLag))
	level = max(level, d.compareWithReference(now, responseSample, &s.reference))
	s.isLagging = max(applySample, s.apply.ComputeLag()) > health.MinOutlierLag || level == health.LevelEjected || !s.recovery.MayLead(start)
	d.responseLag.Store(int64(s.response.ComputeLag()))
	d.applyLag.Store(int64(s.apply.ComputeLag()))
	d.linkLag.Store(int64(s.link.ComputeLag()))
	if health.Level(d.level.Swap(int32(level))) != level {
		d.config.Logger.Warn("outlier level changed", "outlier_level", level, "response_lag", s.response.ComputeLag(), "peer_response_lag", peerResponseLag,
			"apply_lag", s.apply.ComputeLag(), "peer_apply_lag", peerApplyLag, "link_lag", s.link.ComputeLag())
	}

	d.updateAvoidance(s)
	if level != health.LevelNormal {
		d.config.Replicas.TransferLeaderships()
	} else if s.recovery.MayLead(start) && isCurrent { // A leader drops proposals until its successor has caught up.
		d.claimLeaderships(now, s.backoffs)
	}
}

// checkIsolation includes the faults that pass a caller's probes, and that each caller would otherwise detect at the cost of a round.
func (d *Detector) checkIsolation(now time.Time, reports []*peerReport, s *sampler) bool {
	pool, reachesPeer := d.config.Pool, false
	for _, report := range reports {
		pool.ProbePath(report.nodeName)
		reachesPeer = reachesPeer || !pool.IsUnreachable(report.nodeName)
	}
	lacksLeader := func(status replica.Status) bool { return status.Ready && pool.IsUnreachable(status.Leader) }
	if !slices.ContainsFunc(d.listReplicas(), lacksLeader) {
		s.leaderLossTime = time.Time{}
		return !reachesPeer
	}
	s.leaderLossTime = cmp.Or(s.leaderLossTime, now)
	return !reachesPeer || now.Sub(s.leaderLossTime) > peerTimeout // A leader that has failed is replaced sooner.
}

func (d *Detector) updateAvoidance(s *sampler) {
	isRecovering := s.recovery.IsActive(time.Now())
	if isAvoided := isRecovering || d.GetLevel() != health.LevelNormal; isAvoided != s.isAvoided {
		s.isAvoided = isAvoided
		d.config.Logger.Info("avoidance changed", "is_avoided", isAvoided, "is_recovering", isRecovering)
		d.config.Server.SetAvoided(isAvoided)
	}
}

// drawDeadline returns a future tick, on average sampleInterval after previous.
func drawDeadline(previous time.Time) time.Time {
	remaining := max(sampleInterval/2+rand.N(sampleInterval)-time.Since(previous), 0)
	return time.Now().Add(remaining.Truncate(tickInterval) + notify.ComputeTickDelay(tickInterval))
}

// measureLags returns the lags since start, by the first answer of a peer. Both are health.MaxLag if none answers in
// time, or there are too few peers. The other call continues, and updates peerReports.
func (d *Detector) measureLags(ctx context.Context, start time.Time, request *hushpb.GetProgressRequest) (responseLag, applyLag time.Duration) {
	nodeNames := transport.PreferNode(d.config.ListNodes(), d.config.Pool.NodeName)
	if len(nodeNames) <= peerCount {
		return health.MaxLag, health.MaxLag
	}
	reports, timeout := make(chan *peerReport, peerCount), health.MaxLag
	for index, name := range nodeNames[1:][:peerCount] {
		lastReport := &d.peerReports[index]
		if previous := lastReport.Load(); previous != nil {
			timeout = max(timeout, previous.minRoundTrip+health.MaxLag)
		}
		d.calls.Go(func() {
			if report := d.updateReport(ctx, lastReport, name, request); report != nil {
				reports <- report
			}
		})
	}
	select {
	case report := <-reports:
		start = start.Add(report.minRoundTrip)
		responseLag = time.Since(start)
		d.waitUntilApplied(report.CommitIndexes, start.Add(health.MaxLag))
		return responseLag, time.Since(start)
	case <-time.After(timeout - time.Since(start)):
	case <-ctx.Done():
	}
	return health.MaxLag, health.MaxLag
}

func (d *Detector) waitUntilApplied(commitIndexes map[string]uint64, deadline time.Time) {
	isBehind := func(status replica.Status) bool { return status.AppliedIndex < commitIndexes[status.Name] }
	for slices.ContainsFunc(d.listReplicas(), isBehind) && time.Now().Before(deadline) {
		time.Sleep(applyPollInterval)
	}
}

// updateReport stores the answer of nodeName in lastReport, and returns it. It returns nil after an error.
func (d *Detector) updateReport(ctx context.Context, lastReport *atomic.Pointer[peerReport], nodeName string, request *hushpb.GetProgressRequest) *peerReport {
	report, err := d.fetchReport(ctx, nodeName, request)
	if err != nil {
		return nil
	}
	if previous := lastReport.Load(); previous != nil && previous.nodeName == nodeName {
		report.minRoundTrip = min(report.minRoundTrip, previous.minRoundTrip)
	}
	lastReport.Store(report)
	return report
}

func (d *Detector) fetchReport(ctx context.Context, nodeName string, request *hushpb.GetProgressRequest) (*peerReport, error) {
	connection, err := d.config.Pool.Dial(nodeName)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	start := time.Now()
	progress, err := hushrpc.NewOutlierClient(connection).GetProgress(ctx, request)
	return &peerReport{progress, nodeName, time.Now(), time.Since(start), time.Since(start)}, err
}

// listFreshReports returns the last answer of each peer that is reachable.
func (d *Detector) listFreshReports() (reports []*peerReport) {
	for index := range d.peerReports {
		if report := d.peerReports[index].Load(); report.isFresh() {
			reports = append(reports, report)
		}
	}
	return reports
}

// findPeerLags returns the greatest lags of the peers, or health.MaxLag if one is unreachable.
func (d *Detector) findPeerLags() (responseLag, applyLag, linkLag time.Duration) {
	reports := d.listFreshReports()
	if len(reports) < peerCount {
		return health.MaxLag, health.MaxLag, health.MaxLag
	}
	for _, report := range reports {
		responseLag, applyLag = max(responseLag, time.Duration(report.ResponseLagNs)), max(applyLag, time.Duration(report.ApplyLagNs))
		linkLag = max(linkLag, time.Duration(report.LinkLagNs))
	}
	return responseLag, applyLag, linkLag
}

// measureLinkLag returns by how much this node's least round trip to a peer exceeds that peer's to this node's
// site, for the peer for which that is less. It shows a link that has been slow since the node started.
func (d *Detector) measureLinkLag() time.Duration {
	lag := health.MaxLag
	for _, report := range d.listFreshReports() {
		lag = min(lag, report.minRoundTrip-cmp.Or(time.Duration(report.SiteRoundTripNs), report.minRoundTrip))
	}
	return max(lag, 0)
}

// isCurrent reports whether every replica has a leader, and the node applies commits in time or no later than a peer.
func (d *Detector) isCurrent(applySample time.Duration, reports []*peerReport) bool {
	return !slices.ContainsFunc(d.listReplicas(), func(status replica.Status) bool { return !status.Ready }) &&
		(applySample < health.MaxLag || slices.ContainsFunc(reports, func(report *peerReport) bool { return time.Duration(report.ApplyLagNs) >= health.MaxLag }))
}

// listReplicas omits the isolated replicas, whose faults must not move the node's other work.
func (d *Detector) listReplicas() []replica.Status {
	return slices.DeleteFunc(d.config.Replicas.Statuses(), func(status replica.Status) bool { return status.IsIsolated })
}
