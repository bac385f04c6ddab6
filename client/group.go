package client

import (
	"fmt"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/franking"
)

// maxGroupLag is how far behind in a group's channel a member may be when it posts. So a
// superseded channel gets its last honest post within that time of the change. It exceeds
// the time between two background slots.
const maxGroupLag = 72 * time.Second

type groupRecord struct {
	// AuthorSeed is the private half of this member's group.Member.AuthorKey.
	AuthorSeed [32]byte
	// Joining is the newest request that awaits a welcome or a snapshot, and EarlierJoinings holds the others.
	Joining         *joiningRecord
	EarlierJoinings []*joiningRecord `cbor:",omitempty"`
	// VersionRound is the round of the change that created the current version, or 0 if unknown.
	VersionRound uint64
	// Retired holds the channels of earlier versions that may still have unread posts.
	Retired []retiredChannel
	// Removal is set from the change that removes this member until the retired channels are read up to it.
	Removal *removalRecord `cbor:",omitempty"`
	// Departed holds the members of the roster who have asked to leave.
	Departed [][32]byte
	// Intents holds this member's changes until they have an outcome. ProposalID identifies the
	// envelope that proposes some of them for the current version, if there is one.
	Intents    []intent
	ProposalID identifier
	// IsChangeExpected means that the current version has had a change notice.
	IsChangeExpected bool `cbor:",omitzero"`
	// NameRound is the round of the post that named the group.
	NameRound uint64 `cbor:",omitzero"`
	departureRecord
	announcementRecord
	splitRecord
	forkRecord

	// state is set in ConversationActive, and in ConversationLeft until the group has accepted the departure.
	state *group.State
}

type retiredChannel struct {
	Key       channel.Key
	LastRound uint64

	// state is the channel's version, and successor the next. Both are nil if they were not stored.
	state, successor *group.State
}

// retiredStates holds the snapshots of retiredChannel.state and successor.
type retiredStates struct{ State, Successor []byte }

func buildRetiredKey(conversation *conversationRecord, key channel.Key) []byte {
	return tableGroupStates.buildKey(conversation.ID[:], key[:])
}

// findRetired returns nil unless key is that of a retired channel.
func (g *groupRecord) findRetired(key channel.Key) *retiredChannel {
	if index := slices.IndexFunc(g.Retired, func(retired retiredChannel) bool { return retired.Key == key }); index >= 0 {
		return &g.Retired[index]
	}
	return nil
}

// isChannelClosed reports whether round is too late for an honest write to the channel with key.
func (g *groupRecord) isChannelClosed(key channel.Key, round uint64) bool {
	retired := g.findRetired(key)
	return retired != nil && round > retired.LastRound || g.Removal != nil && g.isCurrentChannel(key) && (key == g.state.GetChangeKey() || round > g.Removal.Deadline.Round)
}

func (g *groupRecord) hasMember(memberKey [32]byte) bool {
	if g.state == nil {
		return false
	}
	_, isInRoster := g.state.FindMember(memberKey)
	return isInRoster
}

