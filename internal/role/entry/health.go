package entry

import (
	"context"
	"time"

	"hushmarket.example/hush/internal/base/health"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
)

// monitorHealth sends members to other replicas while this one reaches no leader, lacks a decision on
// which its peers have already acted, is partitioned from the mailbox tier, or is much slower than its peers.
func (m *memberRegistry) monitorHealth(ctx context.Context) {
	var lastHealthy time.Time
	for {
		timeout := evictionTimeout
		if m.log.reachesLeader() && !m.env.Outlier.IsBehind() && m.decisions.isSettled(m.log.state.GetReleasedRound()) {
			lastHealthy = time.Now()
		} else if m.env.Pool.IsIsolatedFrom(m.env.Topology().FindShard(m.log.number).GetReplicas()) {
			timeout = isolatedEvictionTimeout
		}
		isServing := m.log.hasSuspensions() && time.Since(lastHealthy) < timeout && !m.decisions.isPartitioned() && m.env.Outlier.GetLevel() != health.LevelEjected
		m.isServing.Store(isServing)
		if !isServing {
			for _, conn := range m.members.listConnections() {
				conn.closeWithRefusal(errNotServing)
			}
		}
		if notify.Sleep(ctx, retryInterval) != nil {
			return
		}
	}
}

// sendReports tells every control replica, periodically and after each seal, that this shard can seal.
func (r *roundRunner) sendReports(ctx context.Context) {
	for ctx.Err() == nil {
		sealed, delay := r.sealSignal.Changed(), retryInterval
		if round := r.env.CurrentRound(); r.log.uptime.coversRound(round) && r.log.group.Status().Ready {
			report := r.log.state.BuildReport()
			report.Shard = r.log.number
			r.load.fillReport(report, round-1)
			for _, nodeName := range r.env.Topology().Control {
				r.workers.Go(func() { r.sendReport(ctx, nodeName, report) })
			}
			delay = reportInterval
		}
		select {
		case <-sealed:
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
}

func (r *roundRunner) sendReport(ctx context.Context, nodeName string, report *hushpb.ShardReport) {
	ctx, cancel := context.WithTimeout(ctx, exclusionTimeout)
	defer cancel()
	if connection, err := r.env.Pool.Dial(nodeName); err == nil {
		_, _ = hushrpc.NewEntryControlClient(connection).ReportShard(ctx, report) // The next report is the retry.
	}
}
