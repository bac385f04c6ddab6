package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A position identifies a log entry. Positions are ordered as Raft orders logs in an election.
type position struct{ term, index uint64 }

func (p position) isBefore(other position) bool {
	return p.term < other.term || p.term == other.term && p.index < other.index
}

func maxPosition(a, b position) position {
	if a.isBefore(b) {
		return b
	}
	return a
}

func (p position) encode() *hushpb.ReplicaPosition {
	return &hushpb.ReplicaPosition{Term: p.term, Index: p.index}
}

func decodePosition(encoded *hushpb.ReplicaPosition) position {
	return position{encoded.GetTerm(), encoded.GetIndex()}
}

// encodeRaftMessage moves message into envelope and returns envelope.
func encodeRaftMessage(envelope *hushpb.ReplicaMessage, message *raftpb.Message) *hushpb.ReplicaMessage {
	envelope.Entries, message.Entries = encodeEntries(message.Entries), nil
	envelope.IsBulk = message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgProp
	envelope.Body = &hushpb.ReplicaMessage_Raft{Raft: mustMarshal(message)}
	return envelope
}

func decodeRaftMessage(envelope *hushpb.ReplicaMessage) (*raftpb.Message, error) {
	message := &raftpb.Message{}
	err := proto.Unmarshal(envelope.GetRaft(), message)
	message.Entries = decodeEntries(envelope.Entries)
	return message, err
}

func encodeEntries(entries []*raftpb.Entry) []*hushpb.ReplicaEntry {
	encoded := make([]*hushpb.ReplicaEntry, len(entries))
	for i, entry := range entries {
		encoded[i] = &hushpb.ReplicaEntry{Term: entry.GetTerm(), Index: entry.GetIndex(), Type: int32(entry.GetType()), Data: entry.Data}
	}
	return encoded
}

func decodeEntries(encoded []*hushpb.ReplicaEntry) []*raftpb.Entry {
	entries := make([]*raftpb.Entry, len(encoded))
	for i, entry := range encoded {
		entries[i] = &raftpb.Entry{Term: &entry.Term, Index: &entry.Index, Type: (*raftpb.EntryType)(&entry.Type), Data: entry.Data}
	}
	return entries
}

func toConfState(membership *hushpb.ReplicaMembership) *raftpb.ConfState {
	state := raftpb.EnsureConfState(nil)
	for _, member := range membership.GetMembers() {
		if member.IsLearner {
			state.Learners = append(state.Learners, member.Id)
		} else {
			state.Voters = append(state.Voters, member.Id)
		}
	}
	return state
}

func mustMarshal(message proto.Message) []byte {
	data, err := proto.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("consensus: marshal %T: %v", message, err))
	}
	return data
}

// mustUnmarshal decodes the output of mustMarshal, which checksums protect on disk and TLS in transit.
func mustUnmarshal[M proto.Message](data []byte, message M) M {
	if err := proto.Unmarshal(data, message); err != nil {
		panic(fmt.Sprintf("consensus: unmarshal %T: %v", message, err))
	}
	return message
}
