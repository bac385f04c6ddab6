package consensus

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// startScenario returns a converged group, its leader and its followers. The simulator panics on a violation or timeout.
func startScenario(seed uint64, voterCount int) (s *simulator, leader *host, followers []*host) {
	s = newSimulator(seed, voterCount, false)
	s.runUntil("the group converges", s.isConverged)
	leader = s.findLeader()
	return s, leader, slices.DeleteFunc(slices.Clone(s.hosts[:voterCount]), func(h *host) bool { return h == leader })
}

func (s *simulator) commitCommand(h *host) (tickCount int) {
	expected := h.process.resultCount + 1
	s.proposeCommand(h)
	return s.runUntil("a command commits", func() bool { return h.process.resultCount >= expected })
}

func (s *simulator) restartHost(h *host) {
	s.crashHost(h)
	s.startHost(h)
}

func TestFollowerRestartCausesNoElection(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		s, leader, followers := startScenario(1, voterCount)
		expected := leader.process.node.Status().Term
		s.restartHost(followers[0])
		s.commitCommand(followers[0])
		if term := leader.process.node.Status().LeaderTerm; term != expected {
			t.Errorf("%d voters: leader term = %d, expected %d", voterCount, term, expected)
		}
	}
}

func TestOldDiskDoesNotElectStaleLog(t *testing.T) {
	for _, isLeaderHeard := range []bool{false, true} {
		s, leader, followers := startScenario(1, 3)
		restored, backup := followers[0], followers[0].disk.clone()
		s.partitionHosts(leader, restored)
		s.commitCommand(leader)
		s.replaceDisk(restored, backup)
		s.startHost(restored)
		for s.partitionHosts(); isLeaderHeard && !restored.process.node.hasRecovered; s.runStep() {
			s.blockedLinks[[2]string{leader.name, followers[1].name}] = true
		}
		s.crashHost(leader)
		s.packets = nil
		s.runTicks(200)
		if elected := s.findLeader(); elected != nil {
			t.Errorf("isLeaderHeard %v: %s was elected without the committed entry", isLeaderHeard, elected.name)
		}
		s.partitionHosts()
		s.startHost(leader)
		s.commitCommand(restored)
	}
}

// An isolated leader holds an acknowledgement that its sender then forgets. It must not complete a quorum with it.
func TestForgottenAcknowledgementCannotCommit(t *testing.T) {
	s, leader, followers := startScenario(1, 5)
	restored, backup := followers[0], followers[0].disk.clone()
	s.partitionHosts(leader, restored)
	s.proposeCommand(leader)
	s.runTicks(3)
	s.replaceDisk(restored, backup)
	s.partitionHosts(leader)
	s.startHost(restored)
	for _, h := range s.hosts {
		h.isClockStopped = h != restored // No timeout may depose the leader.
	}
	s.runUntil("recovery completes", func() bool { return restored.process.node.hasRecovered })
	s.partitionHosts(leader, followers[1])
	leader.isClockStopped = false
	s.runTicks(50)
	if leader.process.resultCount != 0 {
		t.Error("an entry on 2 of 5 disks was committed")
	}
}

// The leader commits with a forgotten acknowledgement after the followers have answered a probe, and is rolled back
// before it answers. No response of that probe round holds the entry.
func TestResponsesThatPredateARollbackAreCollectedAgain(t *testing.T) {
	s, leader, followers := startScenario(1, 5)
	restored, holder := followers[0], followers[1]
	backup, leaderBackup := restored.disk.clone(), leader.disk.clone()
	for _, h := range followers {
		h.isClockStopped = h != restored // No timeout may depose the leader.
	}
	s.partitionHosts(leader, restored)
	s.proposeCommand(leader)
	s.runTicks(3)
	s.replaceDisk(restored, backup)
	s.partitionHosts(leader)
	s.startHost(restored)
	s.runTicks(2)
	s.partitionHosts(leader, holder)
	s.runUntil("the command commits", func() bool { return leader.process.resultCount == 1 })
	committed := leader.process.node.applied
	s.replaceDisk(leader, leaderBackup)
	s.partitionHosts(leader, restored)
	s.startHost(leader)
	s.runTicks(3)
	s.partitionHosts()
	s.runUntil("recovery completes", func() bool { return restored.process.node.hasRecovered })
	if floor := restored.process.node.voteFloor; floor.isBefore(committed) {
		t.Errorf("vote floor = %v, expected at least %v", floor, committed)
	}
}

