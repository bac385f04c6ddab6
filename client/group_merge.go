package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// An admin who has missed a lost change can make another change to the same version. The earlier of the two prevails.
// Members of the later branch name the fork in a version check, and adopt the snapshot of an admin who is one on both
// branches. Its admins then propose their changes again, and every removal by an admin of both.

// describeFork adds the oldest contradicted succession to a version check.
func (f *groupForks) describeFork(conversation *conversationRecord, request *hushpb.GroupRequest) {
	g := conversation.Group
	if !slices.ContainsFunc(g.ForkWatches, (*forkWatch).isContradicted) {
		return
	}
	for _, applied := range f.listSuccessions(conversation) {
		if w := g.findForkWatch(applied.ForkKey); w != nil && w.isContradicted() {
			claimedID := w.findRivalID()
			request.ForkRound, request.ClaimedKeyId = applied.Round, claimedID[:]
			return
		}
	}
}

// findPrevailingRound returns the round of this member's change at the fork that request names, if that is the earlier one, or 0.
func (f *groupForks) findPrevailingRound(conversation *conversationRecord, request *hushpb.GroupRequest) uint64 {
	for _, applied := range f.listSuccessions(conversation) {
		if string(applied.SuccessorID[:]) == string(request.ClaimedKeyId) && applied.Round < request.ForkRound {
			return applied.Round
		}
	}
	return 0
}

// listAbandonedSuccessions returns the changes that a snapshot lacks, or all if its welcome has no missedRound.
func (f *groupForks) listAbandonedSuccessions(conversation *conversationRecord, missedRound uint64) []*succession {
	return slices.DeleteFunc(f.listSuccessions(conversation), func(applied *succession) bool { return applied.Round <= missedRound })
}

// listRevertedRemovals returns the entries of state that abandoned have removed.
func listRevertedRemovals(abandoned []*succession, state *group.State) (members []group.Member) {
	for _, applied := range abandoned {
		for _, removed := range applied.Removed {
			if state.FindRole(removed) != group.RoleNone {
				members = append(members, removed)
			}
		}
	}
	return members
}

// listValidRemovals is listRevertedRemovals for the changes by this member, and by those who are admins in state.
func (j *groupJoins) listValidRemovals(abandoned []*succession, state *group.State) []group.Member {
	return listRevertedRemovals(slices.DeleteFunc(slices.Clone(abandoned), func(applied *succession) bool {
		return applied.Author.MemberKey != j.profile.MemberKey && state.FindRole(applied.Author) != group.RoleAdmin
	}), state)
}

// resendAbandonedPosts takes this member's posts after round. They were not meant for a member whom abandoned had removed,
// so they are held unless this member, as an admin, first repeats each such removal.
func (j *groupJoins) resendAbandonedPosts(conversation *conversationRecord, abandoned []*succession, round uint64) {
	state := conversation.Group.state
	revertedCount := len(listRevertedRemovals(abandoned, state))
	if revertedCount == 0 || j.profile.isAdmin(conversation) && len(j.listValidRemovals(abandoned, state)) == revertedCount {
		j.resender.requeuePosts(conversation)
		j.resender.resendPostsAfter(conversation, round)
		return
	}
	j.outbox.abandonPosts(conversation)
	for _, sent := range j.resender.listPostsAfter(conversation, round) {
		j.resender.holdPost(sent)
	}
}

// abandonPosts fails the group's unfinished texts, and holds those whose copies are queued.
func (o *outbox) abandonPosts(conversation *conversationRecord) {
	for _, entry := range o.listEntries(conversation, routePost) {
		if entry.isGroupText() && !entry.isRemoved {
			o.abandonEntry(entry, MessageFailed)
		}
	}
}

// awaitsRemoval reports whether this member refuses state, the answer to a version check, because it could not repeat
// a removal that state lacks. An admin of its branch withdraws the branch after repeating that, which causes another check.
func (j *groupJoins) awaitsRemoval(conversation *conversationRecord, joining *joiningRecord, abandoned []*succession, state *group.State) bool {
	self, _ := state.FindMember(j.profile.MemberKey)
	return joining.isCheck() && joining.MissedRound != 0 && !self.IsAdmin && !j.profile.isAdmin(conversation) && len(j.listValidRemovals(abandoned, state)) > 0 &&
		!slices.ContainsFunc(conversation.Group.ForkWatches, func(w *forkWatch) bool { return w.IsAbandoned })
}

// mergeAbandonedChanges follows the adoption of a snapshot that lacks abandoned. missedRound is that of its welcome.
func (j *groupJoins) mergeAbandonedChanges(conversation *conversationRecord, abandoned []*succession, missedRound uint64, wasAdmin bool) {
	g := conversation.Group
	var intents []intent
	for _, applied := range abandoned {
		if missedRound != 0 {
			intents = append(intents, applied.Intents...)
		}
	}
	if wasAdmin || j.profile.isAdmin(conversation) {
		for _, member := range j.listValidRemovals(abandoned, g.state) {
			intents = append(intents, intent{Kind: intentRemove, Member: member})
		}
	}
	for _, i := range slices.Backward(intents) { // The newest intent of each kind and member counts.
		isReplaced := slices.ContainsFunc(g.Intents, func(other intent) bool { return other.Kind == i.Kind && other.Member.MemberKey == i.Member.MemberKey })
		isRemoved := j.authors.wasRemoved(conversation, i.Member.MemberKey) || j.authors.loadAuthor(conversation.ID, i.Member.MemberKey).AbandonedKey != i.Member.AuthorKey
		if i.IsProposed = false; !isReplaced && (i.Kind != intentAdd || !isRemoved) {
			j.db.Delete(i.buildOutcomeKey(conversation))
			g.Intents = slices.Insert(g.Intents, 0, i)
		}
	}
	j.conversations.saveConversation(conversation)
}

// markAbandonedMembers notes the members of previous whom only abandoned had added, and so no admin has removed.
func (j *groupJoins) markAbandonedMembers(conversation *conversationRecord, abandoned []*succession, previous *group.State) {
	for _, applied := range abandoned {
		for _, added := range applied.Added {
			if previous.FindRole(added) != group.RoleNone && !conversation.Group.hasMember(added.MemberKey) {
				j.authors.updateAuthor(conversation, added.MemberKey, func(author *authorRecord) {
					author.WasRemoved, author.RemovedKey, author.AbandonedKey = false, [32]byte{}, added.AuthorKey
				})
			}
		}
	}
}
