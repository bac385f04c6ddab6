package groupchanges

import (
	"slices"

	"hushmarket.example/hush/client/internal/authentication"
	"hushmarket.example/hush/client/internal/component/composer"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/groupannounce"
	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/component/groupintents"
	"hushmarket.example/hush/client/internal/component/grouprepair"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/component/requests"
	"hushmarket.example/hush/client/internal/component/verifier"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
)

// Changes applies the changes and departures that are read from a group's channels.
type Changes struct {
	*environment.Environment
	notices       *conversations.Notices
	authors       *conversations.Authors
	timeline      *conversations.Timeline
	messages      *messages.Table
	requests      *requests.Table
	verifier      *verifier.Verifier
	readers       *readers.Table
	groupOrder    *readpolicy.GroupOrder
	outbox        *outbox.Outbox
	announcer     *groupannounce.Announcer
	welcomer      *groupannounce.Welcomer
	pins          *groupannounce.Pins
	forks         *grouprepair.Forks
	retransmitter *grouprepair.Retransmitter
	outcomes      *groupintents.Outcomes
	versions      *groupintents.Versions
	intents       *groupintents.Intents
	conversations *conversations.Table
	composer      *composer.Composer
}

// applyVersion moves to next, the successor of the current version. With isSwitch, the caller tells the member, and repeats its posts.
func (c *Changes) applyVersion(conversation *schema.Conversation, next *group.Version, isSwitch bool) {
	g, round, isRepeated := conversation.Group, next.Round, next.Round < next.StoredRound
	previous, deadline, heardRound := g.State, schema.PostDeadline{Key: g.State.Key, Round: next.StoredRound}, g.HeardRound
	if isRepeated || isSwitch {
		c.reviseTimers(conversation, round+1)
	}
	if next.RemovesSelf {
		g.Removal = &schema.Removal{Admin: next.Author, Deadline: deadline, OriginalRound: round}
		c.DB.SaveRecord(conversation)
		c.outcomes.SetPostDeadline(conversation, deadline)
		if isRepeated || isSwitch {
			c.retransmitter.RetransmitPostsAfter(conversation, round)
		}
		c.FinishRemoval(conversation)
		return
	}
	isOwn, isOwnAuthor := schema.DeriveID(next.Envelope) == g.ProposalID, next.Author.MemberKey == c.Profile.MemberKey
	// The answer to a version check would now be discarded, and the members who repeated a change may lack later ones.
	g.IsCheckDue = g.IsCheckDue || isRepeated || isOwn && g.Joining != nil && g.GapRound > g.VersionRound ||
		g.IsAdopted && round <= g.WelcomeRound+c.Network.CountRounds(grouphistory.RetransmissionWindow) // The snapshot may be discarded.
	c.versions.RetireVersion(conversation, next)
	c.versions.MoveToVersion(conversation, next.State, round)
	if next.HasWrongKey() {
		g.PreviousKeyID, g.IsCheckDue = schema.DeriveKeyID(previous.Key), true
	}
	c.markExpelledMembers(conversation, next)
	if !isSwitch {
		c.InsertRosterEvents(conversation, c.authors.DescribeEntry(conversation, next.Author), round, round, previous,
			c.insertConfirmedDepartures(conversation, previous, next))
	}
	hasAddition := c.ApplyRosterChanges(conversation, previous)
	c.reviseActions(conversation, next.EnforcedRound+1)
	c.pins.ResetNewPins(conversation, previous)
	if hasAddition || isRepeated || isSwitch {
		c.pins.InvalidateCopies(conversation)
	}
	if len(next.Change.Departures) > 0 {
		c.notices.RemoveNotice(schema.NoticeGroupWithoutAdmin, conversation.ID)
	}
	g.Departed = slices.DeleteFunc(g.Departed, func(memberKey [32]byte) bool {
		return slices.ContainsFunc(next.Change.RemovedMemberKeys, func(removed []byte) bool { return string(removed) == string(memberKey[:]) })
	})
	if isOwn {
		c.outbox.RecordAudiences(conversation, round)
		c.welcomer.SendWelcomes(conversation, func(i schema.Intent) bool { return i.Kind == schema.IntentAdd && i.IsProposed })
		c.outcomes.FinishIntents(conversation, "", func(i schema.Intent) bool { return i.IsProposed && i.Kind != schema.IntentLeave })
	}
	if hasAddition {
		c.welcomeAfterRestore(conversation, previous, !isOwn && isOwnAuthor)
		c.finishSupersededRequests(conversation, previous, isOwn)
	}
	if isRepeated && !isSwitch {
		c.RecordDelayedRemoval(conversation, previous, round, heardRound)
		c.retransmitter.RetransmitPostsAfter(conversation, round)
	}
	if hasAddition && !isOwnAuthor && !isSwitch {
		c.announcer.RepeatGroupName(conversation)
	}
	// An announcement that followed the change could be read after this member's posts on the new channel.
	if hasAddition || !g.AnnouncementID.IsZero() {
		g.AnnouncementID = schema.ID{}
		c.announcer.InvalidateAnnouncement(conversation)
	} else { // So could any, by a member for whom the change overtakes it.
		g.NextAnnouncementRound, g.AwaitsAnnouncement = 0, true
	}
	c.EnforceRole(conversation, deadline)
}

