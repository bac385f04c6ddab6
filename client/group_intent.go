package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// reconcileGroup proposes a member's intents for the current version. The member applies a proposal as
// every other does, on reading it from the channel, and only that makes an intent succeed. Its own copy
// of the state may be outdated, so even an intent that it satisfies is proposed. If another admin's
// change gets there first, the intents are proposed again for the new version, or fail.

// intentKind values are part of the disk format.
type intentKind uint8

const (
	intentAdd                 intentKind = 1
	intentRemove              intentKind = 2
	intentSetAdmin            intentKind = 3
	intentSetAnnouncementOnly intentKind = 4
	intentRename              intentKind = 5
	intentLeave               intentKind = 6
	// intentWelcome sends the current version to a member of the roster. It has no outcome.
	intentWelcome intentKind = 7
)

type intent struct {
	Kind intentKind
	// Member is the roster entry to add, remove, update or welcome.
	Member             group.Member
	IsAnnouncementOnly bool
	WelcomeRoute       route
	ApprovalKey        channel.Key `cbor:",omitzero"`
	// RequestRound stored the request that an intentAdd or an intentWelcome answers.
	RequestRound uint64 `cbor:",omitzero"`
	// MissedRound is that of the first change that the member of an intentWelcome has missed, or 0.
	MissedRound uint64 `cbor:",omitzero"`
	// Sequence, if not 0, exceeds those of the texts that precede an intentAdd, and no later text has a lower one.
	Sequence uint64 `cbor:",omitzero"`
	// HasVersion means that the member of an intentWelcome has a version of the group.
	HasVersion bool `cbor:",omitzero"`
	// IsProposed means that the change with groupRecord.ProposalID covers the intent.
	IsProposed bool
	// Name is the group's new name, and PostID identifies the envelope that carries it.
	Name   string     `cbor:",omitzero"`
	PostID identifier `cbor:",omitzero"`
}

func (g *groupRecord) hasIntent(kind intentKind) bool {
	return slices.ContainsFunc(g.Intents, func(i intent) bool { return i.Kind == kind })
}

// groupIntents proposes this member's changes to groups, and its departures.
type groupIntents struct {
	*environment
	conversations *conversationTable
	authors       *authorTable
	timeline      *timeline
	links         *linkTable
	groupOrder    *groupOrder
	outbox        *outbox
	composer      *composer
	announcer     *groupAnnouncer
	welcomer      *groupWelcomer
	forks         *groupForks
	resender      *groupResender
	outcomes      *groupOutcomes
	versions      *groupVersions
}

// addIntent replaces any intent or outcome of the same kind and member.
func (gi *groupIntents) addIntent(conversation *conversationRecord, added intent) {
	g := conversation.Group
	g.Intents = append(slices.DeleteFunc(g.Intents, func(i intent) bool { return i.Kind == added.Kind && i.Member.MemberKey == added.Member.MemberKey }), added)
	gi.db.Delete(added.buildOutcomeKey(conversation))
	gi.conversations.saveConversation(conversation)
	gi.replaceProposal(conversation)
}

// replaceProposal follows a change of what this member has to propose. A proposal that may have been written stays.
func (gi *groupIntents) replaceProposal(conversation *conversationRecord) {
	if gi.hasUnwrittenProposal(conversation) {
		gi.outbox.removeEntries(gi.outbox.listEntries(conversation, routeChange)...)
		conversation.Group.ProposalID = identifier{}
	}
	gi.reconcileGroup(conversation)
}

func (gi *groupIntents) hasUnwrittenProposal(conversation *conversationRecord) bool {
	entries := gi.outbox.listEntries(conversation, routeChange)
	return gi.profile.isAdmin(conversation) && len(entries) == 1 && !entries[0].isAttempted()
}

