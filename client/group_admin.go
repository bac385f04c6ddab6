package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// An admin's call records an intent. reconcileGroup proposes the intents as one change to the current
// version. The admin applies it as every member does, on reading it from the channel. If another
// admin's change gets there first, the intents are proposed again for the new version.

// intentKind values are part of the disk format.
type intentKind uint8

const (
	intentAdd                 intentKind = 1
	intentRemove              intentKind = 2
	intentSetAdmin            intentKind = 3
	intentSetAnnouncementOnly intentKind = 4
)

type intent struct {
	Kind intentKind
	// Member is the roster entry to add, remove or update.
	Member             group.Member
	IsAnnouncementOnly bool
	WelcomeRoute       route
	IsProposed         bool
}

// RemoveGroupMember removes the member with the given fingerprint, and changes the group's key.
// This admin's later posts wait for the new key.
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
		if err := c.checkOtherAdmin(conversation); entry.MemberKey == c.profile.MemberKey && !isAdmin && err != nil {
			return err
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
		conversation.DisplayName, conversation.DisplayNameID = name, identifier{}
		c.sendPayload(conversation, newContentPayload(franking.Content{Kind: franking.KindGroupName, Text: name}))
		c.saveConversation(conversation)
		return nil
	})
}

// newOwnGroupNamePayload returns a payload that franks the group's name, or nil unless this member
// chose it. Franking another admin's text would make it reportable against this member (I2).
func newOwnGroupNamePayload(conversation *conversationRecord) *hushpb.Payload {
	if conversation.DisplayName == "" || !conversation.DisplayNameID.isZero() {
		return nil
	}
	return newContentPayload(franking.Content{Kind: franking.KindGroupName, Text: conversation.DisplayName})
}

func (c *Client) isAdmin(conversation *conversationRecord) bool {
	if conversation.State != ConversationActive {
		return false
	}
	self, _ := conversation.Group.state.FindMember(c.profile.MemberKey)
	return self.IsAdmin
}

func (c *Client) checkOtherAdmin(conversation *conversationRecord) error {
	if !slices.ContainsFunc(conversation.Group.listMembers(), func(member group.Member) bool {
		return member.IsAdmin && member.MemberKey != c.profile.MemberKey
	}) {
		return fmt.Errorf("%w: you are the group's only admin; make another member an admin first", ErrNotAllowed)
	}
	return nil
}

