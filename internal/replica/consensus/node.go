// Package consensus is the protocol logic of a replica: Raft, recovery before voting, membership reconciliation
// and request retries. It has no clock, disk, socket or goroutine. Ticks, messages and completions go in and an
// Output comes out, so the same inputs always give the same execution.
package consensus

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// BootstrapIndex is the checkpoint index of a new group. A snapshot at this index has no content.
const BootstrapIndex = 1

// Timeouts, in ticks. None of them affects safety.
const (
	heartbeatTicks      = 2
	probeTicks          = 2
	leaseTicks          = 6 // a follower ignores candidates for this long after a message from its leader
	electionTicks       = 8 // plus jitter
	electionJitterTicks = 4
	successorTicks      = 3  // between the first campaigns of two successors; it exceeds a pre-vote and a vote
	maxElectionBackoff  = 4  // largest multiplier of the election timeout
	checkQuorumTicks    = 20 // also the timeout of a leadership transfer
	activePeerTicks     = 10 // a peer is active for this long after its last message
	deadPeerTicks       = 100
	stalledWriteTicks   = 10
	retryTicks          = 10
	skipTermTicks       = 20 // recovery waits this long for every member before it forces an election
	maxReadyLagTicks    = 10
	refreshFloorTicks   = 40

	transferCatchUpTicks = 6 // a leader waits this long for its successor to catch up
)

// Flow control limits.
const (
	maxMessageSize     = 1 << 20
	maxInflightCount   = 256
	maxInflightSize    = 32 << 20
	maxUncommittedSize = 128 << 20
	maxApplyingSize    = 16 << 20
	maxUnappliedSize   = 256 << 20
	maxDeferredCount   = 8192 // actions that wait for a write
)

// Config configures a Node.
type Config struct {
	Name    string
	Members func() []string // desired node names
	// Successors, if not nil, returns the node names in the order in which they should replace a leader, or nothing.
	Successors func() []string
	Stored     *hushpb.ReplicaRecord // the merged records on disk; nil for an empty disk
	// History, if not nil, joins results of ListOverflow that end at Stored's checkpoint, as passed to MarkSpilled.
	History      *hushpb.ReplicaRecord
	AppliedIndex uint64     // of the state machine, between Stored's checkpoint and its last entry
	Random       *rand.Rand // must give a different sequence on every start
	Logger       *slog.Logger
}

// Output lists the actions that the caller must perform.
type Output struct {
	// Messages can be sent at once. They may be lost, duplicated or reordered, except that a peer must not receive
	// a message from one process after it has received one from a later process with the same name.
	Messages []*hushpb.ReplicaMessage
	// Writes must be synced in order, each atomically, and then reported to CompleteWrites.
	Writes []*hushpb.ReplicaRecord
	// Tasks must be run in order, and each reported to CompleteTask.
	Tasks []Task
	// SnapshotRequests each need a call to NewSnapshotMessage, the transfer, and then a call to ReportSnapshot.
	SnapshotRequests []SnapshotRequest
}

// A Node is one replica. It is not safe for concurrent use. Call TakeOutput after every other call that mutates it.
type Node struct {
	config        Config
	raft          *raft.RawNode
	log           *memoryLog
	output        Output
	id            uint64
	incarnationID uint64 // 0 until a leader first addresses id
	now           int    // ticks since the start
	peers         map[string]peer

	// Log state including pendingWrites.
	last       position
	checkpoint *hushpb.ReplicaCheckpoint

	pendingWrites     [][]func() // for each incomplete write, the actions that wait for it
	deferredCount     int        // total length of pendingWrites' elements
	writeProgressTick int
	durableMembership *hushpb.ReplicaMembership
	applied           position // the last completed Task
	// unapplied holds the commands that this process has appended after applied, ascending.
	unapplied []Command

	election
	recovery
	cleanStop
	replicationProgress
	requests
	reconciler
}

// A peer is the last known process with a given node name.
type peer struct {
	id          uint64
	contactTick int
	isForeign   bool // it belongs to another incarnation
	sessionID   uint64
	// lastOmittedIndex is the highest entry that omitProposals has sent without its command.
	lastOmittedIndex uint64
}

// NewBootstrapRecord returns the first record of the replica name in a new group.
func NewBootstrapRecord(name string, members []string, incarnation uint64) *hushpb.ReplicaRecord {
	members = slices.Compact(slices.Sorted(slices.Values(members)))
	deriveID := func(label string) uint64 {
		digest := sha256.Sum256(fmt.Appendf(nil, "hush replica v1 %d %q %q", incarnation, members, label))
		return toValidID(binary.BigEndian.Uint64(digest[:]))
	}
	membership := &hushpb.ReplicaMembership{Index: BootstrapIndex}
	for _, member := range members {
		membership.Members = append(membership.Members, &hushpb.ReplicaMember{Id: deriveID("node " + member), Name: member})
	}
	return &hushpb.ReplicaRecord{
		Id: deriveID("node " + name), IncarnationId: deriveID("group"), Name: name, Term: 1, Commit: BootstrapIndex,
		Checkpoint: &hushpb.ReplicaCheckpoint{Term: 1, Index: BootstrapIndex, Membership: membership},
	}
}

