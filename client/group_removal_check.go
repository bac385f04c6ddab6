package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/group"
)

// A removal that follows an interruption may be the rival of a lost change, which had demoted or removed its admin. The merge
// then discards it. So the removed member erases the group's keys, but keeps its author key for directory.MessageLifetime, and
// sends the other admins a version check that names the remover. An admin who lists the member, and not the remover as an admin, welcomes it.

// isAdminKey reports whether memberKey, which may be malformed, is that of an admin of the current version.
func (g *groupRecord) isAdminKey(memberKey []byte) bool {
	return slices.ContainsFunc(g.state.Roster, func(member group.Member) bool {
		return member.IsAdmin && string(member.MemberKey[:]) == string(memberKey)
	})
}

// findRemoverKey returns the member key of the admin who has removed this member, if it has sent a check of that, or nil.
func (g *groupRecord) findRemoverKey() []byte {
	if g.Removal == nil || !g.Removal.IsChecked {
		return nil
	}
	return g.Removal.Admin.MemberKey[:]
}

// checkRemoval precedes the end of the membership that groupRecord.Removal has ended.
func (r *groupRequester) checkRemoval(conversation *conversationRecord) {
	g := conversation.Group
	if conversation.State != ConversationActive || g.hasIntent(intentLeave) || !slices.ContainsFunc(g.ForkWatches, func(w *forkWatch) bool { return !w.IsLost }) {
		return
	}
	r.outbox.removeEntries(r.outbox.listEntries(conversation, routeCheck)...)
	g.setJoinings(nil)
	g.Removal.IsChecked = true
	r.sendChecks(conversation)
	g.Removal.IsChecked = g.Joining != nil
}

// endRemovalChecks erases the author keys that were kept for the checks of expired removals.
func (c *groupChecks) endRemovalChecks() {
	for _, conversation := range scanByID(c.conversations.byID) {
		if conversation.State == ConversationRemoved && conversation.Group.Joining != nil && c.clock.isExpired(conversation.Group.VersionRound) {
			c.versions.closeGroup(conversation, ConversationRemoved)
		}
	}
}
