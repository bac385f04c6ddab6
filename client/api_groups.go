package client

import (
	"cmp"
	"fmt"
	"time"

	"hushmarket.example/hush/client/internal/component/groupjoins"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
)

// CreateGroup creates a group whose only member and admin is this member. See [Client.CreateLink].
func (c *Client) CreateGroup(name string) (Conversation, error) {
	return c.evaluateConversation(func() (*schema.Conversation, error) { return c.groupintents.Versions.CreateGroup(name) })
}

// JoinGroup sends a request to the admin who made a group link, with this member's display name and
// an optional note. localName is optional too. The conversation is pending until that admin accepts.
// Earlier requests stay valid. A member who may have missed a change stays active, and gets the current key.
func (c *Client) JoinGroup(link, localName, note string) (Conversation, error) {
	return c.evaluateConversation(func() (*schema.Conversation, error) { return c.requestGroup(link, localName, note) })
}

func (c *Client) requestGroup(link, localName, note string) (*schema.Conversation, error) {
	conversation, err := c.groupjoins.Joins.JoinGroup(link, localName, note)
	if err == nil {
		c.conversations.Notices.RemoveNotice(NoticeRequestUnproven, conversation.ID)
		c.conversations.Table.SetOptionalNickname(conversation, localName)
		requests := c.outbox.ListEntries(conversation, schema.RouteRequest)
		requests[len(requests)-1].Introduction = &schema.Introduction{Link: link, QueuedMs: c.env.Clock.GetNetworkTime().UnixMilli()}
	}
	return conversation, err
}

// WithdrawGroupRequest tells each admin whom this member has asked that it no longer wants to join. If an admin has accepted first,
// this member leaves. A chat with the history of an earlier membership stays, as left or removed, and any other is deleted.
// [Client.DeleteConversation] of a pending group withdraws its requests too.
func (c *Client) WithdrawGroupRequest(groupID string) error {
	return c.updateConversation(groupID, func(conversation *schema.Conversation) error {
		if err := groupjoins.CheckPendingGroup(conversation); err != nil {
			return err
		}
		hasHistory := false
		for range c.messages.ScanTexts(conversation) {
			hasHistory = true
			break
		}
		if !hasHistory {
			return c.accountsync.Applier.DeleteChat(conversation)
		}
		c.groupintents.Versions.EndRequests(conversation)
		return nil
	})
}

// ConfirmGroupVersion sends the texts that wait because of [NoticeGroupUnconfirmed]. A member whom an admin removed while
// this member was away can then read them.
func (c *Client) ConfirmGroupVersion(groupID string) error {
	return c.env.DB.Run(func() error {
		conversation, err := c.conversations.Table.GetActiveGroup(groupID)
		if err == nil {
			c.grouprepair.Forks.ConfirmVersion(conversation)
		}
		return err
	})
}

// LeaveGroup asks the admins to remove this member, and then erases the group's keys. The history stays.
// An admin first gives up its role, and stays in the group if the other admins have done so before.
func (c *Client) LeaveGroup(groupID string) error {
	return c.env.DB.Run(func() error { return c.groupintents.Intents.LeaveGroup(groupID) })
}

// ListGroupMembers returns a group's members, in the order in which they joined.
func (c *Client) ListGroupMembers(groupID string) ([]GroupMember, error) {
	return database.Evaluate(&c.env.DB, func() ([]GroupMember, error) { return c.views.listGroupMembers(groupID) })
}

// ListGroupChanges returns this member's newest change of each kind and member: the finished ones, oldest first, and then the pending ones.
func (c *Client) ListGroupChanges(groupID string) ([]GroupChange, error) {
	present := func(changes []schema.GroupChange) []GroupChange {
		return presentAll(changes, func(change schema.GroupChange) GroupChange { return GroupChange(change) })
	}
	return evaluateView(c, present, func() ([]schema.GroupChange, error) { return c.groupintents.Outcomes.ListGroupChanges(groupID) })
}

// RemoveGroupMember removes the member with the given fingerprint, and changes the group's key.
// This admin's later posts wait for the new key, and fail if the removal does.
// It also cancels this admin's pending addition of that member.
func (c *Client) RemoveGroupMember(groupID, member string) error {
	return c.updateGroupMember(groupID, member, (*schema.Group).ListRemovableMembers,
		func(conversation *schema.Conversation, entry group.Member) error {
			return c.groupintents.Intents.RemoveGroupMember(conversation, entry)
		})
}

// SetGroupAdmin grants or withdraws the admin role of the member with the given fingerprint.
func (c *Client) SetGroupAdmin(groupID, member string, isAdmin bool) error {
	return c.updateGroupMember(groupID, member, (*schema.Group).GetRoster, func(conversation *schema.Conversation, entry group.Member) error {
		return c.groupintents.Intents.SetGroupAdmin(conversation, entry, isAdmin)
	})
}

// SetGroupTimer makes a group's later posts disappear, or ends that if timer is 0. Only an admin can.
// An incoming post's timer starts at [Client.MarkRead], so neither its author nor an admin can destroy evidence unseen.
func (c *Client) SetGroupTimer(groupID string, timer time.Duration) error {
	return c.env.DB.Run(func() error {
		conversation, err := c.conversations.Table.GetAdministeredGroup(groupID)
		if err = cmp.Or(checkTimer(timer), err); err == nil {
			c.groupintents.Intents.AddIntent(conversation, schema.Intent{Kind: schema.IntentSetTimer, TimerSeconds: uint32(timer / time.Second)})
		}
		return err
	})
}

// SetAnnouncementOnly sets whether only admins can post in a group.
func (c *Client) SetAnnouncementOnly(groupID string, isAnnouncementOnly bool) error {
	return c.env.DB.Run(func() error {
		conversation, err := c.conversations.Table.GetAdministeredGroup(groupID)
		if err == nil {
			c.groupintents.Intents.AddIntent(conversation, schema.Intent{
				Kind: schema.IntentSetAnnouncementOnly, IsAnnouncementOnly: isAnnouncementOnly,
			})
		}
		return err
	})
}

// RenameGroup changes the name that all members see. They can report it against this admin.
func (c *Client) RenameGroup(groupID, name string) error {
	return c.env.DB.Run(func() error { return c.groupintents.Intents.RenameGroup(groupID, name) })
}

func (c *Client) updateGroupMember(
	groupID, member string, listTargets func(*schema.Group) []group.Member, change func(*schema.Conversation, group.Member) error,
) error {
	member = schema.NormalizeFingerprint(member)
	return c.env.DB.Run(func() error {
		conversation, err := c.conversations.Table.GetAdministeredGroup(groupID)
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
