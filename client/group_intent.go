package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// reconcileGroup proposes a member's intents for the current version. The member applies a proposal as
// every other does, on reading it from the channel, and only that makes an intent succeed. Its own copy
// of the state may be outdated, so even an intent that it satisfies is proposed. If another admin's
// change gets there first, the intents are proposed again for the new version, or fail.

// intentKind values are part of the disk format.
type intentKind uint8

const (
	intentAdd                 intentKind = 1
	intentRemove              intentKind = 2
	intentSetAdmin            intentKind = 3
	intentSetAnnouncementOnly intentKind = 4
	intentRename              intentKind = 5
	intentLeave               intentKind = 6
	// intentWelcome sends the current version to a member of the roster. It has no outcome.
	intentWelcome intentKind = 7
)

type intent struct {
	Kind intentKind
	// Member is the roster entry to add, remove, update or welcome.
	Member             group.Member
	IsAnnouncementOnly bool
	WelcomeRoute       route
	ApprovalKey        channel.Key `cbor:",omitzero"`
	// IsProposed means that the change with groupRecord.ProposalID covers the intent.
	IsProposed bool
	// Name is the group's new name, and PostID identifies the envelope that carries it.
	Name   string     `cbor:",omitzero"`
	PostID identifier `cbor:",omitzero"`
}

func (g *groupRecord) hasIntent(kind intentKind) bool {
	return slices.ContainsFunc(g.Intents, func(i intent) bool { return i.Kind == kind })
}

// addIntent replaces any intent or outcome of the same kind and member.
func (c *Client) addIntent(conversation *conversationRecord, added intent) {
	g := conversation.Group
	g.Intents = append(slices.DeleteFunc(g.Intents, func(i intent) bool { return i.Kind == added.Kind && i.Member.MemberKey == added.Member.MemberKey }), added)
	c.store.Delete(added.buildOutcomeKey(conversation))
	c.saveConversation(conversation)
	// A proposal that has not been written gives way to one that covers this intent too.
	if entries := c.listEntries(conversation, routeChange); c.isAdmin(conversation) && len(entries) == 1 && !entries[0].isAttempted() {
		c.removeEntries(entries...)
		g.ProposalID = identifier{}
	}
	c.reconcileGroup(conversation)
}

// isAttempted reports whether a fragment may be stored.
func (e *outboxEntry) isAttempted() bool {
	return slices.ContainsFunc(e.Fragments, func(fragment *outboxFragment) bool { return fragment.IsStored || fragment.AttemptRound != 0 })
}

// reconcileGroup takes the next steps that the group's state calls for. It is safe to call at any time.
func (c *Client) reconcileGroup(conversation *conversationRecord) {
	g := conversation.Group
	if g.state == nil {
		return
	}
	if !c.isAdmin(conversation) {
		c.dropAdminState(conversation)
	} else if g.ProposalID.isZero() {
		c.sendGroupName(conversation)
		c.sendRepeatedWelcomes(conversation)
		c.proposeChange(conversation)
	}
	c.reconcileAnnouncement(conversation)
	c.reconcileDeparture(conversation)
}

// dropAdminState ends what only an admin can act on, and tells those who wait for it.
func (c *Client) dropAdminState(conversation *conversationRecord) {
	hadRemoval := conversation.Group.hasIntent(intentRemove)
	c.finishIntents(conversation, CauseNotAdmin, func(i intent) bool { return i.Kind != intentLeave })
	c.returnRequests(conversation)
	c.releaseGroupLinks()
	if hadRemoval { // These texts were not meant for the member who stays.
		c.abandonTexts(c.listEntries(conversation, routePost), MessageFailed)
	}
}

func (c *Client) sendGroupName(conversation *conversationRecord) {
	for index, i := range conversation.Group.Intents {
		if i.Kind == intentRename && i.PostID.isZero() {
			_, conversation.Group.Intents[index].PostID = c.sendPayload(conversation, newContentPayload(franking.Content{Kind: franking.KindGroupName, Text: i.Name}))
		}
	}
}

// retryLostIntents makes reconcileGroup send again what the mailbox acknowledged and the current channel lacks.
func (c *Client) retryLostIntents(conversation *conversationRecord) {
	g := conversation.Group
	if len(g.Intents) == 0 && g.ProposalID.isZero() || g.DepartureRound != 0 || !c.hasReadChanges(conversation, c.getCurrentRound()) {
		return
	}
	if !g.ProposalID.isZero() && !c.hasEntry(conversation, routeChange) {
		g.ProposalID = identifier{}
		c.saveRecord(conversation)
		c.reconcileGroup(conversation)
	}
	for index := range g.Intents {
		if g.Intents[index].Kind == intentRename && !c.hasEntry(conversation, routePost) && c.hasReadChannel(conversation, g.state.Key, c.getCurrentRound()) {
			g.Intents[index].PostID = identifier{}
		}
	}
}

