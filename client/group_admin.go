package client

import (
	"cmp"
	"fmt"
	"slices"

	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/franking"
)

// Each of these calls records an intent, and returns. See [Client.ListGroupChanges] for its outcome.

// RemoveGroupMember removes the member with the given fingerprint, and changes the group's key.
// This admin's later posts wait for the new key, and fail if the removal does.
func (c *Client) RemoveGroupMember(groupID, member string) error {
	return c.updateGroupMember(groupID, member, func(conversation *conversationRecord, entry group.Member) error {
		if entry.MemberKey == c.profile.MemberKey {
			return fmt.Errorf("%w: leave the group instead of removing yourself", ErrNotAllowed)
		}
		c.addIntent(conversation, intent{Kind: intentRemove, Member: entry})
		return nil
	})
}

// SetGroupAdmin grants or withdraws the admin role of the member with the given fingerprint.
func (c *Client) SetGroupAdmin(groupID, member string, isAdmin bool) error {
	return c.updateGroupMember(groupID, member, func(conversation *conversationRecord, entry group.Member) error {
		if entry.MemberKey == c.profile.MemberKey && !isAdmin && !c.hasOtherAdmin(conversation) {
			return errOnlyAdmin
		}
		entry.IsAdmin = isAdmin
		c.addIntent(conversation, intent{Kind: intentSetAdmin, Member: entry})
		return nil
	})
}

// SetAnnouncementOnly sets whether only admins can post in a group.
func (c *Client) SetAnnouncementOnly(groupID string, isAnnouncementOnly bool) error {
	return c.runTransaction(func() error {
		conversation, err := c.getAdministeredGroup(groupID)
		if err == nil {
			c.addIntent(conversation, intent{Kind: intentSetAnnouncementOnly, IsAnnouncementOnly: isAnnouncementOnly})
		}
		return err
	})
}

// RenameGroup changes the name that all members see. They can report it against this admin.
func (c *Client) RenameGroup(groupID, name string) error {
	return c.runTransaction(func() error {
		name, nameErr := normalizeName(name)
		conversation, err := c.getAdministeredGroup(groupID)
		if err := cmp.Or(err, nameErr, c.checkOutboxSpace()); err != nil {
			return err
		}
		c.addIntent(conversation, intent{Kind: intentRename, Name: name})
		return nil
	})
}

// LeaveGroup asks the admins to remove this member, and then erases the group's keys. The history stays.
// An admin first gives up its role, and stays in the group if the other admins have done so before.
func (c *Client) LeaveGroup(groupID string) error {
	return c.runTransaction(func() error {
		conversation, err := c.getActiveGroup(groupID)
		if err = cmp.Or(err, c.checkOutboxSpace()); err != nil {
			return err
		}
		g := conversation.Group
		if slices.ContainsFunc(g.Intents, func(i intent) bool { return i.Kind != intentLeave && i.Kind != intentWelcome }) {
			return fmt.Errorf("%w: your changes to the group have not yet taken effect", ErrNotAllowed)
		}
		if c.isAdmin(conversation) && len(g.listMembers()) > 1 && !c.hasOtherAdmin(conversation) {
			return errOnlyAdmin
		}
		c.addIntent(conversation, intent{Kind: intentLeave})
		return nil
	})
}

var errOnlyAdmin = fmt.Errorf("%w: you are the group's only admin; make another member an admin first", ErrNotAllowed)

func (c *Client) isAdmin(conversation *conversationRecord) bool {
	if conversation.State != ConversationActive {
		return false
	}
	self, _ := conversation.Group.state.FindMember(c.profile.MemberKey)
	return self.IsAdmin
}

func (c *Client) hasOtherAdmin(conversation *conversationRecord) bool {
	return slices.ContainsFunc(conversation.Group.listMembers(), func(member group.Member) bool {
		return member.IsAdmin && member.MemberKey != c.profile.MemberKey
	})
}

func (c *Client) checkCanAdminister(conversation *conversationRecord) error {
	switch {
	case !c.isAdmin(conversation):
		return fmt.Errorf("%w: you are not an admin of the group", ErrNotAllowed)
	case conversation.Group.hasIntent(intentLeave):
		return fmt.Errorf("%w: you are leaving the group", ErrNotAllowed)
	}
	return nil
}

func (c *Client) getAdministeredGroup(groupID string) (*conversationRecord, error) {
	conversation, err := c.getActiveGroup(groupID)
	if err != nil {
		return nil, err
	}
	return conversation, c.checkCanAdminister(conversation)
}

func (c *Client) updateGroupMember(groupID, member string, change func(*conversationRecord, group.Member) error) error {
	member = normalizeFingerprint(member)
	return c.runTransaction(func() error {
		conversation, err := c.getAdministeredGroup(groupID)
		if err != nil {
			return err
		}
		for _, entry := range conversation.Group.state.Roster {
			if franking.FormatFingerprint(entry.MemberKey) == member {
				return change(conversation, entry)
			}
		}
		return fmt.Errorf("member %.40q %w in the group", member, ErrNotFound)
	})
}
