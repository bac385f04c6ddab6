package readpolicy

import (
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/projection"
)

// A member may have read a threat and blocked its sender after the backup. The restored profile must recover that text
// without ending the block. So it reads the contact's records from before the block, and asks for those that it lacks.
// While a request is open it also reads later records, of which it accepts only the answers.

// isReadingBeforeBlock reports whether r, the reader of a blocked contact, has such a recovery to finish.
func (p *Policy) isReadingBeforeBlock(r *readers.Reader) bool {
	contact := p.conversations.ByID[r.OwnerID].Contact
	return contact.RecoversBeforeBlock && (p.resends.ByConversation[r.OwnerID] != nil || r.HasPendingRecord(p.Profile.RestoredRound))
}

// limitBlockEnd takes the endRound of the block that contains round, and excludes the rounds that may hold an answer.
func (p *Policy) limitBlockEnd(r *readers.Reader, round, endRound uint64) uint64 {
	switch {
	case endRound != projection.OpenEndRound || !p.conversations.ByID[r.OwnerID].Contact.RecoversBeforeBlock ||
		p.resends.ByConversation[r.OwnerID] == nil:
		return endRound
	case round > p.Profile.RestoredRound:
		return 0
	}
	return p.Profile.RestoredRound + 1
}
