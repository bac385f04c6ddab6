package groupintents

import (
	"slices"

	"hushmarket.example/hush/client/internal/component/composer"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/groupannounce"
	"hushmarket.example/hush/client/internal/component/grouprepair"
	"hushmarket.example/hush/client/internal/component/links"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// ReconcileGroup proposes a member's intents for the current version. The member applies a proposal as
// every other does, on reading it from the channel, and only that makes an intent succeed. Its own copy
// of the state may be outdated, so even an intent that it satisfies is proposed. If another admin's
// change gets there first, the intents are proposed again for the new version, or fail.

// Intents proposes this member's changes to groups, and its departures.
type Intents struct {
	*environment.Environment
	conversations *conversations.Table
	authors       *conversations.Authors
	timeline      *conversations.Timeline
	links         *links.Table
	groupOrder    *readpolicy.GroupOrder
	outbox        *outbox.Outbox
	composer      *composer.Composer
	announcer     *groupannounce.Announcer
	welcomer      *groupannounce.Welcomer
	pins          *groupannounce.Pins
	forks         *grouprepair.Forks
	retransmitter *grouprepair.Retransmitter
	outcomes      *Outcomes
	versions      *Versions
	readers       *readers.Table
}

// AddIntent replaces any intent or outcome of the same kind and target.
func (gi *Intents) AddIntent(conversation *schema.Conversation, added schema.Intent) {
	g := conversation.Group
	g.Intents = append(slices.DeleteFunc(g.Intents, added.HasSameTarget), added)
	gi.DB.Delete(buildOutcomeKey(added, conversation))
	gi.conversations.SaveConversation(conversation)
	gi.ReplaceProposal(conversation)
}

// ReplaceProposal follows a change of what this member has to propose. A proposal that may have been written stays.
func (gi *Intents) ReplaceProposal(conversation *schema.Conversation) {
	if gi.HasUnwrittenProposal(conversation) {
		gi.outbox.RemoveEntries(gi.outbox.ListEntries(conversation, schema.RouteChange)...)
		conversation.Group.ProposalID = schema.ID{}
	}
	gi.ReconcileGroup(conversation)
}

func (gi *Intents) HasUnwrittenProposal(conversation *schema.Conversation) bool {
	entries := gi.outbox.ListEntries(conversation, schema.RouteChange)
	return gi.Profile.IsAdmin(conversation) && len(entries) == 1 && !entries[0].IsAttempted()
}

// ReconcileGroup takes the next steps that the group's state calls for. It is safe to call at any time.
func (gi *Intents) ReconcileGroup(conversation *schema.Conversation) {
	g := conversation.Group
	if g.State == nil {
		return
	}
	if !gi.Profile.IsAdmin(conversation) {
		gi.versions.dropAdminState(conversation)
		if gi.NeedsSuccession(conversation) {
			gi.proposeSuccession(conversation)
		}
	} else {
		gi.reconcileEpochs(conversation)
		gi.SendLinkStatuses(conversation)
		if g.ProposalID.IsZero() {
			gi.sendGroupName(conversation)
			gi.sendRepeatedWelcomes(conversation)
			gi.proposeChange(conversation)
		}
	}
	gi.ReconcilePins(conversation)
	gi.announcer.ReconcileAnnouncement(conversation)
	gi.reconcileDeparture(conversation)
}

func (gi *Intents) sendGroupName(conversation *schema.Conversation) {
	for index, i := range conversation.Group.Intents {
		if i.Kind == schema.IntentRename && i.PostID.IsZero() {
			_, conversation.Group.Intents[index].PostID = gi.composer.SendPayload(conversation,
				payloads.NewContentPayload(franking.Content{Kind: franking.KindGroupName, Text: i.Name}))
		}
	}
}

// RetryLostIntents makes ReconcileGroup send again what the mailbox acknowledged and the current channel lacks.
func (gi *Intents) RetryLostIntents(conversation *schema.Conversation) {
	g := conversation.Group
	if len(g.Intents) == 0 && g.ProposalID.IsZero() || g.DepartureRound != 0 ||
		!gi.groupOrder.HasReadChanges(conversation, gi.Clock.GetCurrentRound()) {
		return
	}
	if !g.ProposalID.IsZero() && !gi.outbox.HasEntry(conversation, schema.RouteChange) {
		g.ProposalID = schema.ID{}
		gi.DB.SaveRecord(conversation)
		gi.ReconcileGroup(conversation)
	}
	for index := range g.Intents {
		if g.Intents[index].Kind == schema.IntentRename && !gi.outbox.HasEntry(conversation, schema.RoutePost) &&
			gi.groupOrder.HasReadChannel(conversation, g.State.Key, gi.Clock.GetCurrentRound()) {
			g.Intents[index].PostID = schema.ID{}
		}
	}
}

// RepeatOldChangeMarker writes a second marker for a change that an outage may have separated from its first.
func (gi *Intents) RepeatOldChangeMarker(conversation *schema.Conversation) {
	if g := conversation.Group; !g.ProposalID.IsZero() && gi.groupOrder.IsChangeMarkerOld(g, gi.Clock.FilledRound) &&
		gi.outbox.HasEntry(conversation, schema.RouteChange) && !gi.outbox.HasEntry(conversation, schema.RouteChangeMarker) {
		g.MarkerRound = 0
		gi.composer.SendChangeMarker(conversation)
		gi.DB.SaveRecord(conversation)
	}
}

// proposeChange sends one change for the departures, the discarded changes, and as many intents as can go together.
// A version without a guard, or with stale links, gets a change in any case.
func (gi *Intents) proposeChange(conversation *schema.Conversation) {
	g := conversation.Group
	if len(g.Intents)+len(g.Departed) == 0 && g.Reproposal.IsEmpty() && !g.State.NeedsChange() {
		return
	}
	if _, ok := g.State.UnwrapSecret(gi.Profile.MemberKey, g.AuthorSeed); !ok && g.State.IsGuarded() {
		// The previous change was a demotion in effect.
		gi.outcomes.FinishIntents(conversation, schema.CauseNotAdmin, func(i schema.Intent) bool {
			return i.Kind != schema.IntentRename && i.Kind != schema.IntentWelcome
		})
		return
	}
	gi.failImpossibleIntents(conversation)
	// Additions wait for the previous snapshot, so that those approved meanwhile share the next one.
	isSendingSnapshot := gi.outbox.HasEntry(conversation, schema.RouteSnapshot)
	reproposal := gi.selectReproposal(g)
	isAnnouncementOnly, updated := g.State.IsAnnouncementOnly != reproposal.TogglesRestriction, reproposal.Updated
	removedKeys := slices.Concat(g.Departed, reproposal.RemovedKeys)
	memberCount, isTargeted := len(g.State.Roster)-len(removedKeys), map[[32]byte]bool{}
	for _, memberKey := range removedKeys {
		isTargeted[memberKey] = true
	}
	for _, member := range updated {
		isTargeted[member.MemberKey] = true
		if g.State.FindRole(member) == group.RoleNone {
			memberCount++
		}
	}
	expelledKeys := reproposal.ExpelledKeys
	for index := range g.Intents {
		i := &g.Intents[index]
		current, isInRoster := g.State.FindMember(i.Member.MemberKey)
		// An admin's own demotion goes alone, so it rests on other admins that the group has accepted.
		i.IsProposed = !isTargeted[i.GetTarget()] &&
			(!gi.Profile.IsOwnDemotion(*i) || len(g.Intents) == 1 && gi.groupOrder.HasRemainingAdmin(conversation))
		switch {
		case i.Kind == schema.IntentRemove && slices.Contains(g.Departed, i.Member.MemberKey):
			i.IsProposed = true
		case !i.IsProposed, i.Kind == schema.IntentSetTimer, i.EditsPins(), i.Kind == schema.IntentSetLink:
		case i.Kind == schema.IntentSetAnnouncementOnly:
			isAnnouncementOnly = i.IsAnnouncementOnly
		case i.Kind == schema.IntentSetAdmin:
			current.IsAdmin = i.Member.IsAdmin
			updated = append(updated, current)
		case i.Kind == schema.IntentLeave && gi.Profile.HasOtherAdmin(conversation) && !gi.hasUnsentContent(conversation):
			self, _ := g.State.FindMember(gi.Profile.MemberKey)
			updated = append(updated, group.Member{MemberKey: self.MemberKey, AuthorKey: self.AuthorKey})
		case i.Kind == schema.IntentRemove && isInRoster:
			removedKeys, memberCount = append(removedKeys, current.MemberKey), memberCount-1
		case i.Kind == schema.IntentRemove:
		case i.Kind != schema.IntentAdd || isSendingSnapshot || !isInRoster && memberCount >= schema.MaxGroupSize:
			i.IsProposed = false
		case slices.ContainsFunc(gi.outbox.ListEntries(conversation, schema.RoutePost), func(entry *schema.OutboxEntry) bool {
			// An upload can take any time. A post between two additions needs a version that has only the first.
			return i.PrecedesAddition(entry) && (!gi.outbox.AwaitsUpload(entry) || slices.ContainsFunc(g.Intents[:index],
				func(earlier schema.Intent) bool { return earlier.Sequence != 0 && !earlier.PrecedesAddition(entry) }))
		}):
			i.IsProposed = false
		case !isInRoster:
			updated, memberCount = append(updated, i.Member), memberCount+1
		case current.AuthorKey != i.Member.AuthorKey: // The member joins again.
			removedKeys, updated = append(removedKeys, current.MemberKey), append(updated, i.Member)
		}
		if i.IsProposed {
			isTargeted[i.GetTarget()] = true
		}
		if i.IsProposed && i.Kind == schema.IntentRemove && !i.IsWithdrawal {
			expelledKeys = append(expelledKeys, i.Member.MemberKey)
		}
	}
	if len(isTargeted) == 0 && reproposal.IsEmpty() && !g.State.NeedsChange() {
		return
	}
	change, err := g.State.BuildChange(updated, removedKeys, isAnnouncementOnly)
	if err != nil { // The other rules of a change have been checked.
		gi.outcomes.FinishIntents(conversation, schema.CauseOnlyAdmin, func(i schema.Intent) bool { return i.IsProposed })
		return
	}
	group.SetExpelledKeys(change, expelledKeys)
	change.Pins = proposePins(g, reproposal.PinEdits)
	change.TimerSeconds = proposeTimer(g, reproposal.TimerSeconds)
	gi.proposeLinks(g, change)
	gi.composer.SendChangeMarker(conversation)
	g.MarkerRound = gi.Clock.GetCurrentRound()
	g.ProposalID = gi.composer.SendVersionPayload(conversation, schema.RouteChange,
		&hushpb.Payload{Control: &hushpb.Payload_GroupChange{GroupChange: change}})
	entries := gi.outbox.ListEntries(conversation, schema.RouteChange)
	proposal := entries[len(entries)-1]
	proposal.Seed, proposal.Content = g.State.CommitChange(schema.NewSentEnvelope(proposal).JoinFragments())
}

// selectReproposal returns the part of the group's Reproposal that this admin proposes. Other admins remove or demote it.
func (gi *Intents) selectReproposal(g *schema.Group) group.Reproposal {
	isSkipped := func(memberKey [32]byte) bool {
		return memberKey == gi.Profile.MemberKey || slices.Contains(g.Departed, memberKey)
	}
	return group.Reproposal{
		RemovedKeys: slices.DeleteFunc(slices.Clone(g.Reproposal.RemovedKeys), isSkipped),
		Updated: slices.DeleteFunc(slices.Clone(g.Reproposal.Updated), func(member group.Member) bool {
			return isSkipped(member.MemberKey)
		}),
		ExpelledKeys: slices.DeleteFunc(slices.Clone(g.Reproposal.ExpelledKeys), func(memberKey [32]byte) bool {
			return memberKey == gi.Profile.MemberKey
		}),
		TogglesRestriction: g.Reproposal.TogglesRestriction, PinEdits: g.Reproposal.PinEdits, TimerSeconds: g.Reproposal.TimerSeconds,
	}
}

// failImpossibleIntents ends the intents that the current version rules out.
func (gi *Intents) failImpossibleIntents(conversation *schema.Conversation) {
	g := conversation.Group
	members := g.ListMembers()
	isMember := func(i schema.Intent) bool {
		return g.HasMember(i.Member.MemberKey) && !slices.Contains(g.Departed, i.Member.MemberKey)
	}
	gi.failExcludedAdditions(conversation)
	gi.finishSettledUnpins(conversation)
	gi.failExcessPins(conversation)
	gi.failExcessLinkIntents(conversation)
	gi.outcomes.FinishIntents(conversation, schema.CauseNotMember, func(i schema.Intent) bool {
		return i.Kind == schema.IntentSetAdmin && !isMember(i)
	})
	gi.outcomes.FinishIntents(conversation, schema.CauseGroupFull, func(i schema.Intent) bool {
		return i.Kind == schema.IntentAdd && len(members) >= schema.MaxGroupSize && !isMember(i) && !g.HasIntent(schema.IntentRemove)
	})
	gi.outcomes.FinishIntents(conversation, schema.CauseOnlyAdmin, func(i schema.Intent) bool {
		return gi.Profile.IsOwnDemotion(i) && len(g.Intents) == 1 && !gi.Profile.HasOtherAdmin(conversation) &&
			(i.Kind != schema.IntentLeave || len(members) > 1)
	})
}

// HandleFinishedEntry takes the steps that waited for entry, if that is a group's.
func (gi *Intents) HandleFinishedEntry(entry *schema.OutboxEntry, state schema.MessageState) {
	if conversation := gi.conversations.ByID[entry.ConversationID]; conversation.Group != nil {
		if entry.IsAnnouncement && state == schema.MessageDelivered {
			gi.announcer.RecordAnnouncement(conversation)
		}
		if entry.Route.Kind == schema.RouteAnnouncement && state == schema.MessageDelivered {
			gi.announcer.CountAnnouncement(conversation, entry.GetCompletionRound())
		}
		if g := conversation.Group; entry.Route.Kind == schema.RouteChangeMarker && g.MarkerRound != 0 {
			g.MarkerRound = entry.GetCompletionRound()
			gi.DB.SaveRecord(conversation)
		}
		if g := conversation.Group; entry.Route.Kind == schema.RouteRequest && state == schema.MessageDelivered {
			g.RequestStoredRound = entry.GetCompletionRound()
			gi.DB.SaveRecord(conversation)
		}
		if entry.Route.Kind == schema.RoutePost {
			gi.retransmitter.FinishPost(conversation, entry, state)
		}
		if entry.Route.Kind == schema.RouteWelcome && state == schema.MessageDelivered {
			gi.retransmitter.FinishWelcome(conversation, entry)
		}
		if entry.Route.Kind == schema.RouteWelcome {
			gi.outbox.EnqueueDeclines(conversation)
		}
		if entry.Route.Kind == schema.RouteSnapshot && entry.IsRetransmission && state == schema.MessageDelivered {
			gi.retransmitter.FinishSnapshotRetransmission(conversation, entry)
		}
		if entry.Route.Kind == schema.RouteFork {
			gi.recordSuccession(conversation, entry)
			gi.forks.EnqueueRenewals(conversation)
		}
		gi.recordDeparture(conversation, entry)
		gi.ReconcileGroup(conversation)
	}
}

// sendRepeatedWelcomes waits until this admin knows the current roster, and has sent its previous snapshot and answers.
// It must have read the changes before each request: a requester who adopted an older version would discard them as duplicates.
func (gi *Intents) sendRepeatedWelcomes(conversation *schema.Conversation) {
	g := conversation.Group
	if !g.HasIntent(schema.IntentWelcome) || g.HasIntent(schema.IntentRemove) || !gi.selectReproposal(g).IsEmpty() ||
		!gi.groupOrder.IsVersionRecent(conversation, max(gi.Clock.GetCurrentRound(), gi.Clock.FilledRound)) ||
		gi.outbox.HasEntry(conversation, schema.RouteSnapshot) || gi.outbox.HasEntry(conversation, schema.RouteWelcome) ||
		gi.groupOrder.MayLackRetransmission(conversation, readpolicy.MaxCatchUpBacklogCount) {
		return
	}
	unreadRound := gi.groupOrder.FindUnreadChangeRound(conversation)
	isDue := func(i schema.Intent) bool { return i.Kind == schema.IntentWelcome && i.RequestRound <= unreadRound }
	gi.welcomer.SendWelcomes(conversation, func(i schema.Intent) bool { return isDue(i) && g.State.FindRole(i.Member) != group.RoleNone })
	gi.outcomes.FinishIntents(conversation, "", isDue)
}
