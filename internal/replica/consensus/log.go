package consensus

import (
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// entryOverhead approximates the memory and disk that an entry uses beyond its data.
const entryOverhead = 256

// memoryLog is the raft.Storage: a copy of the entries that are durable. The disk is read only at startup.
type memoryLog struct {
	initialState *raftpb.HardState
	// slots has consecutive indexes and is never empty. slots[0] holds only the position before the first entry.
	slots []slot
	// membership is Raft's configuration. It is nil until a new replica's first snapshot.
	membership   *hushpb.ReplicaMembership
	spilledIndex uint64 // the last entry passed to MarkSpilled
}

type slot struct {
	*raftpb.Entry
	cumulativeSize uint64
	membership     *hushpb.ReplicaMembership // in effect once the entry is applied
}

func newMemoryLog(stored, history *hushpb.ReplicaRecord, appliedIndex uint64) *memoryLog {
	l := &memoryLog{
		initialState: &raftpb.HardState{Term: new(stored.GetTerm()), Vote: new(stored.GetVote()), Commit: new(max(stored.GetCommit(), appliedIndex))},
	}
	l.resetToCheckpoint(stored.GetCheckpoint())
	if history != nil {
		l.resetToCheckpoint(history.Checkpoint)
		l.appendEntries(decodeEntries(history.Entries))
		l.spilledIndex = stored.Checkpoint.Index
	}
	l.appendEntries(decodeEntries(stored.GetEntries()))
	l.membership = l.newCheckpoint(appliedIndex).Membership
	return l
}

func (l *memoryLog) resetToCheckpoint(checkpoint *hushpb.ReplicaCheckpoint) {
	l.slots = []slot{{Entry: &raftpb.Entry{Term: new(checkpoint.GetTerm()), Index: new(checkpoint.GetIndex())}, membership: checkpoint.GetMembership()}}
}

func (l *memoryLog) appendEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		offset := entry.GetIndex() - l.getBaseIndex()
		size := l.slots[offset-1].cumulativeSize + getDataSize(entry) + entryOverhead
		membership := l.slots[offset-1].membership
		if entry.GetType() == raftpb.EntryConfChange {
			_, membership = decodeMembershipChange(entry)
		}
		l.slots = append(l.slots[:offset], slot{entry, size, membership})
	}
}

// compactEntries drops the entries up to and including index.
func (l *memoryLog) compactEntries(index uint64) {
	offset := index - l.getBaseIndex()
	clear(l.slots[:offset])
	l.slots = l.slots[offset:]
	l.slots[0].Entry = &raftpb.Entry{Term: new(l.slots[0].GetTerm()), Index: &index}
}

func (l *memoryLog) getBaseIndex() uint64 { return l.slots[0].GetIndex() }

func (l *memoryLog) getLast() position {
	last := l.slots[len(l.slots)-1]
	return position{last.GetTerm(), last.GetIndex()}
}

// getPosition returns a position with term 0 if index is outside the log.
func (l *memoryLog) getPosition(index uint64) position {
	term, _ := l.Term(index)
	return position{term, index}
}

// getSize returns the size of the stored entries in (afterIndex, lastIndex].
func (l *memoryLog) getSize(afterIndex, lastIndex uint64) uint64 {
	base := l.getBaseIndex()
	afterIndex, lastIndex = max(afterIndex, base), min(lastIndex, l.getLast().index)
	if afterIndex >= lastIndex {
		return 0
	}
	return l.slots[lastIndex-base].cumulativeSize - l.slots[afterIndex-base].cumulativeSize
}

// findSuffixStart returns the lowest index for which getSize(index, lastIndex) is at most maxSize.
func (l *memoryLog) findSuffixStart(lastIndex, maxSize uint64) uint64 {
	offset := sort.Search(len(l.slots), func(i int) bool { return l.getSize(l.slots[i].GetIndex(), lastIndex) <= maxSize })
	return l.slots[offset].GetIndex()
}

func decodeMembershipChange(entry *raftpb.Entry) (*raftpb.ConfChange, *hushpb.ReplicaMembership) {
	change := mustUnmarshal(entry.Data, &raftpb.ConfChange{})
	membership := mustUnmarshal(change.Context, &hushpb.ReplicaMembership{})
	membership.Index = entry.GetIndex()
	return change, membership
}

func (l *memoryLog) applyMembershipChange(entry *raftpb.Entry) *raftpb.ConfChange {
	change, membership := decodeMembershipChange(entry)
	l.membership = membership
	return change
}

// newCheckpoint describes a stored and committed index, which need not be applied yet.
func (l *memoryLog) newCheckpoint(index uint64) *hushpb.ReplicaCheckpoint {
	slot := l.slots[index-l.getBaseIndex()]
	return &hushpb.ReplicaCheckpoint{Term: slot.GetTerm(), Index: index, Membership: slot.membership}
}

// getLastMembershipIndex returns the index of the last stored membership, which need not be committed.
func (l *memoryLog) getLastMembershipIndex() uint64 {
	return l.slots[len(l.slots)-1].membership.GetIndex()
}

func (l *memoryLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return l.initialState, toConfState(l.membership), nil
}

func (l *memoryLog) FirstIndex() (uint64, error) { return l.getBaseIndex() + 1, nil }
func (l *memoryLog) LastIndex() (uint64, error)  { return l.getLast().index, nil }

func (l *memoryLog) Term(index uint64) (uint64, error) {
	switch {
	case index < l.getBaseIndex():
		return 0, raft.ErrCompacted
	case index > l.getLast().index:
		return 0, raft.ErrUnavailable
	}
	return l.slots[index-l.getBaseIndex()].GetTerm(), nil
}

func (l *memoryLog) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if low <= l.getBaseIndex() {
		return nil, raft.ErrCompacted
	}
	var entries []*raftpb.Entry
	for index := low; index < high && (index == low || l.getSize(low-1, index) <= maxSize); index++ {
		entries = append(entries, l.slots[index-l.getBaseIndex()].Entry)
	}
	return entries, nil
}

// Snapshot returns the lowest position that a follower's snapshot must reach. NewSnapshotMessage sets the real one.
func (l *memoryLog) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: l.slots[0].Index, Term: l.slots[0].Term}}, nil
}
