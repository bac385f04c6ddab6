package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// reconciler is the leader's state for moving the membership towards Config.Members, one change at a time.
type reconciler struct {
	leaderStartTick int
	// lastChange is the entry of the last proposed change. The leader accepts no proposal until it is applied. So a
	// replica that holds a later command also knows that the change is committed, and recovery can disregard the log
	// of any replica that does not know itself to be a voter.
	lastChange     position
	promotionIndex uint64 // the commit index at the previous tick; a learner that has reached it is promoted
}

func (n *Node) reconcileMembership() {
	promotionIndex := n.promotionIndex
	n.promotionIndex = n.raft.BasicStatus().GetCommit()
	if !n.isLeader() || n.getServingTerm() == 0 {
		n.leaderStartTick = n.now
		return
	}
	desired, membership := n.config.Members(), n.log.membership
	if len(desired) == 0 {
		return
	}
	hasAllDesiredVoters := !slices.ContainsFunc(desired, func(name string) bool {
		member := findMemberByName(membership, name)
		return member == nil || member.IsLearner
	})
	if !hasAllDesiredVoters && n.now%probeTicks == 0 {
		n.sendProbes() // A new node probes only the desired names, which need not include this leader.
	}
	for _, member := range membership.Members {
		activeID, isDesired := n.getActiveID(member.Name), slices.Contains(desired, member.Name)
		isReplaced := activeID != 0 && activeID != member.Id
		isDead := activeID == 0 && n.now-max(n.leaderStartTick, n.peers[member.Name].contactTick) >= deadPeerTicks
		isObsolete := isReplaced || !isDesired && hasAllDesiredVoters || isDead && (!isDesired || member.IsLearner)
		switch {
		case isObsolete && member.Id == n.id:
			n.TransferLeadership()
		case isObsolete && n.hasActiveQuorumWithout(member):
			n.proposeChange(raftpb.ConfChangeRemoveNode, member.Id, member.Name)
			return
		case member.IsLearner && isDesired && n.isActive(member) && n.getMatchIndex(member.Id) >= max(promotionIndex, membership.Index):
			n.proposeChange(raftpb.ConfChangeAddNode, member.Id, member.Name)
			return
		}
	}
	for _, name := range desired {
		if id := n.getActiveID(name); id != 0 && findMemberByName(membership, name) == nil {
			n.proposeChange(raftpb.ConfChangeAddLearnerNode, id, name)
			return
		}
	}
}

// proposeChange puts the whole resulting membership in the entry, because Raft's own configuration has no names.
func (n *Node) proposeChange(changeType raftpb.ConfChangeType, id uint64, name string) {
	members := slices.DeleteFunc(slices.Clone(n.log.membership.Members), func(member *hushpb.ReplicaMember) bool {
		return member.Id == id
	})
	if changeType != raftpb.ConfChangeRemoveNode {
		members = append(members, &hushpb.ReplicaMember{Id: id, Name: name, IsLearner: changeType == raftpb.ConfChangeAddLearnerNode})
	}
	change := &raftpb.ConfChange{Type: &changeType, NodeId: &id, Context: mustMarshal(&hushpb.ReplicaMembership{Members: members})}
	if n.raft.ProposeConfChange(change) == nil {
		n.lastChange = position{n.last.term, n.last.index + 1}
		n.config.Logger.Info("proposed a membership change", "type", changeType.String(), "peer", name)
	}
}

// getActiveID returns the Raft ID under which the node name recently sent a message, or 0.
func (n *Node) getActiveID(name string) uint64 {
	if name == n.config.Name {
		return n.id
	}
	if peer := n.peers[name]; n.now-peer.contactTick < activePeerTicks {
		return peer.id
	}
	return 0
}

func (n *Node) isActive(member *hushpb.ReplicaMember) bool {
	return n.getActiveID(member.Name) == member.Id
}

func (n *Node) hasActiveQuorumWithout(excluded *hushpb.ReplicaMember) bool {
	voterCount, activeCount := n.countVotersWithout(excluded)
	return activeCount > voterCount/2
}

func (n *Node) countVotersWithout(excluded *hushpb.ReplicaMember) (voterCount, activeCount int) {
	for _, member := range n.log.membership.GetMembers() {
		if member != excluded && !member.IsLearner {
			voterCount++
			if n.isActive(member) {
				activeCount++
			}
		}
	}
	return voterCount, activeCount
}

func findMemberByID(membership *hushpb.ReplicaMembership, id uint64) *hushpb.ReplicaMember {
	for _, member := range membership.GetMembers() {
		if member.Id == id {
			return member
		}
	}
	return nil
}

func findMemberByName(membership *hushpb.ReplicaMembership, name string) *hushpb.ReplicaMember {
	for _, member := range membership.GetMembers() {
		if member.Name == name {
			return member
		}
	}
	return nil
}
