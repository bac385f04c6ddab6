package client

import (
	"cmp"
	"fmt"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/textcode"
)

// Joining takes four envelopes: the request on the link's channel, the admin's change on the group's
// channel, a welcome for each new member, and one snapshot for them all. This file is the requester's
// side, and group_request.go the admin's.

const (
	labelWelcomeKey = "hush/v1/group/welcome-key\x00"
	// maxJoiningCount bounds the requests to one group whose answers a member awaits.
	maxJoiningCount = 8
)

// joiningRecord is a request that awaits its answer. All of a member's requests to a group have one author key.
type joiningRecord struct {
	AdminKey   [32]byte
	WelcomeKey channel.Key
	// ApprovalKey is that of the link's channel of approvals. It is zero for a version check.
	ApprovalKey channel.Key `cbor:",omitzero"`
	// RequestRound is by the local clock, as profileRecord.FirstProofRound is. It is 0 for a request from before proofs.
	RequestRound uint64 `cbor:",omitzero"`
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

// listJoinings returns a new slice, oldest first.
func (g *groupRecord) listJoinings() []*joiningRecord {
	if g.Joining == nil {
		return nil
	}
	return append(slices.Clip(g.EarlierJoinings), g.Joining)
}

func (g *groupRecord) setJoinings(joinings []*joiningRecord) {
	if g.Joining, g.EarlierJoinings = nil, nil; len(joinings) > 0 {
		last := len(joinings) - 1
		g.Joining, g.EarlierJoinings = joinings[last], joinings[max(len(joinings)-maxJoiningCount, 0):last]
	}
}

// findJoining returns the request that awaits an envelope on the channel with key.
func (g *groupRecord) findJoining(key channel.Key) *joiningRecord {
	joinings := g.listJoinings()
	return joinings[slices.IndexFunc(joinings, func(joining *joiningRecord) bool { return joining.getWatch().key == key })]
}

// JoinGroup sends a request to the admin who made a group link, with this member's display name and
// an optional note. localName is optional too. The conversation is pending until that admin accepts.
// Earlier requests stay valid. A member who may have missed a change stays active, and gets the current key.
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
		g := conversation.Group
		switch {
		case conversation.State == ConversationLeft && g.state != nil:
			return Conversation{}, fmt.Errorf("%w: you are still leaving this group; stay online until that is sent", ErrNotAllowed)
		case conversation.State == ConversationActive && !g.isPossiblyStale() && (g.GapRound == 0 || !g.hasMember(header.MemberKey)):
			return Conversation{}, fmt.Errorf("your membership of this group %w", ErrExists)
		case conversation.State != ConversationActive && conversation.State != ConversationPending:
			g = new(groupRecord)
			g.AuthorSeed, _ = franking.GenerateKey()
		}
		if err := c.sendGroupRequest(conversation, g, header, header.getRoute(), payload); err != nil {
			return Conversation{}, err
		}
		if conversation.Group, conversation.Name = g, cmp.Or(localName, conversation.Name); g.state == nil {
			conversation.State = ConversationPending
		}
		c.addConversation(conversation)
		return c.presentConversation(conversation), nil
	})
}

// sendGroupRequest queues payload as a request to the owner of header, and adds it to g. It changes nothing if it fails.
func (c *Client) sendGroupRequest(conversation *conversationRecord, g *groupRecord, header linkHeader, destination route, payload *hushpb.Payload) error {
	// Only the owner of this link learns this key, so another link's owner cannot read the welcome.
	joining := &joiningRecord{AdminKey: header.MemberKey, WelcomeKey: symmetric.ComputeMAC(g.AuthorSeed[:], []byte(labelWelcomeKey), header.SealingKey[:])}
	joining.RequestRound = c.network.RoundAt(c.getLocalTime())
	if destination.Kind == routeRequest {
		joining.ApprovalKey = header.deriveApprovalKey()
	}
	authorKey := g.getAuthorKeyPair()
	request := &hushpb.GroupRequest{
		MemberKey: c.profile.MemberKey[:], BucketValue: c.profile.BucketValue, AuthorKey: authorKey.Public[:], WelcomeKey: joining.WelcomeKey[:],
	}
	if g.state != nil {
		keyID := deriveIdentifier(g.state.Key[:])
		request.Version, request.KeyId, request.ReadRound = g.state.Version, keyID[:], max(c.findUnreadChangeRound(conversation), 1)-1
		if g.Removal != nil { // It ends this request, as an unread change would.
			request.ReadRound = min(request.ReadRound, g.Removal.Deadline.Round-1)
		}
	}
	payload.Control = &hushpb.Payload_GroupRequest{GroupRequest: request}
	envelope, err := header.sealRequest(c.appendRequestMACs(c.encodePayload(conversation, payload), authorKey, header, conversation.ID))
	if err != nil {
		return err
	}
	g.setJoinings(append(slices.DeleteFunc(g.listJoinings(), func(other *joiningRecord) bool { return other.getWatch() == joining.getWatch() }), joining))
	c.enqueueEnvelope(conversation, destination, envelope, payload).SealingKey = header.SealingKey[:]
	return nil
}

