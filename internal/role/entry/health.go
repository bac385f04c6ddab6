package entry

import (
	"context"
	"time"

	"hushmarket.example/hush/internal/base/health"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// monitorHealth sends members to other replicas while this one has no leader, lacks a decision on
// which its peers have already acted, or is much slower than they are.
func (s *Shard) monitorHealth(ctx context.Context) {
	var lastHealthy time.Time
	for {
		timeout := evictionTimeout
		if s.group.Status().Ready && !s.env.Outlier.IsBehind() && s.decisions.isSettled(s.state.GetReleasedRound()) {
			lastHealthy = time.Now()
		} else if s.env.Pool.IsIsolatedFrom(s.env.Topology().FindShard(s.number).GetReplicas()) {
			timeout = isolatedEvictionTimeout
		}
		isServing := time.Since(lastHealthy) < timeout && s.env.Outlier.GetLevel() != health.LevelEjected
		s.isServing.Store(isServing)
		if !isServing {
			for _, conn := range s.members.listConnections() {
				conn.closeWithRefusal(errNotServing)
			}
		}
		if notify.Sleep(ctx, retryInterval) != nil {
			return
		}
	}
}

// sendReports tells every control replica, periodically and after each seal, that this shard can seal.
func (s *Shard) sendReports(ctx context.Context) {
	for ctx.Err() == nil {
		sealed, delay := s.sealSignal.Changed(), retryInterval
		if round := s.env.CurrentRound(); s.uptime.coversRound(round) && s.group.Status().Ready {
			report := s.state.BuildReport()
			report.Shard = s.number
			s.load.fillReport(report, round-1)
			for _, nodeName := range s.env.Topology().Control {
				s.workers.Go(func() { s.sendReport(ctx, nodeName, report) })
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

func (s *Shard) sendReport(ctx context.Context, nodeName string, report *hushpb.ShardReport) {
	ctx, cancel := context.WithTimeout(ctx, exclusionTimeout)
	defer cancel()
	if connection, err := s.env.Pool.Dial(nodeName); err == nil {
		_, _ = hushpb.NewEntryControlClient(connection).ReportShard(ctx, report) // The next report is the retry.
	}
}
