package groupjoins

import (
	"fmt"
	"slices"

	"hushmarket.example/hush/client/internal/component/groupannounce"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/requests"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
)

// A member withdraws a request by writing its tag to a channel of the link, which the admin reads even after revoking that.
// An admin can accept the request first. So the group stays pending, and the member leaves as soon as it has the roster.
//
//	withdrawal = 1 || HMAC(welcome key, "group/withdrawal-tag")[:16]
//
// An admin who declines a request through a shared link writes a record of the same form, which only the link's admins recognize.

// maxEarlierDeclineCount bounds requests.RequestRecord.EarlierDeclines. A requester withdraws the requests beyond that number.
const maxEarlierDeclineCount = 8

func CheckPendingGroup(conversation *schema.Conversation) error {
	if conversation.Group == nil || conversation.State != schema.ConversationPending {
		return fmt.Errorf("%w: you have no pending request to join this group (state %s)", schema.ErrNotAllowed, conversation.State)
	}
	if conversation.Group.HasWithdrawn() {
		return fmt.Errorf("%w: you have no pending request to join this group", schema.ErrNotAllowed)
	}
	return nil
}

// watchWithdrawals precedes the storing of a request of round, which came through link.
func (a *Admissions) watchWithdrawals(conversation *schema.Conversation, link *schema.Link, round uint64) {
	keys, key := &conversation.Group.WithdrawalKeys, outbox.DeriveWithdrawalKey(groupannounce.DeriveApprovalKey(link.DeriveChannelKey()))
	if link.Shared != nil {
		keys = &conversation.Group.SharedWithdrawalKeys
	}
	if !slices.Contains(*keys, key) {
		*keys = append(*keys, key)
		a.readers.UpdateReaders(conversation)
		r := a.readers.FindReader(conversation.ID, key)
		a.readers.ProbeChannel(r, round+1, readers.GetIndexedRound(&a.Clock, r))
	}
}

func buildWithdrawalKey(conversation *schema.Conversation, withdrawal []byte) []byte {
	return schema.BuildScopedKey(conversation.ID, schema.DeriveID(append([]byte(outbox.LabelWithdrawalTag), withdrawal...)))
}

// ReceiveWithdrawal keeps the withdrawal for a request that is read later, and ends the request or the addition that it names.
func (a *Admissions) ReceiveWithdrawal(conversation *schema.Conversation, envelope *schema.ReceivedEnvelope) bool {
	if !outbox.IsWithdrawal(envelope.Data) {
		return false
	}
	database.PutTransient(&a.DB, buildWithdrawalKey(conversation, envelope.Data), envelope.CompletionRound, envelope.CompletionRound)
	isNamed := func(destination schema.Route) bool {
		return string(outbox.EncodeWithdrawal(destination.Key)) == string(envelope.Data)
	}
	for _, request := range database.ListValues[requests.RequestRecord](&a.DB, schema.TableRequests.BuildKey(conversation.ID[:])) {
		switch message := a.messages.FindMessage(request.MessageID); {
		case message == nil:
		case isNamed(request.WelcomeRoute):
			a.endWithdrawnRequest(conversation, message.Author, envelope.CompletionRound)
		case request.WelcomeRoute.IsSharedAnswer && string(encodeDecline(*request)) == string(envelope.Data),
			deriveEarlierDeclineID(*request) == envelope.ID && message.Round <= envelope.CompletionRound:
			a.endDeclinedRequest(conversation, message.Author, envelope.CompletionRound)
		}
	}
	g := conversation.Group
	for index := range g.Intents {
		if i := &g.Intents[index]; i.EarlierDeclineID == envelope.ID && i.RequestRound <= envelope.CompletionRound ||
			i.Kind == schema.IntentAdd && i.WelcomeRoute.IsSharedAnswer &&
				string(outbox.EncodeDecline(i.ApprovalSecret, i.WelcomeRoute.Key)) == string(envelope.Data) {
			a.applyDecline(conversation, i, envelope.CompletionRound)
			break
		}
	}
	isWithdrawn := func(i schema.Intent) bool { return i.Kind == schema.IntentAdd && isNamed(i.WelcomeRoute) }
	if index := slices.IndexFunc(g.Intents, isWithdrawn); index >= 0 {
		withdrawn := g.Intents[index]
		mayBeStored := withdrawn.IsProposed && !g.ProposalID.IsZero() && !a.intents.HasUnwrittenProposal(conversation)
		a.insertWithdrawalEvent(conversation, withdrawn.Member.MemberKey, envelope.CompletionRound)
		a.outcomes.FinishIntents(conversation, schema.CauseWithdrawn, isWithdrawn)
		if mayBeStored {
			a.intents.AddIntent(conversation, schema.Intent{Kind: schema.IntentRemove, Member: withdrawn.Member, IsWithdrawal: true})
		} else {
			a.intents.ReplaceProposal(conversation)
		}
	}
	a.answerWelcomeQuery(conversation, envelope)
	return false // A restored profile must read it again.
}

