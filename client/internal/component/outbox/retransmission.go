package outbox

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/ratchet"
	"hushmarket.example/hush/client/internal/schema"
)

// FindSentEnvelope returns what is retained of the envelope that entry writes, or nil.
func (o *Outbox) FindSentEnvelope(entry *schema.OutboxEntry) *schema.SentEnvelope {
	if !entry.OriginalID.IsZero() {
		return database.FindTransient[schema.SentEnvelope](&o.DB, schema.BuildSentEnvelopeKey(entry.ConversationID, entry.OriginalID))
	}
	return database.FindTransient[schema.SentEnvelope](&o.DB, schema.BuildSentEnvelopeKey(entry.ConversationID, entry.DeriveEnvelopeID()))
}

// IsRetransmittedSince reports whether the envelope with id has a queued retransmission, or one that was stored in round or later.
func (o *Outbox) IsRetransmittedSince(conversation *schema.Conversation, id schema.ID, round uint64) bool {
	sent := database.FindTransient[schema.SentEnvelope](&o.DB, schema.BuildSentEnvelopeKey(conversation.ID, id))
	return sent != nil && sent.FirstRound >= round && sent.FirstRound > sent.GetOriginalRound() ||
		slices.ContainsFunc(o.ListEntries(conversation), func(entry *schema.OutboxEntry) bool { return entry.OriginalID == id })
}

// retainEnvelope keeps no envelope whose route holds a group's key. See grouprepair/change.go for changes and departures.
// The copy of a pin is composed again from its current text.
func (o *Outbox) retainEnvelope(entry *schema.OutboxEntry) {
	var sent *schema.SentEnvelope
	if entry.IsRetransmission {
		sent = o.FindSentEnvelope(entry) // It is nil if the message was deleted during the retransmission.
	} else if entry.CopiedPin == nil && slices.Contains([]schema.RouteKind{
		schema.RouteContact, schema.RoutePost, schema.RouteRequest, schema.RouteWelcome, schema.RouteSnapshot,
	}, entry.Route.Kind) {
		sent = schema.NewSentEnvelope(entry)
	}
	if sent == nil {
		return
	}
	sent.OriginalRound, sent.FirstRound, sent.IsFromOtherCopy = sent.GetOriginalRound(), entry.GetCompletionRound(), false
	for _, fragment := range entry.Fragments {
		sent.FirstRound, sent.HintRound = min(sent.FirstRound, fragment.StoredRound), max(sent.HintRound, fragment.AttemptRound)
	}
	database.PutTransient(&o.DB, sent.BuildKey(), entry.GetCompletionRound(), sent)
	if entry.Route.Kind != schema.RoutePost && entry.HasLostFragment() { // For a post, see grouprepair.Retransmitter.FinishPost.
		o.RetransmitEnvelope(*sent)
	}
}

// ExtendLostRounds adds rounds to the LostRounds of entry, if it may be stored.
func (o *Outbox) ExtendLostRounds(entry *schema.OutboxEntry, rounds schema.RoundRange) {
	if entry.IsAttempted() {
		entry.LostRounds = schema.RoundRange{
			FirstRound: min(cmp.Or(entry.LostRounds, rounds).FirstRound, rounds.FirstRound),
			LastRound:  max(entry.LostRounds.LastRound, rounds.LastRound),
		}
		o.DB.SaveRecord(entry)
	}
}

// RetransmitEnvelope queues the same bytes, so a recipient who has the envelope discards it. A text stays delivered. It takes no post.
func (o *Outbox) RetransmitEnvelope(sent schema.SentEnvelope) {
	conversation := o.conversations.ByID[sent.ConversationID]
	switch {
	case conversation == nil, sent.Route.Kind == schema.RouteRequest && conversation.State != schema.ConversationPending:
		return
	case conversation.Contact != nil && !conversation.IsListed():
		return
	}
	entry := o.enqueueFragments(conversation, sent.Route, sent.Fragments)
	entry.Seed, entry.Content, entry.IsRetransmission = sent.Seed, sent.Content, true
	if sent.Route.Kind == schema.RouteContact {
		entry.OriginalRound = sent.GetOriginalRound()
		if text := o.messages.FindMessage(schema.DeriveID(sent.JoinFragments())); text != nil && text.IsTextOrAction() {
			entry.OriginalID = text.ID
		}
	}
}

// maxOrderedFragmentCount is the most fragments of retransmissions for which a new text waits: 2 s, or 4 s with low data.
const maxOrderedFragmentCount = 4

