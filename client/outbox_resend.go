package client

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/ratchet"
	"hushmarket.example/hush/franking"
)

// sentEnvelope is what remains of a stored outboxEntry. It is deleted with its message.
type sentEnvelope struct {
	ConversationID identifier
	Route          route
	Seed           franking.Seed
	Content        []byte
	Fragments      []channel.Fragment
	// FirstRound stored the oldest fragment. The database.Transient's round stored the newest.
	FirstRound uint64
	// OriginalRound completed the first copy. Earlier releases omit it.
	OriginalRound uint64 `cbor:",omitzero"`
	// HintRound is that of the newest write. A repeated write is acknowledged with the first one's round, but has its own hint.
	HintRound uint64 `cbor:",omitzero"`
	// RenewalRound is when a post's newest renewal was queued, or 0.
	RenewalRound uint64 `cbor:",omitzero"`
	// KeyID identifies the channel that stored the last fragment of a post's first copy. Earlier releases omit it.
	KeyID identifier `cbor:",omitzero"`
	// OfferedLinkID is set on an offer.
	OfferedLinkID identifier `cbor:",omitzero"`
}

func buildSentEnvelopeKey(conversationID, envelopeID identifier) []byte {
	return tableSentEnvelopes.buildKey(conversationID[:], envelopeID[:])
}

func (s *sentEnvelope) joinFragments() (envelope []byte) {
	for _, fragment := range s.Fragments {
		envelope = append(envelope, fragment.Data...)
	}
	return envelope
}

func (s *sentEnvelope) buildKey() []byte {
	return buildSentEnvelopeKey(s.ConversationID, deriveIdentifier(s.joinFragments()))
}

func (s *sentEnvelope) getOriginalRound() uint64 { return cmp.Or(s.OriginalRound, s.FirstRound) }

func newSentEnvelope(entry *outboxEntry) *sentEnvelope {
	sent := &sentEnvelope{ConversationID: entry.ConversationID, Route: entry.Route, Seed: entry.Seed, Content: entry.Content, OriginalRound: entry.getCompletionRound()}
	sent.OfferedLinkID = entry.OfferedLinkID
	for _, fragment := range entry.Fragments {
		sent.Fragments = append(sent.Fragments, fragment.Fragment)
		if entry.Route.Kind == routePost && fragment.IsStored && fragment.StoredRound == sent.OriginalRound {
			sent.KeyID = deriveKeyID(fragment.Mailbox.Key)
		}
	}
	return sent
}

// findSentEnvelope returns what is retained of the envelope that entry writes, or nil.
func (o *outbox) findSentEnvelope(entry *outboxEntry) *sentEnvelope {
	if !entry.ResentID.isZero() {
		return database.FindTransient[sentEnvelope](&o.db, buildSentEnvelopeKey(entry.ConversationID, entry.ResentID))
	}
	return database.FindTransient[sentEnvelope](&o.db, buildSentEnvelopeKey(entry.ConversationID, entry.deriveEnvelopeID()))
}

// retainEnvelope keeps no envelope whose route holds a group's key. See group_repeat.go for changes and departures.
func (o *outbox) retainEnvelope(entry *outboxEntry) {
	var sent *sentEnvelope
	if entry.IsResend {
		sent = o.findSentEnvelope(entry) // It is nil if the message was deleted during the resend.
	} else if slices.Contains([]routeKind{routeContact, routePost, routeRequest, routeWelcome, routeSnapshot}, entry.Route.Kind) {
		sent = newSentEnvelope(entry)
	}
	if sent == nil {
		return
	}
	sent.OriginalRound, sent.FirstRound = sent.getOriginalRound(), entry.getCompletionRound()
	for _, fragment := range entry.Fragments {
		sent.FirstRound, sent.HintRound = min(sent.FirstRound, fragment.StoredRound), max(sent.HintRound, fragment.AttemptRound)
	}
	database.PutTransient(&o.db, sent.buildKey(), entry.getCompletionRound(), sent)
	if entry.Route.Kind != routePost && entry.hasLostFragment() { // For a post, see groupResender.finishPost.
		o.resendEnvelope(*sent)
	}
}

func (e *outboxEntry) hasLostFragment() bool {
	return e.LostRounds != (roundRange{}) && slices.ContainsFunc(e.Fragments, func(fragment *outboxFragment) bool { return fragment.isLost(e.LostRounds) })
}

// isLost reports whether rounds hold the record of a stored fragment, or its newest hint.
func (f *outboxFragment) isLost(rounds roundRange) bool {
	return rounds.containsRound(f.StoredRound) || f.AttemptRound > f.StoredRound && rounds.containsRound(f.AttemptRound)
}

// extendLostRounds adds rounds to the LostRounds of entry, if it may be stored.
func (o *outbox) extendLostRounds(entry *outboxEntry, rounds roundRange) {
	if entry.isAttempted() {
		entry.LostRounds = roundRange{min(cmp.Or(entry.LostRounds, rounds).FirstRound, rounds.FirstRound), max(entry.LostRounds.LastRound, rounds.LastRound)}
		o.db.SaveRecord(entry)
	}
}

