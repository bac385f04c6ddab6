package consensus

import "testing"

func TestTrustedVotersResumeWithoutADeadLearner(t *testing.T) {
	s, leader, followers := startScenario(1, 3)
	s.crashHost(followers[0])
	s.wipeDisk(followers[0])
	s.startHost(followers[0])
	s.runUntil("the empty replica is a learner", func() bool {
		return findMemberByName(leader.process.node.log.membership, followers[0].name).GetIsLearner()
	})
	s.crashHost(followers[0])
	s.commitCommand(leader)
	for _, voter := range []*host{leader, followers[1]} {
		s.restartHost(voter)
		voter.process.node.TrustDisk()
	}
	s.commitCommand(leader)
}

// The silent replica may be a survivor, which holds the only copy of the state.
func TestBootstrappedReplicasWaitDespiteATrustedDisk(t *testing.T) {
	s := newSimulator(1, 3, false)
	s.crashHost(s.hosts[0])
	for _, fresh := range s.hosts[1:3] {
		s.restartHost(fresh)
		fresh.process.node.TrustDisk()
	}
	s.requireStillRecovering(t, s.hosts[1])
	s.startHost(s.hosts[0])
	s.commitCommand(s.hosts[1])
}
