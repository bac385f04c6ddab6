package client

import (
	"errors"
	"slices"

	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// groupChanges applies the changes and departures that are read from a group's channels.
type groupChanges struct {
	*environment
	notices    *noticeTable
	authors    *authorTable
	timeline   *timeline
	requests   *requestTable
	readers    *readerTable
	groupOrder *groupOrder
	outbox     *outbox
	announcer  *groupAnnouncer
	welcomer   *groupWelcomer
	forks      *groupForks
	resender   *groupResender
	outcomes   *groupOutcomes
	versions   *groupVersions
	intents    *groupIntents
}

// applyChange takes a change from the channel of the current version.
func (c *groupChanges) applyChange(conversation *conversationRecord, post receivedPost) bool {
	g, round, isRepeated := conversation.Group, post.getOriginalRound(), post.originalRound != 0
	previous, deadline := g.state, postDeadline{g.state.Key, post.completionRound}
	next, err := previous.ApplyChange(post.author, post.payload.GetGroupChange(), post.data, c.profile.MemberKey, g.AuthorSeed)
	if err != nil && !errors.Is(err, group.ErrRemoved) {
		return false
	}
	if c.forks.isRivalOfLoggedChange(g, next, post.completionRound) {
		g.IsCheckDue = true // An admin sends the current version if the logged change has no repetition.
		c.db.SaveRecord(conversation)
		return false
	}
	c.forks.retainRepetition(c.forks.newRepetition(conversation, post.forkKey, round, post.data), post.completionRound, g.LostRounds.containsRound(post.completionRound))
	if err != nil {
		g.Removal = &removalRecord{Admin: post.author, Deadline: deadline, OriginalRound: round}
		c.db.SaveRecord(conversation)
		if c.outcomes.setPostDeadline(conversation, deadline); isRepeated {
			c.resender.resendPostsAfter(conversation, round)
		}
		c.finishRemoval(conversation)
		return true
	}
	isOwn := post.id == g.ProposalID
	// The answer to a version check would now be discarded, and this change may have started a split.
	g.IsCheckDue = g.IsCheckDue || isOwn && g.Joining != nil && g.GapRound > g.VersionRound
	c.versions.retireVersion(conversation, next, post)
	// The members who repeated a change may lack later ones, and a check that names a fork has no answer yet.
	g.IsCheckDue = g.IsCheckDue || isRepeated || slices.ContainsFunc(g.ForkWatches, (*forkWatch).isContradicted)
	c.versions.setGroupState(conversation, next, round)
	if next.HasWrongKey() {
		g.PreviousKeyID, g.IsCheckDue = deriveIdentifier(previous.Key[:]), true
	}
	hasAddition := c.insertRosterEvents(conversation, c.authors.describeEntry(conversation, post.author), round, round, previous)
	g.Departed = slices.DeleteFunc(g.Departed, func(memberKey [32]byte) bool {
		return slices.ContainsFunc(post.payload.GetGroupChange().RemovedMemberKeys, func(removed []byte) bool { return string(removed) == string(memberKey[:]) })
	})
	if isOwn {
		c.welcomer.sendWelcomes(conversation, func(i intent) bool { return i.Kind == intentAdd && i.IsProposed })
		c.outcomes.finishIntents(conversation, "", func(i intent) bool { return i.IsProposed && i.Kind != intentLeave })
	}
	if hasAddition {
		c.welcomeAfterRestore(conversation, previous, !isOwn && post.author.MemberKey == c.profile.MemberKey)
		c.outcomes.recordAddition(conversation, round)
		c.finishSupersededRequests(conversation, previous, isOwn)
		c.resender.requeuePosts(conversation)
	}
	if isRepeated {
		c.resender.resendPostsAfter(conversation, round)
	}
	if hasAddition && post.author.MemberKey != c.profile.MemberKey {
		c.announcer.repeatGroupName(conversation)
	}
	// An announcement that followed the change could be read after this member's posts on the new channel.
	if hasAddition || !g.AnnouncementID.isZero() {
		g.AnnouncementID = identifier{}
		c.announcer.invalidateAnnouncement(conversation)
	} else { // So could any, by a member for whom the change overtakes it.
		g.NextAnnouncementRound, g.AwaitsAnnouncement = 0, true
	}
	c.enforceRole(conversation, deadline)
	return true
}

// enforceRole follows a new version, whose change is deadline.
func (c *groupChanges) enforceRole(conversation *conversationRecord, deadline postDeadline) {
	g := conversation.Group
	self, _ := g.state.FindMember(c.profile.MemberKey)
	if self.IsAdmin && conversation.State == ConversationLeft { // The promotion preceded the departure.
		conversation.State = ConversationActive
		c.readers.updateReaders(conversation)
		c.intents.addIntent(conversation, intent{Kind: intentLeave})
	}
	if g.state != nil && g.state.FindRole(self) < group.RolePoster {
		c.outbox.abandonTexts(c.outcomes.setMatchingDeadlines(conversation, deadline, (*outboxEntry).isAttempted), MessageFailed)
		c.outcomes.failRestrictedPosts(conversation)
		c.resender.invalidateCopies(conversation, g.VersionRound)
	}
	c.intents.reconcileGroup(conversation)
	c.judgeDeferredStatements(conversation)
}

type removalRecord struct {
	Admin    group.Member
	Deadline postDeadline
	// OriginalRound stored the change. Deadline has the round of its repetition, if this member read that.
	OriginalRound uint64 `cbor:",omitzero"`
	// IsDeparture means that this member has left, and only reads the posts up to Deadline.
	IsDeparture bool `cbor:",omitzero"`
}

func (g *groupRecord) isReadingBacklog() bool { return g.Removal != nil && g.Removal.IsDeparture }

// finishRemoval waits for the posts that were delivered while this member was in the group.
func (c *groupChanges) finishRemoval(conversation *conversationRecord) {
	switch removal := conversation.Group.Removal; {
	case removal.IsDeparture:
		c.versions.closeAfterBacklog(conversation, removal.Deadline.Round)
	case conversation.State == ConversationLeft || c.groupOrder.hasReadPosts(conversation, removal.Deadline.Round):
		c.applyRemoval(conversation, removal.Admin, removal.Deadline)
	}
}

// applyRemoval closes the group, from which admin has removed this member at deadline.
func (c *groupChanges) applyRemoval(conversation *conversationRecord, admin group.Member, deadline postDeadline) {
	c.outcomes.setPostDeadline(conversation, deadline)
	previous, removal := *conversation.Group, describeContestableRemoval(conversation)
	c.intents.announceMembershipEnd(conversation, deadline.Round)
	conversation.Group.VersionRound = deadline.Round
	if conversation.State == ConversationLeft || conversation.Group.hasIntent(intentLeave) {
		c.versions.closeAfterBacklog(conversation, deadline.Round)
		return
	}
	c.timeline.insertEvent(conversation, deadline.Round, historyEventRecord{
		Kind: HistoryRemoved, Actor: c.authors.describeEntry(conversation, admin), Subject: c.authors.describeMember(conversation, c.profile.MemberKey),
	})
	c.notices.addNotice(NoticeRemoved, conversation.ID, c.network.CloseTime(deadline.Round))
	c.versions.closeGroup(conversation, ConversationRemoved)
	c.awaitReadmission(conversation, &previous, removal)
}

// applyDeparture takes a request to leave. Only a non-admin's counts, and only before its channel's change.
// An admin who gives up its role has read every departure that counts, so no change leaves only departed admins.
// After a loss, an admin's statement that it has left counts too, if another admin remains.
func (c *groupChanges) applyDeparture(conversation *conversationRecord, post receivedPost) bool {
	g, author := conversation.Group, post.author
	if c.expectsReadmission(conversation, post) || post.precedesChange && c.deferStatement(conversation, post) {
		return false // The author has kept its key: see group_readmission.go.
	}
	isOtherAdmin := func(member group.Member) bool { return member.IsAdmin && member.MemberKey != author.MemberKey }
	// Release 1, which proves no author key, does not demote an admin before it leaves.
	isFromRelease1 := !g.state.IsGuarded() && author.MemberKey != c.profile.MemberKey && !c.authors.hasProvenKey(conversation, author)
	mayLeave := !author.IsAdmin || (post.payload.GetHasLeft() || isFromRelease1) && slices.ContainsFunc(g.listMembers(), isOtherAdmin)
	isValid := (post.precedesChange && mayLeave || c.profile.precedesProofs(post.receivedEnvelope)) && g.state.FindRole(author) != group.RoleNone
	if !isValid || slices.Contains(g.Departed, author.MemberKey) || author.MemberKey == c.profile.MemberKey && g.isReadingBacklog() {
		return isValid
	}
	c.timeline.insertEvent(conversation, post.getOriginalRound(), historyEventRecord{Kind: HistoryLeft, Actor: c.authors.describeEntry(conversation, author)})
	if author.MemberKey == c.profile.MemberKey {
		c.outcomes.setPostDeadline(conversation, postDeadline{g.state.Key, post.completionRound}) // A restored profile may have posted since.
		c.intents.finishDeparture(conversation, post.completionRound)
	} else {
		g.Departed = append(g.Departed, author.MemberKey)
		repetition := c.forks.newRepetition(conversation, post.forkKey, post.getOriginalRound(), post.data)
		c.forks.retainRepetition(repetition, post.completionRound, g.LostRounds.containsRound(post.completionRound))
		c.intents.reconcileGroup(conversation)
	}
	return true
}

// insertRosterEvents inserts an event for each difference between previous and the current version. actor is zero if unknown.
// additionRound replaces round for a new member, and decides which lost posts that member gets.
func (c *groupChanges) insertRosterEvents(conversation *conversationRecord, actor participantRecord, round, additionRound uint64, previous *group.State) (hasAddition bool) {
	g := conversation.Group
	insert := func(kind HistoryEventKind, subject participantRecord) {
		eventRound := round
		if kind == HistoryAdded {
			eventRound = additionRound
		}
		c.timeline.insertEvent(conversation, eventRound, historyEventRecord{Kind: kind, Actor: actor, Subject: subject})
	}
	previousMembers, nextMembers := mapRoster(previous), mapRoster(g.state)
	for _, member := range previous.Roster {
		if nextMembers[member.MemberKey].AuthorKey != member.AuthorKey {
			c.retireAuthorKey(conversation, member)
		}
		if _, isInRoster := nextMembers[member.MemberKey]; !isInRoster && !slices.Contains(g.Departed, member.MemberKey) {
			insert(HistoryRemoved, c.authors.describeEntry(conversation, member))
			c.authors.updateAuthor(conversation, member.MemberKey, func(author *authorRecord) { author.WasRemoved = true })
		}
	}
	for _, member := range g.state.Roster {
		replaced, isInRoster := previousMembers[member.MemberKey]
		if replaced.AuthorKey != member.AuthorKey {
			hasAddition = true
			insert(selectKind(isInRoster, HistoryKeyReplaced, HistoryAdded), c.authors.describeEntry(conversation, member))
		}
		if replaced.IsAdmin != member.IsAdmin {
			insert(selectKind(member.IsAdmin, HistoryPromoted, HistoryDemoted), c.authors.describeEntry(conversation, member))
		}
	}
	if g.state.IsAnnouncementOnly != previous.IsAnnouncementOnly {
		insert(selectKind(g.state.IsAnnouncementOnly, HistoryRestricted, HistoryUnrestricted), participantRecord{})
	}
	return hasAddition
}

func selectKind(condition bool, ifTrue, ifFalse HistoryEventKind) HistoryEventKind {
	if condition {
		return ifTrue
	}
	return ifFalse
}

// retireAuthorKey ends the requests and additions of member, whose entry has left the roster. Its client erases that author key,
// and so could not use another welcome. The refusal makes a requester who never had the first welcome draw a new key.
func (c *groupChanges) retireAuthorKey(conversation *conversationRecord, member group.Member) {
	c.authors.updateAuthor(conversation, member.MemberKey, func(author *authorRecord) { author.RemovedKey = member.AuthorKey })
	if request := c.requests.findRequest(conversation.ID, member.MemberKey); request != nil && request.AuthorKey == member.AuthorKey {
		c.welcomer.sendRefusal(conversation, member.MemberKey, request.WelcomeRoute, hushpb.GroupRefusal_GROUP_REFUSAL_UNABLE)
		c.requests.takeRequest(conversation.ID, member.MemberKey)
	}
	c.outcomes.finishIntents(conversation, CauseNotMember, func(i intent) bool {
		return i.Kind == intentAdd && i.Member.MemberKey == member.MemberKey && i.Member.AuthorKey == member.AuthorKey
	})
}
