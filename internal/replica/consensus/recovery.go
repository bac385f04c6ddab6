package consensus

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// recovery implements "recover before voting". A replica's disk may be older than the votes and acknowledgements
// that it sent. So it ignores Raft until its peers have given it an upper bound on both.
type recovery struct {
	hasRecovered bool
	// fenceTerm bounds the terms in which this replica may have voted. It votes only in later terms.
	fenceTerm uint64
	// voteFloor bounds the entries that this replica may have acknowledged. It votes, for itself too, only for a
	// log that is at least as current. It is zero once the local log has reached it.
	voteFloor position
	// knownCommit is the highest committed position that a peer reported. No probe round sets voteFloor below it.
	knownCommit   position
	voteFloorTick int
	round         *probeRound // never nil before hasRecovered
}

// A probeRound collects the responses to one nonce, which were all produced after the round started.
type probeRound struct {
	nonce      uint64
	startTick  int
	responses  map[string]*hushpb.ReplicaMessage   // by node name
	knownPeers map[string]peer                     // as of when nonce was drawn
	departures map[string]*hushpb.ReplicaDeparture // by node name
	minTerm    uint64                              // not 0 in a round that skips a term

	// Maximums over the local state and the responses.
	term       uint64
	membership *hushpb.ReplicaMembership
}

// isCurrent reports whether the local state covers everything that this replica ever promised.
func (n *Node) isCurrent() bool { return n.hasRecovered && n.voteFloor == position{} }

func (n *Node) startProbeRound() {
	n.round = &probeRound{
		nonce: n.config.Random.Uint64(), startTick: n.now, responses: map[string]*hushpb.ReplicaMessage{},
		term: n.raft.BasicStatus().GetTerm(), membership: n.log.membership, knownPeers: maps.Clone(n.peers),
		departures: map[string]*hushpb.ReplicaDeparture{},
	}
	n.evaluateProbeRound()
}

func (n *Node) tickRecovery() {
	switch {
	case n.isCurrent() || n.hasLeader():
		n.round, n.voteFloorTick = nil, n.now
	case n.round != nil:
		n.evaluateProbeRound()
	case n.now-n.voteFloorTick >= refreshFloorTicks:
		// voteFloor may be an uncommitted entry whose only copy has since been lost, which would block every election.
		n.startProbeRound()
	}
	if !n.hasLeader() && n.now%probeTicks == 0 {
		n.sendProbes()
	}
}

func (n *Node) sendProbes() {
	probe, membership := &hushpb.ReplicaProbe{}, n.log.membership
	if n.round != nil {
		probe.Nonce, probe.MinTerm, membership = n.round.nonce, n.round.minTerm, n.round.membership
	}
	if !n.hasRecovered {
		probe.Last = n.last.encode()
	}
	names := slices.Clone(n.config.Members())
	for _, member := range membership.GetMembers() {
		names = append(names, member.Name)
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if name != n.config.Name {
			message := n.newMessage(name)
			message.Body = &hushpb.ReplicaMessage_Probe{Probe: probe}
			n.output.Messages = append(n.output.Messages, message)
		}
	}
}

func (n *Node) receiveProbe(message *hushpb.ReplicaMessage, probe *hushpb.ReplicaProbe) {
	n.advanceTerm(probe.MinTerm)
	if probe.Last != nil && n.isLeader() {
		// Raft never lowers a follower's match index within a term, so a regressed log needs a new term.
		acknowledged := position{n.raft.BasicStatus().GetTerm(), n.getMatchIndex(message.FromId)}
		if acknowledged.index > 0 && decodePosition(probe.Last).isBefore(acknowledged) {
			n.config.Logger.Warn("follower restarted below its match index; starting a new term", "peer", message.FromName)
			n.advanceTerm(acknowledged.term + 1)
		}
	}
	n.eraseStoredStop()
	n.output = n.TakeOutput() // Emits the write of a new term, which the response must wait for.

	status := n.raft.BasicStatus()
	response := &hushpb.ReplicaProbeResponse{Nonce: probe.Nonce, Term: status.GetTerm(), Last: n.last.encode(), IsCurrent: n.isCurrent()}
	n.vouchForProber(message, response)
	n.deferUntilDurable(func() {
		response.LastMembershipIndex = n.log.getLastMembershipIndex()
		commit := n.log.newCheckpoint(max(status.GetCommit(), n.applied.index))
		response.Commit, response.Membership = position{commit.Term, commit.Index}.encode(), commit.Membership
		envelope := n.newMessage(message.FromName)
		envelope.Body = &hushpb.ReplicaMessage_ProbeResponse{ProbeResponse: response}
		n.output.Messages = append(n.output.Messages, envelope)
	})
}

func (n *Node) receiveProbeResponse(message *hushpb.ReplicaMessage, response *hushpb.ReplicaProbeResponse) {
	n.knownCommit = maxPosition(n.knownCommit, decodePosition(response.Commit))
	n.learnCommit(decodePosition(response.Commit))
	round := n.round
	if round == nil || response.Nonce != round.nonce {
		return
	}
	round.responses[message.FromName] = message
	round.term = max(round.term, response.Term)
	if response.Membership.GetIndex() > round.membership.GetIndex() {
		round.membership = response.Membership
	}
	n.evaluateProbeRound()
}

// learnCommit advances the commit index without a leader. Otherwise the only electable replica could wait forever
// for votes under a membership whose replacement is in its log, committed without its knowledge.
func (n *Node) learnCommit(commit position) {
	status := n.raft.BasicStatus()
	if n.hasLeader() || len(n.pendingWrites) > 0 || commit.index <= status.GetCommit() || n.log.getPosition(commit.index) != commit {
		return
	}
	// The sender is raft.None, so this sets no leader and the response is dropped.
	n.stepRaft(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: status.Term, Commit: &commit.index})
}

