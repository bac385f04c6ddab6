package client

import (
	"cmp"
	"slices"
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// timerHistory lets two contacts reach the same answer for each text, whoever is offline or changes the timer meanwhile:
// a text disappears if it carries a timer to which its recipient agreed in the round that stored it.
type timerHistory struct {
	// OwnTimerRound and PeerTimerRound are the rounds of the newest changes.
	OwnTimerRound, PeerTimerRound uint64 `cbor:",omitzero"`
	// EndedTimers holds this member's earlier timers, while texts that carry them can arrive.
	EndedTimers []endedTimer `cbor:",omitempty"`
	// IsPeerTimerStale is set while this client may have missed a change. It then promises no timer.
	IsPeerTimerStale bool `cbor:",omitzero"`
	// PeerTimerSequences holds the sequence numbers of the contact's newest payloads with a timer, ascending.
	PeerTimerSequences []uint64 `cbor:",omitempty"`
	// AssumedTimerSequence is the highest sequence number of a text with IsTimerAssumed.
	AssumedTimerSequence uint64 `cbor:",omitzero"`
}

type endedTimer struct {
	Seconds  uint32
	EndRound uint64
	// FirstRound is 0 in a record of an earlier release.
	FirstRound uint64 `cbor:",omitzero"`
}

func (h *timerHistory) recordOwnChange(previousSeconds uint32, round, firstLiveRound uint64) {
	h.EndedTimers = slices.DeleteFunc(h.EndedTimers, func(ended endedTimer) bool { return ended.EndRound < firstLiveRound })
	if previousSeconds != 0 {
		h.EndedTimers = append(h.EndedTimers, endedTimer{Seconds: previousSeconds, FirstRound: h.OwnTimerRound, EndRound: round})
	}
	h.OwnTimerRound = max(round, h.PeerTimerRound+1) // A change that follows the contact's is the newer one.
}

// getSequenceRound returns the round in which a payload with sequence was made, by its author's clock.
func getSequenceRound(sequence uint64) uint64 { return sequence / directory.MaxSlotsPerRound }

func (s *contactSync) setTimer(conversation *conversationRecord, timer time.Duration) error {
	if err := cmp.Or(s.profile.checkCanSend(conversation), s.outbox.checkSpace()); err != nil {
		return err
	}
	contact := conversation.Contact
	previousSeconds := contact.OwnTimerSeconds
	contact.OwnTimerSeconds = uint32(timer / time.Second)
	s.sendTimer(conversation)
	if contact.OwnTimerSeconds != previousSeconds {
		contact.recordOwnChange(previousSeconds, getSequenceRound(conversation.Sequence), s.clock.getFirstLiveRound(s.clock.IndexRound))
		s.timeline.insertTimerEvent(conversation, getSequenceRound(conversation.Sequence), s.profile.MemberKey, previousSeconds, contact.PeerTimerSeconds)
	}
	s.conversations.saveConversation(conversation)
	return nil
}

func (s *contactSync) sendTimer(conversation *conversationRecord) {
	s.composer.sendPayload(conversation, &hushpb.Payload{Control: &hushpb.Payload_TimerSeconds{TimerSeconds: conversation.Contact.OwnTimerSeconds}})
}

// applyPeerTimer takes the timer that the contact has agreed to since round, from the payload with sequence.
func (s *contactSync) applyPeerTimer(conversation *conversationRecord, seconds uint32, round, sequence uint64) {
	contact := conversation.Contact
	s.cancelAssumedTimers(conversation, seconds, sequence)
	if nextSequence := contact.insertPeerTimerSequence(sequence); nextSequence != 0 {
		s.applyOvertakenTimer(conversation, seconds, round, getSequenceRound(nextSequence))
	}
	if sequence <= contact.TimerSequence {
		return
	}
	// A payload from before a block is read after it, and says nothing of the changes that the block discarded.
	precedesBlock := slices.ContainsFunc(s.profile.BlockHistory[franking.FormatFingerprint(contact.MemberKey)], func(block blockInterval) bool {
		return getSequenceRound(sequence) < block.FirstRound
	})
	contact.TimerSequence, contact.IsPeerTimerStale = sequence, contact.IsPeerTimerStale && precedesBlock
	s.conversations.saveConversation(conversation)
	if previousSeconds := contact.PeerTimerSeconds; seconds != previousSeconds {
		contact.PeerTimerSeconds, contact.PeerTimerRound = seconds, min(round, s.clock.getCurrentRound()+1)
		s.cancelTimers(conversation, round)
		s.timeline.insertTimerEvent(conversation, contact.PeerTimerRound, contact.MemberKey, previousSeconds, contact.OwnTimerSeconds)
	}
}

// cancelTimers removes the timer from this member's texts that the contact keeps, because it changed its timer in round.
// It returns a cancelled timer to the texts that carry the new one.
func (s *contactSync) cancelTimers(conversation *conversationRecord, round uint64) {
	if contact := conversation.Contact; contact.OwnTimerSeconds == 0 && contact.OwnTimerRound == 0 {
		return // This member has never had a timer.
	}
	var kept, restored []*messageRecord
	for message := range s.messages.scanTextsBackward(conversation) {
		isOwn := message.Author == s.profile.MemberKey
		if isOwn && message.State == MessageDelivered && message.Round < round {
			break
		}
		if isOwn && message.TimerSeconds != 0 {
			kept, message.CancelledTimerSeconds = append(kept, message), message.TimerSeconds
		} else if seconds := message.CancelledTimerSeconds; seconds != 0 && seconds == conversation.Contact.PeerTimerSeconds {
			restored = append(restored, message)
		}
	}
	s.removeTimers(kept)
	s.restoreTimers(restored)
	for _, entry := range s.outbox.listEntries(conversation) {
		entry.message = nil
	}
}

func (s *contactSync) restoreTimers(restored []*messageRecord) {
	for _, message := range restored {
		if message.TimerSeconds, message.CancelledTimerSeconds = message.CancelledTimerSeconds, 0; message.State == MessageDelivered {
			s.messages.startTimer(message)
		}
		s.messages.putMessage(message)
	}
}

// cancelAssumedTimers corrects the texts of release 1 that overtook their author's change to seconds, which has sequence.
func (s *contactSync) cancelAssumedTimers(conversation *conversationRecord, seconds uint32, sequence uint64) {
	author := conversation.Contact.MemberKey
	if sequence >= conversation.Contact.AssumedTimerSequence {
		return
	}
	var kept []*messageRecord
	for message := range s.messages.scanTextsBackward(conversation) {
		if message.Author == author && message.Sequence < sequence {
			break
		}
		if message.IsTimerAssumed && message.TimerSeconds != seconds {
			kept = append(kept, message)
		}
	}
	s.removeTimers(kept)
}

func (s *contactSync) removeTimers(kept []*messageRecord) {
	for _, message := range kept {
		s.db.Delete(message.buildExpiryKey())
		message.TimerSeconds, message.ExpiryMs, message.IsTimerAssumed = 0, 0, false
		s.messages.putMessage(message)
	}
}

// resynchronizeTimers follows the expiry of unread records, which may have held a contact's withdrawal.
func (s *contactSync) resynchronizeTimers() {
	for _, conversation := range scanByID(s.conversations.byID) {
		switch contact := conversation.Contact; {
		case contact == nil || contact.getPeerTimer() == 0:
		case s.profile.Replay != nil || s.profile.isBlocked(contact.MemberKey): // The end of either asks for the state.
			contact.IsPeerTimerStale = true
			s.conversations.saveConversation(conversation)
		default:
			s.resynchronizeContact(conversation)
		}
	}
}

func (r *contactRecord) getPeerTimer() uint32 {
	if r.IsPeerTimerStale {
		return 0
	}
	return r.PeerTimerSeconds
}

func (r *contactRecord) getAgreedTimer() uint32 {
	if r.OwnTimerSeconds != r.getPeerTimer() {
		return 0
	}
	return r.OwnTimerSeconds
}

// findTimerChange returns Conversation.TimerChange.
func (r *contactRecord) findTimerChange() Direction {
	switch {
	case r.OwnTimerSeconds == r.getPeerTimer():
		return ""
	case r.IsPeerTimerStale || r.OwnTimerRound > r.PeerTimerRound || r.PeerTimerRound == 0 && r.PeerTimerSeconds == 0:
		return Outgoing
	}
	return Incoming
}

// stampTimer makes the payload of a text carry its timer. It adds nothing while neither member has set one.
func stampTimer(conversation *conversationRecord, payload *hushpb.Payload) {
	if contact := conversation.Contact; contact != nil && (contact.OwnTimerSeconds != 0 || contact.PeerTimerSeconds != 0) {
		payload.Control = &hushpb.Payload_TimerSeconds{TimerSeconds: contact.getAgreedTimer()}
	}
}

// selectTimer returns the timer of a new text, and sets its IsTimerAssumed.
func (r *contactRecord) selectTimer(message *messageRecord) uint32 {
	switch {
	case message.senderTimerSeconds != nil:
	case message.Author != r.MemberKey:
		return r.getAgreedTimer()
	case message.Sequence < r.TimerSequence || r.getAgreedTimer() == 0:
		return 0
	default:
		message.IsTimerAssumed, r.AssumedTimerSequence = true, max(r.AssumedTimerSequence, message.Sequence)
		return r.getAgreedTimer()
	}
	if seconds := *message.senderTimerSeconds; r.wasTimerAgreed(seconds, message.Round) {
		return seconds
	}
	return 0
}

// wasTimerAgreed reports whether this member's timer was seconds in round. A text that carries the timer follows the
// first agreement, whatever the clocks say, so a start counts only if that timer had ended before round.
func (r *contactRecord) wasTimerAgreed(seconds uint32, round uint64) bool {
	hadEnded := slices.ContainsFunc(r.EndedTimers, func(ended endedTimer) bool { return ended.Seconds == seconds && ended.EndRound <= round })
	containsRound := func(timer endedTimer) bool {
		return timer.Seconds == seconds && round < timer.EndRound && (!hadEnded || timer.FirstRound <= round)
	}
	return containsRound(endedTimer{Seconds: r.OwnTimerSeconds, FirstRound: r.OwnTimerRound, EndRound: openEndRound}) || slices.ContainsFunc(r.EndedTimers, containsRound)
}
