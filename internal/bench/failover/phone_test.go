package failover

import (
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/onion"
)

// The members of these tests are on `low`, so they have no standby connection and no live reads.

func TestShardThatCannotReachThePlannerStillReads(t *testing.T) {
	runSimulationWithUsage(t, provision.Shape{DedicatedControl: true, EntryShardCount: 2, ExtraWorkerCount: 2}, nil, client.DataLow, func(t *testing.T, s *simulation) {
		leader, replicas := s.findReplica(directory.Entry, role.RoundsGroup, true), s.store.Topology(directory.Entry).Shards[1].Replicas
		defer s.network.startPartition(&partition{hosts: []string{leader}, peers: replicas})()
		time.Sleep(2 * settleTime)
		before := s.countReadOnions(replicas)
		time.Sleep(2 * settleTime)
		if count := s.countReadOnions(replicas) - before; count == 0 {
			t.Errorf("the replicas %v sealed no read slot during the partition", replicas)
		}
		s.expectTimelyTexts(t)
	})
}

func TestTwoSlowReplicasDelayOtherShardsByOneCommit(t *testing.T) {
	runSimulationWithUsage(t, provision.Shape{DedicatedControl: true, EntryShardCount: 2, ExtraWorkerCount: 2}, nil, client.DataLow, func(t *testing.T, s *simulation) {
		const measuredRoundCount = 8
		shards, leader := s.store.Topology(directory.Entry).Shards, s.findReplica(directory.Entry, role.ShardGroup(1), true)
		slowNames := []string{leader, s.findReplica(directory.Entry, role.ShardGroup(1), false)}
		measureDecisions := func() (latestEnd time.Duration, roundCount int) {
			start := time.Now()
			time.Sleep(measuredRoundCount*s.store.Network.RoundInterval + time.Second)
			return s.measureSteps(shards[1].Replicas, onion.ClassWrite, dataflow.IndexStep, start)
		}
		usualEnd, _ := measureDecisions()
		for _, roundTrip := range []time.Duration{200 * time.Millisecond, 400 * time.Millisecond} {
			for _, name := range slowNames {
				s.network.hostDelays.Store(name, roundTrip/2)
			}
			time.Sleep(4 * settleTime)
			latestEnd, roundCount := measureDecisions()
			report, maxDelay := t.Logf, roundTrip*3/2
			if latestEnd > usualEnd+maxDelay || roundCount < measuredRoundCount {
				report = t.Errorf
			}
			report("with %v added, %d rounds were decided up to %v later, expected at least %d and at most %v",
				roundTrip, roundCount, latestEnd-usualEnd, measuredRoundCount, maxDelay)
			for _, name := range slices.Concat(shards[0].Replicas, shards[1].Replicas) {
				if isAvoided := s.isAvoided(name); isAvoided != slices.Contains(slowNames, name) {
					t.Errorf("with %v added to %v, isAvoided of %s is %t", roundTrip, slowNames, name, isAvoided)
				}
			}
		}
		s.expectTimelyTexts(t)
	})
}

// Each round uses all three sites, so those in flight have lost both a lane and a shuffle that mixed it.
func TestReadRoundsEndSoonAfterTheLossOfASite(t *testing.T) {
	const maxDuration = 2 * time.Second
	shape := provision.Shape{DedicatedControl: true, EntryShardCount: 1, PartitionCount: 3, ExtraWorkerCount: 3}
	runSimulationWithUsage(t, shape, []string{"a", "b", "c"}, client.DataLow, func(t *testing.T, s *simulation) {
		start := time.Now()
		s.waitForPhase(120 * time.Millisecond)
		defer s.network.isolateHosts(s.listSiteNodes("a"))()
		time.Sleep(3 * settleTime)
		survivors := slices.Concat(s.listSiteNodes("b"), s.listSiteNodes("c"))
		latestEnd, roundCount := s.measureSteps(survivors, onion.ClassRead, dataflow.AnswerStep, start)
		report := t.Logf
		if latestEnd > maxDuration || roundCount == 0 {
			report = t.Errorf
		}
		report("%d read rounds ended up to %v after their close, expected at most %v", roundCount, latestEnd, maxDuration)
	})
}

func TestShardWithoutAFastReplicaDelaysFewRounds(t *testing.T) {
	runSimulationWithUsage(t, provision.Shape{DedicatedControl: true, EntryShardCount: 3, ExtraWorkerCount: 2}, nil, client.DataLow, func(t *testing.T, s *simulation) {
		const duration, minTimelyShare = 15 * time.Second, 0.2
		shards := s.store.Topology(directory.Entry).Shards
		for _, name := range shards[0].Replicas {
			s.network.hostDelays.Store(name, 100*time.Millisecond)
		}
		time.Sleep(3 * settleTime)
		start := time.Now()
		time.Sleep(duration)
		timelyCount, roundCount := 0, int(s.store.Network.CountRounds(duration))
		for _, end := range s.listStepEnds(shards[1].Replicas, onion.ClassWrite, dataflow.IndexStep, start) {
			if end < time.Second {
				timelyCount++
			}
		}
		report := t.Logf
		if float64(timelyCount) < minTimelyShare*float64(roundCount) {
			report = t.Errorf
		}
		report("%d of %d rounds were decided within 1 s, expected a share of at least %v", timelyCount, roundCount, minTimelyShare)
		if _, sealedCount := s.measureSteps(shards[0].Replicas, onion.ClassWrite, dataflow.FormatStage(dataflow.Sealed), start); sealedCount == 0 {
			t.Error("the slow shard took part in no round")
		}
		s.network.hostDelays.Clear()
		time.Sleep(4 * settleTime)
		start = time.Now()
		time.Sleep(2 * settleTime)
		_, sealedCount := s.measureSteps(shards[0].Replicas, onion.ClassWrite, dataflow.FormatStage(dataflow.Sealed), start)
		if expectedCount := int(s.store.Network.CountRounds(2*settleTime)) - 1; sealedCount < expectedCount {
			t.Errorf("after its recovery, the shard took part in %d rounds, expected at least %d", sealedCount, expectedCount)
		}
		time.Sleep(2 * settleTime) // Its members' backlogs drain at about half of their slot rate.
		s.expectTimelyTexts(t)
	})
}
