package consensus

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// election replaces Raft's election timer, which draws from crypto/rand and cannot be suspended while the log is
// below voteFloor. Raft is ticked only while it is the leader.
type election struct {
	timerStartTick int
	campaignTick   int
	campaignCount  int // campaigns since the last contact with a leader
	// syncTicks is the duration of the last sync, rounded down. It is 0 on a healthy disk. An election
	// takes several syncs in sequence, so a timeout that ignored it would interrupt every one.
	syncTicks int
	// forcedTransferTick is when TransferLeadership stops waiting for its target to catch up.
	forcedTransferTick int
}

// resetElectionTimer backs off linearly, so that an election completes even if a sync exceeds the base timeout.
func (n *Node) resetElectionTimer(campaignCount int) {
	timeout := electionTicks + n.config.Random.IntN(electionJitterTicks)
	n.timerStartTick, n.campaignCount = n.now, campaignCount
	n.campaignTick = n.now + timeout*min(1+campaignCount/3, maxElectionBackoff)
}

// applySuccessorRank replaces the jitter of the first campaign after a message from leaderID. Between sites, an
// election takes about as long as that jitter, so random timeouts would often split the vote.
func (n *Node) applySuccessorRank(leaderID uint64) {
	if n.config.Successors == nil {
		return
	}
	successors := n.config.Successors()
	if rank := slices.Index(successors, n.config.Name); rank >= 0 {
		if slices.Contains(successors[:rank], n.resolveName(leaderID)) {
			rank--
		}
		n.campaignTick = n.now + electionTicks + rank*successorTicks
	}
}

func (n *Node) tickElection() {
	if n.isLeader() {
		n.resetElectionTimer(0)
		n.raft.Tick()
		if len(n.pendingWrites) > 0 && n.now-n.writeProgressTick >= stalledWriteTicks+2*n.syncTicks {
			n.transferLeadership(n.getMatchIndex(n.id) + 1)
		}
		if n.now == n.forcedTransferTick {
			n.forceTransfer()
		}
		return
	}
	if n.now-n.timerStartTick >= leaseTicks {
		_ = n.raft.ForgetLeader()
	}
	if n.now >= n.campaignTick+3*n.syncTicks && n.isCurrent() && len(n.pendingWrites) == 0 {
		n.resetElectionTimer(n.campaignCount + 1)
		_ = n.raft.Campaign()
	}
}

// TransferLeadership starts a transfer to the most current active voter. It returns false if this replica is not
// the leader or there is no such voter.
func (n *Node) TransferLeadership() bool {
	if n.raft.BasicStatus().LeadTransferee == raft.None {
		n.forcedTransferTick = n.now + transferCatchUpTicks
	}
	return n.isLeader() && n.transferLeadership(1)
}

// RequestLeadership asks the leader for a transfer to this replica, if it may campaign.
func (n *Node) RequestLeadership() {
	if n.isCurrent() && n.hasLeader() && !n.isLeader() {
		n.raft.TransferLeader(n.id)
	}
}

func (n *Node) transferLeadership(minMatchIndex uint64) bool {
	target := n.findSuccessor(minMatchIndex)
	if target != raft.None && n.raft.BasicStatus().LeadTransferee == raft.None {
		n.raft.TransferLeader(target)
	}
	return target != raft.None
}

// forceTransfer ends a pending transfer, whose target may never receive the whole log over a slow link. The
// followers can elect one of them without the uncommitted entries, whose proposers retry them. That campaign
// has no pre-vote and deposes this leader, so only the most current follower may start it.
func (n *Node) forceTransfer() {
	status := n.raft.BasicStatus()
	if status.LeadTransferee == raft.None {
		return
	}
	target := cmp.Or(n.findSuccessor(n.getMatchIndex(status.LeadTransferee)+1), status.LeadTransferee)
	if n.getMatchIndex(target) >= status.GetCommit() {
		n.deliverMessages(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &n.id, To: &target, Term: new(status.GetTerm())})
	}
}

// findSuccessor returns the most current active voter that has acknowledged minMatchIndex, or raft.None.
// Among equals it prefers the next member after this one, so that repeated transfers reach every replica.
func (n *Node) findSuccessor(minMatchIndex uint64) uint64 {
	target, desired := raft.None, n.config.Members()
	members := n.log.membership.GetMembers()
	nextIndex := slices.Index(members, findMemberByID(n.log.membership, n.id)) + 1
	for _, member := range slices.Concat(members[nextIndex:], members[:nextIndex]) {
		isEligible := member.Id != n.id && !member.IsLearner && n.isActive(member) && slices.Contains(desired, member.Name)
		if matchIndex := n.getMatchIndex(member.Id); isEligible && matchIndex >= minMatchIndex {
			target, minMatchIndex = member.Id, matchIndex+1
		}
	}
	return target
}

// advanceTerm raises the current term to term. A leader steps down and campaigns at once, overriding its
// followers' leases, so the group is without a leader for one election and no timeout.
func (n *Node) advanceTerm(term uint64) {
	if term <= n.raft.BasicStatus().GetTerm() || n.incarnationID == 0 {
		return
	}
	wasLeader := n.isLeader()
	n.stepRaft(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: &term})
	if wasLeader {
		n.stepRaft(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum()})
	}
}

func (n *Node) isLeader() bool  { return n.raft.BasicStatus().RaftState == raft.StateLeader }
func (n *Node) hasLeader() bool { return n.raft.BasicStatus().Lead != raft.None }

// getMatchIndex returns the highest index that the member id has acknowledged to this leader.
func (n *Node) getMatchIndex(id uint64) (matchIndex uint64) {
	n.raft.WithProgress(func(memberID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if memberID == id {
			matchIndex = progress.Match
		}
	})
	return matchIndex
}
