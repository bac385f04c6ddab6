package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A SnapshotRequest asks for a snapshot to be sent to a follower that needs entries no longer in the log.
type SnapshotRequest struct{ followerID, term uint64 }

// Retention limits the bytes of entries before a checkpoint that are kept, to catch up followers.
type Retention struct {
	MinSize uint64 // always kept
	MaxSize uint64 // kept by a leader while a live follower needs them, such as during a snapshot transfer
	// MaxSpilledSize is kept likewise, before those MaxSize bytes. The caller moves it to disk: see ListOverflow.
	MaxSpilledSize uint64
	// DiscardIndex overrides the sizes: no entry up to it is kept. It bounds the age of entries at a low load.
	DiscardIndex uint64
}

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
	compactIndex := n.log.findSuffixStart(index, retention.MinSize)
	for _, member := range n.log.membership.GetMembers() {
		if peer := n.peers[member.Name]; n.isLeader() && peer.id == member.Id && n.now-peer.contactTick < deadPeerTicks {
			compactIndex = min(compactIndex, n.getMatchIndex(member.Id))
		}
	}
	compactIndex = max(compactIndex, min(retention.DiscardIndex, index))
	n.log.compactEntries(max(compactIndex, n.log.findSuffixStart(index, retention.MaxSize+retention.MaxSpilledSize)))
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
