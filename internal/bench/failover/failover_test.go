package failover

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
)

const (
	memberCount = 32
	// settleTime exceeds the latency of any text that a passing test measures.
	settleTime = 2500 * time.Millisecond
)

// simulation is a running cluster with traffic.
type simulation struct {
	*cluster
	load *traffic
	// usualLatency and usualGap are the greatest without a fault.
	usualLatency, usualGap time.Duration
}

// runSimulation must not run in parallel with another, because synctest bubbles cannot share the process's semaphores.
func runSimulation(t *testing.T, shape provision.Shape, sites []string, run func(*testing.T, *simulation)) {
	runSimulationWithUsage(t, shape, sites, client.DataNormal, run)
}

func runSimulationWithUsage(t *testing.T, shape provision.Shape, sites []string, usage client.DataUsage, run func(*testing.T, *simulation)) {
	if testing.Short() || testutil.IsRaceEnabled() {
		t.Skip("the simulation takes about 30 s of one core without the race detector")
	}
	realTime := time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(realTime))              // Tickers and sessions measure from the start of the process.
		t.Cleanup(func() { time.Sleep(time.Minute) }) // Idle workers and timers end.
		s := &simulation{cluster: startCluster(t, shape, sites)}
		s.load = startTraffic(t, s.cluster, memberCount, usage)
		time.Sleep(3 * time.Second)
		start := time.Now()
		time.Sleep(sendInterval + settleTime)
		s.usualLatency, s.usualGap = s.load.measurePeriod(start, start.Add(sendInterval))
		t.Logf("without a fault, the greatest latency is %v and the longest gap %v", s.usualLatency, s.usualGap)
		run(t, s)
	})
}

// waitForPhase returns phase after the close of a round.
func (s *simulation) waitForPhase(phase time.Duration) {
	time.Sleep(time.Until(s.store.Network.CloseTime(s.store.Network.RoundAt(time.Now()))) + phase)
}

// expectDelay waits for duration, and bounds what the texts of about that period lose against those without a fault.
func (s *simulation) expectDelay(t *testing.T, event string, duration, maxDelay time.Duration) {
	t.Helper()
	start := time.Now().Add(-settleTime)
	time.Sleep(duration)
	latency, gap := s.load.measurePeriod(start, time.Now().Add(-settleTime))
	report := t.Logf
	if latency > s.usualLatency+maxDelay || gap > s.usualGap+maxDelay {
		report = t.Errorf
	}
	report("%s: the latency grew by %v and the gap by %v, expected at most %v", event, latency-s.usualLatency, gap-s.usualGap, maxDelay)
}

func TestSilentMachineDelaysTextsByAboutOneSecondAtMost(t *testing.T) {
	shape := provision.Shape{DedicatedControl: true, EntryShardCount: 2, PartitionCount: 5, ExtraWorkerCount: 6, FrontCount: 3}
	runSimulation(t, shape, nil, func(t *testing.T, s *simulation) {
		const hop3 = directory.Entry + 2
		findLeader := func(operator directory.Operator, group role.Group) func() string {
			return func() string { return s.findReplica(operator, group, true) }
		}
		for _, fault := range []struct {
			name            string
			findNode        func() string
			phase, maxDelay time.Duration
		}{
			{"worker that also serves shares", func() string { return s.store.Topology(hop3).Workers[0] }, 50 * time.Millisecond, time.Second},
			{"entry shard leader", findLeader(directory.Entry, role.ShardGroup(1)), 450 * time.Millisecond, 800 * time.Millisecond},
			{"hop control leader", findLeader(hop3, role.ControlGroup), 50 * time.Millisecond, 800 * time.Millisecond},
			{"mailbox shard leader", findLeader(directory.Mailbox, role.ShardGroup(1)), 100 * time.Millisecond, 800 * time.Millisecond},
			{"entry control leader", findLeader(directory.Entry, role.RoundsGroup), 450 * time.Millisecond, 800 * time.Millisecond},
			{"mailbox control leader", findLeader(directory.Mailbox, role.ControlGroup), 100 * time.Millisecond, 800 * time.Millisecond},
			{"entry shard follower", func() string { return s.findReplica(directory.Entry, role.ShardGroup(2), false) }, 450 * time.Millisecond, 800 * time.Millisecond},
			{"relay front", func() string { return s.store.Topology(directory.Entry).Fronts[2] }, 100 * time.Millisecond, 1300 * time.Millisecond},
		} {
			s.waitForPhase(fault.phase)
			heal := s.network.isolateHosts([]string{fault.findNode()})
			s.expectDelay(t, fault.name, settleTime+time.Second, fault.maxDelay)
			heal()
		}
	})
}

