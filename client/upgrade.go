package client

// The first opening of an earlier release's profile recovers the texts that this release would not have missed.

// seedReplyLog records the rounds of each conversation's newest texts, which committed. Release 1 kept no replyLog.
func (d *rollbackDetector) seedReplyLog(messages *messageTable) {
	for _, conversation := range scanByID(d.conversations.byID) {
		var newestRound uint64
		for text := range messages.scanTexts(conversation) {
			newestRound = max(newestRound, text.Round)
		}
		if newestRound != 0 {
			d.recordReplyRound(newestRound)
		}
	}
}

// rereadDiscardedEnvelopes rewinds each contact's mailboxes to the envelopes that release 2 may have discarded: the
// texts that preceded the contact's proof, and renewals, which it took for envelopes that do not decrypt.
func (re *resender) rereadDiscardedEnvelopes() {
	for _, conversation := range scanByID(re.conversations.byID) {
		contact := conversation.Contact
		if contact == nil || !conversation.isListed() {
			continue
		}
		r := re.readers.findReader(conversation.ID, contact.ReceivingKey)
		if r == nil {
			continue
		}
		if contact.FirstRound != 0 && (contact.AwaitsProof || !re.clock.isExpired(contact.FirstRound)) {
			re.readers.rereadRounds(r, roundRange{contact.FirstRound, re.findFirstProvenRound(conversation)})
		}
		for _, gap := range re.timeline.listGaps(conversation) {
			if gap.Kind == GapLost && !re.clock.isExpired(gap.LastRound) {
				re.readers.rereadRounds(r, roundRange{gap.FirstRound, gap.LastRound})
			}
		}
		if unreadables := re.resends.listUnreadable(conversation.ID); len(unreadables) > 0 {
			re.readers.rereadRounds(r, roundRange{unreadables[0].Head.Round, unreadables[len(unreadables)-1].Head.Round})
		}
	}
}

// findFirstProvenRound returns the round of the contact's oldest text in the history, or progressRecord.IndexRound without one.
func (re *resender) findFirstProvenRound(conversation *conversationRecord) uint64 {
	for text := range re.messages.scanTexts(conversation) {
		if text.Author == conversation.Contact.MemberKey {
			return text.Round
		}
	}
	return re.clock.IndexRound
}
