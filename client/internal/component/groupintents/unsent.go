package groupintents

import (
	"slices"

	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
)

// CountDueSteps returns the number of this member's changes without an outcome, and of the steps that it has yet to queue.
func (gi *Intents) CountDueSteps(conversation *schema.Conversation) int {
	g := conversation.Group
	count := len(g.Intents)
	if g.State != nil && g.Removal == nil && gi.LacksDeparture(conversation) {
		count++
	}
	if conversation.State == schema.ConversationActive && g.Removal == nil && !gi.Profile.IsSuspended {
		count += gi.pins.CountDueCopies(conversation)
	}
	return count
}

// hasUnsentContent reports whether the outbox has an envelope that the group would refuse after this member's departure.
func (gi *Intents) hasUnsentContent(conversation *schema.Conversation) bool {
	return len(gi.outbox.ListEntries(conversation, schema.RoutePost, schema.RouteResponse)) > 0
}

// MarkBackupIntents follows the import of a backup.
func (gi *Intents) MarkBackupIntents(conversation *schema.Conversation) {
	for index := range conversation.Group.Intents {
		conversation.Group.Intents[index].IsFromBackup = true
	}
	gi.DB.SaveRecord(conversation)
}

// DiscardIntents takes a group whose proposal the caller has removed from the outbox, because another copy may have continued from
// the backup. The backup's changes were meant for a roster that may have changed since, so only the later ones are proposed.
// ReportDiscardedIntents gives the others an outcome.
func (gi *Intents) DiscardIntents(conversation *schema.Conversation) {
	g := conversation.Group
	isFromBackup := func(i schema.Intent) bool { return i.IsFromBackup }
	for _, i := range g.Intents {
		if i.IsFromBackup {
			g.DiscardedIntents = append(slices.DeleteFunc(g.DiscardedIntents, i.HasSameTarget), i)
		}
	}
	g.Intents, g.ProposalID = slices.DeleteFunc(g.Intents, isFromBackup), schema.ID{}
	if gi.conversations.SaveConversation(conversation); len(g.Intents) > 0 {
		gi.ReconcileGroup(conversation) // Later posts wait for the proposal.
	}
}

// AwaitsDiscardedRemoval reports whether the group's posts wait until ReportDiscardedIntents knows that a removal took effect.
func (gi *Intents) AwaitsDiscardedRemoval(conversation *schema.Conversation) bool {
	return slices.ContainsFunc(conversation.Group.DiscardedIntents, func(i schema.Intent) bool { return i.Kind == schema.IntentRemove })
}

// ReportDiscardedIntents fails each result of DiscardIntents that the group lacks, once the other copy's changes have been read.
func (gi *Intents) ReportDiscardedIntents(conversation *schema.Conversation) {
	g := conversation.Group
	if len(g.DiscardedIntents) == 0 || gi.Profile.Replay != nil || !gi.groupOrder.HasReadChanges(conversation, gi.Profile.RestoredRound) {
		return
	}
	for _, i := range g.DiscardedIntents {
		if isInEffect(conversation, i, gi.Profile.MemberKey) || slices.ContainsFunc(g.Intents, i.HasSameTarget) {
			continue
		}
		gi.outcomes.RecordOutcome(conversation, i, schema.CauseRestored)
		for _, entry := range gi.outbox.ListEntries(conversation, schema.RoutePost) {
			if i.Kind == schema.IntentRemove && !entry.IsRemoved && entry.IsUnattemptedText() { // It was not meant for the member who stays.
				gi.outbox.HoldEntry(entry)
			}
		}
	}
	g.DiscardedIntents = nil
	gi.conversations.SaveConversation(conversation)
}

// isInEffect reports whether the group has the result of i, an intent of the member with ownKey, or gets it without i.
func isInEffect(conversation *schema.Conversation, i schema.Intent, ownKey [32]byte) bool {
	g := conversation.Group
	member, isInRoster := g.State.FindMember(i.Member.MemberKey)
	switch i.Kind {
	case schema.IntentAdd: // The request of an automatic admission is still listed.
		return isInRoster || i.AdmissionSeed != group.LinkSeed{}
	case schema.IntentRemove:
		return !isInRoster
	case schema.IntentSetAdmin:
		return member.IsAdmin == i.Member.IsAdmin
	case schema.IntentSetAnnouncementOnly:
		return g.State.IsAnnouncementOnly == i.IsAnnouncementOnly
	case schema.IntentSetTimer:
		return g.State.TimerSeconds == i.TimerSeconds
	case schema.IntentRename: // A restore holds its post, and sends that after the confirmation.
		return conversation.DisplayName == i.Name || !i.PostID.IsZero()
	case schema.IntentLeave:
		return conversation.State == schema.ConversationLeft || g.HasIntent(schema.IntentLeave)
	case schema.IntentPin, schema.IntentSetDescription:
		return i.PinEdit.IsPinned == slices.ContainsFunc(g.State.Pins, func(pin group.Pin) bool {
			return pin == i.PinEdit.Pin || !i.PinEdit.IsPinned && pin.IsDescription && i.PinEdit.Pin.IsDescription
		})
	case schema.IntentSetLink:
		link := group.FindLink(g.ListSharedLinks(ownKey), i.Link.Seeds[0])
		return i.Link.IsClosed == (link == nil || link.IsClosed)
	default:
		return true
	}
}
