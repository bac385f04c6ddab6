package recovery

import (
	"hushmarket.example/hush/client/internal/component/accountsync"
	"hushmarket.example/hush/client/internal/schema"
)

// Files that were copied during a run must learn of the direct texts that the run sent afterwards. A text causes a log
// entry, and starts a lease on its contact, during which further texts cause none. So a copy either lacks an entry, or
// holds the lease. Close ends all leases, and a profile that is opened with one asks that contact for its own texts.

// ReleaseLeases ends all leases, and returns the conversations whose lease had not expired.
func (p *Recovery) ReleaseLeases() (leased []*schema.Conversation) {
	for _, conversation := range schema.ScanByID(p.conversations.ByID) {
		if contact := conversation.Contact; contact != nil && contact.LeaseEndRound != 0 {
			if contact.LeaseEndRound > p.Clock.GetCurrentRound() && conversation.IsListed() {
				leased = append(leased, conversation)
			}
			contact.LeaseEndRound = 0
			p.DB.SaveRecord(conversation)
		}
	}
	return leased
}

// recoverLeasedTexts follows the opening of a profile.
func (p *Recovery) recoverLeasedTexts() {
	lastRound := max(p.Network.RoundAt(p.Clock.GetNetworkTime()),
		max(p.Clock.IndexRound, p.Clock.FilledRound)+p.Network.CountRounds(accountsync.LogActivityInterval))
	for _, conversation := range p.ReleaseLeases() {
		p.resends.RequestHistory(conversation, p.Clock.IndexRound, lastRound)
	}
}
