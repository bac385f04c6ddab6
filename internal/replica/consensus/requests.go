package consensus

import (
	"encoding/binary"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// requestHeaderSize covers the session ID and the request ID, which start every proposal and read context.
	requestHeaderSize   = 16
	maxProposalCount    = 16384
	maxProposalsSize    = 128 << 20
	maxHeldRequestCount = 256
	// minBytesPerTick extends the retry timeout of a large proposal by its transfer time on a slow link.
	minBytesPerTick = 128 << 10
)

// requests retries local proposals and reads until they complete.
type requests struct {
	sessionID      uint64 // distinguishes this process's requests from all others
	lastProposalID uint64
	proposals      map[uint64]*proposal
	proposalsSize  int
	heldRequests   []*raftpb.Message // forwarded to this leader while it was not serving

	// completedReadID <= confirmedReadID <= submittedReadID <= lastReadID. A read index covers all lower IDs.
	lastReadID, submittedReadID, confirmedReadID, completedReadID uint64

	readTerm        uint64
	readRetryTick   int
	confirmedReads  []confirmedRead // waiting for the state machine, in ID order
	readinessReadID uint64          // the replica is catching up until this read completes
	// readinessStartTick is when that read was requested. previousReadinessTicks is how long its predecessor took, or 0.
	readinessStartTick, previousReadinessTicks int
}

type proposal struct {
	data         ProposalBuffer
	term         uint64 // of the last submission; 0 if it must be submitted
	isAppended   bool   // it reached the local log in term, so only a new term can lose it
	retryTick    int
	attemptCount int
}

type confirmedRead struct{ id, index uint64 }

// A ProposalBuffer is a command with space for its header.
type ProposalBuffer []byte

// NewProposalBuffer copies command. It is separate from Propose so that the copy needs no lock.
func NewProposalBuffer(command []byte) ProposalBuffer {
	return append(make([]byte, requestHeaderSize), command...)
}

// Propose takes ownership of data, and submits it until it appears in a completed Task or is removed. It returns
// false if too many proposals are pending.
func (n *Node) Propose(data ProposalBuffer) (proposalID uint64, ok bool) {
	if len(n.proposals) >= maxProposalCount || n.proposalsSize+len(data) > maxProposalsSize {
		return 0, false
	}
	n.lastProposalID++
	copy(data, n.encodeHeader(n.lastProposalID))
	pending := &proposal{data: data}
	n.proposals[n.lastProposalID] = pending
	n.proposalsSize += len(data)
	n.submitProposal(pending, n.getServingTerm())
	return n.lastProposalID, true
}

// RemoveProposal stops retrying a proposal. It may still commit.
func (n *Node) RemoveProposal(proposalID uint64) {
	if pending := n.proposals[proposalID]; pending != nil {
		n.proposalsSize -= len(pending.data)
		delete(n.proposals, proposalID)
	}
}

// getServingTerm returns the current term if it has a leader and an applied entry, and else 0. At that point every
// proposal that an earlier leader committed has been applied, so retrying the others rarely makes a duplicate.
// It also returns 0 on a leader whose membership change is pending.
func (n *Node) getServingTerm() uint64 {
	status := n.raft.BasicStatus()
	if status.Lead == raft.None || n.applied.term != status.GetTerm() || n.applied.isBefore(n.lastChange) {
		return 0
	}
	return n.applied.term
}

// receiveForwardedRequest handles a follower's MsgProp or MsgReadIndex. If it is dropped, the follower retries.
func (n *Node) receiveForwardedRequest(message *raftpb.Message) {
	switch {
	case !n.isLeader():
	case n.getServingTerm() != 0:
		n.stepRaft(message)
	case len(n.heldRequests) < maxHeldRequestCount:
		n.heldRequests = append(n.heldRequests, message)
	}
}

func (n *Node) submitProposals() {
	heldRequests := n.heldRequests
	n.heldRequests = nil
	for _, message := range heldRequests {
		n.receiveForwardedRequest(message)
	}
	term := n.getServingTerm()
	for _, id := range slices.Sorted(maps.Keys(n.proposals)) {
		if !n.submitProposal(n.proposals[id], term) {
			return
		}
	}
}

