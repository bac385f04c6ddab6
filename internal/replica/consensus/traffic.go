package consensus

import (
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"

	"hushmarket.example/hush/internal/hushpb"
)

// This file removes traffic that Raft does not need. Each removal is at worst equivalent to message loss.

// omittedEntryType marks an entry of a message that has only the header of the receiver's own proposal.
const omittedEntryType = -2

// An acknowledgement is an accepting MsgAppResp, and the tick in which it was sent.
type acknowledgement struct {
	position
	tick int
}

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

// restoreProposals undoes omitProposals. It drops the entries from the first one whose proposal was removed.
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

// isRepeatedAcknowledgement reports whether the same acknowledgement was already sent in this tick.
// Raft repeats one for each append that only advances the commit index.
func (n *Node) isRepeatedAcknowledgement(message *raftpb.Message) bool {
	if message.GetType() != raftpb.MsgAppResp || message.GetReject() {
		return false
	}
	previous := n.lastAcknowledgement
	n.lastAcknowledgement = acknowledgement{position{message.GetTerm(), message.GetIndex()}, n.now}
	return n.lastAcknowledgement == previous
}
