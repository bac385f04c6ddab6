package client

import "time"

// screenDisappearedText takes each new text of a contact, and reports whether it must not be shown: its timer may have
// ended on the copy of the profile that this one replaces. That copy received none later than logActivityInterval after its last entry.
func (t *messageTable) screenDisappearedText(conversation *conversationRecord, message *messageRecord) bool {
	timer := time.Duration(conversation.Contact.selectTimer(message)) * time.Second
	if timer == 0 {
		return false
	}
	p := &t.profile
	p.timedTextRound = max(p.timedTextRound, message.Round)
	return p.OtherCopyRound != 0 && message.Round <= p.OtherCopyRound+t.network.CountRounds(logActivityInterval) &&
		message.Round+t.network.CountRounds(timer) <= p.RestoredRound
}