func TestFiveVotersRecoverOneWhileAnotherIsDown(t *testing.T) {
	s, leader, followers := startScenario(1, 5)
	s.crashHost(followers[0])
	s.restartHost(followers[1])
	s.commitCommand(followers[1])
	s.crashHost(leader)
	s.commitCommand(followers[1])
}

// Over a slow link, a leader's heartbeats arrive while its appends stay queued.
func TestTransferCompletesWithoutTheLeadersAppends(t *testing.T) {
	s, leader, followers := startScenario(1, 3)
	s.proposeCommand(followers[0])
	for step := range (transferCatchUpTicks + 20) * stepsPerTick {
		if step == 2*stepsPerTick && !leader.process.node.TransferLeadership() {
			t.Fatal("the transfer did not start")
		}
		s.packets = slices.DeleteFunc(s.packets, func(p packet) bool { return p.message.FromName == leader.name && p.message.IsBulk })
		s.runStep()
	}
	if followers[0].process.resultCount == 0 {
		t.Error("no successor committed the command")
	}
}

// A successor that lacks a committed entry would depose the leader, and lose the election.
func TestTransferSkipsATargetThatFallsBehind(t *testing.T) {
	s, leader, followers := startScenario(1, 3)
	expectedTerm := leader.process.node.Status().Term + 1
	s.proposeCommand(leader)
	leader.process.node.TransferLeadership()
	targetName := leader.process.node.resolveName(leader.process.node.raft.BasicStatus().LeadTransferee)
	for range (transferCatchUpTicks + 20) * stepsPerTick {
		s.packets = slices.DeleteFunc(s.packets, func(p packet) bool {
			return p.message.FromName == leader.name && p.message.ToName == targetName && p.message.IsBulk
		})
		s.runStep()
	}
	if successor := s.findLeader(); !slices.Contains(followers, successor) || successor.process.node.Status().Term != expectedTerm {
		t.Errorf("expected a follower to win the election of term %d", expectedTerm)
	}
}

func TestFailoverDuration(t *testing.T) {
	var tickCounts []int
	for seed := range uint64(200) {
		s, leader, followers := startScenario(seed, 3)
		s.crashHost(leader)
		tickCounts = append(tickCounts, s.commitCommand(followers[0]))
	}
	slices.Sort(tickCounts)
	// The simulated network and disks add about 6 ticks to the election timeout.
	if median := tickCounts[len(tickCounts)/2]; median > electionTicks+8 {
		t.Errorf("median failover takes %d ticks", median)
	}
}

func TestStalledDiskLosesLeadership(t *testing.T) {
	s, leader, followers := startScenario(1, 3)
	leader.process.isDiskStalled = true
	s.commitCommand(followers[0])
	s.runTicks(2 * stalledWriteTicks)
	if !slices.Contains(followers, s.findLeader()) {
		t.Errorf("expected a follower to be the leader:%s", s.describeHosts())
	}
}

func TestGroupWithOnlySlowDisksElectsAndKeepsALeader(t *testing.T) {
	const syncTicks, commandCount = 40, 5
	for seed := range uint64(100) {
		s, leader, followers := startScenario(seed, 3)
		s.restartHost(leader)
		for _, h := range s.hosts[:3] {
			h.process.syncSteps = (syncTicks + s.random.IntN(syncTicks/4)) * stepsPerTick
		}
		tickCount := 0
		for range commandCount {
			tickCount += s.commitCommand(followers[0])
		}
		if maxTickCount := (commandCount + 8) * syncTicks; tickCount > maxTickCount {
			t.Errorf("seed %d: an election and %d commits take %d ticks, expected at most %d", seed, commandCount, tickCount, maxTickCount)
		}
	}
}

func TestDeadReplicaIsReplaced(t *testing.T) {
	s, leader, followers := startScenario(1, 3)
	spare := s.hosts[3]
	s.crashHost(leader)
	s.desired = []string{followers[0].name, followers[1].name, spare.name}
	s.startHost(spare)
	s.runUntil("the spare is a voter", s.isConverged)
	s.crashHost(followers[0])
	s.commitCommand(spare)
}

func TestEmptyDisksNeverFormGroup(t *testing.T) {
	for emptyCount := 2; emptyCount <= 3; emptyCount++ {
		s, _, _ := startScenario(1, 3)
		for _, h := range s.hosts[:emptyCount] {
			s.wipeDisk(h)
			s.startHost(h)
		}
		if s.runTicks(300); s.findLeader() != nil {
			t.Errorf("a group with %d empty disks has a leader", emptyCount)
		}
	}
}

