package client

// reportExpiredTexts precedes the first reads after an absence. It tells each new contact whose texts, from before the
// acceptance, have expired unread by openRound.
func (s *contactSync) reportExpiredTexts(openRound uint64) {
	firstLiveRound := s.clock.getFirstLiveRound(openRound)
	for _, r := range s.readers.pending {
		if r.kind != channelContact || firstLiveRound == 0 || !r.hasPendingRecord(firstLiveRound-1) {
			continue
		}
		conversation := s.conversations.byID[r.ownerID]
		contact := conversation.Contact
		mayHaveShownText := s.profile.Replay != nil || s.messages.authors.loadAuthor(conversation.ID, contact.MemberKey).TextSequence != 0
		// The interval keeps a background member from sending its state with each slot.
		if !mayHaveShownText && contact.FirstShownRound+s.network.CountRounds(minResetInterval) < firstLiveRound && s.profile.checkCanSend(conversation) == nil {
			contact.FirstShownRound = firstLiveRound
			s.sendContactState(conversation, false)
		}
	}
}
