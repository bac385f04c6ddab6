package groupannounce

import (
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/directory"
)

// A pin's copy and a name expire like any record, and only their author can frank another. So that author renews them, and a member
// who returns after any absence finds them in the mailboxes.

// RenewalInterval is the age from which the newest transmission of a part of a group's state is renewed.
const RenewalInterval = directory.MessageLifetime / 2

// IsNameRenewalDue reports whether RenewNames has anything to send.
func (a *Announcer) IsNameRenewalDue(conversation *schema.Conversation) bool {
	return a.isGroupNameRenewalDue(conversation) || a.isAnnouncementRenewalDue(conversation)
}

// RenewNames repeats the group's name if this admin has renamed the group, and this member's announcement if that needs no post.
func (a *Announcer) RenewNames(conversation *schema.Conversation) {
	if a.isAnnouncementRenewalDue(conversation) {
		a.AnnounceName(conversation)
	}
	if a.isGroupNameRenewalDue(conversation) {
		conversation.Group.NameRenewalRound = a.Clock.GetCurrentRound()
		a.DB.SaveRecord(conversation)
		a.RepeatGroupName(conversation)
	}
}

// isGroupNameRenewalDue ignores the name of the group's creation, which each member got on joining.
func (a *Announcer) isGroupNameRenewalDue(conversation *schema.Conversation) bool {
	g := conversation.Group
	return g.NameRound != 0 && conversation.DisplayNameID.IsZero() &&
		a.Clock.GetCurrentRound() >= max(g.NameRound, g.NameRenewalRound)+a.Network.CountRounds(RenewalInterval)
}

// isAnnouncementRenewalDue holds only for members whom the renewals of changes already show to be online.
func (a *Announcer) isAnnouncementRenewalDue(conversation *schema.Conversation) bool {
	g := conversation.Group
	dueRound := max(g.NextAnnouncementRound, g.AnnouncedRound+a.Network.CountRounds(RenewalInterval))
	return g.HasSentProof && a.Clock.GetCurrentRound() >= dueRound && !a.Profile.IsNameHeld() && a.IsEagerAnnouncer(conversation)
}
