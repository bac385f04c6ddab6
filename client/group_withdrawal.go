package client

import (
	"fmt"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/directory"
)

// A member withdraws a request by writing its tag to a channel of the link, which the admin reads even after revoking that.
// An admin can accept the request first. So the chat is only hidden, and the member leaves as soon as it has the roster.
//
//	withdrawal = 1 || HMAC(welcome key, "group/withdrawal-tag")[:16]

const (
	labelWithdrawalChannel = "hush/v1/link/withdrawal-channel\x00"
	labelWithdrawalTag     = "hush/v1/group/withdrawal-tag\x00"
	withdrawalFormat       = 1
	withdrawalSize         = 1 + 16
	// authorSeedLifetime follows the last request or membership. An admin can read a request for half of it.
	authorSeedLifetime = 2 * directory.MessageLifetime
)

func deriveWithdrawalKey(approvalKey channel.Key) channel.Key {
	return symmetric.ComputeMAC(approvalKey[:], []byte(labelWithdrawalChannel))
}

func encodeWithdrawal(welcomeKey channel.Key) []byte {
	tag := symmetric.ComputeMAC(welcomeKey[:], []byte(labelWithdrawalTag))
	return append([]byte{withdrawalFormat}, tag[:withdrawalSize-1]...)
}

func isWithdrawal(envelope []byte) bool {
	return len(envelope) == withdrawalSize && envelope[0] == withdrawalFormat
}

func checkPendingGroup(conversation *conversationRecord) error {
	if conversation.Group == nil || conversation.State != ConversationPending {
		return fmt.Errorf("%w: you have no pending request to join this group (state %s)", ErrNotAllowed, conversation.State)
	}
	return nil
}

// mayBeAccepted reports whether conversation is a group without this member, and has a request that may be stored.
func (o *outbox) mayBeAccepted(conversation *conversationRecord) bool {
	g := conversation.Group
	if g == nil || g.state != nil {
		return false
	}
	unsent := slices.DeleteFunc(o.listEntries(conversation, routeRequest), func(entry *outboxEntry) bool {
		return entry.IsResend || entry.isAttempted()
	})
	return len(unsent) < len(g.listJoinings())
}

// withdrawRequests hides a group without this member, and withdraws its requests. It keeps the departures of an earlier membership.
func (v *groupVersions) withdrawRequests(conversation *conversationRecord) {
	g := conversation.Group
	if conversation.State == ConversationRemoved {
		v.outbox.abandonRemovedGroup(conversation)
		conversation.State, g.SettingKeySuffix = ConversationPending, generateMembershipSuffix()
		v.readers.updateReaders(conversation)
	}
	envelopes := v.outbox.listSentEnvelopes(conversation)
	v.outbox.removeEntries(v.outbox.listEntries(conversation, routeRequest, routeReminder)...)
	v.hideGroup(conversation)
	for _, sent := range envelopes {
		if isWithdrawal(sent.Value.joinFragments()) || v.profile.isOwnDeparture(&sent.Value) {
			database.PutTransient(&v.db, sent.Value.buildKey(), sent.Round, sent.Value)
		}
	}
	v.outbox.sendWithdrawals(conversation, g.listJoinings())
}

func (o *outbox) sendWithdrawals(conversation *conversationRecord, joinings []*joiningRecord) {
	for _, joining := range joinings {
		if !joining.isCheck() && !joining.IsWithdrawn {
			o.sendWithdrawal(conversation, joining)
		}
		joining.IsWithdrawn = true
	}
}

// sendWithdrawal uses routeWelcome, which leads to any channel of one member's bucket, and outlasts the membership.
func (o *outbox) sendWithdrawal(conversation *conversationRecord, joining *joiningRecord) {
	destination := route{routeWelcome, deriveWithdrawalKey(joining.ApprovalKey), joining.AdminBucketValue}
	o.enqueueEnvelope(conversation, destination, encodeWithdrawal(joining.WelcomeKey), nil)
}

// sweepAuthorSeed erases the author seed authorSeedLifetime after the last membership, and after the last request of a deleted chat.
func (v *groupVersions) sweepAuthorSeed(conversation *conversationRecord) {
	g := conversation.Group
	lastRound := g.EndRound
	for _, joining := range g.listJoinings() {
		lastRound = max(lastRound, joining.RequestRound)
	}
	isInUse := g.state != nil || g.Joining != nil && !g.IsDeleted
	if isInUse || g.AuthorSeed == [32]byte{} || v.clock.getCurrentRound() < lastRound+v.network.CountRounds(authorSeedLifetime) {
		return
	}
	if conversation.State == ConversationPending {
		v.closeGroup(conversation, ConversationReturned)
	}
	conversation.Group.AuthorSeed, conversation.Group.LastVersionRound = [32]byte{}, 0
	v.db.SaveRecord(conversation)
}

// watchWithdrawals precedes the storing of a request of round, which came through the link with approvalKey.
func (a *groupAdmissions) watchWithdrawals(conversation *conversationRecord, approvalKey channel.Key, round uint64) {
	g, key := conversation.Group, deriveWithdrawalKey(approvalKey)
	if !slices.Contains(g.WithdrawalKeys, key) {
		g.WithdrawalKeys = append(g.WithdrawalKeys, key)
		a.readers.updateReaders(conversation)
		a.readers.probeChannel(a.readers.findReader(conversation.ID, key), round+1, a.clock.IndexRound)
	}
}

