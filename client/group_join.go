package client

import (
	"cmp"
	"crypto/rand"
	"fmt"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/deniable"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/textcode"
)

// Joining takes four envelopes, in the order of this file: the request on the link's channel, the
// admin's change on the group's channel, a welcome for each new member, and one snapshot for them all.

// joiningRecord is the state of a member that has requested to join.
type joiningRecord struct {
	AdminKey   [32]byte
	WelcomeKey channel.Key
	// SnapshotKey and Round are set by the welcome.
	SnapshotKey channel.Key
	Round       uint64
}

func (j *joiningRecord) getWatch() watch {
	if j.SnapshotKey == (channel.Key{}) {
		return watch{channelWelcome, j.WelcomeKey}
	}
	return watch{channelSnapshot, j.SnapshotKey}
}

// JoinGroup sends a request to the admin who made a group link, with this member's display name and
// an optional note. localName is optional too. The conversation is pending until that admin accepts.
func (c *Client) JoinGroup(link, localName, note string) (Conversation, error) {
	return evaluateTransaction(c, func() (Conversation, error) {
		var groupID identifier
		header, linkErr := c.parseLink(textcode.GroupLink, link, &groupID)
		localName, nameErr := c.normalizeLocalName(localName, groupID)
		payload, payloadErr := c.newRequestPayload(note)
		if err := cmp.Or(linkErr, nameErr, payloadErr); err != nil {
			return Conversation{}, err
		}
		conversation := cmp.Or(c.conversations[groupID], &conversationRecord{ID: groupID})
		if groupID.isZero() || c.links[groupID] != nil || conversation.Contact != nil {
			return Conversation{}, ErrMalformedLink
		}
		if conversation.State == ConversationActive && !conversation.Group.MayBeStale {
			return Conversation{}, fmt.Errorf("your membership of this group %w", ErrExists)
		}

		joining := &joiningRecord{AdminKey: header.MemberKey}
		rand.Read(joining.WelcomeKey[:])
		authorSeed, authorKey := franking.GenerateKey()
		payload.Control = &hushpb.Payload_GroupRequest{GroupRequest: &hushpb.GroupRequest{
			MemberKey: c.profile.MemberKey[:], BucketValue: c.profile.BucketValue, AuthorKey: authorKey[:], WelcomeKey: joining.WelcomeKey[:],
		}}
		envelope, err := header.sealRequest(c.appendRequestMACs(c.encodePayload(conversation, payload), deniable.KeyPair{Seed: authorSeed, Public: authorKey}, header, groupID))
		if err != nil {
			return Conversation{}, err
		}
		if conversation.Group != nil {
			c.closeGroup(conversation, ConversationPending)
		}
		conversation.State, conversation.Name = ConversationPending, cmp.Or(localName, conversation.Name)
		conversation.Group = &groupRecord{AuthorSeed: authorSeed, Joining: joining}
		c.addConversation(conversation)
		c.enqueueEnvelope(conversation, header.getRoute(), envelope, payload)
		return c.presentConversation(conversation), nil
	})
}

func (c *Client) receiveGroupRequest(link *linkRecord, envelope *receivedEnvelope, plaintext []byte) bool {
	payload, _ := hushpb.Unmarshal[hushpb.Payload](plaintext)
	request := payload.GetGroupRequest()
	if len(request.GetWelcomeKey()) != 32 || len(request.AuthorKey) != 32 || franking.ValidatePublicKey([32]byte(request.AuthorKey)) != nil {
		return false
	}
	message := c.verifyRequest(envelope, payload, request.MemberKey)
	if message == nil || !c.verifyRequestMACs(envelope, plaintext, link, message.Author, [32]byte(request.AuthorKey)) {
		return false
	}
	conversation := c.conversations[link.GroupID]
	c.insertName(conversation, message, message.Content.Name)
	c.putRequest(message, requestRecord{
		AuthorKey: [32]byte(request.AuthorKey), WelcomeRoute: route{routeWelcome, channel.Key(request.WelcomeKey), request.BucketValue},
	})
	c.saveConversation(conversation)
	return true
}

