package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// SpilledEntryType marks an entry of Output.Messages whose data is a locator from MarkSpilled. Before it sends the
// message, the caller must restore the data and set the type to 0.
const SpilledEntryType = -1

// ListOverflow returns the entries that Checkpoint retained beyond retention.MaxSize and that are still in memory.
// The log no longer has any entry up to compactedIndex.
func (n *Node) ListOverflow(retention Retention) (entries []*hushpb.ReplicaEntry, compactedIndex uint64) {
	compactedIndex = n.log.getBaseIndex()
	lastIndex := n.log.findSuffixStart(min(n.checkpoint.GetIndex(), n.applied.index), retention.MaxSize)
	var overflow []*raftpb.Entry
	for _, slot := range n.log.slots[1 : lastIndex-compactedIndex+1] {
		if slot.GetType() == raftpb.EntryNormal {
			overflow = append(overflow, slot.Entry)
		}
	}
	return encodeEntries(overflow), compactedIndex
}

// MarkSpilled replaces the data of an entry from ListOverflow with locator. The entry is applied, so Raft reads it
// only to send it to a follower.
func (n *Node) MarkSpilled(index uint64, locator []byte) {
	if baseIndex := n.log.getBaseIndex(); index > baseIndex {
		slot := &n.log.slots[index-baseIndex]
		slot.Entry = &raftpb.Entry{Term: new(slot.GetTerm()), Index: &index, Type: new(raftpb.EntryType(SpilledEntryType)), Data: locator}
	}
}
