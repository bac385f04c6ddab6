package groupjoins

import (
	"fmt"
	"slices"

	"hushmarket.example/hush/client/internal/authentication"
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/groupannounce"
	"hushmarket.example/hush/client/internal/component/groupchanges"
	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/component/groupintents"
	"hushmarket.example/hush/client/internal/component/grouprepair"
	"hushmarket.example/hush/client/internal/component/links"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/component/requests"
	"hushmarket.example/hush/client/internal/component/verifier"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// GroupRequest is a well-formed request to a group's admin.
type GroupRequest struct {
	*hushpb.GroupRequest
	Payload      *hushpb.Payload
	member       group.Member
	welcomeRoute schema.Route
	// IsAuthenticated means that the requester holds both keys of member, or else that an admin of a shared link forged that.
	IsAuthenticated bool
}

// Admissions is an admin's side of the requests to join, and of the version checks.
type Admissions struct {
	*environment.Environment
	conversations *conversations.Table
	authors       *conversations.Authors
	messages      *messages.Table
	requests      *requests.Table
	verifier      *verifier.Verifier
	readers       *readers.Table
	links         *links.Table
	groupOrder    *readpolicy.GroupOrder
	welcomer      *groupannounce.Welcomer
	forks         *grouprepair.Forks
	intents       *groupintents.Intents
	outbox        *outbox.Outbox
	timeline      *conversations.Timeline
	outcomes      *groupintents.Outcomes
}

// ParseGroupRequest returns nil if plaintext, which arrived through link, is malformed.
func (a *Admissions) ParseGroupRequest(link *schema.Link, plaintext []byte) *GroupRequest {
	payload, _ := payloads.ParsePayload(plaintext)
	request := payload.GetGroupRequest()
	if len(request.GetWelcomeKey()) != 32 || len(request.MemberKey) != 32 || len(request.AuthorKey) != 32 ||
		franking.ValidatePublicKey([32]byte(request.AuthorKey)) != nil {
		return nil
	}
	member := group.Member{MemberKey: [32]byte(request.MemberKey), AuthorKey: [32]byte(request.AuthorKey)}
	welcomeRoute := schema.Route{Kind: schema.RouteWelcome, Key: channel.Key(request.WelcomeKey), BucketValue: request.BucketValue}
	welcomeRoute.IsSharedAnswer = link.Shared != nil
	return &GroupRequest{request, payload, member, welcomeRoute, authentication.VerifyRequestMACs(&a.Profile, plaintext, link, member)}
}

func (a *Admissions) ReceiveGroupRequest(link *schema.Link, envelope *schema.ReceivedEnvelope, plaintext []byte) bool {
	conversation, request := a.conversations.ByID[link.GroupID], a.ParseGroupRequest(link, plaintext)
	if conversation == nil || request == nil || !request.IsAuthenticated && !authentication.PrecedesProofs(&a.Profile, envelope) {
		return false
	}
	// A former admin can forge the MACs to a retired epoch, so the trailer must name the requester before anything changes.
	if link.Shared != nil && (envelope.CompletionRound < link.Shared.FirstRound ||
		a.verifier.VerifyContent(envelope, request.Payload, request.member.MemberKey) == nil) {
		return false
	}
	if g := conversation.Group; request.IsAuthenticated && a.Profile.IsAdmin(conversation) {
		if a.isLagging(conversation, request) {
			return false // The change ends this request. The link stays valid, in case it has removed the requester.
		}
		if index := slices.IndexFunc(g.Intents,
			func(i schema.Intent) bool { return i.Kind == schema.IntentAdd && i.Member == request.member }); index >= 0 {
			accepted := &g.Intents[index] // The requester may have withdrawn the earlier request.
			accepted.WelcomeRoute, accepted.ApprovalKey = request.welcomeRoute, groupannounce.DeriveApprovalKey(link.DeriveChannelKey())
			accepted.ApprovalSecret = link.DeriveApprovalSecret()
			a.watchWithdrawals(conversation, link, envelope.CompletionRound)
			a.DB.SaveRecord(conversation)
			a.applyEarlierDecline(conversation, accepted)
			return true
		}
		if a.welcomer.FinishSupersededRequest(conversation, request.member, request.welcomeRoute, envelope.CompletionRound) {
			return true
		}
		if g.State.FindRole(request.member) != group.RoleNone && !a.recordEndedMembership(conversation, request, envelope.CompletionRound) {
			a.welcomeAgain(conversation, request, envelope.CompletionRound)
			return true
		}
		if a.authors.WasRemoved(conversation, request.member.MemberKey) && a.wasAdminInVersion(conversation, request.KeyId) {
			// The requester has missed its removal. The link stays valid.
			a.welcomer.SendRefusal(conversation, request.member.MemberKey, request.welcomeRoute, hushpb.GroupRefusal_GROUP_REFUSAL_REMOVED)
			return false
		}
	}
	if stored := a.requests.FindRequest(conversation.ID, request.member.MemberKey); stored != nil &&
		stored.AuthorKey != request.member.AuthorKey && a.welcomer.FindRequestRound(*stored) > envelope.Head.Round {
		return false // Links are read in no fixed order, and the requester has erased this key.
	}
	message := a.verifier.VerifyRequest(envelope, request.Payload, request.MemberKey)
	if message == nil || request.IsAuthenticated && !a.requests.TakeRequestQuota(message) {
		return false
	}
	if request.IsAuthenticated && link.Shared == nil { // Otherwise the member's announcement proves its key and its name.
		a.authors.MarkAuthenticated(conversation, request.member)
	}
	if link.Shared == nil && (request.IsAuthenticated || !conversation.Group.HasMember(message.Author)) {
		a.messages.InsertName(conversation, message)
	} else {
		a.messages.InsertMessage(conversation, message)
	}
	record := requests.RequestRecord{
		AuthorKey: request.member.AuthorKey, WelcomeRoute: request.welcomeRoute,
		ApprovalKey: groupannounce.DeriveApprovalKey(link.DeriveChannelKey()), ApprovalSecret: link.DeriveApprovalSecret(),
		EarlierDeclines: listDeclines(a.requests.FindRequest(conversation.ID, message.Author)),
	}
	if link.Shared != nil && link.Shared.AdmissionLimit > 0 {
		record.AdmissionSeed = link.Shared.Seeds[0]
	}
	a.requests.PutRequest(message, record)
	a.authors.UpdateAuthor(conversation, message.Author, func(author *schema.Author) {
		author.Request = &schema.Intent{Kind: schema.IntentWelcome, Member: request.member, WelcomeRoute: request.welcomeRoute}
	})
	a.conversations.SaveConversation(conversation)
	if a.Profile.IsAdmin(conversation) {
		a.watchWithdrawals(conversation, link, envelope.CompletionRound)
		a.applyEarlierWithdrawal(conversation, request.member.MemberKey, record)
	} else {
		a.welcomer.ReturnRequests(conversation)
	}
	return true
}

// recordEndedMembership reports whether the requester's entry in the roster is that of a membership that has ended.
// The request of round is then a departure too, because this admin may not have read that yet.
func (a *Admissions) recordEndedMembership(conversation *schema.Conversation, request *GroupRequest, round uint64) bool {
	g, memberKey := conversation.Group, request.member.MemberKey
	if slices.Contains(g.Departed, memberKey) {
		return len(request.KeyId) == 0
	}
	if request.LastVersionRound == 0 ||
		grouphistory.ResolveGroup(a.Environment, conversation).ListVersionsOfMember(request.member)[0].Round > request.LastVersionRound {
		return false
	}
	event := schema.HistoryEvent{Kind: schema.HistoryLeft, Actor: a.authors.DescribeMember(conversation, memberKey)}
	a.timeline.InsertEvent(conversation, round, event)
	g.Departed = append(g.Departed, memberKey)
	a.intents.ReconcileGroup(conversation)
	return true
}

func (a *Admissions) ApproveGroupRequest(conversation *schema.Conversation, memberKey [32]byte, request requests.RequestRecord) error {
	return a.approveRequest(conversation, memberKey, request, group.LinkSeed{})
}

// approveRequest counts the addition against the link with admissionSeed, unless that is zero.
func (a *Admissions) approveRequest(
	conversation *schema.Conversation, memberKey [32]byte, request requests.RequestRecord, admissionSeed group.LinkSeed,
) error {
	if err := a.Profile.CheckCanAdminister(conversation); err != nil {
		return err
	}
	requester, round := group.Member{MemberKey: memberKey, AuthorKey: request.AuthorKey}, a.welcomer.FindRequestRound(request)
	switch entry, isInRoster := conversation.Group.State.FindMember(memberKey); {
	case a.welcomer.FinishSupersededRequest(conversation, requester, request.WelcomeRoute, round):
		a.outcomes.RecordOutcome(conversation, schema.Intent{Kind: schema.IntentAdd, Member: requester}, "")
		a.requests.TakeRequest(conversation.ID, memberKey)
		return nil
	case a.authors.HasProvenKey(conversation, requester), request.WelcomeRoute.IsSharedAnswer:
	case isInRoster && entry.AuthorKey != request.AuthorKey:
		return fmt.Errorf("%w: the request would replace a member, and does not prove their key: ask them to upgrade and join again",
			schema.ErrNotAllowed)
	}
	memberCount := len(conversation.Group.State.Roster)
	for _, pending := range conversation.Group.Intents {
		if pending.Kind == schema.IntentAdd {
			memberCount++
		}
	}
	if !conversation.Group.HasMember(memberKey) && memberCount >= schema.MaxGroupSize {
		return fmt.Errorf("%w: the group has %d members", schema.ErrLimitExceeded, schema.MaxGroupSize)
	}
	a.authors.UpdateAuthor(conversation, memberKey, func(author *schema.Author) {
		author.ApprovedKey, author.ApprovedRound = request.AuthorKey, round
	})
	knowsRemoval := a.authors.WasRemoved(conversation, memberKey) ||
		slices.ContainsFunc(conversation.Group.Intents, schema.Intent{Kind: schema.IntentRemove, Member: requester}.HasSameTarget)
	a.intents.AddIntent(conversation, schema.Intent{
		Kind: schema.IntentAdd, Member: requester, WelcomeRoute: request.WelcomeRoute, ApprovalKey: request.ApprovalKey, RequestRound: round,
		Sequence: conversation.Sequence + 1, AdmissionSeed: admissionSeed, ApprovalSecret: request.ApprovalSecret,
		ApprovalRound: a.Clock.GetOpenRound(), FailsIfRemoved: !knowsRemoval, EarlierDeclineID: deriveEarlierDeclineID(request),
	})
	return nil
}

func (a *Admissions) ReceiveCheck(conversation *schema.Conversation, envelope *schema.ReceivedEnvelope) bool {
	link := schema.DeriveCheckLink(conversation)
	plaintext, err := link.OpenRequest(envelope.Data)
	request := a.ParseGroupRequest(link, plaintext)
	if err != nil || request == nil || !request.IsAuthenticated {
		return false
	}
	if len(request.KeyId) != len(schema.ID{}) {
		return false
	}
	switch state, keyID := conversation.Group.State, schema.ID(request.KeyId); {
	case a.isLagging(conversation, request):
	case a.findMissedRound(conversation, request) != 0:
		a.welcomeAgain(conversation, request, envelope.CompletionRound)
	case keyID == schema.DeriveKeyID(state.Key):
		if request.NeedsConfirmation && state.FindRole(request.member) != group.RoleNone &&
			groupchanges.CanConfirmVersion(a.Environment, conversation.Group, request.member) {
			a.welcomer.SendRefusal(conversation, request.member.MemberKey, request.welcomeRoute, hushpb.GroupRefusal_GROUP_REFUSAL_CURRENT)
		}
	case state.FindRole(request.member) != group.RoleNone:
		// The two have applied different changes, or this admin lacks one, so only the admins can say which version the group continues with.
		a.welcomer.SendRefusal(conversation, request.member.MemberKey, request.welcomeRoute, hushpb.GroupRefusal_GROUP_REFUSAL_DIVERGED)
	}
	return true
}

// findMissedRound returns the round of the first change of this admin's chain that the requester lacks. It returns 0
// if the requester has this version, or one that this admin does not know.
func (a *Admissions) findMissedRound(conversation *schema.Conversation, request *GroupRequest) (round uint64) {
	if discarded := a.findDiscardedVersion(conversation, request); discarded != nil {
		return discarded.FindForkPoint().GetSuccessor().Round
	}
	if len(request.KeyId) == len(schema.ID{}) && schema.ID(request.KeyId) != schema.DeriveKeyID(conversation.Group.State.Key) {
		a.DB.LoadValue(groupintents.BuildVersionKey(conversation, schema.ID(request.KeyId)), &round)
	}
	return round
}

// findDiscardedVersion returns the requester's version if that is discarded, or nil.
func (a *Admissions) findDiscardedVersion(conversation *schema.Conversation, request *GroupRequest) *group.Version {
	if len(conversation.Group.RetainedChannels) == 0 || len(request.KeyId) != len(schema.ID{}) {
		return nil
	}
	for _, version := range grouphistory.ResolveGroup(a.Environment, conversation).Discarded {
		if schema.DeriveKeyID(version.Key) == schema.ID(request.KeyId) {
			return version
		}
	}
	return nil
}

// wasAdminInVersion reports whether this admin already had its role in the superseded version with keyID.
func (a *Admissions) wasAdminInVersion(conversation *schema.Conversation, keyID []byte) bool {
	var changeRound uint64
	if len(keyID) != len(schema.ID{}) || !a.DB.LoadValue(groupintents.BuildVersionKey(conversation, schema.ID(keyID)), &changeRound) {
		return false
	}
	return !slices.ContainsFunc(database.ListValues[schema.HistoryEvent](&a.DB, schema.TableHistoryEvents.BuildKey(conversation.ID[:])),
		func(event *schema.HistoryEvent) bool {
			return event.Kind == schema.HistoryPromoted && event.Subject.MemberKey == a.Profile.MemberKey &&
				event.TimeMs >= a.Network.CloseTime(changeRound).UnixMilli()
		})
}

// isLagging reports whether the requester has yet to read the change that superseded its key, and so needs no answer.
func (a *Admissions) isLagging(conversation *schema.Conversation, request *GroupRequest) bool {
	var changeRound uint64
	return len(request.KeyId) == len(schema.ID{}) &&
		a.DB.LoadValue(groupintents.BuildVersionKey(conversation, schema.ID(request.KeyId)), &changeRound) &&
		request.ReadRound < changeRound && a.findDiscardedVersion(conversation, request) == nil
}

// welcomeAgain sends the current version to an authenticated requester, unless it has that. round stored the request.
func (a *Admissions) welcomeAgain(conversation *schema.Conversation, request *GroupRequest, round uint64) {
	g := conversation.Group
	switch keyID := schema.DeriveID(g.State.Key[:]); {
	case string(request.KeyId) == string(keyID[:]):
	case g.State.FindRole(request.member) != group.RoleNone ||
		slices.ContainsFunc(g.Reproposal.Updated, func(member group.Member) bool { return member.AuthorKey == request.member.AuthorKey }):
		a.intents.AddIntent(conversation, schema.Intent{
			Kind: schema.IntentWelcome, Member: request.member, WelcomeRoute: request.welcomeRoute, RequestRound: round,
			MissedRound: a.findMissedRound(conversation, request), HasVersion: len(request.KeyId) > 0,
		})
	case a.findDiscardedVersion(conversation, request) != nil && !a.authors.WasRemoved(conversation, request.member.MemberKey):
		a.welcomer.SendRefusal(conversation, request.member.MemberKey, request.welcomeRoute, hushpb.GroupRefusal_GROUP_REFUSAL_DIVERGED)
	default:
		a.welcomer.SendRefusal(conversation, request.member.MemberKey, request.welcomeRoute, hushpb.GroupRefusal_GROUP_REFUSAL_REMOVED)
	}
}