// resendEnvelope queues the same bytes, so a recipient who has the envelope discards it. A text stays delivered. It takes no post.
func (o *outbox) resendEnvelope(sent sentEnvelope) {
	conversation := o.conversations.byID[sent.ConversationID]
	switch {
	case conversation == nil, sent.Route.Kind == routeRequest && conversation.State != ConversationPending:
		return
	case conversation.Contact != nil && !conversation.isListed():
		return
	}
	entry := o.enqueueFragments(conversation, sent.Route, sent.Fragments)
	entry.Seed, entry.Content, entry.IsResend = sent.Seed, sent.Content, true
	if sent.Route.Kind == routeContact {
		entry.OriginalRound = sent.getOriginalRound()
		if text := o.messages.findMessage(deriveIdentifier(sent.joinFragments())); text != nil && text.Content.Kind == franking.KindText {
			entry.ResentID = text.ID
		}
	}
}

// splitBacklog returns the entries that are written in the outbox's order, and the backlog of copies, newest first. The loss
// of a whole shard queues copies of 30 days, of which recipients lack mostly the newest. Up to maxBacklogCount fragments
// are no backlog. While a contact has over maxOvertakenCount copies, the entries that its ratchet may be unable
// to skip to keep their order, and follow the others.
func (o *outbox) splitBacklog() (ordered, backlog []*outboxEntry) {
	fragmentCount, copyCounts := 0, map[identifier]int{}
	for _, entry := range o.entries {
		if entry.OriginalRound != 0 {
			fragmentCount += len(entry.Fragments)
			copyCounts[entry.ConversationID]++
		}
	}
	if fragmentCount <= maxBacklogCount {
		return o.entries, nil
	}
	var sequential []*outboxEntry
	for _, entry := range o.entries {
		switch {
		case copyCounts[entry.ConversationID] > maxOvertakenCount && entry.followsLongChain():
			sequential = append(sequential, entry)
		case entry.OriginalRound == 0:
			ordered = append(ordered, entry)
		default:
			backlog = append(backlog, entry)
		}
	}
	slices.SortStableFunc(backlog, compareOriginalRounds)
	slices.Reverse(backlog)
	return append(ordered, sequential...), backlog
}

func (e *outboxEntry) followsLongChain() bool {
	return e.Route.Kind == routeContact && ratchet.MaySkipOver(e.Fragments[0].Fragment.Data, maxOvertakenCount)
}

// endBackloggedSession follows a loss. If new texts would wait for a contact's copies, it has them start another session.
func (o *outbox) endBackloggedSession(conversation *conversationRecord) {
	copies := slices.DeleteFunc(o.listEntries(conversation, routeContact), func(entry *outboxEntry) bool { return entry.OriginalRound == 0 })
	if len(copies) > maxOvertakenCount && slices.MaxFunc(copies, compareOriginalRounds).followsLongChain() {
		conversation.Contact.Sessions = conversation.Contact.Sessions.MarkReceiveOnly()
		o.db.SaveRecord(conversation)
	}
}

func compareOriginalRounds(a, b *outboxEntry) int {
	return cmp.Compare(a.OriginalRound, b.OriginalRound)
}

func (o *outbox) listSentEnvelopes(conversation *conversationRecord) []*database.Transient[sentEnvelope] {
	return database.ListValues[database.Transient[sentEnvelope]](&o.db, tableSentEnvelopes.buildKey(conversation.ID[:]))
}

// markLost has the entries' fragments that rounds stored written again. It returns the finished envelopes of those rounds
// that are not queued, oldest first.
func (o *outbox) markLost(rounds roundRange) []sentEnvelope {
	isQueued := map[channel.Digest]bool{}
	for _, entry := range o.entries {
		isQueued[entry.Fragments[0].Fragment.ComputeDigest()] = true
		o.extendLostRounds(entry, rounds)
		for _, fragment := range entry.Fragments {
			if slices.ContainsFunc(fragment.UnansweredRounds, rounds.containsRound) {
				fragment.MayBeRead = true
			}
			if fragment.IsStored && fragment.isLost(rounds) {
				fragment.IsStored, fragment.MayBeRead = false, true // AttemptRound remains, so a query precedes a write to another mailbox.
				o.markRetrying(entry, fragment)
				o.db.SaveRecord(entry)
			}
		}
	}
	var lost []sentEnvelope
	for _, stored := range database.ListValues[database.Transient[sentEnvelope]](&o.db, tableSentEnvelopes.buildKey()) {
		if stored.Value.FirstRound <= rounds.LastRound && max(stored.Round, stored.Value.HintRound) >= rounds.FirstRound && !isQueued[stored.Value.Fragments[0].ComputeDigest()] {
			lost = append(lost, stored.Value)
		}
	}
	slices.SortFunc(lost, func(a, b sentEnvelope) int { return cmp.Compare(a.FirstRound, b.FirstRound) })
	return lost
}