func TestIncarnationsDoNotMix(t *testing.T) {
	s, obsolete, followers := startScenario(1, 3)
	for _, h := range followers {
		s.wipeDisk(h)
		h.disk.records = []*hushpb.ReplicaRecord{NewBootstrapRecord(h.name, s.desired, 2)}
		s.startHost(h)
	}
	s.runTicks(100)
	if node := followers[0].process.node; node.hasRecovered || node.last.index != BootstrapIndex {
		t.Fatalf("a new replica accepted state from the obsolete one:%s", s.describeHosts())
	}
	clear(s.leaderByTerm)
	clear(s.termByIndex)
	s.wipeDisk(obsolete)
	s.startHost(obsolete)
	s.commitCommand(obsolete)
}

// The replica with the longest log must learn that a promotion is committed, or it waits for a lost voter forever.
func TestCommitIndexSpreadsWithoutLeader(t *testing.T) {
	s, leader, followers := startScenario(1, 3)
	survivor, promoted := followers[0], followers[1]
	runStepsUntil := func(condition func() bool) {
		for deadline := s.stepCount + 4000; !condition(); s.runStep() {
			if s.stepCount == deadline {
				t.Fatalf("timeout:%s", s.describeHosts())
			}
		}
	}
	promotionIndex := leader.process.node.last.index + 3 // after the removal and the new learner
	s.wipeDisk(promoted)
	s.startHost(promoted)
	runStepsUntil(func() bool { return survivor.process.node.last.index == promotionIndex })
	s.blockedLinks[[2]string{leader.name, survivor.name}], survivor.isClockStopped = true, true
	runStepsUntil(func() bool { return !promoted.isDamaged })

	s.partitionHosts(leader)
	promoted.isClockStopped = true
	runStepsUntil(func() bool { return !leader.process.node.isLeader() })
	s.partitionHosts(promoted)
	leader.isClockStopped, survivor.isClockStopped = true, false
	runStepsUntil(survivor.process.node.isLeader)

	s.wipeDisk(leader)
	runStepsUntil(func() bool { return !survivor.process.node.isLeader() })
	s.startHost(leader)
	s.partitionHosts()
	leader.isClockStopped, promoted.isClockStopped = false, false
	s.runUntil("the group converges", s.isConverged)
}

func TestProposerDoesNotReceiveItsOwnCommand(t *testing.T) {
	s, leader, followers := startScenario(1, 3)
	proposer, receivedSizes := followers[0], map[*host]int{}
	proposer.process.node.Propose(NewProposalBuffer(make([]byte, 1000)))
	s.flushOutput(proposer)
	for range (retryTicks - 1) * stepsPerTick {
		for _, packet := range s.packets { // Each is delivered in the next step.
			for _, entry := range packet.message.Entries {
				receiver := s.findHost(packet.message.ToName)
				receivedSizes[receiver] += len(entry.Data) - requestHeaderSize
			}
		}
		s.runStep()
	}
	actual := []int{receivedSizes[leader], receivedSizes[followers[1]], receivedSizes[proposer], proposer.process.resultCount}
	if expected := []int{1000, 1000, 0, 1}; !slices.Equal(actual, expected) {
		t.Errorf("bytes at the leader, the other follower and the proposer, and the result count, are %v, expected %v", actual, expected)
	}
}

func TestRemovedProposalIsRetransmittedToItsProposer(t *testing.T) {
	s, leader, followers := startScenario(1, 3)
	proposer, previousHash := followers[0].process, leader.process.state.hash
	s.proposeCommand(followers[0])
	proposer.node.RemoveProposal(proposer.node.lastProposalID)
	s.runUntil("the proposer applies the command", func() bool {
		return proposer.state.hash != previousHash && proposer.state == leader.process.state
	})
}

func TestEverySlowRestoreRepeatsTheReadinessRead(t *testing.T) {
	_, _, followers := startScenario(1, 3)
	n := followers[0].process.node
	for restoreIndex := range 2 {
		n.acceptSnapshot(&raftpb.Snapshot{Data: mustMarshal(n.checkpoint)})
		for _, readTicks := range []int{10 * maxReadyLagTicks, 2 * maxReadyLagTicks, maxReadyLagTicks} {
			n.now += readTicks
			n.confirmedReads = []confirmedRead{{n.lastReadID, n.applied.index}}
			n.completeReads()
			if expected := readTicks <= maxReadyLagTicks; n.Status().IsReady != expected {
				t.Errorf("restore %d: after a read of %d ticks, expected IsReady to be %t", restoreIndex, readTicks, expected)
			}
		}
	}
}
