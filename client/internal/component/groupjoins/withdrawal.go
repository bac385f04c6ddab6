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
// An admin can accept the request first. So the chat is only hidden, and the member leaves as soon as it has the roster.
//
//	withdrawal = 1 || HMAC(welcome key, "group/withdrawal-tag")[:16]

func CheckPendingGroup(conversation *schema.Conversation) error {
	if conversation.Group == nil || conversation.State != schema.ConversationPending {
		return fmt.Errorf("%w: you have no pending request to join this group (state %s)", schema.ErrNotAllowed, conversation.State)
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
		if message := a.messages.FindMessage(request.MessageID); message != nil && isNamed(request.WelcomeRoute) {
			a.endWithdrawnRequest(conversation, message.Author, envelope.CompletionRound)
		}
	}
	g := conversation.Group
	isWithdrawn := func(i schema.Intent) bool { return i.Kind == schema.IntentAdd && isNamed(i.WelcomeRoute) }
	if index := slices.IndexFunc(g.Intents, isWithdrawn); index >= 0 {
		withdrawn := g.Intents[index]
		mayBeStored := withdrawn.IsProposed && !g.ProposalID.IsZero() && !a.intents.HasUnwrittenProposal(conversation)
		a.insertWithdrawalEvent(conversation, withdrawn.Member.MemberKey, envelope.CompletionRound)
		a.outcomes.FinishIntents(conversation, schema.CauseWithdrawn, isWithdrawn)
		if mayBeStored {
			a.intents.AddIntent(conversation, schema.Intent{Kind: schema.IntentRemove, Member: withdrawn.Member})
		} else {
			a.intents.ReplaceProposal(conversation)
		}
	}
	return false // A restored profile must read it again.
}

// applyEarlierWithdrawal follows the storing of the request of member, whose answer goes to destination.
func (a *Admissions) applyEarlierWithdrawal(conversation *schema.Conversation, member group.Member, destination schema.Route) {
	if round := database.FindTransient[uint64](&a.DB,
		buildWithdrawalKey(conversation, outbox.EncodeWithdrawal(destination.Key))); round != nil {
		a.endWithdrawnRequest(conversation, member.MemberKey, *round)
	}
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
