package client

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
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
}

func buildSentEnvelopeKey(conversationID, envelopeID identifier) []byte {
	return tableSentEnvelopes.buildKey(conversationID[:], envelopeID[:])
}

// retainEnvelope keeps no envelope whose route holds a group's key, because superseded keys must be erased.
func (o *outbox) retainEnvelope(entry *outboxEntry) {
	if kind := entry.Route.Kind; kind != routeContact && kind != routePost && kind != routeRequest {
		return
	}
	sent := &sentEnvelope{ConversationID: entry.ConversationID, Route: entry.Route, Seed: entry.Seed, Content: entry.Content, FirstRound: entry.getCompletionRound()}
	var envelope []byte
	for _, fragment := range entry.Fragments {
		sent.Fragments, sent.FirstRound = append(sent.Fragments, fragment.Fragment), min(sent.FirstRound, fragment.StoredRound)
		envelope = append(envelope, fragment.Fragment.Data...)
	}
	key := buildSentEnvelopeKey(entry.ConversationID, deriveIdentifier(envelope))
	if entry.IsResend && !o.db.HasKey(key) {
		return // The message was deleted during the resend.
	}
	database.PutTransient(&o.db, key, entry.getCompletionRound(), sent)
	if entry.LostRounds != (roundRange{}) && slices.ContainsFunc(entry.Fragments, func(fragment *outboxFragment) bool { return entry.LostRounds.containsRound(fragment.StoredRound) }) {
		o.resendEnvelope(*sent)
	}
}

// resendEnvelope queues the same bytes, so a recipient who has the envelope discards it. A text stays delivered.
func (o *outbox) resendEnvelope(sent sentEnvelope) {
	conversation := o.conversations.byID[sent.ConversationID]
	if conversation == nil {
		return
	}
	expectedState := ConversationActive
	if sent.Route.Kind == routeRequest || conversation.Contact != nil && conversation.State == ConversationPending {
		expectedState = ConversationPending
	}
	if conversation.State != expectedState || conversation.Contact != nil && o.profile.isBlocked(conversation.Contact.MemberKey) {
		return
	}
	entry := o.enqueueFragments(conversation, sent.Route, sent.Fragments)
	entry.Seed, entry.Content, entry.IsResend = sent.Seed, sent.Content, true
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
		if entry.isAttempted() {
			entry.LostRounds = roundRange{min(cmp.Or(entry.LostRounds, rounds).FirstRound, rounds.FirstRound), max(entry.LostRounds.LastRound, rounds.LastRound)}
			o.db.SaveRecord(entry)
		}
		for _, fragment := range entry.Fragments {
			if slices.ContainsFunc(fragment.UnansweredRounds, rounds.containsRound) {
				fragment.MayBeRead = true
			}
			if fragment.IsStored && rounds.containsRound(fragment.StoredRound) {
				fragment.IsStored, fragment.MayBeRead = false, true // AttemptRound remains, so a query precedes a write to another mailbox.
				o.markRetrying(entry, fragment)
				o.db.SaveRecord(entry)
			}
		}
	}
	var lost []sentEnvelope
	for _, stored := range database.ListValues[database.Transient[sentEnvelope]](&o.db, tableSentEnvelopes.buildKey()) {
		if stored.Value.FirstRound <= rounds.LastRound && stored.Round >= rounds.FirstRound && !isQueued[stored.Value.Fragments[0].ComputeDigest()] {
			lost = append(lost, stored.Value)
		}
	}
	slices.SortFunc(lost, func(a, b sentEnvelope) int { return cmp.Compare(a.FirstRound, b.FirstRound) })
	return lost
}
