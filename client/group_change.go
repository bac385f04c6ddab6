package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/group"
)

// groupChanges applies the changes and departures that are read from a group's channels.
type groupChanges struct {
	*environment
	notices    *noticeTable
	authors    *authorTable
	timeline   *timeline
	requests   *requestTable
	verifier   *contentVerifier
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

// applyVersion moves to next, the successor of the current version. With isSwitch, the caller tells the member, and repeats its posts.
func (c *groupChanges) applyVersion(conversation *conversationRecord, next *group.Version, isSwitch bool) {
	g, round, isRepeated := conversation.Group, next.Round, next.Round < next.StoredRound
	previous, deadline, heardRound := g.state, postDeadline{g.state.Key, next.StoredRound}, g.HeardRound
	if next.RemovesSelf {
		g.Removal = &removalRecord{Admin: next.Author, Deadline: deadline, OriginalRound: round}
		c.db.SaveRecord(conversation)
		if c.outcomes.setPostDeadline(conversation, deadline); isRepeated || isSwitch {
			c.resender.resendPostsAfter(conversation, round)
		}
		c.finishRemoval(conversation)
		return
	}
	isOwn, isOwnAuthor := deriveIdentifier(next.Envelope) == g.ProposalID, next.Author.MemberKey == c.profile.MemberKey
	// The answer to a version check would now be discarded, and the members who repeated a change may lack later ones.
	g.IsCheckDue = g.IsCheckDue || isRepeated || isOwn && g.Joining != nil && g.GapRound > g.VersionRound
	c.versions.retireVersion(conversation, next)
	c.versions.moveToVersion(conversation, next.State, round)
	if next.HasWrongKey() {
		g.PreviousKeyID, g.IsCheckDue = deriveKeyID(previous.Key), true
	}
	if !isSwitch {
		c.insertRosterEvents(conversation, c.authors.describeEntry(conversation, next.Author), round, round, previous)
	}
	hasAddition := c.applyRosterChanges(conversation, previous)
	if len(next.Change.Departures) > 0 {
		c.notices.removeNotice(NoticeGroupWithoutAdmin, conversation.ID)
	}
	g.Departed = slices.DeleteFunc(g.Departed, func(memberKey [32]byte) bool {
		return slices.ContainsFunc(next.Change.RemovedMemberKeys, func(removed []byte) bool { return string(removed) == string(memberKey[:]) })
	})
	if isOwn {
		c.welcomer.sendWelcomes(conversation, func(i intent) bool { return i.Kind == intentAdd && i.IsProposed })
		c.outcomes.finishIntents(conversation, "", func(i intent) bool { return i.IsProposed && i.Kind != intentLeave })
	}
	if hasAddition {
		c.welcomeAfterRestore(conversation, previous, !isOwn && isOwnAuthor)
		c.finishSupersededRequests(conversation, previous, isOwn)
	}
	if isRepeated && !isSwitch {
		c.recordDelayedRemoval(conversation, previous, round, heardRound)
		c.resender.resendPostsAfter(conversation, round)
	}
	if hasAddition && !isOwnAuthor && !isSwitch {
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
		c.resender.invalidateCopies(conversation, g.VersionRound)
	}
	c.intents.reconcileGroup(conversation)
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
	previous := *conversation.Group
	conversation.Group.VersionRound = deadline.Round
	if conversation.State == ConversationLeft || conversation.Group.hasIntent(intentLeave) {
		c.outbox.announceMembershipEnd(conversation, deadline.Round)
		c.versions.closeAfterBacklog(conversation, deadline.Round)
		return
	}
	c.timeline.insertEvent(conversation, deadline.Round, historyEventRecord{
		Kind: HistoryRemoved, Actor: c.authors.describeEntry(conversation, admin), Subject: c.authors.describeMember(conversation, c.profile.MemberKey),
	})
	c.notices.addNotice(NoticeRemoved, conversation.ID, c.network.CloseTime(deadline.Round))
	c.versions.closeGroup(conversation, ConversationRemoved)
	c.versions.readOpenRequests(conversation, &previous)
}

// applyDeparture takes a request to leave. Only a non-admin's counts, and only before its channel's change.
// An admin who gives up its role has read every departure that counts, so no change leaves only departed admins.
// After a loss, an admin's statement that it has left counts too.
func (c *groupChanges) applyDeparture(conversation *conversationRecord, post receivedPost) bool {
	g, author := conversation.Group, post.author
	mayLeave := !author.IsAdmin || post.payload.GetHasLeft()
	isValid := (post.precedesChange && mayLeave || c.profile.precedesProofs(post.receivedEnvelope)) && c.isMembershipNamed(conversation, post)
	if !isValid || slices.Contains(g.Departed, author.MemberKey) || author.MemberKey == c.profile.MemberKey && g.isReadingBacklog() {
		return isValid
	}
	c.timeline.insertEvent(conversation, post.getOriginalRound(), historyEventRecord{Kind: HistoryLeft, Actor: c.authors.describeEntry(conversation, author)})
	if author.MemberKey == c.profile.MemberKey {
		c.outcomes.setPostDeadline(conversation, postDeadline{g.state.Key, post.completionRound}) // A restored profile may have posted since.
		c.intents.finishDeparture(conversation, post.completionRound)
	} else {
		g.Departed = append(g.Departed, author.MemberKey)
		if !slices.ContainsFunc(g.listMembers(), func(member group.Member) bool { return member.IsAdmin }) {
			c.notices.addNotice(NoticeGroupWithoutAdmin, conversation.ID, c.network.CloseTime(post.completionRound))
		}
		repetition := c.newRepetition(conversation, post.forkKey, group.Retransmission{Round: post.getOriginalRound(), Envelope: post.data})
		c.forks.retainRepetition(repetition, post.completionRound, g.LostRounds.containsRound(post.completionRound))
		c.intents.reconcileGroup(conversation)
	}
	return true
}

// isMembershipNamed reports whether post, a departure, is from its author's current membership. Any member can replay an earlier one.
func (c *groupChanges) isMembershipNamed(conversation *conversationRecord, post receivedPost) bool {
	switch g, named := conversation.Group, post.payload.VersionId; {
	case g.state.FindRole(post.author) == group.RoleNone || len(named) > 0 && string(named) != string(deriveVersionID(post.forkKey)):
		return false
	case post.forkKey == group.DeriveForkKey(g.state.Key):
		return true
	}
	resolution := c.resolveGroup(conversation)
	version := resolution.FindVersion(post.forkKey) // It is nil for a retired channel from before the root.
	return version == nil || slices.Contains(resolution.ListVersionsOfMember(post.author), version.FindForkPoint())
}

// insertRosterEvents inserts an event for each difference between previous and the current version. actor is zero if unknown.
// A new member's event has the round of its addition, which decides which lost posts it gets. That is additionRound if the chain lacks it.
func (c *groupChanges) insertRosterEvents(
	conversation *conversationRecord, actor participantRecord, round, additionRound uint64, previous *group.State,
) {
	g := conversation.Group
	insert := func(kind HistoryEventKind, subject participantRecord) {
		eventRound := round
		if kind == HistoryAdded {
			eventRound = c.findAdditionRound(conversation, actor, subject.MemberKey, additionRound)
		}
		c.timeline.insertEvent(conversation, eventRound, historyEventRecord{Kind: kind, Actor: actor, Subject: subject})
	}
	previousMembers, nextMembers := mapRoster(previous), mapRoster(g.state)
	for _, member := range previous.Roster {
		if _, isInRoster := nextMembers[member.MemberKey]; !isInRoster && !slices.Contains(g.Departed, member.MemberKey) {
			insert(HistoryRemoved, c.authors.describeEntry(conversation, member))
		}
	}
	for _, member := range g.state.Roster {
		replaced, isInRoster := previousMembers[member.MemberKey]
		if replaced.AuthorKey != member.AuthorKey {
			insert(selectKind(isInRoster, HistoryKeyReplaced, HistoryAdded), c.authors.describeEntry(conversation, member))
		}
		if replaced.IsAdmin != member.IsAdmin {
			insert(selectKind(member.IsAdmin, HistoryPromoted, HistoryDemoted), c.authors.describeEntry(conversation, member))
		}
	}
	if g.state.IsAnnouncementOnly != previous.IsAnnouncementOnly {
		insert(selectKind(g.state.IsAnnouncementOnly, HistoryRestricted, HistoryUnrestricted), participantRecord{})
	}
}

// applyRosterChanges takes the entries that previous has and the current version lacks. It reports whether any is new.
func (c *groupChanges) applyRosterChanges(conversation *conversationRecord, previous *group.State) (hasAddition bool) {
	g := conversation.Group
	removed, added := listRosterChanges(previous, g.state)
	for _, member := range removed {
		if !g.hasMember(member.MemberKey) && !slices.Contains(g.Departed, member.MemberKey) {
			c.authors.updateAuthor(conversation, member.MemberKey, func(author *authorRecord) { author.WasRemoved = true })
		}
	}
	return len(added) > 0
}

func (c *groupChanges) findAdditionRound(
	conversation *conversationRecord, actor participantRecord, memberKey [32]byte, defaultRound uint64,
) uint64 {
	if g := conversation.Group; actor == (participantRecord{}) {
		member, _ := g.state.FindMember(memberKey)
		if versions := c.resolveGroup(conversation).ListVersionsOfMember(member); len(versions) > 0 && versions[0].Parent != nil {
			return versions[0].Round
		}
	}
	return defaultRound
}

func selectKind(condition bool, ifTrue, ifFalse HistoryEventKind) HistoryEventKind {
	if condition {
		return ifTrue
	}
	return ifFalse
}
