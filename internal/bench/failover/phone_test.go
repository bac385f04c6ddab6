package failover

import (
	"testing"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/role"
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