// precedesAddition reports whether entry is a text that this admin wrote before it accepted the request of i.
func (i intent) precedesAddition(entry *outboxEntry) bool {
	if i.Sequence == 0 || entry.MessageID.isZero() {
		return false
	}
	payload, _ := hushpb.Unmarshal[hushpb.Payload](newSentEnvelope(entry).joinFragments()[group.PostHeaderSize:])
	return payload.GetSequence() < i.Sequence
}

// reconcileGroup takes the next steps that the group's state calls for. It is safe to call at any time.
func (gi *groupIntents) reconcileGroup(conversation *conversationRecord) {
	g := conversation.Group
	if g.state == nil {
		return
	}
	if !gi.profile.isAdmin(conversation) {
		if gi.versions.dropAdminState(conversation); gi.needsSuccession(conversation) {
			gi.proposeSuccession(conversation)
		}
	} else if g.ProposalID.isZero() {
		gi.sendGroupName(conversation)
		gi.sendRepeatedWelcomes(conversation)
		gi.proposeChange(conversation)
	}
	gi.announcer.reconcileAnnouncement(conversation)
	gi.reconcileDeparture(conversation)
}

func (gi *groupIntents) sendGroupName(conversation *conversationRecord) {
	for index, i := range conversation.Group.Intents {
		if i.Kind == intentRename && i.PostID.isZero() {
			_, conversation.Group.Intents[index].PostID = gi.composer.sendPayload(conversation, newContentPayload(franking.Content{Kind: franking.KindGroupName, Text: i.Name}))
		}
	}
}

// retryLostIntents makes reconcileGroup send again what the mailbox acknowledged and the current channel lacks.
func (gi *groupIntents) retryLostIntents(conversation *conversationRecord) {
	g := conversation.Group
	if len(g.Intents) == 0 && g.ProposalID.isZero() || g.DepartureRound != 0 || !gi.groupOrder.hasReadChanges(conversation, gi.clock.getCurrentRound()) {
		return
	}
	if !g.ProposalID.isZero() && !gi.outbox.hasEntry(conversation, routeChange) {
		g.ProposalID = identifier{}
		gi.db.SaveRecord(conversation)
		gi.reconcileGroup(conversation)
	}
	for index := range g.Intents {
		if g.Intents[index].Kind == intentRename && !gi.outbox.hasEntry(conversation, routePost) && gi.groupOrder.hasReadChannel(conversation, g.state.Key, gi.clock.getCurrentRound()) {
			g.Intents[index].PostID = identifier{}
		}
	}
}

// repeatOldNotice writes a second notice for a change that an outage may have separated from its first.
func (gi *groupIntents) repeatOldNotice(conversation *conversationRecord) {
	if g := conversation.Group; !g.ProposalID.isZero() && gi.groupOrder.isNoticeOld(g, gi.clock.FilledRound) &&
		gi.outbox.hasEntry(conversation, routeChange) && !gi.outbox.hasEntry(conversation, routeNotice) {
		g.NoticeRound = 0
		gi.composer.sendChangeNotice(conversation)
		gi.db.SaveRecord(conversation)
	}
}

