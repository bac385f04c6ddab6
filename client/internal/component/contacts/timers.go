package contacts

import (
	"cmp"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

func (s *Sync) SetTimer(conversation *schema.Conversation, timer time.Duration) error {
	if err := cmp.Or(s.Profile.CheckCanSend(conversation), s.outbox.CheckSpace()); err != nil {
		return err
	}
	contact := conversation.Contact
	seconds := uint32(timer / time.Second)
	s.composer.SendPayload(conversation, &hushpb.Payload{Control: &hushpb.Payload_TimerSeconds{TimerSeconds: seconds}})
	round := projection.GetSequenceRound(conversation.Sequence)
	s.Account.AppendChoice(conversation.ID.BuildRegisterKey(account.KindTimer), account.TimerChange{
		Seconds: seconds, Round: round, Sequence: conversation.Sequence,
		FirstRound: max(round, contact.PeerTimerRound+1), // A change that follows the contact's is the newer one.
	})
	return nil
}

func (s *Sync) SendTimer(conversation *schema.Conversation) {
	s.composer.SendPayload(conversation, &hushpb.Payload{
		Control: &hushpb.Payload_TimerSeconds{TimerSeconds: conversation.Contact.OwnTimerSeconds},
	})
}

// applyPeerTimer stores that the contact has agreed to seconds since round, by the payload with sequence.
func (s *Sync) applyPeerTimer(conversation *schema.Conversation, seconds uint32, round, sequence uint64) {
	contact, log, previous := conversation.Contact, s.OpenLog(conversation.ID),
		s.messages.ListPeerTimers(conversation)
	change := messages.BuildTimerUpdate(contact.MemberKey, seconds, round, sequence)
	log.Merge(previous[0], nil)
	log.Merge(change, nil)
	s.projectOwnTimers(conversation, projection.ListTimerIntervals(previous))
	s.ProjectTimerEvents(conversation, contact.MemberKey, sequence)
	if sequence <= contact.TimerSequence {
		return
	}
	// A payload from before a block is read after it, and says nothing of the changes that the block discarded.
	precedesBlock := slices.ContainsFunc(s.Profile.GetBlocks(contact.MemberKey).Intervals, func(block projection.Interval) bool {
		return projection.GetSequenceRound(sequence) < block.FirstRound
	})
	contact.TimerSequence, contact.IsPeerTimerStale = sequence, contact.IsPeerTimerStale && precedesBlock
	s.conversations.SaveConversation(conversation)
	if seconds != contact.PeerTimerSeconds {
		contact.PeerTimerSeconds, contact.PeerTimerRound = seconds, min(round, s.Clock.GetCurrentRound()+1)
	}
}

// projectOwnTimers recomputes the timers of this member's texts, from the first round in which the contact's differ from previous.
func (s *Sync) projectOwnTimers(conversation *schema.Conversation, previous []projection.TimerInterval) {
	changes := s.messages.ListPeerTimers(conversation)
	intervals := projection.ListTimerIntervals(changes)
	// The updates that decided the texts before the first interval are no longer stored.
	firstRound := max(projection.FindFirstDifference(previous, intervals), intervals[0].FirstRound)
	if contact := conversation.Contact; firstRound == projection.OpenEndRound || contact.OwnTimerSeconds == 0 && contact.OwnTimerRound == 0 {
		return // Nothing has changed, or this member has never had a timer.
	}
	var texts []*schema.Message
	for message := range s.messages.ScanTextsBackward(conversation) {
		if message.Author != s.Profile.MemberKey {
			continue
		}
		if message.State == schema.MessageDelivered && message.Round < s.Clock.GetFirstTimelyRound(firstRound) {
			break // The texts of one outbox are stored in any order, so the scan covers another day.
		}
		if message.Round == 0 || message.Round >= firstRound {
			texts = append(texts, message)
		}
	}
	for _, message := range texts {
		if s.messages.SetOwnTimer(message, projection.FindOwnTimer(s.messages.LoadUpdate(message), changes)) {
			s.messages.PutMessage(message)
		}
	}
	for _, entry := range s.outbox.ListEntries(conversation) {
		entry.Message = nil
	}
}

// ResynchronizeState follows the expiry of the conversation's unread records, which may have held a contact's name, timer or acceptance.
func (s *Sync) ResynchronizeState(conversation *schema.Conversation) {
	switch contact := conversation.Contact; {
	case contact == nil || contact.GetPeerTimer() == 0 && contact.StateQueryRound > s.Clock.GetFirstTimelyRound(s.Clock.GetCurrentRound()):
	case s.Profile.Replay != nil || s.Profile.IsBlocked(contact.MemberKey): // The end of either asks for the state.
		contact.IsPeerTimerStale = true
		s.conversations.SaveConversation(conversation)
	default:
		contact.StateQueryRound = s.Clock.GetCurrentRound()
		s.resynchronizeContact(conversation)
	}
}

// StampTimer makes the payload of a text carry its timer. It adds nothing while neither member has set one.
func StampTimer(conversation *schema.Conversation, payload *hushpb.Payload) {
	if contact := conversation.Contact; contact != nil && (contact.OwnTimerSeconds != 0 || contact.PeerTimerSeconds != 0) {
		payload.Control = &hushpb.Payload_TimerSeconds{TimerSeconds: contact.GetAgreedTimer()}
	}
}

// ApplyOwnTimers takes all known changes of this member's timer, oldest first.
func (s *Sync) ApplyOwnTimers(conversation *schema.Conversation, changes []account.TimerChange) {
	contact := conversation.Contact
	contact.OwnTimerSeconds, contact.OwnTimerRound, contact.EndedTimers = 0, 0, nil
	for _, change := range changes {
		if contact.OwnTimerSeconds != 0 {
			ended := projection.TimerInterval{Seconds: contact.OwnTimerSeconds, FirstRound: contact.OwnTimerRound, EndRound: change.Round}
			contact.EndedTimers = append(contact.EndedTimers, ended)
		}
		contact.OwnTimerSeconds, contact.OwnTimerRound = change.Seconds, change.FirstRound
	}
}

// RestorePeerTimer applies the contact's choice as another copy of the profile has logged it.
func (s *Sync) RestorePeerTimer(conversation *schema.Conversation, logged account.PeerTimer) {
	if contact := conversation.Contact; logged.Sequence > contact.TimerSequence {
		wasStale := contact.IsPeerTimerStale
		s.applyPeerTimer(conversation, logged.Seconds, logged.Round, logged.Sequence)
		contact.IsPeerTimerStale = wasStale || logged.IsStale
	}
}