// applyDecline takes a decline of round that names the request of addition. An earlier approval outweighs it, unless that was automatic.
func (a *Admissions) applyDecline(conversation *schema.Conversation, addition *schema.Intent, round uint64) {
	if round < addition.ApprovalRound || addition.AdmissionSeed != (group.LinkSeed{}) {
		addition.IsDeclined = true
		a.DB.SaveRecord(conversation)
		a.intents.ReplaceProposal(conversation)
	}
}

// applyEarlierDecline follows the passing of an approval to the later request of addition.
func (a *Admissions) applyEarlierDecline(conversation *schema.Conversation, addition *schema.Intent) {
	if round := database.FindTransient[uint64](&a.DB,
		buildWithdrawalKey(conversation, outbox.EncodeDecline(addition.ApprovalSecret, addition.WelcomeRoute.Key))); round != nil {
		a.applyDecline(conversation, addition, *round)
	}
}

// applyEarlierWithdrawal follows the storing of request, which is from the member with memberKey.
func (a *Admissions) applyEarlierWithdrawal(conversation *schema.Conversation, memberKey [32]byte, request requests.RequestRecord) {
	if round := database.FindTransient[uint64](&a.DB,
		buildWithdrawalKey(conversation, outbox.EncodeWithdrawal(request.WelcomeRoute.Key))); round != nil {
		a.endWithdrawnRequest(conversation, memberKey, *round)
	} else if round := database.FindTransient[uint64](&a.DB, buildWithdrawalKey(conversation, encodeDecline(request))); round != nil &&
		request.WelcomeRoute.IsSharedAnswer {
		a.endDeclinedRequest(conversation, memberKey, *round)
	} else if round := a.authors.LoadAuthor(conversation.ID, memberKey).DeclinedRound; !request.WelcomeRoute.IsSharedAnswer &&
		a.welcomer.FindRequestRound(*a.requests.FindRequest(conversation.ID, memberKey)) <= round {
		a.endDeclinedRequest(conversation, memberKey, round)
	}
}

// endDeclinedRequest takes another admin's decline of round.
func (a *Admissions) endDeclinedRequest(conversation *schema.Conversation, memberKey [32]byte, round uint64) {
	a.requests.TakeRequest(conversation.ID, memberKey)
	a.authors.UpdateAuthor(conversation, memberKey, func(author *schema.Author) { author.DeclinedRound = max(author.DeclinedRound, round) })
	a.conversations.SaveConversation(conversation)
}

// deriveEarlierDeclineID returns the schema.Intent.EarlierDeclineID for request, or zero.
func deriveEarlierDeclineID(request requests.RequestRecord) schema.ID {
	if request.WelcomeRoute.IsSharedAnswer || len(request.EarlierDeclines) == 0 {
		return schema.ID{}
	}
	return schema.DeriveID(request.EarlierDeclines[len(request.EarlierDeclines)-1].Record)
}

func encodeDecline(request requests.RequestRecord) []byte {
	return outbox.EncodeDecline(request.ApprovalSecret, request.WelcomeRoute.Key)
}

// listDeclines returns what ends request, which may be nil, and its member's earlier ones for the other admins of their shared links.
func listDeclines(request *requests.RequestRecord) []schema.Decline {
	if request == nil {
		return nil
	}
	if !request.WelcomeRoute.IsSharedAnswer {
		return request.EarlierDeclines
	}
	decline := schema.Decline{Key: outbox.DeriveWithdrawalKey(request.ApprovalKey), Record: encodeDecline(*request)}
	return schema.AppendBounded(request.EarlierDeclines, decline, maxEarlierDeclineCount)
}

// ShareDecline tells the other admins of a shared link that this one has declined request. It does not cancel their earlier approval.
func (a *Admissions) ShareDecline(conversation *schema.Conversation, request requests.RequestRecord) {
	declines := listDeclines(&request)
	if len(declines) == 0 || !a.Profile.HasOtherAdmin(conversation) {
		return
	}
	for _, decline := range slices.Backward(declines) {
		conversation.Group.DueDeclines = schema.AppendBounded(conversation.Group.DueDeclines, decline, schema.MaxOutboxSize)
	}
	a.outbox.EnqueueDeclines(conversation)
}

// endWithdrawnRequest leaves the request reportable, as declining does.
func (a *Admissions) endWithdrawnRequest(conversation *schema.Conversation, memberKey [32]byte, round uint64) {
	a.requests.TakeRequest(conversation.ID, memberKey)
	a.insertWithdrawalEvent(conversation, memberKey, round)
}

func (a *Admissions) insertWithdrawalEvent(conversation *schema.Conversation, memberKey [32]byte, round uint64) {
	if !a.Profile.IsBlocked(memberKey) {
		event := schema.HistoryEvent{Kind: schema.HistoryRequestWithdrawn, Actor: a.authors.DescribeMember(conversation, memberKey)}
		a.timeline.InsertEvent(conversation, round, event)
	}
}
