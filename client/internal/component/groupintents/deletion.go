package groupintents

import (
	"cmp"

	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
)

// lacksRequiredRole reports whether entry, which is stored, deletes another member's post, and followed this member's demotion.
func (o *Outcomes) lacksRequiredRole(conversation *schema.Conversation, entry *schema.OutboxEntry) bool {
	message := o.outbox.FindEntryMessage(&schema.OutboxEntry{MessageID: cmp.Or(entry.MessageID, entry.OriginalID)})
	if message == nil || message.FindRequiredRole() != group.RoleAdmin {
		return false
	}
	self := group.Member{MemberKey: o.Profile.MemberKey, AuthorKey: conversation.Group.GetAuthorKeyPair().Public}
	resolution := grouphistory.ResolveGroup(o.Environment, conversation)
	return resolution != nil && resolution.FindRoleInRound(self, entry.GetCompletionRound()) != group.RoleAdmin
}
