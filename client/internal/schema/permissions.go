package schema

import (
	"fmt"
	"slices"

	"hushmarket.example/hush/client/internal/group"
)

func (p *Profile) CheckCanSend(conversation *Conversation) error {
	switch g := conversation.Group; {
	case p.IsSuspended:
		return ErrSuspended
	case g == nil && p.IsBlocked(conversation.Contact.MemberKey):
		return fmt.Errorf("%w: the contact is blocked", ErrNotAllowed)
	case !conversation.IsListed():
		return fmt.Errorf("%w: accept the contact's request first", ErrNotAllowed)
	case g != nil && conversation.State != ConversationActive:
		return fmt.Errorf("%w: you are not a member of the group (state %s)", ErrNotAllowed, conversation.State)
	case g != nil && g.State.IsAnnouncementOnly && !p.IsAdmin(conversation):
		return fmt.Errorf("%w: only admins can post in an announcement-only group", ErrNotAllowed)
	}
	return nil
}

func (p *Profile) IsAdmin(conversation *Conversation) bool {
	if conversation.State != ConversationActive {
		return false
	}
	self, _ := conversation.Group.State.FindMember(p.MemberKey)
	return self.IsAdmin
}

func (p *Profile) HasOtherAdmin(conversation *Conversation) bool {
	return slices.ContainsFunc(conversation.Group.ListMembers(), func(member group.Member) bool {
		return member.IsAdmin && member.MemberKey != p.MemberKey
	})
}

func (p *Profile) CheckCanAdminister(conversation *Conversation) error {
	switch {
	case p.IsSuspended:
		return ErrSuspended
	case !p.IsAdmin(conversation):
		return fmt.Errorf("%w: you are not an admin of the group", ErrNotAllowed)
	case conversation.Group.HasIntent(IntentLeave):
		return fmt.Errorf("%w: you are leaving the group", ErrNotAllowed)
	}
	return nil
}

func (p *Profile) IsOwnDemotion(i Intent) bool {
	return i.Kind == IntentLeave || i.Kind == IntentSetAdmin && i.Member.MemberKey == p.MemberKey && !i.Member.IsAdmin
}
