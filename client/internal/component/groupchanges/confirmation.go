package groupchanges

import (
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
)

// A removal may have expired while a member was away for over 30 days, and its channel then looks current. So that member's
// texts wait until a renewed change, an admin's post or the answer to a version check shows its version, or the member overrides that.
// A removed admin can forge each of those. So none counts before the renewals are read, or if they include a rival change.

// confirmationInterval is the time between the checks of a member whose version is unconfirmed.
const confirmationInterval = time.Hour

// isProofRecent reports whether a record of round shows more than the version before a change that has expired unread. A short
// run can have stored an older record, and a post can follow a change by schema.MaxGroupLag.
func isProofRecent(e *environment.Environment, g *schema.Group, round uint64) bool {
	firstLiveRound := e.Clock.GetFirstLiveRound(g.ReturnRound)
	return firstLiveRound == 0 || round >= firstLiveRound+e.Network.CountRoundsCeil(schema.MaxGroupLag)
}

// ApplyConfirmation takes the post of an admin of the current version, or its answer to a check, which round stored.
func (c *Changes) ApplyConfirmation(conversation *schema.Conversation, round uint64) {
	if isProofRecent(c.Environment, conversation.Group, round) && c.groupOrder.CanTrustAdmins(conversation) {
		c.forks.ConfirmVersion(conversation)
	}
}

// CanConfirmVersion reports whether this admin vouches for its version to requester.
// Two admins who were both away rule out a third's change.
func CanConfirmVersion(e *environment.Environment, g *schema.Group, requester group.Member) bool {
	return !readpolicy.IsVersionUnconfirmed(e, g) ||
		g.State.FindRole(requester) == group.RoleAdmin && readpolicy.CountOtherAdmins(e, g) == 1 && !g.IsContested
}

// reconcileConfirmation tells the member why its texts wait, once no unread record can end that.
func (c *Checks) reconcileConfirmation(conversation *schema.Conversation) {
	g := conversation.Group
	switch {
	case !g.IsUnconfirmed:
	case !readpolicy.IsVersionUnconfirmed(c.Environment, g):
		c.notices.RemoveNotice(schema.NoticeGroupUnconfirmed, conversation.ID)
	case (g.IsContested || g.CheckRound >= g.ReturnRound) && !g.IsWaitNotified &&
		slices.ContainsFunc(c.outbox.ListEntries(conversation), (*schema.OutboxEntry).IsGroupText):
		g.IsWaitNotified = true
		c.DB.SaveRecord(conversation)
		c.notices.AddNotice(schema.NoticeGroupUnconfirmed, conversation.ID, c.Network.CloseTime(g.ReturnRound))
	}
}