// EnforceRole follows a new version, whose change is deadline.
func (c *Changes) EnforceRole(conversation *schema.Conversation, deadline schema.PostDeadline) {
	g := conversation.Group
	self, _ := g.State.FindMember(c.Profile.MemberKey)
	if self.IsAdmin && conversation.State == schema.ConversationLeft { // The promotion preceded the departure.
		conversation.State = schema.ConversationActive
		c.readers.UpdateReaders(conversation)
		c.intents.AddIntent(conversation, schema.Intent{Kind: schema.IntentLeave})
	}
	if g.State != nil && g.State.FindRole(self) < group.RolePoster {
		isAttemptedText := func(entry *schema.OutboxEntry) bool { return entry.IsGroupText() && entry.IsAttempted() }
		c.outbox.AbandonTexts(c.outcomes.SetMatchingDeadlines(conversation, deadline, isAttemptedText), schema.MessageFailed)
		c.retransmitter.InvalidateRenewals(conversation, g.VersionRound)
	}
	c.intents.ReconcileGroup(conversation)
}

// FinishRemoval waits for the posts that were delivered while this member was in the group.
func (c *Changes) FinishRemoval(conversation *schema.Conversation) {
	switch removal := conversation.Group.Removal; {
	case removal.IsDeparture:
		c.versions.CloseAfterBacklog(conversation, removal.Deadline.Round)
	case conversation.State == schema.ConversationLeft || c.groupOrder.HasReadPosts(conversation, removal.Deadline.Round):
		c.ApplyRemoval(conversation, removal.Admin, removal.Deadline)
	}
}

// ApplyRemoval closes the group, from which admin has removed this member at deadline.
func (c *Changes) ApplyRemoval(conversation *schema.Conversation, admin group.Member, deadline schema.PostDeadline) {
	c.outcomes.SetPostDeadline(conversation, deadline)
	previous := *conversation.Group
	conversation.Group.VersionRound = deadline.Round
	if conversation.State == schema.ConversationLeft || conversation.Group.HasIntent(schema.IntentLeave) {
		c.outbox.AnnounceMembershipEnd(conversation, deadline.Round)
		c.versions.CloseAfterBacklog(conversation, deadline.Round)
		return
	}
	c.timeline.InsertEvent(conversation, deadline.Round, schema.HistoryEvent{
		Kind: schema.HistoryRemoved, Actor: c.authors.DescribeEntry(conversation, admin),
		Subject: c.authors.DescribeMember(conversation, c.Profile.MemberKey),
	})
	c.notices.AddNotice(schema.NoticeRemoved, conversation.ID, c.Network.CloseTime(deadline.Round))
	c.versions.CloseGroup(conversation, schema.ConversationRemoved)
	c.versions.ReadOpenRequests(conversation, &previous)
}

// applyDeparture takes a request to leave. Only a non-admin's counts, and only before its channel's change.
// An admin who gives up its role has read every departure that counts, so no change leaves only departed admins.
// After a loss, an admin's statement that it has left counts too.
func (c *Changes) applyDeparture(conversation *schema.Conversation, post receivedPost) bool {
	g, author := conversation.Group, post.author
	mayLeave := !author.IsAdmin || post.payload.GetHasLeft()
	isTimely := post.precedesChange && mayLeave || authentication.PrecedesProofs(&c.Profile, post.ReceivedEnvelope)
	isValid := isTimely && c.isMembershipNamed(conversation, post)
	if isTimely && !isValid {
		return c.applyOvertakenDeparture(conversation, post)
	}
	if !isValid || slices.Contains(g.Departed, author.MemberKey) || author.MemberKey == c.Profile.MemberKey && g.IsReadingBacklog() {
		return isValid
	}
	c.InsertDeparture(conversation, author, post.getOriginalRound())
	if author.MemberKey == c.Profile.MemberKey {
		// A restored profile may have posted since.
		c.outcomes.SetPostDeadline(conversation, schema.PostDeadline{Key: g.State.Key, Round: post.CompletionRound})
		c.intents.FinishDeparture(conversation, post.CompletionRound)
	} else {
		g.Departed = append(g.Departed, author.MemberKey)
		if g.LacksAdmin() {
			c.forks.UpdateRetainedChannels(conversation, c.forks.MapReaders(conversation))
			c.notices.AddNotice(schema.NoticeGroupWithoutAdmin, conversation.ID, c.Network.CloseTime(post.CompletionRound))
		}
		retransmission := outbox.NewRetransmission(c.Environment, conversation, post.forkKey,
			group.Retransmission{Round: post.getOriginalRound(), Envelope: post.Data})
		c.forks.RetainRetransmission(retransmission, post.CompletionRound, c.forks.HasLostFragment(post.ReceivedEnvelope))
		c.intents.ReconcileGroup(conversation)
	}
	return true
}

