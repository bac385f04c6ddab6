package consensus

import (
	"testing"

	"hushmarket.example/hush/internal/replica/wal"
)

// replaceVoter cuts removed off, as its operator's new topology does.
func (s *simulator) replaceVoter(removed *host, kept ...*host) {
	s.desired = []string{kept[0].name, kept[1].name, s.hosts[3].name}
	s.partitionHosts(removed)
	s.startHost(s.hosts[3])
}

func (s *simulator) sendDeparture(removed, recovering *host) {
	s.runTicks(50)
	node := recovering.process.node
	node.ReceiveDeparture(removed.name, node.GetDepartureNonce(removed.name), removed.process.node.BuildDeparture())
	s.flushOutput(recovering)
}

func TestCrashedVoterRecoversWithTheDepartureOfAReplacedLeader(t *testing.T) {
	s, removed, followers := startScenario(1, 3)
	s.crashHost(followers[0])
	s.commitCommand(removed)
	s.replaceVoter(removed, followers...)
	s.proposeCommand(removed) // No other log gets this entry.
	s.startHost(followers[0])
	s.requireStillRecovering(t, followers[0])
	s.sendDeparture(removed, followers[0])
	s.runUntil("the group converges", s.isConverged)
}

func TestDepartureOfAStoppedLeaderBoundsOnlyItsCommittedEntries(t *testing.T) {
	for _, isCommitLost := range []bool{false, true} {
		s, removed, followers := startScenario(1, 3)
		recovering, backup := followers[0], followers[0].disk.clone()
		if isCommitLost {
			s.partitionHosts(followers[1])
			s.commitCommand(removed)
		}
		s.replaceDisk(recovering, backup)
		s.replaceVoter(removed, followers...)
		s.proposeCommand(removed) // No other log gets this entry.
		s.stopHost(removed)
		s.startHost(recovering)
		s.runTicks(50)
		node := recovering.process.node
		node.ReceiveDeparture(removed.name, node.GetDepartureNonce(removed.name), BuildStoredDeparture(wal.Replay(removed.disk.records...)))
		if node.hasRecovered == isCommitLost {
			t.Errorf("hasRecovered is %t, and isCommitLost is %t", node.hasRecovered, isCommitLost)
		}
	}
}

func TestDepartureDoesNotCoverACommandThatOnlyItsSenderHolds(t *testing.T) {
	s, removed, followers := startScenario(1, 3)
	restored, other := followers[0], followers[1]
	backup := restored.disk.clone()
	s.partitionHosts(other)
	s.commitCommand(removed)
	s.replaceDisk(restored, backup)
	s.replaceVoter(removed, followers...)
	s.startHost(restored)
	s.sendDeparture(removed, restored)
	s.requireStillRecovering(t, restored)
}

func TestListedOrEarlierDepartureIsIgnored(t *testing.T) {
	s, removed, followers := startScenario(1, 3)
	s.partitionHosts(removed)
	s.restartHost(followers[0])
	if s.sendDeparture(removed, followers[0]); followers[0].process.node.hasRecovered {
		t.Fatal("the replica took the departure of a listed voter")
	}
	s.replaceVoter(removed, followers...)
	nonce := followers[0].process.node.GetDepartureNonce(removed.name)
	s.restartHost(followers[0])
	s.runTicks(50)
	followers[0].process.node.ReceiveDeparture(removed.name, nonce, removed.process.node.BuildDeparture())
	s.requireStillRecovering(t, followers[0])
}
