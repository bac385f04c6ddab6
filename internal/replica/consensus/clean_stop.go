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

const (
	stopTimeoutTicks = 20
	// maxStopFailureCount notices to one peer may be refused or lost before a stop no longer waits for that peer.
	maxStopFailureCount = 3
)

type cleanStop struct {
	stopAttempt *stopAttempt // not nil after BeginStop
	// witnessedStops holds the peers' stops, by node name. It is never written to disk, where a rollback could
	// restore a stop that a later process has consumed.
	witnessedStops map[string]witnessedStop
	// isDiskTrusted is set by TrustDisk.
	isDiskTrusted bool
}

type stopAttempt struct {
	record        *hushpb.ReplicaCleanStop
	witnessCount  int            // that record needs
	failureCounts map[string]int // by the name of each voter that has not accepted the notice
	deadlineTick  int
	isComplete    bool
}

type witnessedStop struct {
	sessionID   uint64
	successorID uint64 // the session of the next process, or 0
}

// BeginStop makes the Node ignore Raft and probes from now on, and starts a clean stop. Status.IsStopComplete becomes
// true once that is durable or has failed. After a failure, the next start recovers as it does after a crash.
func (n *Node) BeginStop() {
	attempt := &stopAttempt{failureCounts: map[string]int{}, deadlineTick: n.now + stopTimeoutTicks}
	n.stopAttempt = attempt
	n.deferUntilDurable(func() {
		membership := n.log.membership
		self := findMemberByID(membership, n.id)
		if !n.isCurrent() || self == nil || self.IsLearner || n.log.getLastMembershipIndex() != membership.Index {
			attempt.isComplete = true
			return
		}
		for _, member := range membership.Members {
			if member != self && !member.IsLearner {
				attempt.failureCounts[member.Name] = 0
			}
		}
		attempt.witnessCount = (len(attempt.failureCounts) + 1) / 2
		attempt.record = &hushpb.ReplicaCleanStop{SessionId: n.sessionID, MembershipIndex: membership.Index}
		n.tickStop()
	})
}

// isCollecting reports whether the attempt still accepts witnesses.
func (a *stopAttempt) isCollecting() bool {
	return a != nil && a.record != nil && !a.isComplete && len(a.record.Witnesses) < a.witnessCount
}

// getRecord returns the clean stop that every write must include, or nil.
func (a *stopAttempt) getRecord() *hushpb.ReplicaCleanStop {
	if a == nil || a.witnessCount == 0 || len(a.record.Witnesses) < a.witnessCount {
		return nil
	}
	return a.record
}

func (a *stopAttempt) countFailure(name string) {
	if a.isCollecting() {
		if count, isCandidate := a.failureCounts[name]; isCandidate {
			a.failureCounts[name] = count + 1
		}
	}
}

func (n *Node) tickStop() {
	attempt, candidateCount := n.stopAttempt, 0
	for _, member := range n.log.membership.GetMembers() {
		if count, isCandidate := attempt.failureCounts[member.Name]; isCandidate && count < maxStopFailureCount && attempt.isCollecting() {
			candidateCount++
			message := n.newMessage(member.Name)
			message.Body = &hushpb.ReplicaMessage_StopNotice{StopNotice: new(hushpb.ReplicaStopNotice)}
			n.output.Messages = append(n.output.Messages, message)
		}
	}
	isUnachievable := attempt.record != nil && attempt.getRecord() == nil && candidateCount == 0
	if isUnachievable || n.now >= attempt.deadlineTick {
		attempt.isComplete = true
	}
}

func (n *Node) receiveStopNotice(message *hushpb.ReplicaMessage) {
	response := new(hushpb.ReplicaStopResponse)
	if n.isCurrent() && n.stopAttempt == nil {
		n.witnessedStops[message.FromName], response.SessionId = witnessedStop{sessionID: message.SessionId}, message.SessionId
	}
	envelope := n.newMessage(message.FromName)
	envelope.Body = &hushpb.ReplicaMessage_StopResponse{StopResponse: response}
	n.output.Messages = append(n.output.Messages, envelope)
}

func (n *Node) receiveStopResponse(message *hushpb.ReplicaMessage, response *hushpb.ReplicaStopResponse) {
	attempt, name := n.stopAttempt, message.FromName
	if !attempt.isCollecting() {
		return
	}
	if _, isCandidate := attempt.failureCounts[name]; !isCandidate || response.SessionId != n.sessionID ||
		findMemberByName(n.log.membership, name).GetId() != message.FromId {
		attempt.countFailure(name)
		return
	}
	delete(attempt.failureCounts, name)
	if attempt.record.Witnesses = append(attempt.record.Witnesses, name); attempt.getRecord() != nil {
		n.emitWrite(nil, false)
		n.deferUntilDurable(func() { attempt.isComplete = true })
	}
}

// consumeWitnessedStop binds the sender's stop to the first later session, and deletes it at the second.
func (n *Node) consumeWitnessedStop(message *hushpb.ReplicaMessage) {
	switch stop, isWitnessed := n.witnessedStops[message.FromName]; {
	case !isWitnessed || message.SessionId == stop.sessionID || message.SessionId == stop.successorID:
	case stop.successorID == 0:
		n.witnessedStops[message.FromName] = witnessedStop{stop.sessionID, message.SessionId}
	default:
		delete(n.witnessedStops, message.FromName)
	}
}

// isVouchedFor reports whether every witness of the stored clean stop has confirmed it in the current probe round.
func (n *Node) isVouchedFor() bool {
	stop := n.config.Stored.GetCleanStop()
	return stop != nil && !n.hasRecovered && !slices.ContainsFunc(stop.Witnesses, func(name string) bool {
		response := n.round.responses[name].GetProbeResponse()
		return response.GetStoppedSessionId() != stop.SessionId || response.GetLastMembershipIndex() > stop.MembershipIndex
	})
}

// TrustDisk passes on an operator's assertion that the disk has not been rolled back. Recovery then ends once a quorum,
// which includes this replica, has responded. A false assertion can lose committed commands.
func (n *Node) TrustDisk() { n.isDiskTrusted = true }
