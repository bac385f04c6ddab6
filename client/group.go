package client

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

const (
	// maxGroupLag is how far behind in a group's channel a member may be when it posts. So a
	// superseded channel gets its last honest post within that time of the change. It exceeds
	// the time between two background slots.
	maxGroupLag = directory.BackgroundPeriod + 8*time.Second
	// maxEagerGroupSize is the largest group whose members announce their names without having posted.
	maxEagerGroupSize = 16
)

type groupRecord struct {
	// AuthorSeed is the private half of this member's group.Member.AuthorKey.
	AuthorSeed [32]byte
	// Joining is set in ConversationPending.
	Joining *joiningRecord
	// Retired holds the channels of earlier versions that may still have unread posts.
	Retired []retiredChannel
	// Departed holds the members of the roster who have asked to leave.
	Departed [][32]byte
	// Intents holds this admin's changes until they take effect. ProposalID identifies the envelope
	// of the change that proposes some of them for the current version, if there is one.
	Intents    []intent
	ProposalID identifier
	// NextAnnouncementRound is the round from which a post is accompanied by this member's name.
	NextAnnouncementRound uint64
	MayBeStale            bool

	// state is set in ConversationActive, and in ConversationLeft until the outbox has sent the departure.
	state *group.State
}

type retiredChannel struct {
	Key       channel.Key
	LastRound uint64
}

// isChannelClosed reports whether round is too late for an honest write to the channel with key.
func (g *groupRecord) isChannelClosed(key channel.Key, round uint64) bool {
	return slices.ContainsFunc(g.Retired, func(retired retiredChannel) bool { return retired.Key == key && round > retired.LastRound })
}

func (g *groupRecord) listWatches() (watches []watch) {
	if g.Joining != nil {
		return []watch{g.Joining.getWatch()}
	}
	if g.state != nil {
		watches = append(watches, watch{channelGroup, g.state.Key})
	}
	for _, retired := range g.Retired {
		watches = append(watches, watch{channelGroup, retired.Key})
	}
	return watches
}

// CreateGroup creates a group whose only member and admin is this member. See [Client.CreateLink].
func (c *Client) CreateGroup(name string) (Conversation, error) {
	return evaluateTransaction(c, func() (Conversation, error) {
		name, err := normalizeName(name)
		if err != nil {
			return Conversation{}, err
		}
		authorSeed, authorKey := franking.GenerateKey()
		state := group.NewState(group.Member{MemberKey: c.profile.MemberKey, AuthorKey: authorKey, IsAdmin: true})
		return c.presentConversation(c.addGroup(generateIdentifier(), name, authorSeed, state)), nil
	})
}

func (c *Client) addGroup(id identifier, name string, authorSeed [32]byte, state *group.State) *conversationRecord {
	conversation := &conversationRecord{ID: id, State: ConversationActive, DisplayName: name, Group: &groupRecord{AuthorSeed: authorSeed}}
	c.addConversation(conversation)
	c.setGroupState(conversation, state, c.progress.BroadcastRound)
	return conversation
}

// setGroupState moves to the version of the group that a change in round created.
func (c *Client) setGroupState(conversation *conversationRecord, state *group.State, round uint64) {
	conversation.Group.state = state
	c.store.Put(tableGroupStates.buildKey(conversation.ID[:]), state.EncodeSnapshot())
	c.saveConversation(conversation)
	c.updateReaders(conversation)
	c.probeChannel(c.findReader(conversation.ID, state.Key), round+1, c.progress.BroadcastRound)
}

func (c *Client) loadGroupState(conversation *conversationRecord) (err error) {
	if snapshot := c.store.Get(tableGroupStates.buildKey(conversation.ID[:])); snapshot != nil {
		conversation.Group.state, err = group.ParseSnapshot(snapshot)
	}
	return err
}

