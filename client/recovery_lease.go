package client

// Files that were copied during a run must learn of the direct texts that the run sent afterwards. A text causes a log
// entry, and starts a lease on its contact, during which further texts cause none. So a copy either lacks an entry, or
// holds the lease. Close ends all leases, and a profile that is opened with one asks that contact for its own texts.

// recordSentText takes the conversation of each direct text. The caller saves it.
func (l *profileLog) recordSentText(conversation *conversationRecord) {
	if round := max(l.clock.getCurrentRound(), l.clock.FilledRound); l.profile.HasLog && round >= conversation.Contact.LeaseEndRound {
		conversation.Contact.LeaseEndRound = round + l.network.CountRounds(logActivityInterval)
		l.requestEntry()
	}
}

// releaseLeases ends all leases, and returns the conversations whose lease had not expired.
func (p *profileRecovery) releaseLeases() (leased []*conversationRecord) {
	for _, conversation := range scanByID(p.conversations.byID) {
		if contact := conversation.Contact; contact != nil && contact.LeaseEndRound != 0 {
			if contact.LeaseEndRound > p.clock.getCurrentRound() && conversation.isListed() {
				leased = append(leased, conversation)
			}
			contact.LeaseEndRound = 0
			p.db.SaveRecord(conversation)
		}
	}
	return leased
}

// recoverLeasedTexts follows the opening of a profile.
func (p *profileRecovery) recoverLeasedTexts() {
	lastRound := max(p.network.RoundAt(p.clock.getNetworkTime()), max(p.clock.IndexRound, p.clock.FilledRound)+p.network.CountRounds(logActivityInterval))
	for _, conversation := range p.releaseLeases() {
		p.resends.requestHistory(conversation, p.clock.IndexRound, lastRound)
	}
}
