package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// An operator can remove a voter from Config.Members while another is down. The group then has no quorum to commit that removal,
// and the removed voter gets no more messages, although the other one's recovery needs its response. It therefore sends a
// departure: a bound on the terms and the committed entries that it may share with that replica.
//
// Its node is no longer trusted. So a departure can only confirm that the other responses cover that bound, and adds nothing to the state.

// GetDepartureNonce returns the nonce with which ReceiveDeparture would take a departure of the node name, or 0.
func (n *Node) GetDepartureNonce(name string) uint64 {
	if n.hasRecovered || findMemberByName(n.round.membership, name) == nil || slices.Contains(n.config.Members(), name) {
		return 0
	}
	return n.round.nonce
}

// getOwnCommit returns the last entry that this replica knows to be committed. That is a better bound than the end of its log:
// a leader that is cut off appends entries which no other log has, and never commits them once it has stepped down or stopped.
// isComplete means that it includes all that earlier processes of this replica have committed.
func (n *Node) getOwnCommit() (commit position, isComplete bool) {
	commit = n.log.getPosition(max(n.raft.BasicStatus().GetCommit(), n.applied.index))
	return commit, n.isCurrent() && n.completedReadID >= n.readinessReadID && len(n.pendingWrites) == 0 && commit.term != 0
}

// BuildDeparture returns the departure of this running replica.
func (n *Node) BuildDeparture() *hushpb.ReplicaDeparture {
	status := n.raft.BasicStatus()
	bound := n.last
	if commit, isComplete := n.getOwnCommit(); isComplete && status.RaftState != raft.StateLeader {
		bound = commit
	}
	return &hushpb.ReplicaDeparture{Id: n.id, IncarnationId: n.incarnationID, Term: status.GetTerm(), Bound: bound.encode()}
}

// BuildStoredDeparture returns the departure of a replica that is not running.
func BuildStoredDeparture(stored *hushpb.ReplicaRecord) *hushpb.ReplicaDeparture {
	bound := position{stored.GetCheckpoint().GetTerm(), stored.GetCheckpoint().GetIndex()}
	if commit := stored.GetCleanStop().GetFinalCommit(); commit != nil {
		bound = decodePosition(commit)
	} else if entries := stored.GetEntries(); len(entries) > 0 {
		bound = position{entries[len(entries)-1].Term, entries[len(entries)-1].Index}
	}
	return &hushpb.ReplicaDeparture{Id: stored.GetId(), IncarnationId: stored.GetIncarnationId(), Term: stored.GetTerm(), Bound: bound.encode()}
}

// ReceiveDeparture takes a departure that the node name built after it had received nonce.
func (n *Node) ReceiveDeparture(name string, nonce uint64, departure *hushpb.ReplicaDeparture) {
	if nonce != 0 && nonce == n.GetDepartureNonce(name) && departure.GetIncarnationId() == n.incarnationID {
		n.round.departures[name] = departure
		n.evaluateProbeRound()
	}
}

// coversDepartures reports whether every silent member has departed, and the responses cover each one's bound. It also returns
// the highest of the departures' terms. The caller has checked that every responder is current.
func (n *Node) coversDepartures() (isCovered bool, term uint64) {
	round := n.round
	var bestLast position
	for _, member := range round.membership.Members {
		if response := round.responses[member.Name]; response != nil && !member.IsLearner {
			bestLast = maxPosition(bestLast, decodePosition(response.GetProbeResponse().Last))
		}
	}
	bestLast = maxPosition(bestLast, n.last)
	for _, member := range round.membership.Members {
		if round.responses[member.Name] != nil || member.Name == n.config.Name {
			continue
		}
		departure := round.departures[member.Name]
		if departure.GetId() != member.Id || departure.Term > round.term+1 || bestLast.isBefore(decodePosition(departure.Bound)) {
			return false, 0
		}
		term = max(term, departure.Term)
	}
	return true, term
}
