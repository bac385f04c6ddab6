package client

import (
	"fmt"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/franking"
)

// CreateGroup creates a group whose only member and admin is this member. See [Client.CreateLink].
func (c *Client) CreateGroup(name string) (Conversation, error) {
	return c.evaluateConversation(func() (*conversationRecord, error) { return c.versions.createGroup(name) })
}

// JoinGroup sends a request to the admin who made a group link, with this member's display name and
// an optional note. localName is optional too. The conversation is pending until that admin accepts.
// Earlier requests stay valid. A member who may have missed a change stays active, and gets the current key.
func (c *Client) JoinGroup(link, localName, note string) (Conversation, error) {
	return c.evaluateConversation(func() (*conversationRecord, error) {
		conversation, err := c.joins.joinGroup(link, localName, note)
		if err == nil {
			c.notices.removeNotice(NoticeRequestUnproven, conversation.ID)
			c.conversations.setOptionalNickname(conversation, localName)
			requests := c.outbox.listEntries(conversation, routeRequest)
			requests[len(requests)-1].Introduction = &introductionRecord{Link: link, QueuedMs: c.clock.getNetworkTime().UnixMilli()}
		}
		return conversation, err
	})
}

// WithdrawGroupRequest tells each admin whom this member has asked that it no longer wants to join, and deletes the pending
// conversation. If an admin has accepted first, this member leaves. [Client.DeleteConversation] of a pending group does the same.
func (c *Client) WithdrawGroupRequest(groupID string) error {
	return c.updateConversation(groupID, func(conversation *conversationRecord) error {
		if err := checkPendingGroup(conversation); err != nil {
			return err
		}
		return c.applier.deleteChat(conversation)
	})
}

// ConfirmGroupVersion sends the texts that wait because of [NoticeGroupUnconfirmed]. A member whom an admin removed while
// this member was away can then read them.
func (c *Client) ConfirmGroupVersion(groupID string) error {
	return c.db.Run(func() error {
		conversation, err := c.conversations.getActiveGroup(groupID)
		if err == nil {
			c.forks.confirmVersion(conversation)
		}
		return err
	})
}

// LeaveGroup asks the admins to remove this member, and then erases the group's keys. The history stays.
// An admin first gives up its role, and stays in the group if the other admins have done so before.
func (c *Client) LeaveGroup(groupID string) error {
	return c.db.Run(func() error { return c.intents.leaveGroup(groupID) })
}

// ListGroupMembers returns a group's members, in the order in which they joined.
func (c *Client) ListGroupMembers(groupID string) ([]GroupMember, error) {
	return database.Evaluate(&c.db, func() ([]GroupMember, error) { return c.views.listGroupMembers(groupID) })
}

// ListGroupChanges returns this member's newest change of each kind and member: the finished ones, oldest first, and then the pending ones.
func (c *Client) ListGroupChanges(groupID string) ([]GroupChange, error) {
	present := func(changes []groupChangeRecord) []GroupChange {
		return presentAll(changes, func(change groupChangeRecord) GroupChange { return GroupChange(change) })
	}
	return evaluateView(c, present, func() ([]groupChangeRecord, error) { return c.outcomes.listGroupChanges(groupID) })
}

// RemoveGroupMember removes the member with the given fingerprint, and changes the group's key.
// This admin's later posts wait for the new key, and fail if the removal does. It also cancels this admin's pending addition of that member.
func (c *Client) RemoveGroupMember(groupID, member string) error {
	return c.updateGroupMember(groupID, member, (*groupRecord).listRemovableMembers, func(conversation *conversationRecord, entry group.Member) error {
		return c.intents.removeGroupMember(conversation, entry)
	})
}

// SetGroupAdmin grants or withdraws the admin role of the member with the given fingerprint.
func (c *Client) SetGroupAdmin(groupID, member string, isAdmin bool) error {
	return c.updateGroupMember(groupID, member, (*groupRecord).getRoster, func(conversation *conversationRecord, entry group.Member) error {
		return c.intents.setGroupAdmin(conversation, entry, isAdmin)
	})
}

// SetAnnouncementOnly sets whether only admins can post in a group.
func (c *Client) SetAnnouncementOnly(groupID string, isAnnouncementOnly bool) error {
	return c.db.Run(func() error {
		conversation, err := c.conversations.getAdministeredGroup(groupID)
		if err == nil {
			c.intents.addIntent(conversation, intent{Kind: intentSetAnnouncementOnly, IsAnnouncementOnly: isAnnouncementOnly})
		}
		return err
	})
}

// RenameGroup changes the name that all members see. They can report it against this admin.
func (c *Client) RenameGroup(groupID, name string) error {
	return c.db.Run(func() error { return c.intents.renameGroup(groupID, name) })
}

func (c *Client) updateGroupMember(groupID, member string, listTargets func(*groupRecord) []group.Member, change func(*conversationRecord, group.Member) error) error {
	member = normalizeFingerprint(member)
	return c.db.Run(func() error {
		conversation, err := c.conversations.getAdministeredGroup(groupID)
		if err != nil {
			return err
		}
		for _, entry := range listTargets(conversation.Group) {
			if franking.FormatFingerprint(entry.MemberKey) == member {
				return change(conversation, entry)
			}
		}
		return fmt.Errorf("member %.40q %w in the group", member, ErrNotFound)
	})
}
