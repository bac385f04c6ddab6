package entry

import (
	"context"
	"sync"
	"time"

	"hushmarket.example/hush/internal/hushpb"
	"hushmarket.example/hush/internal/notify"
)

// monitorHealth sends members to other replicas while this one has no leader, or lacks a decision
// on which its peers have already acted.
func (s *Shard) monitorHealth(ctx context.Context) {
	var lastHealthy time.Time
	for {
		if s.group.Status().Ready && s.decisions.isSettled(s.state.GetReleasedRound()) {
			lastHealthy = time.Now()
		}
		isServing := time.Since(lastHealthy) < evictionTimeout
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
			report.Shard, report.Demand = s.number, s.demand.getSlotCount(round-1)
			report.AdmittedCount, report.SlowCount = s.admittedSlots.getSlotCount(round-1), s.slowSlots.getSlotCount(round-1)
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

// slotCounter counts slots for each of the last few rounds.
type slotCounter struct {
	mutex  sync.Mutex
	rounds [8]struct{ number, slotCount uint64 }
}

func (c *slotCounter) addSlots(round, slotCount uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	counter := &c.rounds[round%uint64(len(c.rounds))]
	if counter.number != round {
		counter.number, counter.slotCount = round, 0
	}
	counter.slotCount += slotCount
}

func (c *slotCounter) getSlotCount(round uint64) uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if counter := c.rounds[round%uint64(len(c.rounds))]; counter.number == round {
		return counter.slotCount
	}
	return 0
}
