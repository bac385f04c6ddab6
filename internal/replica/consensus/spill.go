package consensus

import (
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// SpilledEntryType marks an entry whose data is a locator from MarkSpilled. Before it sends one of Output.Messages, the
// caller must restore the data of such entries and set their type to 0.
const SpilledEntryType = -1

// maxRetainedCount bounds the memory of spilled entries, about 200 bytes each.
const maxRetainedCount = 1 << 20

// Retention limits the entries before a checkpoint that are kept, to catch up other replicas. Sizes are in bytes.
type Retention struct {
	MinSize uint64 // always kept
	MaxSize uint64 // kept by a leader while a live follower needs them, such as during a snapshot transfer
	// MaxSpilledSize is kept likewise, before those MaxSize bytes. The caller moves it to disk: see ListOverflow.
	MaxSpilledSize uint64
	// KeepsForAbsent makes every replica keep what any member needs, live or not, for as long as all of that fits.
	// ListOverflow then returns all of it, so that it can outlive the process.
	KeepsForAbsent bool
	// DiscardIndex overrides the sizes: no entry up to it is kept. It bounds the age of entries at a low load.
	DiscardIndex uint64
}

// replicationProgress tracks which entries some member still needs.
type replicationProgress struct {
	// replicatedIndex is 0, or an index that every member has reached or is being sent a snapshot of. The leader
	// computes it, and messages spread it. It selects between entries and a snapshot, and has no effect on safety.
	replicatedIndex uint64
	snapshotIndexes map[string]uint64 // of the last snapshot sent, by node name
}

func (n *Node) advanceReplicatedIndex() {
	if !n.isLeader() {
		return
	}
	index := n.raft.BasicStatus().GetCommit()
	for _, member := range n.log.membership.GetMembers() {
		index = min(index, max(n.getMatchIndex(member.Id), n.snapshotIndexes[member.Name]))
	}
	n.replicatedIndex = max(n.replicatedIndex, index)
}

// findRetainedRange returns two positions up to the checkpoint at index. retention permits keeping the entries after
// limitIndex, and other replicas need those after neededIndex, which is at least limitIndex.
func (n *Node) findRetainedRange(index uint64, retention Retention) (limitIndex, neededIndex uint64) {
	limitIndex = n.log.findSuffixStart(index, retention.MaxSize+retention.MaxSpilledSize)
	limitIndex = max(limitIndex, min(retention.DiscardIndex, index), index-min(index, maxRetainedCount))
	neededIndex = index
	absentIndex := n.replicatedIndex
	if absentIndex == 0 {
		absentIndex = n.log.getBaseIndex()
	}
	if retention.KeepsForAbsent && absentIndex >= limitIndex { // Otherwise that member needs a snapshot.
		neededIndex = min(neededIndex, absentIndex)
	}
	for _, member := range n.log.membership.GetMembers() {
		if peer := n.peers[member.Name]; n.isLeader() && peer.id == member.Id && n.now-peer.contactTick < deadPeerTicks {
			neededIndex = min(neededIndex, n.getMatchIndex(member.Id))
		}
	}
	return limitIndex, max(neededIndex, limitIndex)
}

// ListOverflow returns the consecutive entries that should move to disk before Checkpoint is called with the same
// arguments, or nil. The record's checkpoint is the position before them.
func (n *Node) ListOverflow(index uint64, retention Retention) *hushpb.ReplicaRecord {
	if index < n.checkpoint.GetIndex() || index > n.applied.index || retention.MaxSpilledSize == 0 {
		return nil
	}
	_, neededIndex := n.findRetainedRange(index, retention)
	afterIndex, lastIndex := max(neededIndex, n.log.spilledIndex), index
	if !retention.KeepsForAbsent {
		lastIndex = n.log.findSuffixStart(index, retention.MaxSize)
	}
	if afterIndex >= lastIndex {
		return nil
	}
	entries, _ := n.log.Entries(afterIndex+1, lastIndex+1, n.log.getSize(afterIndex, lastIndex)) // afterIndex is in the log.
	return &hushpb.ReplicaRecord{IncarnationId: n.incarnationID, Checkpoint: n.log.newCheckpoint(afterIndex), Entries: encodeEntries(entries)}
}

// MarkSpilled replaces the entries from ListOverflow. The caller may have given those of type 0 SpilledEntryType, and
// as data a locator, which starts with the size of the original data as 4 big-endian bytes. The entries are applied,
// so Raft reads them only to send them to a follower.
func (n *Node) MarkSpilled(entries []*hushpb.ReplicaEntry) {
	for _, entry := range decodeEntries(entries) {
		if baseIndex := n.log.getBaseIndex(); entry.GetIndex() > baseIndex {
			n.log.slots[entry.GetIndex()-baseIndex].Entry, n.log.spilledIndex = entry, entry.GetIndex()
		}
	}
}

func getDataSize(entry *raftpb.Entry) uint64 {
	if entry.GetType() == SpilledEntryType {
		return uint64(binary.BigEndian.Uint32(entry.Data))
	}
	return uint64(len(entry.Data))
}