// proposeChange sends one change for the departures, the discarded changes, and as many intents as can go together.
// A version without a guard gets a change in any case.
func (gi *groupIntents) proposeChange(conversation *conversationRecord) {
	g := conversation.Group
	if len(g.Intents)+len(g.Departed) == 0 && g.Reproposal.IsEmpty() && g.state.IsGuarded() {
		return
	}
	if _, ok := g.state.UnwrapSecret(gi.profile.MemberKey, g.AuthorSeed); !ok && g.state.IsGuarded() { // The previous change was a demotion in effect.
		gi.outcomes.finishIntents(conversation, CauseNotAdmin, func(i intent) bool { return i.Kind != intentRename && i.Kind != intentWelcome })
		return
	}
	gi.failImpossibleIntents(conversation)
	// Additions wait for the previous snapshot, so that those approved meanwhile share the next one.
	isSendingSnapshot := gi.outbox.hasEntry(conversation, routeSnapshot)
	reproposal := gi.selectReproposal(g)
	isAnnouncementOnly, updated := g.state.IsAnnouncementOnly != reproposal.TogglesRestriction, reproposal.Updated
	removedKeys := slices.Concat(g.Departed, reproposal.RemovedKeys)
	memberCount, isTargeted := len(g.state.Roster)-len(removedKeys), map[[32]byte]bool{}
	for _, memberKey := range removedKeys {
		isTargeted[memberKey] = true
	}
	for _, member := range updated {
		if isTargeted[member.MemberKey] = true; g.state.FindRole(member) == group.RoleNone {
			memberCount++
		}
	}
	for index := range g.Intents {
		i := &g.Intents[index]
		current, isInRoster := g.state.FindMember(i.Member.MemberKey)
		// An admin's own demotion goes alone, so it rests on other admins that the group has accepted.
		i.IsProposed = !isTargeted[i.Member.MemberKey] && (!gi.profile.isOwnDemotion(*i) || len(g.Intents) == 1 && gi.groupOrder.hasRemainingAdmin(conversation))
		switch {
		case !i.IsProposed:
		case i.Kind == intentSetAnnouncementOnly:
			isAnnouncementOnly = i.IsAnnouncementOnly
		case i.Kind == intentSetAdmin:
			current.IsAdmin = i.Member.IsAdmin
			updated = append(updated, current)
		case i.Kind == intentLeave && gi.profile.hasOtherAdmin(conversation) && !gi.outbox.hasEntry(conversation, routePost):
			self, _ := g.state.FindMember(gi.profile.MemberKey)
			updated = append(updated, group.Member{MemberKey: self.MemberKey, AuthorKey: self.AuthorKey})
		case i.Kind == intentRemove && isInRoster:
			removedKeys, memberCount = append(removedKeys, current.MemberKey), memberCount-1
		case i.Kind == intentRemove:
		case i.Kind != intentAdd || isSendingSnapshot || !isInRoster && memberCount >= MaxGroupSize:
			i.IsProposed = false
		case slices.ContainsFunc(gi.outbox.listEntries(conversation, routePost), i.precedesAddition):
			i.IsProposed = false
		case !isInRoster:
			updated, memberCount = append(updated, i.Member), memberCount+1
		case current.AuthorKey != i.Member.AuthorKey: // The member joins again.
			removedKeys, updated = append(removedKeys, current.MemberKey), append(updated, i.Member)
		}
		if i.IsProposed {
			isTargeted[i.Member.MemberKey] = true
		}
	}
	if len(isTargeted) == 0 && !reproposal.TogglesRestriction && g.state.IsGuarded() {
		return
	}
	change, err := g.state.BuildChange(updated, removedKeys, isAnnouncementOnly)
	if err != nil { // The other rules of a change have been checked.
		gi.outcomes.finishIntents(conversation, CauseOnlyAdmin, func(i intent) bool { return i.IsProposed })
		return
	}
	gi.composer.sendChangeNotice(conversation)
	g.NoticeRound = gi.clock.getCurrentRound()
	g.ProposalID = gi.composer.sendVersionPayload(conversation, routeChange, &hushpb.Payload{Control: &hushpb.Payload_GroupChange{GroupChange: change}})
	entries := gi.outbox.listEntries(conversation, routeChange)
	proposal := entries[len(entries)-1]
	proposal.Seed, proposal.Content = g.state.CommitChange(newSentEnvelope(proposal).joinFragments())
}

// selectReproposal returns the part of the group's Reproposal that this admin proposes. Other admins remove or demote it.
func (gi *groupIntents) selectReproposal(g *groupRecord) group.Reproposal {
	isSkipped := func(memberKey [32]byte) bool {
		return memberKey == gi.profile.MemberKey || slices.Contains(g.Departed, memberKey)
	}
	return group.Reproposal{
		RemovedKeys: slices.DeleteFunc(slices.Clone(g.Reproposal.RemovedKeys), isSkipped),
		Updated: slices.DeleteFunc(slices.Clone(g.Reproposal.Updated), func(member group.Member) bool {
			return isSkipped(member.MemberKey)
		}),
		TogglesRestriction: g.Reproposal.TogglesRestriction,
	}
}