// proposeChange sends one change for the departures, and for as many intents as can go together. A version without
// a guard gets a change in any case, once canGuard holds.
func (c *Client) proposeChange(conversation *conversationRecord) {
	g := conversation.Group
	if len(g.Intents)+len(g.Departed) == 0 && (g.state.IsGuarded() || !c.canGuard(conversation, nil)) {
		return
	}
	if _, ok := g.state.UnwrapSecret(c.profile.MemberKey, g.AuthorSeed); !ok && g.state.IsGuarded() { // The previous change was a demotion in effect.
		c.finishIntents(conversation, CauseNotAdmin, func(i intent) bool { return i.Kind != intentRename && i.Kind != intentWelcome })
		return
	}
	c.failImpossibleIntents(conversation)
	// Additions wait for the previous snapshot, so that those approved meanwhile share the next one.
	isSendingSnapshot := c.hasEntry(conversation, routeSnapshot)
	isAnnouncementOnly, removedKeys := g.state.IsAnnouncementOnly, slices.Clone(g.Departed)
	memberCount, isTargeted := len(g.state.Roster)-len(removedKeys), map[[32]byte]bool{}
	for _, memberKey := range removedKeys {
		isTargeted[memberKey] = true
	}
	var updated []group.Member
	for index := range g.Intents {
		i := &g.Intents[index]
		current, isInRoster := g.state.FindMember(i.Member.MemberKey)
		// An admin's own demotion goes alone, so it rests on other admins that the group has accepted.
		i.IsProposed = !isTargeted[i.Member.MemberKey] && (!c.isOwnDemotion(*i) || len(g.Intents) == 1 && c.hasRemainingAdmin(conversation))
		switch {
		case !i.IsProposed:
		case i.Kind == intentSetAnnouncementOnly:
			isAnnouncementOnly = i.IsAnnouncementOnly
		case i.Kind == intentSetAdmin:
			current.IsAdmin = i.Member.IsAdmin
			updated = append(updated, current)
		case i.Kind == intentLeave && c.hasOtherAdmin(conversation) && !c.hasEntry(conversation, routePost):
			self, _ := g.state.FindMember(c.profile.MemberKey)
			updated = append(updated, group.Member{MemberKey: self.MemberKey, AuthorKey: self.AuthorKey})
		case i.Kind == intentRemove && isInRoster:
			removedKeys, memberCount = append(removedKeys, current.MemberKey), memberCount-1
		case i.Kind == intentRemove:
		case i.Kind != intentAdd || isSendingSnapshot || !isInRoster && memberCount >= MaxGroupSize:
			i.IsProposed = false
		case !isInRoster:
			updated, memberCount = append(updated, i.Member), memberCount+1
		case current.AuthorKey != i.Member.AuthorKey: // The member joins again.
			removedKeys, updated = append(removedKeys, current.MemberKey), append(updated, i.Member)
		}
		if i.IsProposed {
			isTargeted[i.Member.MemberKey] = true
		}
	}
	canGuard := c.canGuard(conversation, removedKeys)
	if len(isTargeted) == 0 && (g.state.IsGuarded() || !canGuard) {
		return
	}
	change, err := g.state.BuildChange(updated, removedKeys, isAnnouncementOnly)
	if err != nil { // The other rules of a change have been checked.
		c.finishIntents(conversation, CauseOnlyAdmin, func(i intent) bool { return i.IsProposed })
		return
	}
	if !canGuard {
		change.Guard = nil
	}
	c.sendChangeNotice(conversation)
	g.ProposalID = c.sendVersionPayload(conversation, routeChange, &hushpb.Payload{Control: &hushpb.Payload_GroupChange{GroupChange: change}})
}

func (c *Client) isOwnDemotion(i intent) bool {
	return i.Kind == intentLeave || i.Kind == intentSetAdmin && i.Member.MemberKey == c.profile.MemberKey && !i.Member.IsAdmin
}

// failImpossibleIntents ends the intents that the current version rules out.
func (c *Client) failImpossibleIntents(conversation *conversationRecord) {
	g := conversation.Group
	members := g.listMembers()
	isMember := func(i intent) bool {
		return g.hasMember(i.Member.MemberKey) && !slices.Contains(g.Departed, i.Member.MemberKey)
	}
	c.finishIntents(conversation, CauseNotMember, func(i intent) bool { return i.Kind == intentSetAdmin && !isMember(i) })
	c.finishIntents(conversation, CauseGroupFull, func(i intent) bool {
		return i.Kind == intentAdd && len(members) >= MaxGroupSize && !isMember(i) && !g.hasIntent(intentRemove)
	})
	c.finishIntents(conversation, CauseOnlyAdmin, func(i intent) bool {
		return c.isOwnDemotion(i) && len(g.Intents) == 1 && !c.hasOtherAdmin(conversation) && (i.Kind != intentLeave || len(members) > 1)
	})
}
