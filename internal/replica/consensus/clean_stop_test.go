package consensus

import "testing"

// stopHost stops h cleanly, unless a fault prevents that. The disk then also becomes a backup.
func (s *simulator) stopHost(h *host) {
	h.process.node.BeginStop()
	s.flushOutput(h)
	for !h.process.node.Status().IsStopComplete {
		s.runStep()
	}
	s.crashHost(h)
	h.backups = append(h.backups, h.disk.clone())
}

func (s *simulator) requireStillRecovering(t *testing.T, h *host) {
	t.Helper()
	if s.runTicks(200); h.process.node.hasRecovered {
		t.Fatalf("%s has recovered, expected it to wait for its silent peers", h.name)
	}
}

func TestRollingRestartWhileAMinorityIsDead(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		s, leader, followers := startScenario(1, voterCount)
		for _, h := range followers[:voterCount/2] {
			s.crashHost(h)
		}
		for range 2 {
			for _, h := range append([]*host{leader}, followers[voterCount/2:]...) {
				s.stopHost(h)
				s.runTicks(50)
				s.startHost(h)
				s.commitCommand(h)
			}
		}
	}
}

func TestCopyOfCleanlyStoppedDiskDoesNotResume(t *testing.T) {
	for _, isWitnessRolledBack := range []bool{false, true} {
		s, leader, followers := startScenario(1, 3)
		restored, other := followers[0], followers[1]
		s.partitionHosts(other)
		s.stopHost(restored) // The leader is the witness.
		s.partitionHosts()
		backup, witnessBackup := restored.disk.clone(), leader.disk.clone()
		s.startHost(restored)
		s.runUntil("the group converges", s.isConverged)
		if isWitnessRolledBack {
			s.replaceDisk(leader, witnessBackup)
			s.startHost(leader)
			s.runUntil("the group converges", s.isConverged)
		}
		s.partitionHosts(leader)
		s.commitCommand(restored) // The witness lacks this command.
		s.replaceDisk(restored, backup)
		s.partitionHosts(other)
		s.startHost(restored)
		s.requireStillRecovering(t, restored)
	}
}

// Both peers accept the notice. One that the next process never contacted must not vouch for a copy.
func TestOnlyTheRecordedWitnessVouches(t *testing.T) {
	s, leader, followers := startScenario(1, 3)
	restored, witness, other := followers[0], leader, followers[1]
	s.stopHost(restored)
	if records := restored.disk.records; records[len(records)-1].CleanStop.Witnesses[0] != witness.name {
		witness, other = other, witness
	}
	backup := restored.disk.clone()
	s.partitionHosts(other)
	s.startHost(restored)
	s.commitCommand(restored)
	s.replaceDisk(restored, backup)
	s.partitionHosts(witness)
	s.startHost(restored)
	s.requireStillRecovering(t, restored)
}

// The witness is replaced, so the next process recovers without it and does not consume the stop.
func TestRemovedWitnessDoesNotVouch(t *testing.T) {
	s, witness, followers := startScenario(1, 3)
	restored, other, spare := followers[0], followers[1], s.hosts[3]
	s.partitionHosts(other)
	s.stopHost(restored)
	backup := restored.disk.clone()
	s.partitionHosts()
	s.desired = []string{restored.name, other.name, spare.name}
	s.startHost(spare)
	s.runUntil("the witness is removed", func() bool { return findMemberByName(other.process.node.log.membership, witness.name) == nil })
	s.partitionHosts(witness)
	s.startHost(restored)
	s.commitCommand(restored)
	s.replaceDisk(restored, backup)
	s.partitionHosts(witness, restored)
	s.startHost(restored)
	s.requireStillRecovering(t, restored)
}

func TestCrashedReplicaResumesOnceItsDiskIsTrusted(t *testing.T) {
	s, leader, followers := startScenario(1, 3)
	s.crashHost(followers[0])
	s.commitCommand(leader)
	s.crashHost(followers[1])
	s.restartHost(leader)
	leader.process.node.TrustDisk()
	s.requireStillRecovering(t, leader) // It has no quorum.
	s.startHost(followers[1])
	s.requireStillRecovering(t, followers[1])
	followers[1].process.node.TrustDisk()
	s.commitCommand(followers[1])
}
