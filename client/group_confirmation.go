package client

import (
	"math"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/group"
)

// A removal may have expired while a member was away for over 30 days, and its channel then looks current. So that member's
// texts wait until a renewed change, an admin's post or the answer to a version check shows its version, or the member overrides that.
// A removed admin can forge each of those. So none counts before the renewals are read, or if they include a rival change.

// confirmationInterval is the time between the checks of a member whose version is unconfirmed.
const confirmationInterval = time.Hour

// isVersionUnconfirmed reports whether another admin may have made a change that has expired unread.
func (e *environment) isVersionUnconfirmed(g *groupRecord) bool {
	return g.IsUnconfirmed && g.state != nil && (g.IsContested || e.clock.isExpired(g.VersionRound) && e.countOtherAdmins(g) > 0)
}

// canTrustAdmins is false while an unconfirmed member has read a rival change, or has yet to read the renewals of its absence.
// No backlog limits that wait, because a removed admin can flood a fork channel.
func (o *groupOrder) canTrustAdmins(conversation *conversationRecord) bool {
	g := conversation.Group
	return !g.IsUnconfirmed || !g.IsContested && !o.awaitsRepetition(conversation, g.ReturnRound, math.MaxUint64)
}

// contestVersion makes this member's texts wait for a link or an override, at most once for each absence and adopted snapshot.
func (f *groupForks) contestVersion(conversation *conversationRecord) {
	if g := conversation.Group; !g.IsContested {
		g.IsContested, g.IsUnconfirmed, g.IsWaitNotified, g.MayBeStale = true, true, false, true
		g.setJoinings(slices.DeleteFunc(g.listJoinings(), (*joiningRecord).isCheck))
		f.notices.addNotice(NoticeGroupDiverged, conversation.ID, f.network.CloseTime(g.ReturnRound))
		f.conversations.saveConversation(conversation)
		f.readers.updateReaders(conversation)
	}
}

// applyConfirmation takes the post of an admin of the current version, or its answer to a check.
func (c *groupChanges) applyConfirmation(conversation *conversationRecord) {
	if c.groupOrder.canTrustAdmins(conversation) {
		c.forks.confirmVersion(conversation)
	}
}

func (e *environment) countOtherAdmins(g *groupRecord) int {
	return len(slices.DeleteFunc(g.listMembers(), func(member group.Member) bool {
		return !member.IsAdmin || member.MemberKey == e.profile.MemberKey
	}))
}

// canConfirmVersion reports whether this admin vouches for its version to requester.
// Two admins who were both away rule out a third's change.
func (e *environment) canConfirmVersion(g *groupRecord, requester group.Member) bool {
	return !e.isVersionUnconfirmed(g) || g.state.FindRole(requester) == group.RoleAdmin && e.countOtherAdmins(g) == 1 && !g.IsContested
}

// confirmVersion ends the wait unconditionally.
func (f *groupForks) confirmVersion(conversation *conversationRecord) {
	if g := conversation.Group; g.IsUnconfirmed {
		g.IsUnconfirmed = false
		f.notices.removeNotice(NoticeGroupUnconfirmed, conversation.ID)
		f.conversations.saveConversation(conversation)
	}
}

// reconcileConfirmation tells the member why its texts wait, once no unread record can end that.
func (c *groupChecks) reconcileConfirmation(conversation *conversationRecord) {
	g := conversation.Group
	switch {
	case !g.IsUnconfirmed:
	case !c.isVersionUnconfirmed(g):
		c.forks.notices.removeNotice(NoticeGroupUnconfirmed, conversation.ID)
	case (g.IsContested || g.CheckRound >= g.ReturnRound) && !g.IsWaitNotified &&
		slices.ContainsFunc(c.outbox.listEntries(conversation), (*outboxEntry).isGroupText):
		g.IsWaitNotified = true
		c.db.SaveRecord(conversation)
		c.forks.notices.addNotice(NoticeGroupUnconfirmed, conversation.ID, c.network.CloseTime(g.ReturnRound))
	}
}
