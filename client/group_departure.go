package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A departure is a post, but its author need not read it: it counts if no change has an earlier round.

type departureRecord struct {
	// DepartureRound stored this member's departure on the current version's channel, or is 0.
	DepartureRound uint64 `cbor:",omitzero"`
	// IsDeleted hides a group that this member deleted while its departure was incomplete, or could still be lost.
	IsDeleted bool `cbor:",omitzero"`
}

// reconcileDeparture sends this member's departure once it is no admin, and its posts and requests are answered.
func (gi *groupIntents) reconcileDeparture(conversation *conversationRecord) {
	g := conversation.Group
	switch isAdmin := gi.profile.isAdmin(conversation); {
	case g.state == nil || g.isReadingBacklog() || !g.hasIntent(intentLeave) && conversation.State != ConversationLeft:
	case isAdmin && (len(g.listMembers()) > 1 || gi.outbox.hasEntry(conversation, routePost)):
	case isAdmin && (gi.profile.Replay != nil || !gi.groupOrder.hasReadChanges(conversation, gi.profile.RestoredRound)): // Another copy may have added members.
	case isAdmin || len(g.listMembers()) == 1:
		gi.versions.closeAfterBacklog(conversation, max(g.VersionRound, g.HeardRound))
	case g.DepartureRound != 0 && gi.groupOrder.hasReadChanges(conversation, g.DepartureRound-1):
		gi.timeline.insertEvent(conversation, g.DepartureRound, historyEventRecord{Kind: HistoryLeft, Actor: gi.authors.describeMember(conversation, gi.profile.MemberKey)})
		gi.finishDeparture(conversation, g.DepartureRound)
	case conversation.State != ConversationLeft:
		conversation.State = ConversationLeft
		gi.conversations.saveConversation(conversation)
		fallthrough
	default:
		if g.ProposalID.isZero() && !gi.outbox.hasEntry(conversation, routePost) && !gi.links.hasGroupLink(conversation) {
			g.ProposalID = gi.composer.sendVersionPayload(conversation, routeChange, &hushpb.Payload{Control: &hushpb.Payload_GroupLeave{GroupLeave: true}})
		}
	}
}

// lacksDeparture reports whether this member has left, and has neither queued nor stored that. A restore deletes its intentLeave.
func (gi *groupIntents) lacksDeparture(conversation *conversationRecord) bool {
	return conversation.State == ConversationLeft && conversation.Group.DepartureRound == 0 && !gi.outbox.hasEntry(conversation, routeChange)
}

// recordDeparture takes a finished entry of the group.
func (gi *groupIntents) recordDeparture(conversation *conversationRecord, entry *outboxEntry) {
	if g := conversation.Group; entry.Route.Kind == routeChange && entry.isStored() && g.state != nil && g.state.IsGuarded() && entry.Route.Key == g.state.Key {
		g.DepartureRound = entry.getCompletionRound()
		gi.db.SaveRecord(conversation)
	}
}

// finishDeparture closes the group, and retains a statement of the departure of round for a loss. Another admin may
// then replace one of this member's own last changes, and never read a later version's fork channel.
func (gi *groupIntents) finishDeparture(conversation *conversationRecord, round uint64) {
	gi.outbox.markAttemptedPostsHeld(conversation)
	statement := gi.announceMembershipEnd(conversation, round)
	repetitions := []sentEnvelope{gi.forks.newRepetition(conversation, deriveForkKey(conversation.Group.state.Key), round, statement)}
	for _, applied := range slices.Backward(gi.forks.listSuccessions(conversation)) {
		if applied.Author.MemberKey == gi.profile.MemberKey && applied.Round < round && len(repetitions) < maxForkWatchCount {
			repetition := gi.forks.newRepetition(conversation, applied.ForkKey, applied.Round, statement) // Its round makes it a distinct envelope.
			repetition.FirstRound = round                                                                 // It follows the repeated changes.
			repetitions = append(repetitions, repetition)
		}
	}
	gi.versions.closeAfterBacklog(conversation, round)
	for _, repetition := range repetitions {
		gi.forks.retainRepetition(repetition, round, false)
	}
}

// markAttemptedPostsHeld sets WasHeld for the texts that a restored profile may have stored after its departure.
// Readers show those until an admin's change has removed it.
func (o *outbox) markAttemptedPostsHeld(conversation *conversationRecord) {
	for _, entry := range o.listEntries(conversation, routePost) {
		if entry.isGroupText() && entry.isAttempted() {
			entry.WasHeld = true
			o.db.SaveRecord(entry)
		}
	}
}

// announceMembershipEnd precedes the erasure of the author key, and returns the signed statement of it. A watched version
// may have a lost successor that still lists this member, so the statement is written to its fork channel. If this member has the
// lost successor, a rival may list it. Only a departure is written then, because readers would take a removal for one.
func (gi *groupIntents) announceMembershipEnd(conversation *conversationRecord, round uint64) (envelope []byte) {
	envelope = gi.composer.sealPayload(conversation, &hushpb.Payload{Removal: describeContestableRemoval(conversation), Control: &hushpb.Payload_HasLeft{HasLeft: true}})
	for _, w := range conversation.Group.ForkWatches {
		if !w.IsLost || conversation.State == ConversationLeft || conversation.Group.hasIntent(intentLeave) {
			gi.outbox.resendEnvelope(gi.forks.newRepetition(conversation, w.Key, round, envelope))
		}
	}
	return envelope
}

// deleteExceptDepartures is deleteConversation, but keeps this member's statements that it has left, under a hidden record.
func (e *conversationEraser) deleteExceptDepartures(conversation *conversationRecord) {
	e.outbox.sendFinalStatements(conversation)
	departures := slices.DeleteFunc(e.outbox.listSentEnvelopes(conversation), func(sent *database.Transient[sentEnvelope]) bool { return !e.profile.isOwnDeparture(&sent.Value) })
	queued := slices.DeleteFunc(e.outbox.listEntries(conversation, routeFork), func(entry *outboxEntry) bool { return !e.profile.isOwnDeparture(newSentEnvelope(entry)) })
	if e.deleteConversation(conversation); len(departures) == 0 {
		return
	}
	hidden := &conversationRecord{ID: conversation.ID, State: ConversationLeft, Group: &groupRecord{departureRecord: departureRecord{IsDeleted: true}}}
	e.conversations.trackConversation(hidden)
	e.db.SaveRecord(hidden)
	for _, sent := range departures {
		database.PutTransient(&e.db, sent.Value.buildKey(), sent.Round, sent.Value)
	}
	for _, entry := range queued {
		e.outbox.resendEnvelope(*newSentEnvelope(entry))
	}
}

// isOwnDeparture reports whether sent repeats a result of announceMembershipEnd.
func (p *profileRecord) isOwnDeparture(sent *sentEnvelope) bool {
	envelope, payload := sent.parseRepetition()
	return group.HasAuthorPrefix(envelope, p.MemberKey) && payload.GetHasLeft()
}
