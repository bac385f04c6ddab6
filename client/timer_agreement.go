package client

import (
	"cmp"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/update"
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
}

type endedTimer = projection.TimerInterval

// getSequenceRound returns the round in which a payload with sequence was made, by its author's clock.
func getSequenceRound(sequence uint64) uint64 { return projection.GetSequenceRound(sequence) }

func (s *contactSync) setTimer(conversation *conversationRecord, timer time.Duration) error {
	if err := cmp.Or(s.profile.checkCanSend(conversation), s.outbox.checkSpace()); err != nil {
		return err
	}
	contact := conversation.Contact
	seconds := uint32(timer / time.Second)
	s.composer.sendPayload(conversation, &hushpb.Payload{Control: &hushpb.Payload_TimerSeconds{TimerSeconds: seconds}})
	round := getSequenceRound(conversation.Sequence)
	s.account.appendChoice(conversation.ID.buildRegisterKey(account.KindTimer), account.TimerChange{
		Seconds: seconds, Round: round, Sequence: conversation.Sequence,
		FirstRound: max(round, contact.PeerTimerRound+1), // A change that follows the contact's is the newer one.
	})
	return nil
}

func (s *contactSync) sendTimer(conversation *conversationRecord) {
	s.composer.sendPayload(conversation, &hushpb.Payload{Control: &hushpb.Payload_TimerSeconds{TimerSeconds: conversation.Contact.OwnTimerSeconds}})
}

func buildTimerUpdate(author [32]byte, seconds uint32, round, sequence uint64) update.Update {
	return update.Update{
		Reference: update.Reference{Author: author}, Kind: update.KindTimer, Sequence: sequence,
		StoredRound: round, OriginalRound: round, TimerSeconds: seconds,
	}
}

// listPeerTimers returns the contact's updates of KindTimer. The contactRecord has the last, even after a deletion of the chat.
func (t *messageTable) listPeerTimers(conversation *conversationRecord) []update.Update {
	contact := conversation.Contact
	if changes := t.openLog(conversation.ID).List(update.KindTimer, contact.MemberKey); len(changes) > 0 {
		return changes
	}
	return []update.Update{buildTimerUpdate(contact.MemberKey, contact.PeerTimerSeconds, contact.PeerTimerRound, contact.TimerSequence)}
}

// applyPeerTimer stores that the contact has agreed to seconds since round, by the payload with sequence.
func (s *contactSync) applyPeerTimer(conversation *conversationRecord, seconds uint32, round, sequence uint64) {
	contact, log, previous := conversation.Contact, s.openLog(conversation.ID), s.messages.listPeerTimers(conversation)
	change := buildTimerUpdate(contact.MemberKey, seconds, round, sequence)
	log.Merge(previous[0], nil)
	log.Merge(change, nil)
	s.projectOwnTimers(conversation, projection.ListTimerIntervals(previous))
	s.projectTimerEvents(conversation, contact.MemberKey, sequence)
	if sequence <= contact.TimerSequence {
		return
	}
	// A payload from before a block is read after it, and says nothing of the changes that the block discarded.
	precedesBlock := slices.ContainsFunc(s.profile.getBlocks(contact.MemberKey).Intervals, func(block blockInterval) bool {
		return getSequenceRound(sequence) < block.FirstRound
	})
	contact.TimerSequence, contact.IsPeerTimerStale = sequence, contact.IsPeerTimerStale && precedesBlock
	s.conversations.saveConversation(conversation)
	if seconds != contact.PeerTimerSeconds {
		contact.PeerTimerSeconds, contact.PeerTimerRound = seconds, min(round, s.clock.getCurrentRound()+1)
	}
}

// projectOwnTimers recomputes the timers of this member's texts, from the first round in which the contact's differ from previous.
func (s *contactSync) projectOwnTimers(conversation *conversationRecord, previous []projection.TimerInterval) {
	changes := s.messages.listPeerTimers(conversation)
	intervals := projection.ListTimerIntervals(changes)
	// The updates that decided the texts before the first interval are no longer stored.
	firstRound := max(projection.FindFirstDifference(previous, intervals), intervals[0].FirstRound)
	if contact := conversation.Contact; firstRound == openEndRound || contact.OwnTimerSeconds == 0 && contact.OwnTimerRound == 0 {
		return // Nothing has changed, or this member has never had a timer.
	}
	var texts []*messageRecord
	for message := range s.messages.scanTextsBackward(conversation) {
		if message.Author != s.profile.MemberKey {
			continue
		}
		if message.State == MessageDelivered && message.Round < s.clock.getFirstTimelyRound(firstRound) {
			break // The texts of one outbox are stored in any order, so the scan covers another day.
		}
		if message.Round == 0 || message.Round >= firstRound {
			texts = append(texts, message)
		}
	}
	for _, message := range texts {
		if s.messages.setOwnTimer(message, projection.FindOwnTimer(s.messages.loadUpdate(message), changes)) {
			s.messages.putMessage(message)
		}
	}
	for _, entry := range s.outbox.listEntries(conversation) {
		entry.message = nil
	}
}

// setOwnTimer reports whether the timer of this member's text has changed. The caller then stores the text.
func (t *messageTable) setOwnTimer(message *messageRecord, seconds uint32) bool {
	if message.TimerSeconds == seconds {
		return false
	}
	t.db.Delete(message.buildExpiryKey())
	if message.TimerSeconds, message.ExpiryMs = seconds, 0; message.State == MessageDelivered {
		t.startTimer(message)
	}
	return true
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

// selectTimer returns the timer of the contact's new text.
func (r *contactRecord) selectTimer(message *messageRecord) uint32 {
	return projection.FindTimer(message.buildUpdate(update.KindText), r.listOwnTimers())
}

func (r *contactRecord) listOwnTimers() []projection.TimerInterval {
	return append(slices.Clone(r.EndedTimers), endedTimer{Seconds: r.OwnTimerSeconds, FirstRound: r.OwnTimerRound, EndRound: openEndRound})
}
