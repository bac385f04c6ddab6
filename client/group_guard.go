package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/group"
)

// A client of release 1 applies a change but discards its guard, so it would never find the group's mailboxes again,
// even after its upgrade. A group of that release therefore stays unguarded until each member has sent an author
// proof, which only later releases do.

// canGuard reports whether the next version, which lacks removedKeys, may have a guard.
func (t *authorTable) canGuard(conversation *conversationRecord, removedKeys [][32]byte) bool {
	state := conversation.Group.state
	return state.IsGuarded() || !slices.ContainsFunc(state.Roster, func(member group.Member) bool {
		return member.MemberKey != t.profile.MemberKey && !slices.Contains(removedKeys, member.MemberKey) &&
			!slices.Contains(t.loadAuthor(conversation.ID, member.MemberKey).ProvenKeys, member.AuthorKey)
	})
}
