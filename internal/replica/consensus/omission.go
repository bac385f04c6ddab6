package consensus

import (
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// omittedEntryType marks an entry of a message that has only the header of the receiver's own proposal.
const omittedEntryType = -2

// omitProposals removes from an append the commands that its receiver proposed. It keeps those that are
// retransmitted or at most at commitIndex, because a receiver that lags may have removed the proposal.
func (n *Node) omitProposals(message *hushpb.ReplicaMessage, commitIndex uint64) {
	receiver, isKnown := n.peers[message.ToName]
	if !isKnown {
		return
	}
	for _, entry := range message.Entries {
		isCommand := raftpb.EntryType(entry.Type) == raftpb.EntryNormal && len(entry.Data) > requestHeaderSize
		if isCommand && entry.Index > max(receiver.lastOmittedIndex, commitIndex) && binary.BigEndian.Uint64(entry.Data) == receiver.sessionID {
			entry.Type, entry.Data, receiver.lastOmittedIndex = omittedEntryType, entry.Data[:requestHeaderSize], entry.Index
		}
	}
	n.peers[message.ToName] = receiver
}

// restoreProposals undoes omitProposals. It drops the entries from the first one whose proposal was removed,
// which leaves a valid, shorter append.
func (n *Node) restoreProposals(entries []*raftpb.Entry) []*raftpb.Entry {
	for index, entry := range entries {
		if entry.GetType() != omittedEntryType {
			continue
		}
		pending := n.proposals[n.decodeHeader(entry.Data)]
		if pending == nil {
			return entries[:index]
		}
		entry.Type, entry.Data = raftpb.EntryNormal.Enum(), pending.data
	}
	return entries
}