// sweepWithdrawalKeys stops reading the withdrawals of the links that have no unanswered request or pending addition.
func (v *groupVersions) sweepWithdrawalKeys(conversation *conversationRecord) {
	g, isNeeded := conversation.Group, map[channel.Key]bool{}
	if len(g.WithdrawalKeys) == 0 {
		return
	}
	for _, request := range database.ListValues[requestRecord](&v.db, tableRequests.buildKey(conversation.ID[:])) {
		isNeeded[deriveWithdrawalKey(request.ApprovalKey)] = true
	}
	for _, i := range g.Intents {
		isNeeded[deriveWithdrawalKey(i.ApprovalKey)] = true
	}
	g.WithdrawalKeys = slices.DeleteFunc(g.WithdrawalKeys, func(key channel.Key) bool { return !isNeeded[key] })
	v.db.SaveRecord(conversation)
	v.readers.updateReaders(conversation)
}

func buildWithdrawalKey(conversation *conversationRecord, withdrawal []byte) []byte {
	return buildScopedKey(conversation.ID, deriveIdentifier(append([]byte(labelWithdrawalTag), withdrawal...)))
}

// receiveWithdrawal keeps the withdrawal for a request that is read later, and ends the request or the addition that it names.
func (a *groupAdmissions) receiveWithdrawal(conversation *conversationRecord, envelope *receivedEnvelope) bool {
	if !isWithdrawal(envelope.data) {
		return false
	}
	database.PutTransient(&a.db, buildWithdrawalKey(conversation, envelope.data), envelope.completionRound, envelope.completionRound)
	isNamed := func(destination route) bool {
		return string(encodeWithdrawal(destination.Key)) == string(envelope.data)
	}
	for _, request := range database.ListValues[requestRecord](&a.db, tableRequests.buildKey(conversation.ID[:])) {
		if message := a.messages.findMessage(request.MessageID); message != nil && isNamed(request.WelcomeRoute) {
			a.endWithdrawnRequest(conversation, message.Author, envelope.completionRound)
		}
	}
	g := conversation.Group
	isWithdrawn := func(i intent) bool { return i.Kind == intentAdd && isNamed(i.WelcomeRoute) }
	if index := slices.IndexFunc(g.Intents, isWithdrawn); index >= 0 {
		withdrawn := g.Intents[index]
		mayBeStored := withdrawn.IsProposed && !g.ProposalID.isZero() && !a.intents.hasUnwrittenProposal(conversation)
		a.insertWithdrawalEvent(conversation, withdrawn.Member.MemberKey, envelope.completionRound)
		a.intents.outcomes.finishIntents(conversation, CauseWithdrawn, isWithdrawn)
		if mayBeStored {
			a.intents.addIntent(conversation, intent{Kind: intentRemove, Member: withdrawn.Member})
		} else {
			a.intents.replaceProposal(conversation)
		}
	}
	return false // A restored profile must read it again.
}

// applyEarlierWithdrawal follows the storing of the request of member, whose answer goes to destination.
func (a *groupAdmissions) applyEarlierWithdrawal(conversation *conversationRecord, member group.Member, destination route) {
	if round := database.FindTransient[uint64](&a.db, buildWithdrawalKey(conversation, encodeWithdrawal(destination.Key))); round != nil {
		a.endWithdrawnRequest(conversation, member.MemberKey, *round)
	}
}

// endWithdrawnRequest leaves the request reportable, as declining does.
func (a *groupAdmissions) endWithdrawnRequest(conversation *conversationRecord, memberKey [32]byte, round uint64) {
	a.requests.takeRequest(conversation.ID, memberKey)
	a.insertWithdrawalEvent(conversation, memberKey, round)
}

func (a *groupAdmissions) insertWithdrawalEvent(conversation *conversationRecord, memberKey [32]byte, round uint64) {
	if !a.profile.isBlocked(memberKey) {
		event := historyEventRecord{Kind: HistoryRequestWithdrawn, Actor: a.authors.describeMember(conversation, memberKey)}
		a.welcomer.timeline.insertEvent(conversation, round, event)
	}
}

// mayLackWithdrawal reports whether a withdrawal is known and unread.
// Any holder of a link can write its channel, so a flood is not awaited.
func (o *groupOrder) mayLackWithdrawal(conversation *conversationRecord) bool {
	return conversation.Group.hasIntent(intentAdd) && slices.ContainsFunc(o.readers.pending, func(r *reader) bool {
		return r.ownerID == conversation.ID && r.kind == channelWithdrawal && r.countPending() <= maxBacklogCount
	})
}

// awaitsLaterRequest reports whether a withdrawal waits for the group's links. An approval passes to its member's next request.
func (o *groupOrder) awaitsLaterRequest(conversation *conversationRecord) bool {
	return conversation.Group.hasIntent(intentAdd) && slices.ContainsFunc(o.readers.pending, func(r *reader) bool {
		link := o.links.byID[r.ownerID]
		return r.kind == channelLink && link.GroupID == conversation.ID && !link.isReadingPaused() && r.countPending() <= maxBacklogCount &&
			len(o.db.ListKeys(tableRequests.buildKey())) < MaxRequestCount
	})
}
