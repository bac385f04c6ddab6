package client

import (
	"cmp"
	"fmt"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// groupRequest is a well-formed request to a group's admin.
type groupRequest struct {
	*hushpb.GroupRequest
	payload      *hushpb.Payload
	member       group.Member
	welcomeRoute route
	// isAuthenticated means that the requester holds both keys of member.
	isAuthenticated bool
}

// parseGroupRequest returns nil if plaintext, which arrived through link, is malformed.
func (c *Client) parseGroupRequest(link *linkRecord, plaintext []byte) *groupRequest {
	payload, _ := hushpb.Unmarshal[hushpb.Payload](plaintext)
	request := payload.GetGroupRequest()
	if len(request.GetWelcomeKey()) != 32 || len(request.MemberKey) != 32 || len(request.AuthorKey) != 32 || franking.ValidatePublicKey([32]byte(request.AuthorKey)) != nil {
		return nil
	}
	member := group.Member{MemberKey: [32]byte(request.MemberKey), AuthorKey: [32]byte(request.AuthorKey)}
	welcomeRoute := route{routeWelcome, channel.Key(request.WelcomeKey), request.BucketValue}
	return &groupRequest{request, payload, member, welcomeRoute, c.verifyRequestMACs(plaintext, link, member)}
}

func (c *Client) receiveGroupRequest(link *linkRecord, envelope *receivedEnvelope, plaintext []byte) bool {
	conversation, request := c.conversations[link.GroupID], c.parseGroupRequest(link, plaintext)
	if conversation == nil || request == nil || !request.isAuthenticated && !c.precedesProofs(envelope) {
		return false
	}
	if g := conversation.Group; request.isAuthenticated && c.isAdmin(conversation) {
		if c.isLagging(conversation, request) {
			return false // The change ends this request. The link stays valid, in case it has removed the requester.
		}
		if slices.ContainsFunc(g.Intents, func(i intent) bool { return i.Kind == intentAdd && i.Member == request.member }) {
			return true // The requester awaits the welcome for its earlier request too.
		}
		if g.state.FindRole(request.member) != group.RoleNone {
			c.welcomeAgain(conversation, request)
			return true
		}
		if len(request.KeyId) == 0 && c.loadAuthor(conversation.ID, request.member.MemberKey).RemovedKey == request.member.AuthorKey {
			c.sendRefusal(conversation, request.member.MemberKey, request.welcomeRoute, hushpb.GroupRefusal_GROUP_REFUSAL_UNABLE)
			return false // See retireAuthorKey. The link stays valid.
		}
	}
	message := c.verifyRequest(envelope, request.payload, request.MemberKey)
	if message == nil || request.isAuthenticated && !c.takeRequestQuota(message) {
		return false
	}
	if request.isAuthenticated {
		c.markAuthenticated(conversation, request.member)
	}
	if request.isAuthenticated || !conversation.Group.hasMember(message.Author) {
		c.insertName(conversation, message, message.Content.Name)
	} else {
		c.insertMessage(conversation, message)
	}
	c.putRequest(message, requestRecord{AuthorKey: request.member.AuthorKey, WelcomeRoute: request.welcomeRoute, ApprovalKey: c.buildLinkHeader(link).deriveApprovalKey()})
	c.saveConversation(conversation)
	if !c.isAdmin(conversation) {
		c.returnRequests(conversation)
	}
	return true
}

func (c *Client) approveGroupRequest(conversation *conversationRecord, memberKey [32]byte, request requestRecord) error {
	if err := c.checkCanAdminister(conversation); err != nil {
		return err
	}
	entry, isInRoster := conversation.Group.state.FindMember(memberKey)
	if isInRoster && entry.AuthorKey != request.AuthorKey && !slices.Contains(c.loadAuthor(conversation.ID, memberKey).ProvenKeys, request.AuthorKey) {
		return fmt.Errorf("%w: the request would replace a member, and does not prove their key: ask them to upgrade and join again", ErrNotAllowed)
	}
	memberCount := len(conversation.Group.state.Roster)
	for _, pending := range conversation.Group.Intents {
		if pending.Kind == intentAdd {
			memberCount++
		}
	}
	if !conversation.Group.hasMember(memberKey) && memberCount >= MaxGroupSize {
		return fmt.Errorf("%w: the group has %d members", ErrLimitExceeded, MaxGroupSize)
	}
	c.addIntent(conversation, intent{
		Kind: intentAdd, Member: group.Member{MemberKey: memberKey, AuthorKey: request.AuthorKey},
		WelcomeRoute: request.WelcomeRoute, ApprovalKey: request.ApprovalKey,
	})
	return nil
}

// sendWelcomes sends the current version to the members of the intents that match.
func (c *Client) sendWelcomes(conversation *conversationRecord, isMatch func(intent) bool) {
	g := conversation.Group
	intents := slices.DeleteFunc(slices.Clone(g.Intents), func(i intent) bool { return !isMatch(i) })
	if len(intents) == 0 {
		return
	}
	snapshot := g.state.EncodeSnapshot()
	key := group.DeriveSnapshotKey(snapshot)
	welcome := &hushpb.GroupWelcome{SnapshotKey: key[:], Round: g.VersionRound}
	c.sendApprovals(conversation, intents, welcome) // Their members then read the snapshot while it is written.
	c.enqueueEnvelope(conversation, route{Kind: routeSnapshot, Key: key}, snapshot, nil)
	for _, added := range intents {
		payload := cmp.Or(newOwnGroupNamePayload(conversation), c.newAnnouncementPayload())
		payload.Control = &hushpb.Payload_GroupWelcome{GroupWelcome: welcome}
		c.sendAnswer(conversation, added.Member.MemberKey, added.WelcomeRoute, payload)
	}
}

func (c *Client) sendAnswer(conversation *conversationRecord, memberKey [32]byte, destination route, payload *hushpb.Payload) {
	c.enqueueEnvelope(conversation, destination, c.appendWelcomeMAC(c.encodePayload(conversation, payload), memberKey, destination.Key), payload)
	c.saveRecord(conversation)
}

// sendRefusal sends nothing if the outbox is full, since others decide how many requests there are.
func (c *Client) sendRefusal(conversation *conversationRecord, memberKey [32]byte, destination route, refusal hushpb.GroupRefusal) {
	if c.checkOutboxSpace() == nil && !c.isBlocked(memberKey) {
		c.sendAnswer(conversation, memberKey, destination, &hushpb.Payload{Control: &hushpb.Payload_GroupRefusal{GroupRefusal: refusal}})
	}
}

// returnRequests tells the unanswered requesters that this member is no longer an admin.
func (c *Client) returnRequests(conversation *conversationRecord) {
	prefix := tableRequests.buildKey(conversation.ID[:])
	for _, request := range listValues[requestRecord](c, prefix) {
		if message := c.findMessage(request.MessageID); message != nil && !c.isBlocked(message.Author) {
			c.sendRefusal(conversation, message.Author, request.WelcomeRoute, hushpb.GroupRefusal_GROUP_REFUSAL_UNABLE)
			c.insertEvent(conversation, c.getCurrentRound(), historyEventRecord{Kind: HistoryRequestReturned, Subject: c.describeMember(conversation, message.Author)})
		}
	}
	c.deleteRequests(prefix)
}

// retireAuthorKey ends the requests and additions of member, whose entry has left the roster. Its client erases that author key,
// and so could not use another welcome. The refusal makes a requester who never had the first welcome draw a new key.
func (c *Client) retireAuthorKey(conversation *conversationRecord, member group.Member) {
	c.updateAuthor(conversation, member.MemberKey, func(author *authorRecord) { author.RemovedKey = member.AuthorKey })
	key, request := tableRequests.buildKey(conversation.ID[:], member.MemberKey[:]), new(requestRecord)
	if c.loadValue(key, request) && request.AuthorKey == member.AuthorKey {
		c.sendRefusal(conversation, member.MemberKey, request.WelcomeRoute, hushpb.GroupRefusal_GROUP_REFUSAL_UNABLE)
		c.deleteRequests(key)
	}
	c.finishIntents(conversation, CauseNotMember, func(i intent) bool {
		return i.Kind == intentAdd && i.Member.MemberKey == member.MemberKey && i.Member.AuthorKey == member.AuthorKey
	})
}

// releaseGroupLinks revokes the links to groups that this member no longer administers, once their earlier requests are read.
func (c *Client) releaseGroupLinks() {
	for _, link := range c.links {
		conversation := c.conversations[link.GroupID]
		if link.GroupID.isZero() || conversation != nil && c.isAdmin(conversation) {
			continue
		}
		r := c.findReader(link.ID, c.buildLinkHeader(link).deriveChannelKey())
		if conversation == nil || c.isPaused(r) || c.progress.IndexRound >= conversation.Group.VersionRound && !r.hasPendingRecord(conversation.Group.VersionRound) {
			c.revokeLink(link)
		}
	}
}

func (c *Client) hasGroupLink(conversation *conversationRecord) bool {
	for _, link := range c.links {
		if link.GroupID == conversation.ID {
			return true
		}
	}
	return false
}
