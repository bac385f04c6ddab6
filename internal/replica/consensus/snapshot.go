package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A SnapshotRequest asks for a snapshot to be sent to a follower that needs entries no longer in the log.
type SnapshotRequest struct{ followerID, term uint64 }

// Checkpoint reports that the state machine is durable up to index, which is at most Status.AppliedIndex.
func (n *Node) Checkpoint(index uint64, retention Retention) {
	if index > n.checkpoint.GetIndex() {
		checkpoint := n.log.newCheckpoint(index)
		n.checkpoint = checkpoint
		n.emitWrite(nil, false)
		n.deferUntilDurable(func() { n.emitCheckpointTask(checkpoint) })
	}
	if index != n.checkpoint.GetIndex() || index > n.applied.index {
		return // A snapshot from the leader has superseded index.
	}
	limitIndex, neededIndex := n.findRetainedRange(index, retention)
	n.log.compactEntries(max(limitIndex, min(neededIndex, n.log.findSuffixStart(index, retention.MinSize))))
}

func (n *Node) emitCheckpointTask(checkpoint *hushpb.ReplicaCheckpoint) {
	n.output.Tasks = append(n.output.Tasks, Task{CheckpointIndex: checkpoint.Index, LastIndex: checkpoint.Index, lastTerm: checkpoint.Term})
}

// NewSnapshotMessage returns the message that accompanies a snapshot at index, or nil if request is obsolete.
func (n *Node) NewSnapshotMessage(request SnapshotRequest, index uint64) *hushpb.ReplicaMessage {
	name := n.resolveName(request.followerID)
	if name == "" || request.term != n.raft.BasicStatus().GetTerm() || n.log.getPosition(index).term == 0 {
		return nil
	}
	checkpoint := n.log.newCheckpoint(index)
	n.snapshotIndexes[name] = index
	confState := toConfState(checkpoint.Membership)
	if findMemberByID(checkpoint.Membership, request.followerID) == nil {
		// The snapshot predates the follower, and Raft refuses one that omits its receiver. A learner is in no quorum.
		confState.Learners = append(confState.Learners, request.followerID)
	}
	return encodeRaftMessage(n.newMessage(name), &raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: &n.id, To: &request.followerID, Term: &request.term,
		Snapshot: &raftpb.Snapshot{
			Data:     mustMarshal(checkpoint),
			Metadata: &raftpb.SnapshotMetadata{Index: &index, Term: &checkpoint.Term, ConfState: confState},
		},
	})
}

// IsRemovable reports whether the active voters could remove the follower of request without its help.
func (n *Node) IsRemovable(request SnapshotRequest) bool {
	follower := findMemberByID(n.log.membership, request.followerID)
	voterCount, activeCount := n.countVotersWithout(follower)
	if follower != nil && !follower.IsLearner {
		voterCount++
	}
	return activeCount > voterCount/2
}

// ReportSnapshot reports the end of a snapshot transfer.
func (n *Node) ReportSnapshot(request SnapshotRequest, isDelivered bool) {
	status := raft.SnapshotFailure
	if isDelivered {
		status = raft.SnapshotFinish
	}
	if request.term == n.raft.BasicStatus().GetTerm() {
		n.raft.ReportSnapshot(request.followerID, status)
	}
}

// acceptSnapshot follows Raft's decision to replace the log with snapshot.
func (n *Node) acceptSnapshot(snapshot *raftpb.Snapshot) {
	n.checkpoint = mustUnmarshal(snapshot.Data, &hushpb.ReplicaCheckpoint{})
	n.last = position{n.checkpoint.Term, n.checkpoint.Index}
	n.log.membership = n.checkpoint.Membership
	n.startReadinessRead(0)
	for _, pending := range n.proposals {
		pending.term = 0 // If the snapshot covers its entry, only another Apply can give the caller a result.
	}
}
