package consensus

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A Task is work for the state machine: either a checkpoint or commands.
type Task struct {
	// CheckpointIndex, if not 0, is a checkpoint that has become durable. If the state machine has not reached it,
	// restore the snapshot with this index. Older snapshots are no longer needed.
	CheckpointIndex uint64
	Commands        []Command
	LastIndex       uint64 // the state machine has reached at least this index after the task

	lastTerm  uint64
	responses []*raftpb.Message
}

// A Command is a committed proposal.
type Command struct {
	Index      uint64
	Data       []byte
	ProposalID uint64 // the result of Propose if this Node proposed it, and else 0
}

// TakeOutput returns the actions accumulated since the last call.
func (n *Node) TakeOutput() Output {
	for n.submitRead(); n.raft.HasReady(); n.submitRead() {
		ready, previousMembership := n.raft.Ready(), n.log.membership
		n.confirmReads(ready.ReadStates)
		var appendMessage, applyMessage *raftpb.Message
		var voteRequests []*raftpb.Message
		for _, message := range ready.Messages {
			switch message.GetType() {
			case raftpb.MsgStorageAppend:
				appendMessage = message
			case raftpb.MsgStorageApply:
				applyMessage = message
			case raftpb.MsgVote:
				voteRequests = append(voteRequests, message)
			case raftpb.MsgSnap:
				n.output.SnapshotRequests = append(n.output.SnapshotRequests, SnapshotRequest{message.GetTo(), message.GetTerm()})
			default:
				n.deliverMessages(message)
			}
		}
		if applyMessage != nil {
			n.emitTask(applyMessage)
		}
		if appendMessage != nil {
			// A change of the commit index alone is saved with the next write.
			if ready.MustSync || !raft.IsEmptySnap(ready.Snapshot) {
				n.appendToLog(appendMessage)
			}
			responses := appendMessage.Responses
			n.deferUntilDurable(func() { n.deliverMessages(responses...) })
		}
		if membership := n.log.membership; membership != previousMembership {
			// Save the commit index now. If power loss erased it everywhere, a new voter would be a learner again.
			n.emitWrite(nil, false)
			n.deferUntilDurable(func() { n.durableMembership = membership })
		}
		if len(voteRequests) > 0 {
			// Recovery relies on a candidate remembering every term in which it requested votes.
			n.deferUntilDurable(func() { n.deliverMessages(voteRequests...) })
		}
	}
	n.completeReads()
	output := n.output
	n.output = Output{}
	return output
}

func (n *Node) deliverMessages(messages ...*raftpb.Message) {
	for _, message := range messages {
		if message.GetTo() == n.id {
			n.stepRaft(message)
		} else if name := n.resolveName(message.GetTo()); name != "" {
			envelope := encodeRaftMessage(n.newMessage(name), message)
			n.omitProposals(envelope, message.GetCommit())
			n.output.Messages = append(n.output.Messages, envelope)
		}
		if message.GetType() == raftpb.MsgVoteResp && !message.GetReject() {
			n.resetElectionTimer(n.campaignCount)
		}
	}
}

func (n *Node) appendToLog(message *raftpb.Message) {
	hasSnapshot, entries := !raft.IsEmptySnap(message.Snapshot), message.Entries
	if hasSnapshot {
		n.acceptSnapshot(message.Snapshot)
	}
	if len(entries) > 0 {
		n.unapplied = slices.Delete(n.unapplied, n.countUnappliedBefore(entries[0].GetIndex()), len(n.unapplied))
	}
	for _, entry := range entries {
		if command, isCommand := n.decodeCommand(entry); isCommand {
			n.unapplied = append(n.unapplied, command)
		}
		n.last = position{entry.GetTerm(), entry.GetIndex()}
		n.markAppended(entry)
	}
	record := n.emitWrite(entries, hasSnapshot)
	n.deferUntilDurable(func() {
		if hasSnapshot {
			n.log.resetToCheckpoint(record.Checkpoint)
			n.emitCheckpointTask(record.Checkpoint)
		}
		n.log.appendEntries(entries)
		n.clearReachedVoteFloor()
	})
}

func (n *Node) emitWrite(entries []*raftpb.Entry, isReset bool) *hushpb.ReplicaRecord {
	status := n.raft.BasicStatus()
	record := &hushpb.ReplicaRecord{
		Id: n.id, IncarnationId: n.incarnationID, Name: n.config.Name,
		Term: status.GetTerm(), Vote: status.GetVote(), Commit: status.GetCommit(),
		Checkpoint: n.checkpoint, IsReset: isReset, Entries: encodeEntries(entries), CleanStop: n.stopAttempt.getRecord(),
	}
	if len(n.pendingWrites) == 0 {
		n.writeProgressTick = n.now
	}
	n.pendingWrites = append(n.pendingWrites, nil)
	n.output.Writes = append(n.output.Writes, record)
	return record
}

// deferUntilDurable runs action once every write emitted so far is complete.
func (n *Node) deferUntilDurable(action func()) {
	if len(n.pendingWrites) == 0 {
		action()
		return
	}
	actions := &n.pendingWrites[len(n.pendingWrites)-1]
	*actions = append(*actions, action)
	n.deferredCount++
}

// CompleteWrites reports that the oldest count incomplete writes are durable.
func (n *Node) CompleteWrites(count int) {
	n.syncTicks = max(n.now-n.writeProgressTick-1, 0)
	n.writeProgressTick = n.now
	for _, actions := range n.pendingWrites[:count] {
		n.deferredCount -= len(actions)
		for _, action := range actions {
			action()
		}
	}
	clear(n.pendingWrites[:count])
	n.pendingWrites = n.pendingWrites[count:]
}

func (n *Node) emitTask(message *raftpb.Message) {
	task := Task{responses: message.Responses}
	for _, entry := range message.Entries {
		task.LastIndex, task.lastTerm = entry.GetIndex(), entry.GetTerm()
		if entry.GetType() == raftpb.EntryConfChange {
			n.raft.ApplyConfChange(n.log.applyMembershipChange(entry))
		} else if command, ok := n.decodeCommand(entry); ok {
			task.Commands = append(task.Commands, command)
		}
	}
	n.output.Tasks = append(n.output.Tasks, task)
}

// ListUnappliedCommands returns the commands that this process has appended to its log, and not yet applied.
func (n *Node) ListUnappliedCommands() [][]byte {
	commands := make([][]byte, len(n.unapplied))
	for index, command := range n.unapplied {
		commands[index] = command.Data
	}
	return commands
}

func (n *Node) countUnappliedBefore(index uint64) int {
	count, _ := slices.BinarySearchFunc(n.unapplied, index, func(command Command, index uint64) int { return cmp.Compare(command.Index, index) })
	return count
}

// CompleteTask reports that the state machine has run task.
func (n *Node) CompleteTask(task Task) {
	for _, command := range task.Commands {
		n.RemoveProposal(command.ProposalID)
	}
	n.deliverMessages(task.responses...)
	if task.LastIndex <= n.applied.index {
		return
	}
	previousTerm := n.getServingTerm()
	n.applied = position{task.lastTerm, task.LastIndex}
	appliedCount := n.countUnappliedBefore(task.LastIndex + 1)
	clear(n.unapplied[:appliedCount])
	n.unapplied = n.unapplied[appliedCount:]
	if n.getServingTerm() != previousTerm {
		n.submitProposals()
	}
}
