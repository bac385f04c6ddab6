package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/group"
)

// A fork claim names no member, so nobody withdraws it when the last member of its branch leaves. It ends once every other
// member has posted or sent a check on this branch. A member whom this branch has removed may be on the other, so the claim then stays.

// recordBranchMember notes that the member with memberKey has the version that versionRound created.
func (t *authorTable) recordBranchMember(conversation *conversationRecord, memberKey [32]byte, versionRound uint64) {
	if conversation.Group.deleteDeferredStatement(memberKey, versionRound) {
		t.db.SaveRecord(conversation)
	}
	hasSuccessor := func(w *forkWatch) bool { return !w.SuccessorID.isZero() }
	if slices.ContainsFunc(conversation.Group.ForkWatches, hasSuccessor) && t.loadAuthor(conversation.ID, memberKey).BranchRound < versionRound {
		t.updateAuthor(conversation, memberKey, func(author *authorRecord) { author.BranchRound = versionRound })
	}
}

// areAllOnBranch reports whether every other member was seen to have a version of this member's that was created in round or later.
func (t *authorTable) areAllOnBranch(conversation *conversationRecord, round uint64) bool {
	return !slices.ContainsFunc(conversation.Group.listMembers(), func(member group.Member) bool {
		return member.MemberKey != t.profile.MemberKey && t.loadAuthor(conversation.ID, member.MemberKey).BranchRound < round
	})
}

// recordCheckedVersion takes a version check.
func (a *groupAdmissions) recordCheckedVersion(conversation *conversationRecord, request *groupRequest) {
	for _, applied := range a.forks.listSuccessions(conversation) {
		if applied.SuccessorID == identifier(request.KeyId) {
			a.authors.recordBranchMember(conversation, request.member.MemberKey, applied.Round)
		}
	}
}

// endEmptyBranches sets forkWatch.IsRivalEmpty where that is due. It then also ends the refusal of an admin who has left.
func (c *groupChanges) endEmptyBranches(conversation *conversationRecord) {
	g := conversation.Group
	if d := g.Divergence; d != nil && (!g.hasMember(d.AdminKey) || slices.Contains(g.Departed, d.AdminKey)) && !c.authors.wasRemoved(conversation, d.AdminKey) &&
		(slices.ContainsFunc(g.ForkWatches, func(w *forkWatch) bool { return w.IsRivalEmpty }) || c.authors.areAllOnBranch(conversation, d.Round)) {
		g.MayBeStale, g.Divergence = false, nil
		c.forks.conversations.saveConversation(conversation)
		c.forks.removeDivergedNotice(conversation)
	}
	if !slices.ContainsFunc(g.ForkWatches, (*forkWatch).isContradicted) {
		return
	}
	for _, applied := range slices.Backward(c.forks.listSuccessions(conversation)) {
		if slices.ContainsFunc(applied.Removed, func(member group.Member) bool { return c.authors.wasRemoved(conversation, member.MemberKey) }) {
			return
		}
		if w := g.findForkWatch(applied.ForkKey); w != nil && w.isContradicted() && !w.IsRivalEmpty && c.authors.areAllOnBranch(conversation, applied.Round) {
			w.IsRivalEmpty = true
			c.forks.conversations.saveConversation(conversation)
			c.forks.removeDivergedNotice(conversation)
		}
	}
}