// receiveWelcome takes the admin's answer on the channel with key.
func (c *Client) receiveWelcome(conversation *conversationRecord, key channel.Key, envelope *receivedEnvelope) bool {
	payload, _ := hushpb.Unmarshal[hushpb.Payload](envelope.data)
	joining, welcome := conversation.Group.findJoining(key), payload.GetGroupWelcome()
	if !c.verifyWelcomeMAC(envelope, joining) {
		return false
	}
	if refusal := payload.GetGroupRefusal(); refusal != hushpb.GroupRefusal_GROUP_REFUSAL_UNSPECIFIED {
		c.applyRefusal(conversation, joining, refusal, envelope.completionRound)
		return true
	}
	name := c.verifyContent(envelope, payload, joining.AdminKey)
	if len(welcome.GetSnapshotKey()) != len(joining.SnapshotKey) || name == nil && len(payload.Content) > 0 {
		return false
	}
	joining.SnapshotKey, joining.Round = channel.Key(welcome.SnapshotKey), welcome.Round
	if conversation.State == ConversationPending {
		conversation.DisplayName, conversation.DisplayNameID = "", identifier{} // A name from an earlier membership may be outdated.
	}
	switch {
	case name == nil:
	case name.Content.Kind == franking.KindGroupName:
		c.insertGroupName(conversation, name)
	case name.Content.Kind == franking.KindDisplayName:
		c.insertName(conversation, name, name.Content.Text)
	}
	c.saveConversation(conversation)
	c.updateReaders(conversation)
	c.probeChannel(c.findReader(conversation.ID, joining.SnapshotKey), joining.Round, c.progress.BroadcastRound)
	return true
}

func (c *Client) applyRefusal(conversation *conversationRecord, joining *joiningRecord, refusal hushpb.GroupRefusal, round uint64) {
	g := conversation.Group
	g.setJoinings(slices.DeleteFunc(g.listJoinings(), func(other *joiningRecord) bool { return other == joining }))
	c.saveConversation(conversation)
	c.updateReaders(conversation)
	if g.state != nil {
		c.applyCheckRefusal(conversation, joining.AdminKey, refusal, round)
		return
	}
	c.addNotice(NoticeRequestReturned, conversation.ID, c.network.CloseTime(round))
	if g.Joining == nil {
		c.closeGroup(conversation, ConversationReturned)
	}
}

// receiveSnapshot takes the snapshot on the channel with key.
func (c *Client) receiveSnapshot(conversation *conversationRecord, key channel.Key, envelope *receivedEnvelope) bool {
	g, joining := conversation.Group, conversation.Group.findJoining(key)
	if group.DeriveSnapshotKey(envelope.data) != key {
		return false
	}
	state, err := group.ParseSnapshot(envelope.data)
	if err != nil || state.FindRole(group.Member{MemberKey: c.profile.MemberKey, AuthorKey: g.getAuthorKeyPair().Public}) == group.RoleNone {
		return false
	}
	previous := g.state
	if previous != nil && previous.Key == state.Key {
		return true
	}
	if conversation.State == ConversationPending {
		conversation.State = ConversationActive
	}
	g.Departed, g.MayBeStale, g.Divergence = nil, false, nil
	c.clearSuccessions(conversation)
	c.setGroupState(conversation, state, joining.Round)
	if admin, isInRoster := state.FindMember(joining.AdminKey); isInRoster { // The welcome's MAC covers the snapshot.
		c.markAuthenticated(conversation, admin)
	}
	c.invalidateAnnouncement(conversation)
	if previous != nil {
		c.finishResynchronization(conversation, previous, envelope.completionRound)
		return true
	}
	c.insertEvent(conversation, joining.Round, historyEventRecord{
		Kind: HistoryAdded, Actor: c.describeMember(conversation, joining.AdminKey), Subject: c.describeMember(conversation, c.profile.MemberKey),
	})
	return true
}