// failImpossibleIntents ends the intents that the current version rules out.
func (gi *groupIntents) failImpossibleIntents(conversation *conversationRecord) {
	g := conversation.Group
	members := g.listMembers()
	isMember := func(i intent) bool {
		return g.hasMember(i.Member.MemberKey) && !slices.Contains(g.Departed, i.Member.MemberKey)
	}
	gi.outcomes.finishIntents(conversation, CauseNotMember, func(i intent) bool { return i.Kind == intentSetAdmin && !isMember(i) })
	gi.outcomes.finishIntents(conversation, CauseGroupFull, func(i intent) bool {
		return i.Kind == intentAdd && len(members) >= MaxGroupSize && !isMember(i) && !g.hasIntent(intentRemove)
	})
	gi.outcomes.finishIntents(conversation, CauseOnlyAdmin, func(i intent) bool {
		return gi.profile.isOwnDemotion(i) && len(g.Intents) == 1 && !gi.profile.hasOtherAdmin(conversation) && (i.Kind != intentLeave || len(members) > 1)
	})
}

// handleFinishedEntry takes the steps that waited for entry, if that is a group's.
func (gi *groupIntents) handleFinishedEntry(entry *outboxEntry, state MessageState) {
	if conversation := gi.conversations.byID[entry.ConversationID]; conversation.Group != nil {
		if entry.IsAnnouncement && state == MessageDelivered {
			gi.announcer.recordAnnouncement(conversation)
		}
		if g := conversation.Group; entry.Route.Kind == routeNotice && g.NoticeRound != 0 {
			g.NoticeRound = entry.getCompletionRound()
			gi.db.SaveRecord(conversation)
		}
		if entry.Route.Kind == routePost {
			gi.resender.finishPost(conversation, entry, state)
		}
		if entry.Route.Kind == routeWelcome && state == MessageDelivered {
			gi.resender.finishWelcome(conversation, entry)
		}
		if entry.Route.Kind == routeSnapshot && entry.IsResend && state == MessageDelivered {
			gi.resender.finishSnapshotCopy(conversation, entry)
		}
		if entry.Route.Kind == routeFork {
			gi.forks.enqueueRenewals(conversation)
		}
		gi.recordDeparture(conversation, entry)
		gi.reconcileGroup(conversation)
	}
}

// sendRepeatedWelcomes waits until this admin knows the current roster, and has sent its previous snapshot and answers.
// It must have read the changes before each request: a requester who adopted an older version would discard them as duplicates.
func (gi *groupIntents) sendRepeatedWelcomes(conversation *conversationRecord) {
	g := conversation.Group
	if !g.hasIntent(intentWelcome) || g.hasIntent(intentRemove) || !gi.selectReproposal(g).IsEmpty() ||
		!gi.groupOrder.isVersionRecent(conversation, max(gi.clock.getCurrentRound(), gi.clock.FilledRound)) ||
		gi.outbox.hasEntry(conversation, routeSnapshot) || gi.outbox.hasEntry(conversation, routeWelcome) || gi.groupOrder.mayLackRepetition(conversation, maxCatchUpBacklogCount) {
		return
	}
	unreadRound := gi.groupOrder.findUnreadChangeRound(conversation)
	isDue := func(i intent) bool { return i.Kind == intentWelcome && i.RequestRound <= unreadRound }
	gi.welcomer.sendWelcomes(conversation, func(i intent) bool { return isDue(i) && g.state.FindRole(i.Member) != group.RoleNone })
	gi.outcomes.finishIntents(conversation, "", isDue)
}