// isMembershipNamed reports whether post, a departure, is from its author's current membership. Any member can replay an earlier one.
func (c *Changes) isMembershipNamed(conversation *schema.Conversation, post receivedPost) bool {
	switch g, named := conversation.Group, post.payload.VersionId; {
	case g.State.FindRole(post.author) == group.RoleNone ||
		len(named) > 0 && string(named) != string(grouphistory.DeriveVersionID(post.forkKey)):
		return false
	case post.forkKey == group.DeriveForkKey(g.State.Key):
		return true
	}
	resolution := grouphistory.ResolveGroup(c.Environment, conversation)
	version := resolution.FindVersion(post.forkKey) // It is nil for a retired channel from before the root.
	return version == nil || slices.Contains(resolution.ListVersionsOfMember(post.author), version.FindForkPoint())
}

// InsertRosterEvents inserts an event for each difference between previous and the current version. actor is zero if unknown.
// The members with departedKeys get none.
// A new member's event has the round of its addition, which decides which lost posts it gets. That is additionRound if the chain lacks it.
func (c *Changes) InsertRosterEvents(
	conversation *schema.Conversation, actor schema.Participant, round, additionRound uint64, previous *group.State, departedKeys [][32]byte,
) {
	g := conversation.Group
	insert := func(kind schema.HistoryEventKind, subject schema.Participant) {
		eventRound := round
		if kind == schema.HistoryAdded {
			eventRound = c.findAdditionRound(conversation, actor, subject.MemberKey, additionRound)
		}
		c.timeline.InsertEvent(conversation, eventRound, schema.HistoryEvent{Kind: kind, Actor: actor, Subject: subject})
	}
	previousMembers, nextMembers := conversations.MapRoster(previous), conversations.MapRoster(g.State)
	for _, member := range previous.Roster {
		if _, isInRoster := nextMembers[member.MemberKey]; !isInRoster && !slices.Contains(departedKeys, member.MemberKey) {
			insert(schema.HistoryRemoved, c.authors.DescribeEntry(conversation, member))
		}
	}
	for _, member := range g.State.Roster {
		replaced, isInRoster := previousMembers[member.MemberKey]
		if replaced.AuthorKey != member.AuthorKey {
			insert(selectKind(isInRoster, schema.HistoryKeyReplaced, schema.HistoryAdded), c.authors.DescribeEntry(conversation, member))
		}
		if replaced.IsAdmin != member.IsAdmin {
			insert(selectKind(member.IsAdmin, schema.HistoryPromoted, schema.HistoryDemoted), c.authors.DescribeEntry(conversation, member))
		}
	}
	if g.State.IsAnnouncementOnly != previous.IsAnnouncementOnly {
		insert(selectKind(g.State.IsAnnouncementOnly, schema.HistoryRestricted, schema.HistoryUnrestricted), schema.Participant{})
	}
	c.insertTimerEvent(conversation, actor, round, previous)
	for _, edit := range group.ListPinEdits(previous.Pins, g.State.Pins) {
		event := schema.HistoryEvent{Kind: schema.HistoryDescriptionChanged, Actor: actor}
		if !edit.Pin.IsDescription {
			event.Kind, event.MessageID = selectKind(edit.IsPinned, schema.HistoryPinned, schema.HistoryUnpinned), edit.Pin.ID
		}
		if event.Kind == schema.HistoryUnpinned && c.messages.WasDeletedBefore(conversation.ID, edit.Pin, round) {
			event.Actor = schema.Participant{}
		}
		c.timeline.InsertEvent(conversation, round, event)
	}
}

// ApplyRosterChanges takes the entries that previous has and the current version lacks. It reports whether any is new.
func (c *Changes) ApplyRosterChanges(conversation *schema.Conversation, previous *group.State) (hasAddition bool) {
	g := conversation.Group
	_, added := grouprepair.ListRosterChanges(previous, g.State)
	if hasLoweredRole(previous, g.State) {
		c.reviseLostActions(conversation)
	}
	return len(added) > 0
}

func (c *Changes) findAdditionRound(
	conversation *schema.Conversation, actor schema.Participant, memberKey [32]byte, defaultRound uint64,
) uint64 {
	if g := conversation.Group; actor == (schema.Participant{}) {
		member, _ := g.State.FindMember(memberKey)
		if versions := grouphistory.ResolveGroup(c.Environment, conversation).ListVersionsOfMember(member); len(versions) > 0 &&
			versions[0].Parent != nil {
			return versions[0].Round
		}
	}
	return defaultRound
}

func selectKind(condition bool, ifTrue, ifFalse schema.HistoryEventKind) schema.HistoryEventKind {
	if condition {
		return ifTrue
	}
	return ifFalse
}