func TestEntryNodeThatCannotReachTheMailboxTierReleasesItsMembers(t *testing.T) {
	runSimulation(t, provision.Shape{FrontCount: 3}, nil, func(t *testing.T, s *simulation) {
		mailboxNodes := s.store.Topology(directory.Mailbox).Control
		for _, fault := range []struct {
			name     string
			findNode func() string
		}{
			{"entry control follower", func() string { return s.findReplica(directory.Entry, role.RoundsGroup, false) }},
			{"entry control leader", func() string { return s.findReplica(directory.Entry, role.RoundsGroup, true) }},
			{"front", func() string { return s.store.Topology(directory.Entry).Fronts[0] }},
			{"relay front", func() string { return s.store.Topology(directory.Entry).Fronts[2] }},
		} {
			heal := s.network.startPartition(&partition{hosts: []string{fault.findNode()}, peers: mailboxNodes})
			s.expectDelay(t, fault.name, 2*settleTime, 2*time.Second)
			heal()
			time.Sleep(settleTime)
		}
	})
}

func TestDeliveryResumesDuringAFaultThatHeartbeatsPass(t *testing.T) {
	runSimulation(t, provision.Shape{}, nil, func(t *testing.T, s *simulation) {
		findShardReplica := func(isLeader bool) []string {
			return []string{s.findReplica(directory.Entry, role.ShardGroup(1), isLeader)}
		}
		for _, fault := range []struct {
			name string
			cut  *partition
		}{
			{"follower that cannot connect to its leader", &partition{hosts: findShardReplica(false), peers: findShardReplica(true), isOutbound: true}},
			{"worker whose link drops large packets", &partition{hosts: s.store.Topology(directory.Entry + 2).Workers[:1], minWriteSize: 4000}},
		} {
			heal := s.network.startPartition(fault.cut)
			time.Sleep(4 * settleTime)
			s.expectDelay(t, fault.name, settleTime, time.Second)
			// If the follower leads another group, its leader lags there, and may give up its leaderships first.
			ends := slices.Concat(fault.cut.hosts, fault.cut.peers)
			if !slices.ContainsFunc(ends, s.isAvoided) {
				t.Errorf("%s: none of %v asks to be avoided", fault.name, ends)
			}
			for name := range s.nodes {
				if !slices.Contains(ends, name) && s.getOutlierDetector(name).IsBehind() {
					t.Errorf("%s: %s has found itself cut off, expected only %v", fault.name, name, ends)
				}
			}
			heal()
			time.Sleep(settleTime)
		}
	})
}

func TestSiteOutageDelaysTextsByAboutOneSecond(t *testing.T) {
	shape := provision.Shape{DedicatedControl: true, EntryShardCount: 3, PartitionCount: 2, ExtraWorkerCount: 6, FrontCount: 3}
	runSimulation(t, shape, []string{"a", "b", "c"}, func(t *testing.T, s *simulation) {
		s.waitForPhase(120 * time.Millisecond)
		heal := s.network.isolateHosts(s.listSiteNodes("a"))
		s.expectDelay(t, "loss of the site", 6*time.Second, 1300*time.Millisecond)
		heal()
		s.expectDelay(t, "return of the site", 13*time.Second, 600*time.Millisecond)
	})
}

// Nodes that wait for a core have the same effect as the added delay. A round then takes over MaxUndecidedRounds
// intervals, so every round opens late.
func TestSlowLinksLeaveRoundsOpenToSubmissions(t *testing.T) {
	runSimulation(t, provision.Shape{}, []string{"a", "b", "c"}, func(t *testing.T, s *simulation) {
		s.network.addedDelay.Store(int64(45 * time.Millisecond))
		time.Sleep(settleTime)
		s.expectTimelyTexts(t)
	})
}

// The members have measured a short round trip before the delay rises.
func TestMembersSubmitInTimeAfterTheirUplinkSlows(t *testing.T) {
	runSimulation(t, provision.Shape{}, nil, func(t *testing.T, s *simulation) {
		s.network.uplinkDelay.Store(int64(time.Second))
		time.Sleep(15 * time.Second)
		s.expectTimelyTexts(t)
		s.network.uplinkDelay.Store(0)
		time.Sleep(settleTime)
		s.expectTimelyTexts(t)
	})
}

func (s *simulation) expectTimelyTexts(t *testing.T) {
	t.Helper()
	const maxLatency, minShare = 6 * time.Second, 0.7
	start := time.Now()
	time.Sleep(2 * maxLatency)
	share, report := s.load.measureTimelyShare(start, start.Add(maxLatency), maxLatency), t.Logf
	if share < minShare {
		report = t.Errorf
	}
	report("%.2f of the texts were read within %v, expected at least %v", share, maxLatency, minShare)
}
