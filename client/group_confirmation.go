package client

import (
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/group"
)

// A removal may have expired while a member was away for over 30 days, and its channel then looks current. So that member's
// texts wait until a renewed change, an admin's post or the answer to a version check shows its version, or the member overrides that.

// confirmationInterval is the time between the checks of a member whose version is unconfirmed.
const confirmationInterval = time.Hour

// isVersionUnconfirmed reports whether another admin may have made a change that has expired unread.
func (e *environment) isVersionUnconfirmed(g *groupRecord) bool {
	return g.IsUnconfirmed && g.state != nil && e.clock.isExpired(g.VersionRound) && e.countOtherAdmins(g) > 0
}

func (e *environment) countOtherAdmins(g *groupRecord) int {
	return len(slices.DeleteFunc(g.listMembers(), func(member group.Member) bool {
		return !member.IsAdmin || member.MemberKey == e.profile.MemberKey
	}))
}

// canConfirmVersion reports whether this admin vouches for its version to requester.
// Two admins who were both away rule out a third's change.
func (e *environment) canConfirmVersion(g *groupRecord, requester group.Member) bool {
	return !e.isVersionUnconfirmed(g) || g.state.FindRole(requester) == group.RoleAdmin && e.countOtherAdmins(g) == 1
}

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
	case g.CheckRound >= g.ReturnRound && !g.IsWaitNotified &&
		slices.ContainsFunc(c.outbox.listEntries(conversation), (*outboxEntry).isGroupText):
		g.IsWaitNotified = true
		c.db.SaveRecord(conversation)
		c.forks.notices.addNotice(NoticeGroupUnconfirmed, conversation.ID, c.network.CloseTime(g.ReturnRound))
	}
}
