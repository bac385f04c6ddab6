package client

import (
	"fmt"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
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

// groupAdmissions is an admin's side of the requests to join, and of the version checks.
type groupAdmissions struct {
	*environment
	conversations *conversationTable
	authors       *authorTable
	messages      *messageTable
	requests      *requestTable
	verifier      *contentVerifier
	readers       *readerTable
	welcomer      *groupWelcomer
	forks         *groupForks
	intents       *groupIntents
}

// parseGroupRequest returns nil if plaintext, which arrived through link, is malformed.
func (a *groupAdmissions) parseGroupRequest(link *linkRecord, plaintext []byte) *groupRequest {
	payload, _ := hushpb.Unmarshal[hushpb.Payload](plaintext)
	request := payload.GetGroupRequest()
	if len(request.GetWelcomeKey()) != 32 || len(request.MemberKey) != 32 || len(request.AuthorKey) != 32 || franking.ValidatePublicKey([32]byte(request.AuthorKey)) != nil {
		return nil
	}
	member := group.Member{MemberKey: [32]byte(request.MemberKey), AuthorKey: [32]byte(request.AuthorKey)}
	welcomeRoute := route{routeWelcome, channel.Key(request.WelcomeKey), request.BucketValue}
	return &groupRequest{request, payload, member, welcomeRoute, a.profile.verifyRequestMACs(plaintext, link, member)}
}

func (a *groupAdmissions) receiveGroupRequest(link *linkRecord, envelope *receivedEnvelope, plaintext []byte) bool {
	conversation, request := a.conversations.byID[link.GroupID], a.parseGroupRequest(link, plaintext)
	if conversation == nil || request == nil || !request.isAuthenticated && !a.profile.precedesProofs(envelope) {
		return false
	}
	if g := conversation.Group; request.isAuthenticated && a.profile.isAdmin(conversation) {
		if a.isLagging(conversation, request) {
			return false // The change ends this request. The link stays valid, in case it has removed the requester.
		}
		if index := slices.IndexFunc(g.Intents, func(i intent) bool { return i.Kind == intentAdd && i.Member == request.member }); index >= 0 {
			accepted := &g.Intents[index] // The requester may have withdrawn the earlier request.
			accepted.WelcomeRoute, accepted.ApprovalKey = request.welcomeRoute, deriveApprovalKey(link.deriveChannelKey())
			a.watchWithdrawals(conversation, accepted.ApprovalKey, envelope.completionRound)
			a.db.SaveRecord(conversation)
			return true
		}
		if a.welcomer.finishSupersededRequest(conversation, request.member, request.welcomeRoute, envelope.completionRound) {
			return true
		}
		if g.state.FindRole(request.member) != group.RoleNone && !a.recordEndedMembership(conversation, request, envelope.completionRound) {
			a.welcomeAgain(conversation, request, envelope.completionRound)
			return true
		}
		if a.authors.wasRemoved(conversation, request.member.MemberKey) && a.wasAdminInVersion(conversation, request.KeyId) {
			// The requester has missed its removal. The link stays valid.
			a.welcomer.sendRefusal(conversation, request.member.MemberKey, request.welcomeRoute, hushpb.GroupRefusal_GROUP_REFUSAL_REMOVED)
			return false
		}
	}
	if stored := a.requests.findRequest(conversation.ID, request.member.MemberKey); stored != nil &&
		stored.AuthorKey != request.member.AuthorKey && a.welcomer.findRequestRound(*stored) > envelope.head.Round {
		return false // Links are read in no fixed order, and the requester has erased this key.
	}
	message := a.verifier.verifyRequest(envelope, request.payload, request.MemberKey)
	if message == nil || request.isAuthenticated && !a.requests.takeRequestQuota(message) {
		return false
	}
	if request.isAuthenticated {
		a.authors.markAuthenticated(conversation, request.member)
	}
	if request.isAuthenticated || !conversation.Group.hasMember(message.Author) {
		a.messages.insertName(conversation, message)
	} else {
		a.messages.insertMessage(conversation, message)
	}
	a.requests.putRequest(message, requestRecord{AuthorKey: request.member.AuthorKey, WelcomeRoute: request.welcomeRoute, ApprovalKey: deriveApprovalKey(link.deriveChannelKey())})
	a.authors.updateAuthor(conversation, message.Author, func(author *authorRecord) {
		author.Request = &intent{Kind: intentWelcome, Member: request.member, WelcomeRoute: request.welcomeRoute}
	})
	a.conversations.saveConversation(conversation)
	if a.profile.isAdmin(conversation) {
		a.watchWithdrawals(conversation, deriveApprovalKey(link.deriveChannelKey()), envelope.completionRound)
		a.applyEarlierWithdrawal(conversation, request.member, request.welcomeRoute)
	} else {
		a.welcomer.returnRequests(conversation)
	}
	return true
}

// recordEndedMembership reports whether the requester's entry in the roster is that of a membership that has ended.
// The request of round is then a departure too, because this admin may not have read that yet.
func (a *groupAdmissions) recordEndedMembership(conversation *conversationRecord, request *groupRequest, round uint64) bool {
	g, memberKey := conversation.Group, request.member.MemberKey
	if slices.Contains(g.Departed, memberKey) {
		return len(request.KeyId) == 0
	}
	if request.LastVersionRound == 0 || a.resolveGroup(conversation).ListVersionsOfMember(request.member)[0].Round > request.LastVersionRound {
		return false
	}
	event := historyEventRecord{Kind: HistoryLeft, Actor: a.authors.describeMember(conversation, memberKey)}
	a.welcomer.timeline.insertEvent(conversation, round, event)
	g.Departed = append(g.Departed, memberKey)
	a.intents.reconcileGroup(conversation)
	return true
}

func (a *groupAdmissions) approveGroupRequest(conversation *conversationRecord, memberKey [32]byte, request requestRecord) error {
	if err := a.profile.checkCanAdminister(conversation); err != nil {
		return err
	}
	requester, round := group.Member{MemberKey: memberKey, AuthorKey: request.AuthorKey}, a.welcomer.findRequestRound(request)
	switch entry, isInRoster := conversation.Group.state.FindMember(memberKey); {
	case a.welcomer.finishSupersededRequest(conversation, requester, request.WelcomeRoute, round):
		a.intents.outcomes.recordOutcome(conversation, intent{Kind: intentAdd, Member: requester}, "")
		return nil
	case a.authors.hasProvenKey(conversation, requester):
	case isInRoster && entry.AuthorKey != request.AuthorKey:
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
	a.authors.updateAuthor(conversation, memberKey, func(author *authorRecord) { author.ApprovedKey, author.ApprovedRound = request.AuthorKey, round })
	a.intents.addIntent(conversation, intent{
		Kind: intentAdd, Member: requester, WelcomeRoute: request.WelcomeRoute, ApprovalKey: request.ApprovalKey, RequestRound: round,
		Sequence: conversation.Sequence + 1,
	})
	return nil
}

func (a *groupAdmissions) receiveCheck(conversation *conversationRecord, envelope *receivedEnvelope) bool {
	link := deriveCheckLink(conversation)
	plaintext, err := link.openRequest(envelope.data)
	request := a.parseGroupRequest(link, plaintext)
	if err != nil || request == nil || !request.isAuthenticated {
		return false
	}
	if len(request.KeyId) != len(identifier{}) {
		return false
	}
	switch state, keyID := conversation.Group.state, identifier(request.KeyId); {
	case a.isLagging(conversation, request):
	case a.findMissedRound(conversation, request) != 0:
		a.welcomeAgain(conversation, request, envelope.completionRound)
	case keyID == deriveKeyID(state.Key):
		if request.NeedsConfirmation && state.FindRole(request.member) != group.RoleNone &&
			a.canConfirmVersion(conversation.Group, request.member) {
			a.welcomer.sendRefusal(conversation, request.member.MemberKey, request.welcomeRoute, hushpb.GroupRefusal_GROUP_REFUSAL_CURRENT)
		}
	case state.FindRole(request.member) != group.RoleNone:
		// The two have applied different changes, or this admin lacks one, so only the admins can say which version the group continues with.
		a.welcomer.sendRefusal(conversation, request.member.MemberKey, request.welcomeRoute, hushpb.GroupRefusal_GROUP_REFUSAL_DIVERGED)
	}
	return true
}

// findMissedRound returns the round of the first change of this admin's chain that the requester lacks. It returns 0
// if the requester has this version, or one that this admin does not know.
func (a *groupAdmissions) findMissedRound(conversation *conversationRecord, request *groupRequest) (round uint64) {
	if discarded := a.findDiscardedVersion(conversation, request); discarded != nil {
		return discarded.FindForkPoint().GetSuccessor().Round
	}
	if len(request.KeyId) == len(identifier{}) && identifier(request.KeyId) != deriveKeyID(conversation.Group.state.Key) {
		a.db.LoadValue(buildVersionKey(conversation, identifier(request.KeyId)), &round)
	}
	return round
}

// findDiscardedVersion returns the requester's version if that is discarded, or nil.
func (a *groupAdmissions) findDiscardedVersion(conversation *conversationRecord, request *groupRequest) *group.Version {
	if len(conversation.Group.RetainedChannels) == 0 || len(request.KeyId) != len(identifier{}) {
		return nil
	}
	for _, version := range a.resolveGroup(conversation).Discarded {
		if deriveKeyID(version.Key) == identifier(request.KeyId) {
			return version
		}
	}
	return nil
}

// wasAdminInVersion reports whether this admin already had its role in the superseded version with keyID.
func (a *groupAdmissions) wasAdminInVersion(conversation *conversationRecord, keyID []byte) bool {
	var changeRound uint64
	if len(keyID) != len(identifier{}) || !a.db.LoadValue(buildVersionKey(conversation, identifier(keyID)), &changeRound) {
		return false
	}
	return !slices.ContainsFunc(database.ListValues[historyEventRecord](&a.db, tableHistoryEvents.buildKey(conversation.ID[:])), func(event *historyEventRecord) bool {
		return event.Kind == HistoryPromoted && event.Subject.MemberKey == a.profile.MemberKey && event.TimeMs >= a.network.CloseTime(changeRound).UnixMilli()
	})
}

// isLagging reports whether the requester has yet to read the change that superseded its key, and so needs no answer.
func (a *groupAdmissions) isLagging(conversation *conversationRecord, request *groupRequest) bool {
	var changeRound uint64
	return len(request.KeyId) == len(identifier{}) && a.db.LoadValue(buildVersionKey(conversation, identifier(request.KeyId)), &changeRound) &&
		request.ReadRound < changeRound && a.findDiscardedVersion(conversation, request) == nil
}

// welcomeAgain sends the current version to an authenticated requester, unless it has that. round stored the request.
func (a *groupAdmissions) welcomeAgain(conversation *conversationRecord, request *groupRequest, round uint64) {
	g := conversation.Group
	switch keyID := deriveIdentifier(g.state.Key[:]); {
	case string(request.KeyId) == string(keyID[:]):
	case g.state.FindRole(request.member) != group.RoleNone ||
		slices.ContainsFunc(g.Reproposal.Updated, func(member group.Member) bool { return member.AuthorKey == request.member.AuthorKey }):
		a.intents.addIntent(conversation, intent{
			Kind: intentWelcome, Member: request.member, WelcomeRoute: request.welcomeRoute, RequestRound: round,
			MissedRound: a.findMissedRound(conversation, request), HasVersion: len(request.KeyId) > 0,
		})
	case a.findDiscardedVersion(conversation, request) != nil && !a.authors.wasRemoved(conversation, request.member.MemberKey):
		a.welcomer.sendRefusal(conversation, request.member.MemberKey, request.welcomeRoute, hushpb.GroupRefusal_GROUP_REFUSAL_DIVERGED)
	default:
		a.welcomer.sendRefusal(conversation, request.member.MemberKey, request.welcomeRoute, hushpb.GroupRefusal_GROUP_REFUSAL_REMOVED)
	}
}