// NewSurvivorRecord moves the log in stored to a new incarnation, whose other members start from NewBootstrapRecord.
// They then look like replicas with old disks, so recovery makes them wait for this one and elect no shorter log.
func NewSurvivorRecord(stored *hushpb.ReplicaRecord, members []string, incarnation uint64) *hushpb.ReplicaRecord {
	record := NewBootstrapRecord(stored.Name, members, incarnation)
	record.IsReset, record.Term, record.Commit = true, stored.Term, stored.Commit
	record.Checkpoint.Term, record.Checkpoint.Index = stored.Checkpoint.Term, stored.Checkpoint.Index
	for _, entry := range stored.Entries {
		if raftpb.EntryType(entry.Type) == raftpb.EntryConfChange { // It names the previous incarnation's IDs.
			entry = &hushpb.ReplicaEntry{Term: entry.Term, Index: entry.Index}
		}
		record.Entries = append(record.Entries, entry)
	}
	return record
}

// toValidID avoids the IDs that Raft reserves: 0 and the two largest.
func toValidID(value uint64) uint64 { return value>>1 + 1 }

// NewNode starts a replica. With an empty disk it takes a new Raft ID, which has made no promise that it could
// have forgotten. Otherwise it begins recovery.
func NewNode(config Config) (*Node, error) {
	n := &Node{
		config:        config,
		log:           newMemoryLog(config.Stored, config.History, config.AppliedIndex),
		id:            config.Stored.GetId(),
		incarnationID: config.Stored.GetIncarnationId(),
		checkpoint:    config.Stored.GetCheckpoint(),
		peers:         map[string]peer{},
		cleanStop:     newCleanStop(config.Stored),
		requests:      requests{sessionID: config.Random.Uint64(), proposals: map[uint64]*proposal{}},
	}
	n.snapshotIndexes = map[string]uint64{}
	if config.Stored == nil {
		n.id, n.hasRecovered = toValidID(config.Random.Uint64()), true
	}
	n.last, n.applied = n.log.getLast(), n.log.getPosition(config.AppliedIndex)
	n.durableMembership = n.log.membership
	var err error
	n.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        n.id,
		ElectionTick:              checkQuorumTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   n.log,
		Applied:                   config.AppliedIndex,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxMessageSize,
		MaxCommittedSizePerReady:  maxApplyingSize,
		MaxUncommittedEntriesSize: maxUncommittedSize,
		MaxInflightMsgs:           maxInflightCount,
		MaxInflightBytes:          maxInflightSize,
		CheckQuorum:               true,
		PreVote:                   true,
		StepDownOnRemoval:         true,
		Logger:                    &raft.DefaultLogger{Logger: slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug)},
	})
	if err != nil {
		return nil, err
	}
	n.startReadinessRead(0)
	if !n.hasRecovered {
		n.startProbeRound()
	}
	n.sendProbes()
	return n, nil
}

// Tick advances time by one tick.
func (n *Node) Tick() {
	n.now++
	if n.stopAttempt != nil {
		n.tickStop()
		return
	}
	n.tickRecovery()
	if !n.hasRecovered {
		return
	}
	n.tickElection()
	n.advanceReplicatedIndex()
	n.reconcileMembership()
	n.submitProposals()
}

// Receive processes a message from a peer. For a message from NewSnapshotMessage, the snapshot must be on disk.
func (n *Node) Receive(message *hushpb.ReplicaMessage) {
	if message.ToName != n.config.Name {
		return
	}
	if message.IncarnationId != 0 && n.incarnationID != 0 && message.IncarnationId != n.incarnationID {
		if !n.peers[message.FromName].isForeign {
			n.config.Logger.Warn("ignoring a peer from another incarnation; delete the obsolete directory", "peer", message.FromName)
		}
		n.peers[message.FromName] = peer{isForeign: true}
		return
	}
	n.peers[message.FromName] = peer{
		id: message.FromId, contactTick: n.now, sessionID: message.SessionId, lastOmittedIndex: n.peers[message.FromName].lastOmittedIndex,
	}
	n.consumeWitnessedStop(message)
	n.replicatedIndex = max(n.replicatedIndex, message.ReplicatedIndex)
	isStopMessage := message.GetStopNotice() != nil || message.GetStopResponse() != nil
	if n.deferredCount >= maxDeferredCount || n.stopAttempt != nil && !isStopMessage {
		return
	}
	switch body := message.Body.(type) {
	case *hushpb.ReplicaMessage_StopNotice:
		n.receiveStopNotice(message)
	case *hushpb.ReplicaMessage_StopResponse:
		n.receiveStopResponse(message, body.StopResponse)
	case *hushpb.ReplicaMessage_Probe:
		n.receiveProbe(message, body.Probe)
	case *hushpb.ReplicaMessage_ProbeResponse:
		n.receiveProbeResponse(message, body.ProbeResponse)
	case *hushpb.ReplicaMessage_Raft:
		decoded, err := decodeRaftMessage(message)
		if err != nil || decoded.GetTo() != n.id || message.IncarnationId == 0 {
			return
		}
		n.incarnationID, decoded.Entries = message.IncarnationId, n.restoreProposals(decoded.Entries)
		n.receiveRaftMessage(decoded)
	}
}

