package client

import (
	"fmt"
	"slices"

	"hushmarket.example/hush/client/internal/group"
)

func (p *profileRecord) checkCanSend(conversation *conversationRecord) error {
	switch g := conversation.Group; {
	case p.IsSuspended:
		return ErrSuspended
	case g == nil && p.isBlocked(conversation.Contact.MemberKey):
		return fmt.Errorf("%w: the contact is blocked", ErrNotAllowed)
	case !conversation.isListed():
		return fmt.Errorf("%w: accept the contact's request first", ErrNotAllowed)
	case g != nil && conversation.State != ConversationActive:
		return fmt.Errorf("%w: you are not a member of the group (state %s)", ErrNotAllowed, conversation.State)
	case g != nil && g.state.IsAnnouncementOnly && !p.isAdmin(conversation):
		return fmt.Errorf("%w: only admins can post in an announcement-only group", ErrNotAllowed)
	}
	return nil
}

func (p *profileRecord) isAdmin(conversation *conversationRecord) bool {
	if conversation.State != ConversationActive {
		return false
	}
	self, _ := conversation.Group.state.FindMember(p.MemberKey)
	return self.IsAdmin
}

func (p *profileRecord) hasOtherAdmin(conversation *conversationRecord) bool {
	return slices.ContainsFunc(conversation.Group.listMembers(), func(member group.Member) bool {
		return member.IsAdmin && member.MemberKey != p.MemberKey
	})
}

func (p *profileRecord) checkCanAdminister(conversation *conversationRecord) error {
	switch {
	case p.IsSuspended:
		return ErrSuspended
	case !p.isAdmin(conversation):
		return fmt.Errorf("%w: you are not an admin of the group", ErrNotAllowed)
	case conversation.Group.hasIntent(intentLeave):
		return fmt.Errorf("%w: you are leaving the group", ErrNotAllowed)
	}
	return nil
}

func (p *profileRecord) isOwnDemotion(i intent) bool {
	return i.Kind == intentLeave || i.Kind == intentSetAdmin && i.Member.MemberKey == p.MemberKey && !i.Member.IsAdmin
}