// ListGroupMembers returns a group's members, in the order in which they joined.
func (c *Client) ListGroupMembers(groupID string) ([]GroupMember, error) {
	return evaluateTransaction(c, func() (members []GroupMember, _ error) {
		conversation, err := c.getActiveGroup(groupID)
		if err != nil {
			return nil, err
		}
		for _, entry := range conversation.Group.listMembers() {
			author, isSelf := c.loadAuthor(conversation.ID, entry.MemberKey), entry.MemberKey == c.profile.MemberKey
			if isSelf {
				author = authorRecord{Name: c.profile.Name}
			}
			members = append(members, GroupMember{
				Member: franking.FormatFingerprint(entry.MemberKey), DisplayName: author.Name, DisplayNameID: author.NameID.String(),
				IsAdmin: entry.IsAdmin, IsSelf: isSelf, IsBlocked: c.isBlocked(entry.MemberKey),
			})
		}
		return members, nil
	})
}

// listMembers returns the roster without the departed.
func (g *groupRecord) listMembers() []group.Member {
	return slices.DeleteFunc(slices.Clone(g.state.Roster), func(member group.Member) bool { return slices.Contains(g.Departed, member.MemberKey) })
}

// LeaveGroup asks the admins to remove this member, and then erases the group's keys. The history stays.
func (c *Client) LeaveGroup(groupID string) error {
	return c.runTransaction(func() error {
		conversation, err := c.getActiveGroup(groupID)
		if err = cmp.Or(err, c.checkOutboxSpace()); err != nil {
			return err
		}
		if len(conversation.Group.Intents) > 0 {
			return fmt.Errorf("%w: your changes to the group have not yet taken effect", ErrNotAllowed)
		}
		if len(conversation.Group.listMembers()) > 1 {
			if err := c.checkOtherAdmin(conversation); c.isAdmin(conversation) && err != nil {
				return err
			}
			c.sendPayload(conversation, &hushpb.Payload{Control: &hushpb.Payload_GroupLeave{GroupLeave: true}})
		}
		conversation.State = ConversationLeft
		c.saveConversation(conversation)
		c.reconcileGroup(conversation)
		return nil
	})
}

// closeGroup erases the group's keys, and stops all reading and writing.
func (c *Client) closeGroup(conversation *conversationRecord, state ConversationState) {
	conversation.State, conversation.Group = state, &groupRecord{}
	c.store.Delete(tableGroupStates.buildKey(conversation.ID[:]))
	c.saveConversation(conversation)
	c.updateReaders(conversation)
	c.dropAdminState(conversation)
	for _, entry := range c.listEntries(conversation) {
		c.abandonEntry(entry, MessageFailed)
	}
}

func (c *Client) getActiveGroup(groupID string) (*conversationRecord, error) {
	conversation, err := c.getConversation(groupID)
	switch {
	case err != nil:
		return nil, err
	case conversation.Group == nil:
		return nil, fmt.Errorf("%w: the conversation is a contact, not a group", ErrInvalidArgument)
	case conversation.State != ConversationActive:
		return nil, c.checkCanSend(conversation)
	}
	return conversation, nil
}

// canPost reports whether the group's key is recent enough to post under in round.
func (c *Client) canPost(conversation *conversationRecord, round uint64) bool {
	g := conversation.Group
	if g.state == nil || !g.ProposalID.isZero() { // An admin's posts follow its own changes.
		return false
	}
	r, requiredRound := c.findReader(conversation.ID, g.state.Key), round-min(round, c.network.CountRoundsCeil(maxGroupLag))
	return max(c.progress.BroadcastRound, r.countRound) >= requiredRound && !r.hasPendingRecord(requiredRound)
}

// releaseRetiredChannels erases the keys of the retired channels that have been read to their end.
func (c *Client) releaseRetiredChannels() {
	var changed []*conversationRecord
	for _, r := range c.readers.broadcast.list {
		if r.kind != channelGroup {
			continue
		}
		conversation := c.conversations[r.ownerID]
		if index := slices.IndexFunc(conversation.Group.Retired, func(retired retiredChannel) bool {
			return retired.Key == r.key && c.progress.BroadcastRound >= retired.LastRound && !r.hasPendingRecord(retired.LastRound)
		}); index >= 0 {
			conversation.Group.Retired = slices.Delete(conversation.Group.Retired, index, index+1)
			changed = append(changed, conversation)
		}
	}
	for _, conversation := range changed {
		c.saveRecord(conversation)
		c.updateReaders(conversation)
	}
}