// submitProposal returns false if Raft accepts no proposals at present.
func (n *Node) submitProposal(pending *proposal, term uint64) bool {
	if term == 0 {
		return false
	}
	if pending.term == term && (pending.isAppended || n.now < pending.retryTick) {
		return true
	}
	if n.raft.Propose(pending.data) != nil {
		return false
	}
	pending.term, pending.isAppended = term, false
	pending.retryTick = n.now + (retryTicks+len(pending.data)/minBytesPerTick)<<min(pending.attemptCount, 3)
	pending.attemptCount++
	return true
}

func (n *Node) markAppended(entry *raftpb.Entry) {
	command, _ := n.decodeCommand(entry)
	if pending := n.proposals[command.ProposalID]; pending != nil {
		pending.term, pending.isAppended = entry.GetTerm(), true
	}
}

func (n *Node) decodeCommand(entry *raftpb.Entry) (Command, bool) {
	if entry.GetType() != raftpb.EntryNormal || len(entry.Data) < requestHeaderSize {
		return Command{}, false
	}
	return Command{entry.GetIndex(), slices.Clip(entry.Data[requestHeaderSize:]), n.decodeHeader(entry.Data)}, true
}

func (n *Node) encodeHeader(requestID uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, n.sessionID), requestID)
}

// decodeHeader returns the request ID, or 0 for a request of another process.
func (n *Node) decodeHeader(data []byte) uint64 {
	if len(data) < requestHeaderSize || binary.BigEndian.Uint64(data) != n.sessionID {
		return 0
	}
	return binary.BigEndian.Uint64(data[8:])
}

// RequestRead starts a read barrier. Once Status.CompletedReadID reaches the result, the state machine has applied
// every entry that was committed before this call.
func (n *Node) RequestRead() (readID uint64) {
	n.lastReadID++
	return n.lastReadID
}

// submitRead keeps one read index request in flight, on behalf of all pending reads.
func (n *Node) submitRead() {
	if n.confirmedReadID == n.lastReadID {
		return
	}
	term := n.getServingTerm()
	isInFlight := n.submittedReadID > n.confirmedReadID && n.readTerm == term && n.now < n.readRetryTick
	if term != 0 && !isInFlight {
		n.submittedReadID, n.readTerm, n.readRetryTick = n.lastReadID, term, n.now+retryTicks
		n.raft.ReadIndex(n.encodeHeader(n.lastReadID))
	}
}

func (n *Node) confirmReads(states []raft.ReadState) {
	for _, state := range states {
		if id := n.decodeHeader(state.RequestCtx); id > n.confirmedReadID && len(n.confirmedReads) < maxDeferredCount {
			n.confirmedReadID = id
			n.confirmedReads = append(n.confirmedReads, confirmedRead{id, state.Index})
		}
	}
}

func (n *Node) completeReads() {
	for len(n.confirmedReads) > 0 && n.confirmedReads[0].index <= n.applied.index {
		wasCatchingUp := n.completedReadID < n.readinessReadID
		n.completedReadID, n.confirmedReads = n.confirmedReads[0].id, n.confirmedReads[1:]
		if wasCatchingUp && n.completedReadID >= n.readinessReadID {
			n.repeatReadinessRead()
		}
	}
}

// repeatReadinessRead follows a slow readiness read, because the replica still lacks what was committed
// during it. It stops once the reads no longer get faster, so a replica on a slow disk also becomes ready.
func (n *Node) repeatReadinessRead() {
	ticks := n.now - n.readinessStartTick
	if ticks > maxReadyLagTicks && (n.previousReadinessTicks == 0 || ticks < n.previousReadinessTicks) && !n.isLeader() {
		n.startReadinessRead(ticks)
	}
}

func (n *Node) startReadinessRead(previousTicks int) {
	n.readinessReadID, n.readinessStartTick, n.previousReadinessTicks = n.RequestRead(), n.now, previousTicks
}
