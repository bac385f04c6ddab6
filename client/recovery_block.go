package client

import "slices"

// A member may have read a threat and blocked its sender after the backup. The restored profile must recover that text
// without ending the block. So it reads the contact's records from before the block, and asks for those that it lacks.
// While a request is open it also reads later records, of which it accepts only the answers.

// isReadingBeforeBlock reports whether r, the reader of a blocked contact, has such a recovery to finish.
func (p *readPolicy) isReadingBeforeBlock(r *reader) bool {
	contact := p.conversations.byID[r.ownerID].Contact
	return contact.RecoversBeforeBlock && (p.resends.byConversation[r.ownerID] != nil || r.hasPendingRecord(p.profile.RestoredRound))
}

// limitBlockEnd takes the endRound of the block that contains round, and excludes the rounds that may hold an answer.
func (p *readPolicy) limitBlockEnd(r *reader, round, endRound uint64) uint64 {
	switch {
	case endRound != openEndRound || !p.conversations.byID[r.ownerID].Contact.RecoversBeforeBlock || p.resends.byConversation[r.ownerID] == nil:
		return endRound
	case round > p.profile.RestoredRound:
		return 0
	}
	return p.profile.RestoredRound + 1
}

// isBlockedEnvelope reports whether envelope was stored during a block of contact, and is not part of an answer.
func (p *profileRecord) isBlockedEnvelope(contact *contactRecord, envelope *receivedEnvelope) bool {
	return contact.RecoversBeforeBlock && p.findBlockEnd(contact.MemberKey, envelope.completionRound) != 0 &&
		!slices.Contains([]byte{typeResendAnswer, typeResendRenewal}, envelope.data[0])
}