func (c *Client) listGroupWatches(conversation *conversationRecord) (watches []watch) {
	g := conversation.Group
	for _, joining := range g.listJoinings() {
		if watches = append(watches, joining.getWatch()); joining.awaitsApproval() {
			watches = append(watches, watch{channelApproval, joining.ApprovalKey})
		}
	}
	if g.state != nil {
		if watches = append(watches, watch{channelGroup, g.state.Key}); g.state.IsGuarded() {
			watches = append(watches, watch{channelChange, g.state.GetChangeKey()})
		}
	}
	for _, retired := range g.Retired {
		watches = append(watches, watch{channelGroup, retired.Key})
	}
	for _, w := range g.ForkWatches {
		watches = append(watches, watch{channelFork, w.Key})
	}
	if c.isAdmin(conversation) {
		watches = append(watches, watch{channelCheck, c.buildLinkHeader(deriveCheckLink(conversation)).deriveChannelKey()})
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

// addGroup adds a group whose roster the caller has authenticated.
func (c *Client) addGroup(id identifier, name string, authorSeed [32]byte, state *group.State) *conversationRecord {
	conversation := &conversationRecord{ID: id, State: ConversationActive, DisplayName: name, Group: &groupRecord{AuthorSeed: authorSeed, state: state}}
	c.addConversation(conversation)
	c.setGroupState(conversation, state, c.progress.BroadcastRound)
	return conversation
}

// setGroupState moves to the version of the group that a change in round created. It discards what was bound to the previous one.
func (c *Client) setGroupState(conversation *conversationRecord, state *group.State, round uint64) {
	g := conversation.Group
	c.requireProofs(conversation, g.state, state)
	g.state, g.VersionRound, g.HeardRound = state, round, max(g.HeardRound, round)
	g.ProposalID, g.Joining, g.EarlierJoinings, g.Removal = identifier{}, nil, nil, nil
	g.DepartureRound, g.IsChangeExpected = 0, false
	c.removeEntries(c.listEntries(conversation, routeChange, routeNotice, routeCheck, routeRequest, routeReminder)...)
	c.withdrawAnnouncements(conversation)
	c.store.Put(tableGroupStates.buildKey(conversation.ID[:]), state.EncodeSnapshot())
	c.saveConversation(conversation)
	c.updateReaders(conversation)
	c.probeChannel(c.findReader(conversation.ID, state.Key), round+1, c.progress.BroadcastRound)
	c.probeChannel(c.findChangeReader(conversation), round+1, c.progress.BroadcastRound)
	c.watchCurrentFork(conversation)
}

// retireVersion keeps what is needed to judge the remaining posts on the current channel, which a change in round superseded.
func (c *Client) retireVersion(conversation *conversationRecord, successor *group.State, round uint64) {
	g := conversation.Group
	c.recordSuccession(conversation, successor.Key, round)
	g.Retired = append(g.Retired, retiredChannel{g.state.Key, round + c.network.CountRoundsCeil(maxGroupLag), g.state, successor})
	c.store.Put(buildRetiredKey(conversation, g.state.Key), store.Encode(retiredStates{g.state.EncodeSnapshot(), successor.EncodeSnapshot()}))
	c.store.Put(buildVersionKey(conversation, deriveIdentifier(g.state.Key[:])), store.Encode(round))
}

func (c *Client) loadGroupState(conversation *conversationRecord) (err error) {
	snapshot := c.store.Get(tableGroupStates.buildKey(conversation.ID[:]))
	if snapshot == nil {
		return nil
	}
	g := conversation.Group
	g.state, err = group.ParseSnapshot(snapshot)
	for i := range g.Retired {
		var stored retiredStates
		if retired := &g.Retired[i]; err == nil && c.loadValue(buildRetiredKey(conversation, retired.Key), &stored) {
			if retired.state, err = group.ParseSnapshot(stored.State); err == nil {
				retired.successor, err = group.ParseSnapshot(stored.Successor)
			}
		}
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
			isAuthenticated := author.isAuthenticated(entry.AuthorKey)
			switch {
			case isSelf:
				author = authorRecord{Name: c.profile.Name}
			case !isAuthenticated:
				author = authorRecord{}
			}
			members = append(members, GroupMember{
				Member: franking.FormatFingerprint(entry.MemberKey), DisplayName: author.Name, DisplayNameID: author.NameID.String(),
				IsAdmin: entry.IsAdmin, IsSelf: isSelf, IsBlocked: c.isBlocked(entry.MemberKey), IsUnauthenticated: !isAuthenticated,
			})
		}
		return members, nil
	})
}

// listMembers returns the roster without the departed.
func (g *groupRecord) listMembers() []group.Member {
	return slices.DeleteFunc(slices.Clone(g.state.Roster), func(member group.Member) bool { return slices.Contains(g.Departed, member.MemberKey) })
}