// SplitBacklog returns the entries that are written in the outbox's order, and the backlog of retransmissions. The loss of a whole
// shard queues retransmissions of 30 days, of which recipients lack mostly the newest. So a backlog of over readpolicy.MaxBacklogCount
// fragments is newest first. While a contact has over readpolicy.MaxOvertakenCount retransmissions, the entries that its ratchet may be
// unable to skip to keep their order, and follow the others.
func (o *Outbox) SplitBacklog() (ordered, backlog []*schema.OutboxEntry) {
	fragmentCount, backlogCounts := 0, map[schema.ID]int{}
	for _, entry := range o.Entries {
		if entry.OriginalRound != 0 {
			fragmentCount += len(entry.Fragments)
			backlogCounts[entry.ConversationID]++
		}
	}
	if fragmentCount <= maxOrderedFragmentCount {
		return o.Entries, nil
	}
	var sequential []*schema.OutboxEntry
	for _, entry := range o.Entries {
		switch {
		case backlogCounts[entry.ConversationID] > readpolicy.MaxOvertakenCount && followsLongChain(entry):
			sequential = append(sequential, entry)
		case entry.OriginalRound == 0:
			ordered = append(ordered, entry)
		default:
			backlog = append(backlog, entry)
		}
	}
	if fragmentCount > readpolicy.MaxBacklogCount {
		slices.SortStableFunc(backlog, compareOriginalRounds)
		slices.Reverse(backlog)
	}
	return append(ordered, sequential...), backlog
}

func followsLongChain(e *schema.OutboxEntry) bool {
	return e.Route.Kind == schema.RouteContact && ratchet.MaySkipOver(e.Fragments[0].Fragment.Data, readpolicy.MaxOvertakenCount)
}

// EndBackloggedSession follows a loss. If new texts would wait for a contact's retransmissions, it has them start another session.
func (o *Outbox) EndBackloggedSession(conversation *schema.Conversation) {
	backlog := slices.DeleteFunc(o.ListEntries(conversation, schema.RouteContact), func(entry *schema.OutboxEntry) bool {
		return entry.OriginalRound == 0
	})
	if len(backlog) > readpolicy.MaxOvertakenCount && followsLongChain(slices.MaxFunc(backlog, compareOriginalRounds)) {
		conversation.Contact.Sessions = conversation.Contact.Sessions.MarkReceiveOnly()
		o.DB.SaveRecord(conversation)
	}
}

func compareOriginalRounds(a, b *schema.OutboxEntry) int {
	return cmp.Compare(a.OriginalRound, b.OriginalRound)
}

func (o *Outbox) ListSentEnvelopes(conversation *schema.Conversation) []*database.Transient[schema.SentEnvelope] {
	return database.ListValues[database.Transient[schema.SentEnvelope]](&o.DB, schema.TableSentEnvelopes.BuildKey(conversation.ID[:]))
}

// MarkLost has the entries' fragments that rounds stored written again. It returns the finished envelopes of those rounds
// that are not queued, oldest first.
func (o *Outbox) MarkLost(rounds schema.RoundRange) []schema.SentEnvelope {
	isQueued := map[channel.Digest]bool{}
	for _, entry := range o.Entries {
		isQueued[entry.Fragments[0].Fragment.ComputeDigest()] = true
		o.ExtendLostRounds(entry, rounds)
		for _, fragment := range entry.Fragments {
			if slices.ContainsFunc(fragment.UnansweredRounds, rounds.ContainsRound) {
				fragment.MayBeRead = true
			}
			if fragment.IsStored && fragment.IsLost(rounds) {
				fragment.IsStored, fragment.MayBeRead = false, true // AttemptRound remains, so a query precedes a write to another mailbox.
				o.MarkRetrying(entry, fragment)
				o.DB.SaveRecord(entry)
			}
		}
	}
	var lost []schema.SentEnvelope
	for _, stored := range database.ListValues[database.Transient[schema.SentEnvelope]](&o.DB, schema.TableSentEnvelopes.BuildKey()) {
		if stored.Value.FirstRound <= rounds.LastRound && max(stored.Round, stored.Value.HintRound) >= rounds.FirstRound &&
			!isQueued[stored.Value.Fragments[0].ComputeDigest()] {
			lost = append(lost, stored.Value)
		}
	}
	slices.SortFunc(lost, func(a, b schema.SentEnvelope) int { return cmp.Compare(a.FirstRound, b.FirstRound) })
	return lost
}

// finishRenewal gives a text the round and the tag of entry, its stored renewal.
func (o *Outbox) finishRenewal(entry *schema.OutboxEntry) {
	if message := o.messages.FindMessage(entry.FindRenewedID()); message != nil {
		message.MarkDelivered(entry, entry.StoredRound)
		o.messages.RemoveFailure(message)
		o.messages.SaveState(message)
	}
}
