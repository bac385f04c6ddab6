package readpolicy

import (
	"math"
	"slices"

	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
)

// IsVersionUnconfirmed reports whether another admin may have made a change that has expired unread.
func IsVersionUnconfirmed(e *environment.Environment, g *schema.Group) bool {
	return g.IsUnconfirmed && g.State != nil && (g.IsContested || e.Clock.IsExpired(g.VersionRound) && CountOtherAdmins(e, g) > 0)
}

// CanTrustAdmins is false while an unconfirmed member has read a rival change, or has yet to read the renewals of its absence.
// No backlog limits that wait, because a removed admin can flood a fork channel.
func (o *GroupOrder) CanTrustAdmins(conversation *schema.Conversation) bool {
	g := conversation.Group
	return !g.IsUnconfirmed || !g.IsContested && !o.AwaitsRetransmission(conversation, g.ReturnRound, math.MaxUint64)
}

func CountOtherAdmins(e *environment.Environment, g *schema.Group) int {
	return len(slices.DeleteFunc(g.ListMembers(), func(member group.Member) bool {
		return !member.IsAdmin || member.MemberKey == e.Profile.MemberKey
	}))
}