func (n *Node) receiveRaftMessage(message *raftpb.Message) {
	if !n.enforceRecovery(message) {
		return
	}
	status := n.raft.BasicStatus()
	switch message.GetType() {
	case raftpb.MsgProp, raftpb.MsgReadIndex:
		n.receiveForwardedRequest(message)
		return
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		if message.GetTerm() >= status.GetTerm() {
			n.resetElectionTimer(0)
			n.applySuccessorRank(message.GetFrom())
		}
		isBacklogged := n.log.getSize(n.applied.index, status.GetCommit()) > maxUnappliedSize
		if isBacklogged && message.GetType() == raftpb.MsgApp {
			return
		}
	}
	n.stepRaft(message)
}

// stepRaft ignores errors: Raft returns one only for a message that it drops, which is equivalent to message loss.
func (n *Node) stepRaft(message *raftpb.Message) { _ = n.raft.Step(message) }

// ReportUnreachable reports that messages to the node name were lost.
func (n *Node) ReportUnreachable(name string) {
	n.stopAttempt.countFailure(name)
	if member := findMemberByName(n.log.membership, name); member != nil {
		n.raft.ReportUnreachable(member.Id)
	}
}

func (n *Node) newMessage(toName string) *hushpb.ReplicaMessage {
	return &hushpb.ReplicaMessage{
		FromName: n.config.Name, FromId: n.id, IncarnationId: n.incarnationID, SessionId: n.sessionID, ToName: toName,
		ReplicatedIndex: n.replicatedIndex,
	}
}

// resolveName returns the node name of a Raft ID, or "". A lagging replica may not have its leader as a member.
func (n *Node) resolveName(id uint64) string {
	if member := findMemberByID(n.log.membership, id); member != nil || id == raft.None {
		return member.GetName()
	}
	for name, peer := range n.peers {
		if peer.id == id {
			return name
		}
	}
	return ""
}

// Status is a summary of a Node's state.
type Status struct {
	IsReady        bool
	IsLeader       bool
	HasRecovered   bool
	IsStopComplete bool // see BeginStop
	// LeaderTerm is Term if this replica is the leader and has applied all entries of earlier terms, and else 0.
	LeaderTerm                      uint64
	Leader                          string
	Term, CommitIndex, AppliedIndex uint64
	CompletedReadID                 uint64 // every RequestRead up to this ID is complete
	ReplaySize                      uint64 // bytes of applied entries after the checkpoint
	CompactedIndex                  uint64 // the log has no entry up to it
	RetainedSize                    uint64 // bytes of the entries from there to the checkpoint
	CheckpointIndex                 uint64
	IncarnationID                   uint64
	Membership                      *hushpb.ReplicaMembership
}

// Status returns the current status.
func (n *Node) Status() Status {
	raftStatus := n.raft.BasicStatus()
	self := findMemberByID(n.durableMembership, n.id)
	status := Status{
		IsReady: n.isCurrent() && self != nil && !self.IsLearner && raftStatus.Lead != raft.None &&
			n.completedReadID >= n.readinessReadID,
		HasRecovered:    n.hasRecovered,
		IsStopComplete:  n.stopAttempt != nil && n.stopAttempt.isComplete,
		IsLeader:        raftStatus.RaftState == raft.StateLeader,
		Leader:          n.resolveName(raftStatus.Lead),
		Term:            raftStatus.GetTerm(),
		CommitIndex:     raftStatus.GetCommit(),
		AppliedIndex:    n.applied.index,
		CompletedReadID: n.completedReadID,
		CompactedIndex:  n.log.getBaseIndex(),
		RetainedSize:    n.log.getSize(0, n.checkpoint.GetIndex()),
		CheckpointIndex: n.checkpoint.GetIndex(),
		ReplaySize:      n.log.getSize(n.checkpoint.GetIndex(), n.applied.index),
		Membership:      n.log.membership,
		IncarnationID:   n.incarnationID,
	}
	if status.IsLeader && n.applied.term == status.Term {
		status.LeaderTerm = status.Term
	}
	return status
}