// receivePost takes an envelope that a record on the group's channel with the given key completed.
func (c *Client) receivePost(conversation *conversationRecord, key channel.Key, envelope *receivedEnvelope) bool {
	g := conversation.Group
	author, encoded, ok := g.state.VerifyPost(conversation.ID[:], envelope.data)
	payload, err := hushpb.Unmarshal[hushpb.Payload](encoded)
	if !ok || err != nil {
		return false
	}
	if g.MayBeStale && author.MemberKey != c.profile.MemberKey {
		g.MayBeStale = false
		c.saveConversation(conversation)
	}
	switch {
	case payload.GetGroupChange() != nil:
		isOrdered := key == g.state.Key && envelope.head.Fragment.IsChannelBound
		return isOrdered && c.applyChange(conversation, author, payload.GetGroupChange(), envelope)
	case payload.GetGroupLeave() && author.MemberKey == c.profile.MemberKey:
		conversation.State = ConversationLeft // A restored profile learns that it had left.
		c.saveConversation(conversation)
		c.reconcileGroup(conversation)
	case payload.GetGroupLeave() && !slices.Contains(g.Departed, author.MemberKey):
		g.Departed = append(g.Departed, author.MemberKey)
		c.saveConversation(conversation)
		c.reconcileGroup(conversation)
	case payload.GetIsRepeatedName() && conversation.DisplayName != "":
	case conversation.State == ConversationActive && !c.wasBlocked(author.MemberKey, envelope.head.Round):
		return c.applyGroupContent(conversation, author, c.verifyContent(envelope, payload, author.MemberKey))
	}
	return true
}

func (c *Client) applyGroupContent(conversation *conversationRecord, author group.Member, message *messageRecord) bool {
	switch {
	case message == nil:
		return false
	case message.Content.Kind == franking.KindText && (author.IsAdmin || !conversation.Group.state.IsAnnouncementOnly):
		c.insertText(conversation, message)
	case message.Content.Kind == franking.KindDisplayName && author.MemberKey != c.profile.MemberKey:
		c.insertName(conversation, message, message.Content.Text)
	case message.Content.Kind == franking.KindGroupName && author.IsAdmin:
		c.insertGroupName(conversation, message)
	}
	return true
}

func (c *Client) insertGroupName(conversation *conversationRecord, message *messageRecord) {
	conversation.DisplayName, conversation.DisplayNameID = message.Content.Text, identifier{}
	if message.Author != c.profile.MemberKey {
		conversation.DisplayNameID = message.ID
		c.insertMessage(conversation, message)
	}
	c.saveConversation(conversation)
}

// invalidateAnnouncement notes that some member of the group lacks this member's current name.
//
// Only its author can deliver a name: whoever relays evidence knows the seed, and so could forge its
// sender binding. In a large group the name waits for a post, or each join would cost a read per member.
func (c *Client) invalidateAnnouncement(conversation *conversationRecord) {
	conversation.Group.NextAnnouncementRound = 0
	c.saveRecord(conversation)
	if conversation.State == ConversationActive && len(conversation.Group.state.Roster) <= maxEagerGroupSize {
		c.announceName(conversation)
	}
}

// announceName posts this member's name if that is due. It repeats in time to stay reportable.
func (c *Client) announceName(conversation *conversationRecord) {
	if c.getCurrentRound() < conversation.Group.NextAnnouncementRound || c.isNameHeld() {
		return
	}
	conversation.Group.NextAnnouncementRound = c.getCurrentRound() + c.network.CountRounds(directory.MessageLifetime/2)
	c.saveRecord(conversation)
	payload := c.newNamePayload()
	if !slices.ContainsFunc(c.listEntries(conversation, routePost), func(entry *outboxEntry) bool {
		return bytes.Equal(entry.Content, payload.Content) && entry.Fragments[0].AttemptRound == 0
	}) {
		c.sendPayload(conversation, payload)
	}
}
