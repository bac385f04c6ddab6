package consensus

import "testing"

func TestFirstSuccessorReplacesAFailedLeader(t *testing.T) {
	for seed := range uint64(20) {
		s, leader, followers := startScenario(seed, 3)
		for _, follower := range followers {
			follower.process.node.config.Successors = func() []string { return []string{leader.name, followers[1].name, followers[0].name} }
		}
		s.commitCommand(leader)
		for range 2 * heartbeatTicks * stepsPerTick {
			s.runStep()
		}
		expectedTerm := leader.process.node.Status().Term + 1
		s.crashHost(leader)
		s.commitCommand(followers[0])
		if term := followers[1].process.node.Status().LeaderTerm; term != expectedTerm {
			t.Errorf("seed %d: the first successor leads term %d, expected %d", seed, term, expectedTerm)
		}
	}
}

func TestFollowerObtainsTheLeadershipOnRequest(t *testing.T) {
	s, _, followers := startScenario(1, 3)
	for _, follower := range followers {
		s.commitCommand(follower)
		follower.process.node.RequestLeadership()
		s.flushOutput(follower)
		s.runUntil("the follower leads", func() bool { return follower.process.node.Status().IsLeader })
	}
}