func (c *Client) approveGroupRequest(conversation *conversationRecord, memberKey [32]byte, request requestRecord) error {
	memberCount := len(conversation.Group.state.Roster)
	for _, pending := range conversation.Group.Intents {
		if pending.Kind == intentAdd {
			memberCount++
		}
	}
	if _, isInRoster := conversation.Group.state.FindMember(memberKey); !isInRoster && memberCount >= MaxGroupSize {
		return fmt.Errorf("%w: the group has %d members", ErrLimitExceeded, MaxGroupSize)
	}
	c.addIntent(conversation, intent{
		Kind: intentAdd, Member: group.Member{MemberKey: memberKey, AuthorKey: request.AuthorKey},
		WelcomeRoute: request.WelcomeRoute,
	})
	return nil
}

// sendWelcomes follows this admin's change of round, and tells the members that it added.
func (c *Client) sendWelcomes(conversation *conversationRecord, round uint64) {
	var welcome *hushpb.GroupWelcome
	for _, added := range conversation.Group.Intents {
		if added.Kind != intentAdd || !added.IsProposed {
			continue
		}
		if welcome == nil {
			snapshot := conversation.Group.state.EncodeSnapshot()
			key := group.DeriveSnapshotKey(snapshot)
			c.enqueueEnvelope(conversation, route{Kind: routeSnapshot, Key: key}, snapshot, nil)
			welcome = &hushpb.GroupWelcome{SnapshotKey: key[:], Round: round}
		}
		payload := cmp.Or(newOwnGroupNamePayload(conversation), c.newNamePayload())
		payload.Control = &hushpb.Payload_GroupWelcome{GroupWelcome: welcome}
		c.enqueueEnvelope(conversation, added.WelcomeRoute, c.appendWelcomeMAC(hushpb.Marshal(payload), added.Member.MemberKey, added.WelcomeRoute.Key), payload)
	}
}

func (c *Client) receiveWelcome(conversation *conversationRecord, envelope *receivedEnvelope) bool {
	payload, _ := hushpb.Unmarshal[hushpb.Payload](envelope.data)
	joining, welcome := conversation.Group.Joining, payload.GetGroupWelcome()
	if len(welcome.GetSnapshotKey()) != len(joining.SnapshotKey) || !c.verifyWelcomeMAC(envelope, joining) {
		return false
	}
	name := c.verifyContent(envelope, payload, joining.AdminKey)
	if name == nil {
		return false
	}
	joining.SnapshotKey, joining.Round = channel.Key(welcome.SnapshotKey), welcome.Round
	conversation.DisplayName, conversation.DisplayNameID = "", identifier{} // A name from an earlier membership may be outdated.
	if name.Content.Kind == franking.KindGroupName {
		c.insertGroupName(conversation, name)
	}
	c.saveConversation(conversation)
	c.updateReaders(conversation)
	c.probeChannel(c.findReader(conversation.ID, joining.SnapshotKey), joining.Round, c.progress.BroadcastRound)
	return true
}

func (c *Client) receiveSnapshot(conversation *conversationRecord, envelope *receivedEnvelope) bool {
	g, joining := conversation.Group, conversation.Group.Joining
	if group.DeriveSnapshotKey(envelope.data) != joining.SnapshotKey {
		return false
	}
	state, err := group.ParseSnapshot(envelope.data)
	if err != nil {
		return false
	}
	if self, _ := state.FindMember(c.profile.MemberKey); self.AuthorKey != franking.DerivePublicKey(g.AuthorSeed) {
		return false
	}
	conversation.State, g.Joining = ConversationActive, nil
	c.setGroupState(conversation, state, joining.Round)
	c.invalidateAnnouncement(conversation)
	return true
}
