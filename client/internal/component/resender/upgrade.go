package resender

import "hushmarket.example/hush/client/internal/schema"

// The first opening of an earlier release's profile recovers the texts that this release would not have missed.

// RereadDiscardedEnvelopes rewinds each contact's mailboxes to the envelopes that release 2 may have discarded: the
// texts that preceded the contact's proof, and renewals, which it took for envelopes that do not decrypt.
func (re *Resender) RereadDiscardedEnvelopes() {
	for _, conversation := range schema.ScanByID(re.conversations.ByID) {
		contact := conversation.Contact
		if contact == nil || !conversation.IsListed() {
			continue
		}
		r := re.readers.FindReader(conversation.ID, contact.ReceivingKey)
		if r == nil {
			continue
		}
		if contact.FirstRound != 0 && (contact.IsPeerProofPending || !re.Clock.IsExpired(contact.FirstRound)) {
			re.readers.RereadRounds(r, schema.RoundRange{FirstRound: contact.FirstRound, LastRound: re.findFirstProvenRound(conversation)})
		}
		for _, gap := range re.timeline.ListGaps(conversation) {
			if gap.Kind == schema.GapLost && !re.Clock.IsExpired(gap.LastRound) {
				re.readers.RereadRounds(r, schema.RoundRange{FirstRound: gap.FirstRound, LastRound: gap.LastRound})
			}
		}
		if unreadables := re.resends.ListUnreadable(conversation.ID); len(unreadables) > 0 {
			re.readers.RereadRounds(r, schema.RoundRange{
				FirstRound: unreadables[0].Head.Round, LastRound: unreadables[len(unreadables)-1].Head.Round,
			})
		}
	}
}

// findFirstProvenRound returns the round of the contact's oldest text in the history, or clock.Progress.IndexRound without one.
func (re *Resender) findFirstProvenRound(conversation *schema.Conversation) uint64 {
	for text := range re.messages.ScanTexts(conversation) {
		if text.Author == conversation.Contact.MemberKey {
			return text.Round
		}
	}
	return re.Clock.IndexRound
}