func (c *Client) getAdministeredGroup(groupID string) (*conversationRecord, error) {
	conversation, err := c.getActiveGroup(groupID)
	if err == nil && !c.isAdmin(conversation) {
		return nil, fmt.Errorf("%w: you are not an admin of the group", ErrNotAllowed)
	}
	return conversation, err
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

// addIntent replaces any intent of the same kind and member.
func (c *Client) addIntent(conversation *conversationRecord, added intent) {
	g := conversation.Group
	g.Intents = append(slices.DeleteFunc(g.Intents, added.isSameTarget), added)
	c.saveConversation(conversation)
	c.reconcileGroup(conversation)
}

func (i intent) isSameTarget(other intent) bool {
	return i.Kind == other.Kind && i.Member.MemberKey == other.Member.MemberKey
}

// isObsolete reports whether state already satisfies the intent, or no longer has its target.
func (i intent) isObsolete(state *group.State) bool {
	current, _ := state.FindMember(i.Member.MemberKey)
	isInRoster := current.AuthorKey == i.Member.AuthorKey
	switch i.Kind {
	case intentAdd:
		return isInRoster
	case intentRemove:
		return !isInRoster
	case intentSetAdmin:
		return !isInRoster || current == i.Member
	default:
		return state.IsAnnouncementOnly == i.IsAnnouncementOnly
	}
}

// reconcileGroup takes the next step that the group's state calls for. It is safe to call at any time.
func (c *Client) reconcileGroup(conversation *conversationRecord) {
	switch g := conversation.Group; {
	case g.state == nil:
	case conversation.State == ConversationLeft && len(c.listEntries(conversation)) == 0:
		c.closeGroup(conversation, ConversationLeft)
	case !c.isAdmin(conversation):
		c.dropAdminState(conversation)
	case g.ProposalID.isZero() && len(g.Intents)+len(g.Departed) > 0:
		for _, memberKey := range g.Departed {
			member, _ := g.state.FindMember(memberKey)
			if removal := (intent{Kind: intentRemove, Member: member}); !slices.ContainsFunc(g.Intents, removal.isSameTarget) {
				g.Intents = append(g.Intents, removal)
			}
		}
		g.Intents = slices.DeleteFunc(g.Intents, func(i intent) bool { return i.isObsolete(g.state) })
		c.proposeChange(conversation)
		c.saveConversation(conversation)
	}
}

// dropAdminState deletes what only an admin can act on.
func (c *Client) dropAdminState(conversation *conversationRecord) {
	conversation.Group.Intents = nil
	c.saveRecord(conversation)
	c.deleteRequests(tableRequests.buildKey(conversation.ID[:]))
	for _, link := range c.links {
		if link.GroupID == conversation.ID {
			c.revokeLink(link)
		}
	}
}

// proposeChange sends one change for as many intents as can go together.
func (c *Client) proposeChange(conversation *conversationRecord) {
	g := conversation.Group
	// Additions wait for the previous snapshot, so that those approved meanwhile share the next one.
	isSendingSnapshot := len(c.listEntries(conversation, routeSnapshot)) > 0
	isAnnouncementOnly, memberCount := g.state.IsAnnouncementOnly, len(g.state.Roster)
	var updated []group.Member
	var removedKeys [][32]byte
	var remaining []intent
	isTargeted := map[[32]byte]bool{}
	for _, i := range g.Intents {
		_, isInRoster := g.state.FindMember(i.Member.MemberKey)
		isOwnDemotion := i.Member.MemberKey == c.profile.MemberKey
		i.IsProposed = !isTargeted[i.Member.MemberKey] && (i.Kind != intentAdd || !isSendingSnapshot) && (!isOwnDemotion || len(g.Intents) == 1)
		switch {
		case !i.IsProposed:
		case i.Kind == intentSetAnnouncementOnly:
			isAnnouncementOnly = i.IsAnnouncementOnly
		case i.Kind == intentSetAdmin:
			updated = append(updated, i.Member)
		case i.Kind == intentRemove:
			removedKeys, memberCount = append(removedKeys, i.Member.MemberKey), memberCount-1
		case isInRoster: // The member joins again, with a new author key.
			removedKeys, updated = append(removedKeys, i.Member.MemberKey), append(updated, i.Member)
		case memberCount < MaxGroupSize:
			updated, memberCount = append(updated, i.Member), memberCount+1
		default:
			continue // Another admin has filled the group.
		}
		if remaining = append(remaining, i); i.IsProposed {
			isTargeted[i.Member.MemberKey] = true
		}
	}
	if g.Intents = remaining; len(isTargeted) == 0 {
		return
	}
	change, err := g.state.BuildChange(updated, removedKeys, isAnnouncementOnly)
	if err != nil { // This member's own demotion would now leave no admin.
		g.Intents = slices.DeleteFunc(g.Intents, func(i intent) bool { return i.IsProposed })
		return
	}
	payload := &hushpb.Payload{Control: &hushpb.Payload_GroupChange{GroupChange: change}}
	envelope := c.sealPayload(conversation, payload)
	g.ProposalID = deriveIdentifier(envelope)
	c.enqueueEnvelope(conversation, route{Kind: routeChange, Key: g.state.Key}, envelope, payload)
}

// applyChange takes a change from the channel of the current version.
func (c *Client) applyChange(conversation *conversationRecord, author group.Member, change *hushpb.GroupChange, envelope *receivedEnvelope) bool {
	g, round := conversation.Group, envelope.completionRound
	previous := g.state
	next, err := previous.ApplyChange(author, change, envelope.data, c.profile.MemberKey, g.AuthorSeed)
	switch {
	case errors.Is(err, group.ErrRemoved) && conversation.State == ConversationLeft:
		c.closeGroup(conversation, ConversationLeft)
		return true
	case errors.Is(err, group.ErrRemoved):
		c.closeGroup(conversation, ConversationRemoved)
		return true
	case err != nil:
		return false
	}
	g.Retired = append(g.Retired, retiredChannel{previous.Key, round + c.network.CountRoundsCeil(maxGroupLag)})
	g.Departed = slices.DeleteFunc(g.Departed, func(memberKey [32]byte) bool {
		return slices.ContainsFunc(change.RemovedMemberKeys, func(removed []byte) bool { return string(removed) == string(memberKey[:]) })
	})
	c.setGroupState(conversation, next, round)
	c.removeEntries(c.listEntries(conversation, routeChange)...)
	if envelope.id == g.ProposalID {
		c.sendWelcomes(conversation, round)
		g.Intents = slices.DeleteFunc(g.Intents, func(i intent) bool { return i.IsProposed })
	}
	g.ProposalID = identifier{}
	for _, entry := range c.listEntries(conversation, routePost) {
		if !entry.MessageID.isZero() && conversation.State == ConversationActive && c.checkCanSend(conversation) != nil {
			c.abandonEntry(entry, MessageFailed)
		}
	}
	if len(next.Roster)+len(change.RemovedMemberKeys) > len(previous.Roster) {
		c.invalidateAnnouncement(conversation)
		if payload := newOwnGroupNamePayload(conversation); payload != nil && c.isAdmin(conversation) && author.MemberKey != c.profile.MemberKey {
			payload.Control = &hushpb.Payload_IsRepeatedName{IsRepeatedName: true}
			c.sendPayload(conversation, payload)
		}
	}
	c.reconcileGroup(conversation)
	return true
}
