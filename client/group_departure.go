package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A departure is a post, but its author need not read it: it counts if no change has an earlier round.

type departureRecord struct {
	// DepartureRound stored this member's departure on the current version's channel, or is 0.
	DepartureRound uint64 `cbor:",omitzero"`
	// SuccessionRound stored this member's newest proposal to become the admin of a group without one, or is 0.
	SuccessionRound uint64 `cbor:",omitzero"`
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
			versionID := deriveVersionID(group.DeriveForkKey(g.state.Key))
			departure := &hushpb.Payload{VersionId: versionID, Control: &hushpb.Payload_GroupLeave{GroupLeave: true}}
			g.ProposalID = gi.composer.sendVersionPayload(conversation, routeChange, departure)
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
		payload, _ := hushpb.Unmarshal[hushpb.Payload](newSentEnvelope(entry).joinFragments()[group.PostHeaderSize:])
		if payload.GetGroupChange() != nil {
			g.SuccessionRound = entry.getCompletionRound()
		} else {
			g.DepartureRound = entry.getCompletionRound()
		}
		gi.db.SaveRecord(conversation)
	}
}

// finishDeparture closes the group, and retains a statement of the departure of round for a loss.
func (gi *groupIntents) finishDeparture(conversation *conversationRecord, round uint64) {
	gi.outbox.markAttemptedPostsHeld(conversation)
	gi.outbox.announceMembershipEnd(conversation, round)
	statement := gi.outbox.newFinalStatement(conversation, group.DeriveForkKey(conversation.Group.state.Key), round)
	gi.versions.closeAfterBacklog(conversation, round)
	gi.forks.retainRepetition(statement, round, false)
}

// newFinalStatement returns this member's statement that it has left in round, for the fork channel with forkKey.
func (o *outbox) newFinalStatement(conversation *conversationRecord, forkKey channel.Key, round uint64) sentEnvelope {
	payload := hushpb.Marshal(&hushpb.Payload{VersionId: deriveVersionID(forkKey), Control: &hushpb.Payload_HasLeft{HasLeft: true}})
	envelope := group.SignPost(conversation.ID[:], o.profile.MemberKey, conversation.Group.AuthorSeed, payload)
	return o.newRepetition(conversation, forkKey, group.Retransmission{Round: round, Envelope: envelope})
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

// announceMembershipEnd precedes the erasure of the group's keys in round. After a loss, the chain may yet change to one that
// lists this member, so a statement goes to each retained fork channel.
func (o *outbox) announceMembershipEnd(conversation *conversationRecord, round uint64) {
	for _, retained := range conversation.Group.RetainedChannels {
		if retained.Kind == group.ChannelFork {
			statement := o.newFinalStatement(conversation, retained.Key, round)
			database.PutTransient(&o.db, statement.buildKey(), max(round, o.clock.getCurrentRound()), statement)
			o.resendEnvelope(statement)
		}
	}
}

// mayHaveRefusedPost reports whether this member has posted since a loss whose changes may yet be retransmitted.
// A brief loss is almost always an abort, so it counts only within its retransmissionWindow.
func (f *groupForks) mayHaveRefusedPost(conversation *conversationRecord) bool {
	envelopes := f.outbox.listSentEnvelopes(conversation)
	return slices.ContainsFunc(f.listRecentLosses(), func(lost group.RoundRange) bool {
		isOpen := f.isLongLoss(lost) || f.clock.getCurrentRound() <= lost.LastRound+f.network.CountRounds(retransmissionWindow)
		return isOpen && slices.ContainsFunc(envelopes, func(sent *database.Transient[sentEnvelope]) bool {
			return sent.Value.Route.Kind == routePost && sent.Round > lost.LastRound && f.outbox.messages.hasText(&sent.Value)
		})
	})
}

// hasText reports whether sent is the envelope of a text that the history shows.
func (t *messageTable) hasText(sent *sentEnvelope) bool {
	message := t.findMessage(deriveIdentifier(sent.joinFragments()))
	return message != nil && message.Content.Kind == franking.KindText
}

// holdRefusedPosts takes the versions of a member who has left. A change that it has read only since may forbid its last posts.
func (re *groupResender) holdRefusedPosts(conversation *conversationRecord, resolution *group.Resolution) {
	self := group.Member{MemberKey: re.profile.MemberKey, AuthorKey: conversation.Group.getAuthorKeyPair().Public}
	for _, sent := range re.listPostsAfter(conversation, resolution.Chain[0].Round) {
		round := sent.getOriginalRound()
		if round > resolution.Chain[0].Round && resolution.ListVersionsSince(round)[0].FindRole(self) < group.RolePoster {
			re.holdPost(sent)
		}
	}
}

// abandonRemovedGroup ends a removed member's wait for its removal to be discarded. conversation may be any.
func (o *outbox) abandonRemovedGroup(conversation *conversationRecord) {
	if conversation.State == ConversationRemoved {
		o.announceMembershipEnd(conversation, conversation.Group.VersionRound)
	}
	o.eraseHistory(conversation)
}

// deleteExceptDepartures is deleteConversation, but keeps this member's statements that it has left, under a hidden record.
func (e *conversationEraser) deleteExceptDepartures(conversation *conversationRecord) {
	e.outbox.abandonRemovedGroup(conversation)
	departures := slices.DeleteFunc(e.outbox.listSentEnvelopes(conversation), func(sent *database.Transient[sentEnvelope]) bool {
		return !e.profile.isOwnDeparture(&sent.Value)
	})
	queued := slices.DeleteFunc(e.outbox.listEntries(conversation, routeFork, routeWelcome), func(entry *outboxEntry) bool {
		sent := newSentEnvelope(entry)
		return !e.profile.isOwnDeparture(sent) && !isWithdrawal(sent.joinFragments())
	})
	if e.deleteConversation(conversation); len(departures)+len(queued) == 0 {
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