// closeGroup erases the group's keys, and stops all reading and writing but the answers to requests.
func (c *Client) closeGroup(conversation *conversationRecord, state ConversationState) {
	c.sendFinalForkClaims(conversation)
	intents, isDeleted := conversation.Group.Intents, conversation.Group.IsDeleted
	conversation.State, conversation.Group = state, &groupRecord{VersionRound: conversation.Group.VersionRound, Intents: intents}
	c.deletePrefix(tableGroupStates.buildKey(conversation.ID[:]))
	c.deletePrefix(tableGroupVersions.buildKey(conversation.ID[:]))
	c.clearSuccessions(conversation)
	c.finishIntents(conversation, "", func(i intent) bool { return i.Kind == intentLeave })
	c.saveConversation(conversation)
	c.updateReaders(conversation)
	c.dropAdminState(conversation)
	for _, entry := range c.listEntries(conversation) {
		if kind := entry.Route.Kind; kind != routeWelcome && kind != routeSnapshot && kind != routeFork {
			c.abandonEntry(entry, MessageFailed)
		}
	}
	c.settlePosts(conversation)
	if isDeleted {
		c.hideGroup(conversation)
	}
}

func (c *Client) getActiveGroup(groupID string) (*conversationRecord, error) {
	conversation, err := c.getGroupConversation(groupID)
	if err == nil && conversation.State != ConversationActive {
		return nil, c.checkCanSend(conversation)
	}
	return conversation, err
}

func (c *Client) getGroupConversation(groupID string) (*conversationRecord, error) {
	conversation, err := c.getConversation(groupID)
	if err == nil && conversation.Group == nil {
		return nil, fmt.Errorf("%w: the conversation is a contact, not a group", ErrInvalidArgument)
	}
	return conversation, err
}

// findUnreadRound returns the first round that may have an unprocessed record on the group's channel with key.
func (c *Client) findUnreadRound(conversation *conversationRecord, key channel.Key) (round uint64) {
	for _, r := range c.readers.broadcast.list {
		if r.ownerID == conversation.ID && r.key == key {
			round = max(c.progress.BroadcastRound, r.countRound) + 1
			for _, cursor := range r.cursors {
				round = min(round, cursor.FindOldestRound())
			}
		}
	}
	return round
}

func (c *Client) hasReadChannel(conversation *conversationRecord, key channel.Key, round uint64) bool {
	return round < c.findUnreadRound(conversation, key)
}

// isVersionRecent reports whether the group's key is recent enough to write under in round.
func (c *Client) isVersionRecent(conversation *conversationRecord, round uint64) bool {
	state := conversation.Group.state
	return state != nil && conversation.Group.Removal == nil && c.hasReadChanges(conversation, round-min(round, c.network.CountRoundsCeil(maxGroupLag)))
}

// maintainGroups takes the steps that wait for the index or for reads.
func (c *Client) maintainGroups() {
	conversations := make([]*conversationRecord, 0, 8)
	for _, r := range c.readers.broadcast.list {
		if r.kind != channelGroup {
			continue
		}
		if conversation := c.conversations[r.ownerID]; conversation.Group.state.Key == r.key {
			conversations = append(conversations, conversation)
		}
	}
	for _, conversation := range conversations {
		c.reconcileForks(conversation)
		if conversation.Group.Removal != nil {
			c.finishRemoval(conversation)
			continue
		}
		c.releaseRetiredChannels(conversation)
		c.settlePosts(conversation)
		c.retryLostIntents(conversation)
		c.reconcileAnnouncement(conversation)
		c.checkVersion(conversation)
		if len(conversation.Group.Intents) > 0 || !conversation.Group.state.IsGuarded() && c.isAdmin(conversation) {
			c.reconcileGroup(conversation)
		}
	}
}

// releaseRetiredChannels erases the keys of the retired channels that have been read to their end.
func (c *Client) releaseRetiredChannels(conversation *conversationRecord) {
	g := conversation.Group
	previousCount := len(g.Retired)
	g.Retired = slices.DeleteFunc(g.Retired, func(retired retiredChannel) bool {
		isFinished := c.hasReadChannel(conversation, retired.Key, retired.LastRound)
		if isFinished {
			c.store.Delete(buildRetiredKey(conversation, retired.Key))
		}
		return isFinished
	})
	if len(g.Retired) < previousCount {
		c.saveRecord(conversation)
		c.updateReaders(conversation)
	}
}
