package consensus

import (
	"slices"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A clean stop lets a replica recover while a minority of its peers is down. The stopping process stops making
// promises, tells its peers its session ID, and then writes that ID to its log with the names of the peers that
// accepted it, its witnesses. A witness vouches for the ID only to the next process of that name that it hears.
//
// If every witness vouches, the disk is current. With the replica, the witnesses are a quorum of the recorded
// membership, so any recovery since the stop would have contacted one of them, and any membership change would be in
// the log of one of them.
//
// When all running replicas stop, no witness remains. So a stop also names partners: all other voters but one, each of which has
// accepted the notice or has already stopped. A process vouches from the stop that it started with, to the first process of each
// name, and erases that stop from its disk before it answers any probe. Only a damaged disk can therefore vouch twice.
//
// If every partner vouches, and this disk is damaged, some partner's is not. Any recovery since the stop would have contacted
// such a partner: it needed all witnesses, which are partners, or all partners, or more peers than are damaged or no partner.

const (
	stopTimeoutTicks = 20
	// partnerTimeoutTicks is how long a stop that has its witnesses waits for further partners.
	partnerTimeoutTicks = 4
	// maxStopFailureCount notices to one peer may be refused or lost before a stop no longer waits for that peer.
	maxStopFailureCount = 3
)

type cleanStop struct {
	stopAttempt *stopAttempt // not nil after BeginStop
	// witnessedStops holds the peers' stops, by node name. It is never loaded from disk, where a rollback could
	// restore a stop that a later process has consumed.
	witnessedStops map[string]witnessedStop
	// firstSessionIDs holds the first session that has probed this process, by node name.
	firstSessionIDs map[string]uint64
	// isStopOnDisk is true until this process has erased the stop that it started with.
	isStopOnDisk bool
	// isDiskTrusted is set by TrustDisk.
	isDiskTrusted bool
}

func newCleanStop(stored *hushpb.ReplicaRecord) cleanStop {
	return cleanStop{witnessedStops: map[string]witnessedStop{}, firstSessionIDs: map[string]uint64{}, isStopOnDisk: stored.GetCleanStop() != nil}
}

type stopAttempt struct {
	// isCollecting is true while the attempt accepts witnesses and partners.
	isCollecting bool
	// record is the clean stop that every later write must include, or nil.
	record                     *hushpb.ReplicaCleanStop
	acceptedNames              []string       // the voters that have accepted the notice, in that order
	witnessCount, partnerCount int            // that record needs
	failureCounts              map[string]int // by the name of each voter that has not accepted the notice
	deadlineTick               int
	isComplete                 bool
}

type witnessedStop struct {
	sessionID   uint64
	successorID uint64 // the session of the next process, or 0
	tick        int
}

// BeginStop makes the Node ignore Raft and probes from now on, and starts a clean stop. Status.IsStopComplete becomes
// true once that is durable or has failed. After a failure, the next start recovers as it does after a crash.
func (n *Node) BeginStop() {
	attempt := &stopAttempt{failureCounts: map[string]int{}, deadlineTick: n.now + stopTimeoutTicks}
	n.stopAttempt = attempt
	n.deferUntilDurable(func() {
		membership := n.log.membership
		self := findMemberByID(membership, n.id)
		if !n.isCurrent() || self == nil || self.IsLearner {
			attempt.isComplete = true
			return
		}
		for _, member := range membership.Members {
			// During a membership change, the stop has neither witnesses nor partners.
			if member != self && !member.IsLearner && n.log.getLastMembershipIndex() == membership.Index {
				attempt.failureCounts[member.Name] = 0
			}
		}
		attempt.witnessCount = max((len(attempt.failureCounts)+1)/2, 1)
		attempt.partnerCount = max(len(attempt.failureCounts)-1, 1)
		attempt.isCollecting = !attempt.isComplete
		n.tickStop()
	})
}

func (a *stopAttempt) getRecord() *hushpb.ReplicaCleanStop {
	if a == nil {
		return nil
	}
	return a.record
}

func (a *stopAttempt) countFailure(name string) {
	if a != nil && a.isCollecting {
		if count, isCandidate := a.failureCounts[name]; isCandidate {
			a.failureCounts[name] = count + 1
		}
	}
}

func (n *Node) tickStop() {
	attempt, candidateCount := n.stopAttempt, 0
	for _, member := range n.log.membership.GetMembers() {
		if count, isCandidate := attempt.failureCounts[member.Name]; isCandidate && count < maxStopFailureCount && attempt.isCollecting {
			candidateCount++
			message := n.newMessage(member.Name)
			message.Body = &hushpb.ReplicaMessage_StopNotice{StopNotice: new(hushpb.ReplicaStopNotice)}
			n.output.Messages = append(n.output.Messages, message)
		}
	}
	if isOverdue := n.now >= attempt.deadlineTick; attempt.isCollecting && (candidateCount == 0 || isOverdue) {
		n.writeStop()
	} else if isOverdue {
		attempt.isComplete = true
	}
}

// writeStop ends the collection. Of the peers that have stopped, the latest become partners, because an earlier one may be dead.
func (n *Node) writeStop() {
	attempt := n.stopAttempt
	record := &hushpb.ReplicaCleanStop{SessionId: n.sessionID, MembershipIndex: n.log.membership.Index, StoppedSessions: map[string]uint64{}}
	if commit, isComplete := n.getOwnCommit(); isComplete {
		record.FinalCommit = commit.encode()
	}
	var stoppedNames []string
	for _, member := range n.log.membership.Members {
		if stop, isWitnessed := n.witnessedStops[member.Name]; isWitnessed && stop.successorID == 0 {
			record.StoppedSessions[member.Name] = stop.sessionID
			if _, isCandidate := attempt.failureCounts[member.Name]; isCandidate {
				stoppedNames = append(stoppedNames, member.Name)
			}
		}
	}
	slices.SortStableFunc(stoppedNames, func(a, b string) int { return n.witnessedStops[b].tick - n.witnessedStops[a].tick })
	if len(attempt.acceptedNames) >= attempt.witnessCount {
		record.Witnesses = attempt.acceptedNames[:attempt.witnessCount]
	}
	if names := slices.Concat(attempt.acceptedNames, stoppedNames); len(names) >= attempt.partnerCount {
		record.Partners = names[:attempt.partnerCount]
	}
	attempt.isCollecting, attempt.deadlineTick = false, n.now+stopTimeoutTicks
	attempt.record = record
	n.emitWrite(nil, false)
	n.deferUntilDurable(func() { attempt.isComplete = true })
}

// receiveStopNotice also records the stop of a peer that stops at the same time, but cannot be its witness.
func (n *Node) receiveStopNotice(message *hushpb.ReplicaMessage) {
	response := new(hushpb.ReplicaStopResponse)
	if n.isCurrent() {
		if n.witnessedStops[message.FromName] = (witnessedStop{sessionID: message.SessionId, tick: n.now}); n.stopAttempt == nil {
			response.SessionId = message.SessionId
		}
	}
	envelope := n.newMessage(message.FromName)
	envelope.Body = &hushpb.ReplicaMessage_StopResponse{StopResponse: response}
	n.output.Messages = append(n.output.Messages, envelope)
}

func (n *Node) receiveStopResponse(message *hushpb.ReplicaMessage, response *hushpb.ReplicaStopResponse) {
	attempt, name := n.stopAttempt, message.FromName
	if attempt == nil || !attempt.isCollecting {
		return
	}
	if _, isCandidate := attempt.failureCounts[name]; !isCandidate || response.SessionId != n.sessionID ||
		findMemberByName(n.log.membership, name).GetId() != message.FromId {
		attempt.countFailure(name)
		return
	}
	delete(attempt.failureCounts, name)
	if attempt.acceptedNames = append(attempt.acceptedNames, name); len(attempt.acceptedNames) >= attempt.partnerCount {
		n.writeStop()
	} else if len(attempt.acceptedNames) == attempt.witnessCount {
		attempt.deadlineTick = min(attempt.deadlineTick, n.now+partnerTimeoutTicks)
	}
}

// consumeWitnessedStop binds the sender's stop to the first later session, and deletes it at the second.
func (n *Node) consumeWitnessedStop(message *hushpb.ReplicaMessage) {
	switch stop, isWitnessed := n.witnessedStops[message.FromName]; {
	case !isWitnessed || message.SessionId == stop.sessionID || message.SessionId == stop.successorID:
	case stop.successorID == 0:
		n.witnessedStops[message.FromName] = witnessedStop{sessionID: stop.sessionID, successorID: message.SessionId}
	default:
		delete(n.witnessedStops, message.FromName)
	}
}

// eraseStoredStop must precede each probe response.
func (n *Node) eraseStoredStop() {
	if n.isStopOnDisk {
		n.isStopOnDisk = false
		n.emitWrite(nil, false)
	}
}

// vouchForProber adds to response what this process knows of the stop that preceded the sender of probe.
func (n *Node) vouchForProber(probe *hushpb.ReplicaMessage, response *hushpb.ReplicaProbeResponse) {
	if stop := n.witnessedStops[probe.FromName]; stop.successorID == probe.SessionId {
		response.StoppedSessionId = stop.sessionID
	}
	if n.firstSessionIDs[probe.FromName] == 0 {
		n.firstSessionIDs[probe.FromName] = probe.SessionId
	}
	if stored := n.config.Stored.GetCleanStop(); stored != nil && n.firstSessionIDs[probe.FromName] == probe.SessionId {
		response.StoredOwnSessionId, response.StoredStoppedSessionId = stored.SessionId, stored.StoppedSessions[probe.FromName]
	}
}

// isVouchedFor reports whether every witness of the stored clean stop, or every partner, has confirmed it in the current probe round.
func (n *Node) isVouchedFor() bool {
	stop := n.config.Stored.GetCleanStop()
	isConfirmedBy := func(names []string, acceptsStored bool) bool {
		return len(names) > 0 && !slices.ContainsFunc(names, func(name string) bool {
			response := n.round.responses[name].GetProbeResponse()
			isStored := response.GetStoredStoppedSessionId() == stop.SessionId ||
				stop.StoppedSessions[name] != 0 && response.GetStoredOwnSessionId() == stop.StoppedSessions[name]
			isConfirmed := response.GetStoppedSessionId() == stop.SessionId || acceptsStored && isStored
			return !isConfirmed || response.GetLastMembershipIndex() > stop.MembershipIndex
		})
	}
	return stop != nil && !n.hasRecovered && (isConfirmedBy(stop.Witnesses, false) || isConfirmedBy(stop.Partners, true))
}

// TrustDisk passes on an operator's assertion that the disk has not been rolled back. Recovery then ends once a quorum,
// which includes this replica, has responded. A false assertion can lose committed commands.
func (n *Node) TrustDisk() { n.isDiskTrusted = true }