func (n *Node) evaluateProbeRound() {
	round := n.round
	voterCount, silentCount, suspectCount, hasNewSuspect := 0, 0, 0, false
	for _, member := range round.membership.GetMembers() {
		if !member.IsLearner {
			voterCount++
		}
		if response := round.responses[member.Name]; response == nil && member.Name != n.config.Name {
			silentCount++
		} else if response.GetFromId() != member.Id || !response.GetProbeResponse().IsCurrent {
			suspectCount++
			hasNewSuspect = hasNewSuspect || response != nil && response.SessionId != round.knownPeers[member.Name].sessionID
		}
	}
	// A membership change may be committed and not yet applied, so this is the quorum with one voter fewer.
	smallestQuorum := (voterCount + 1) / 2
	// Only this replica may be suspect: a departure does not bound what another one has forgotten.
	if silentCount > 0 && suspectCount == 1 && len(round.departures) > 0 {
		if isCovered, term := n.coversDepartures(); isCovered {
			silentCount, round.term = 0, max(round.term, term)
		}
	}
	switch {
	case voterCount == 0:
		// No membership is known yet.
	case silentCount == 0 && !hasNewSuspect || n.isVouchedFor() || n.isDiskTrusted && n.canResumeWith(round, smallestQuorum):
		n.finishProbeRound()
	case silentCount == 0:
		// The suspect's previous process may have completed a quorum with this replica's forgotten promise after the
		// others responded, and then forgotten that too. That process has ended, so new responses cover what it did.
		n.repeatProbes()
	case silentCount+suspectCount >= smallestQuorum:
		// Some quorum has no current member among the responders.
	case round.minTerm != 0:
		n.finishProbeRound()
	case n.now-round.startTick >= skipTermTicks:
		// A silent member may hold this replica's acknowledgement in round.term, or its vote in the next term, and
		// complete a quorum with it later. Move the responders past round.term, then read their logs again.
		round.minTerm = round.term + 1
		n.repeatProbes()
	}
}

// canResumeWith reports whether the responses in round are enough for a trusted disk. A learner is in no quorum. If no
// responder has more than the bootstrap record, a silent voter may be a survivor that holds the only copy of the state.
func (n *Node) canResumeWith(round *probeRound, smallestQuorum int) bool {
	silentVoterCount, lastIndex := 0, n.last.index
	for _, member := range round.membership.GetMembers() {
		response := round.responses[member.Name]
		if lastIndex = max(lastIndex, response.GetProbeResponse().GetLast().GetIndex()); response == nil && member.Name != n.config.Name && !member.IsLearner {
			silentVoterCount++
		}
	}
	return silentVoterCount < smallestQuorum && lastIndex > BootstrapIndex
}

// repeatProbes discards the round's responses and requests new ones.
func (n *Node) repeatProbes() {
	n.round.nonce, n.round.knownPeers = n.config.Random.Uint64(), maps.Clone(n.peers)
	clear(n.round.responses)
	clear(n.round.departures)
	n.sendProbes()
}

func (n *Node) finishProbeRound() {
	round := n.round
	n.round, n.hasRecovered = nil, true
	n.fenceTerm = max(n.fenceTerm, round.term, round.minTerm)
	n.advanceTerm(n.fenceTerm)
	n.voteFloor, n.voteFloorTick = n.knownCommit, n.now
	for _, member := range round.membership.Members {
		// Only a voter can be elected, so a floor from any other log could block every election.
		if response := round.responses[member.Name]; !member.IsLearner && response.GetFromId() == member.Id {
			n.voteFloor = maxPosition(n.voteFloor, decodePosition(response.GetProbeResponse().Last))
		}
	}
	n.clearReachedVoteFloor()
	// Pre-vote makes an early campaign harmless if there is a leader.
	n.campaignTick = n.now + probeTicks + n.config.Random.IntN(electionJitterTicks)
}

func (n *Node) clearReachedVoteFloor() {
	if !n.log.getLast().isBefore(n.voteFloor) {
		n.voteFloor = position{}
	}
}

// enforceRecovery reports whether Raft may process message, and removes what it must not trust.
func (n *Node) enforceRecovery(message *raftpb.Message) bool {
	if !n.hasRecovered {
		return false
	}
	switch message.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if !n.hasLeader() {
			// With the MsgPreVoteResp case: a campaign in term t implies a quorum in term t-1, so skipping one term is enough.
			n.advanceTerm(message.GetTerm() - 1)
		}
		if message.GetType() == raftpb.MsgVote && message.GetTerm() <= n.fenceTerm {
			return false
		}
		// Raft rejects a pre-vote for a past term, which tells the candidate the current term.
		isPastTerm := message.GetTerm() < n.raft.BasicStatus().GetTerm()
		return isPastTerm || !(position{message.GetLogTerm(), message.GetIndex()}).isBefore(n.voteFloor)
	case raftpb.MsgPreVoteResp:
		return message.GetReject() || message.GetTerm() == n.raft.BasicStatus().GetTerm()+1
	case raftpb.MsgTimeoutNow:
		return n.isCurrent()
	case raftpb.MsgHeartbeat:
		// The leader assumes that this log still matches its own up to Commit. Only an entry of its term proves that.
		if n.log.getPosition(message.GetCommit()).term != message.GetTerm() {
			message.Commit = nil
		}
	}
	return true
}
