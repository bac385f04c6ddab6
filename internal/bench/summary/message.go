package summary

import (
	"slices"
	"time"

	"hushmarket.example/hush/internal/bench/history"
	"hushmarket.example/hush/internal/bench/workload"
	"hushmarket.example/hush/internal/session"
)

const (
	stateDelivered = "delivered"
	stateFailed    = "failed"
)

type message struct {
	sender int
	// readAt parallels recipients.
	recipients    []int
	readAt        []time.Duration
	hash          string
	fragmentCount int
	finalState    string
	// storedRound and storedTag come from the first acknowledgement or read. All others must agree.
	storedRound                      uint64
	storedTag                        string
	sentAt, attemptedAt, deliveredAt time.Duration
}

func (s *sliceState) addSend(event history.Event) {
	s.Messages["sent"]++
	s.messages[event.Message] = &message{
		sender:        event.Member,
		recipients:    event.Recipients,
		readAt:        slices.Repeat([]time.Duration{never}, len(event.Recipients)),
		hash:          event.Hash,
		fragmentCount: 1,
		sentAt:        event.Time,
		attemptedAt:   never,
		deliveredAt:   never,
	}
}

func (s *sliceState) addMessageEvent(event history.Event) {
	switch message := s.messages[event.Message]; {
	case message == nil:
		s.addViolation("unknown_message", "member %d has a %s event for message %d, which was never sent", event.Member, event.Type, event.Message)
	case event.Type == history.TypeAttempt:
		message.fragmentCount, message.attemptedAt = event.FragmentCount, min(message.attemptedAt, event.Time)
	case event.Type == history.TypeRead:
		s.addRead(message, event)
	case message.finalState != "" && event.State != message.finalState:
		s.addViolation("state_changed", "message %d became %s after %s", event.Message, event.State, message.finalState)
	case event.State == stateDelivered:
		message.finalState, message.deliveredAt = event.State, min(message.deliveredAt, event.Time)
		s.checkStoredCopy(message, event)
	case event.State == stateFailed:
		message.finalState = event.State
	}
}

func (s *sliceState) addRead(message *message, event history.Event) {
	s.checkStoredCopy(message, event)
	switch index := slices.Index(message.recipients, event.Member); {
	case index < 0:
		s.addViolation("wrong_recipient", "member %d read message %d", event.Member, event.Message)
	case message.readAt[index] != never:
		s.addViolation("duplicate_read", "member %d read message %d twice", event.Member, event.Message)
	case event.Hash != message.hash:
		s.addViolation("wrong_text", "member %d read message %d with another text", event.Member, event.Message)
	case event.Fingerprint != s.getMember(message.sender).fingerprint:
		s.addViolation("wrong_author", "member %d saw %s as the author of message %d", event.Member, event.Fingerprint, event.Message)
	default:
		message.readAt[index] = event.Time
		s.Messages["read"]++
		s.MessagesPerSecond += s.computeRate(event.Time, 1)
	}
}

func (s *sliceState) checkStoredCopy(message *message, event history.Event) {
	if message.storedRound == 0 {
		message.storedRound, message.storedTag = event.Round, event.Tag
	}
	if event.Tag == "" || event.Round != message.storedRound || event.Tag != message.storedTag {
		s.addViolation("second_tag", "message %d has tag %q in round %d and tag %q in round %d", event.Message, message.storedTag, message.storedRound, event.Tag, event.Round)
	}
}

func (s *sliceState) checkMessage(number uint64, message *message) {
	if message.finalState != "" {
		s.Messages[message.finalState]++
	}
	isRead := slices.ContainsFunc(message.readAt, func(at time.Duration) bool { return at != never })
	switch {
	case message.finalState == "":
		s.addViolation("unfinished_message", "message %d is neither delivered nor failed", number)
	case message.finalState == stateFailed && isRead:
		s.addViolation("false_failure", "message %d failed, but was read", number)
	case message.finalState == stateFailed && !s.workload.AllowFailedMessages:
		s.addViolation("failed_message", "message %d failed, and allow_failed_messages is not set", number)
	case message.finalState == stateDelivered && slices.Contains(message.readAt, never):
		s.addViolation("unread_message", "message %d was delivered, but member %d never read it", number, message.recipients[slices.Index(message.readAt, never)])
	}
}

// classifyMembers marks the online members whose fragments to write and to read outnumber their slots.
func (s *sliceState) classifyMembers() {
	for _, message := range s.messages {
		s.getMember(message.sender).offeredSlotCount += message.fragmentCount
		for _, recipient := range message.recipients {
			s.getMember(recipient).offeredSlotCount += message.fragmentCount
		}
	}
	slotCount := session.ForegroundSlotCount * int(s.network.CountRounds(s.workload.Warmup+s.duration))
	for _, member := range s.members {
		if member.presence == workload.PresenceForeground && member.offeredSlotCount > slotCount {
			member.isOverSlotRate = true
			s.Members["over_slot_rate"]++
		}
	}
}

func (s *sliceState) sampleMessage(message *message) {
	sender := s.getMember(message.sender)
	if !sender.isOverSlotRate {
		s.addSample(SendToAttempt, message.sentAt, message.attemptedAt)
		s.addSample(SendToDelivered, message.sentAt, message.deliveredAt)
	}
	for index, readAt := range message.readAt {
		switch recipient := s.getMember(message.recipients[index]); {
		case recipient.presence == workload.PresenceOffline && readAt == never:
			s.addSample(ConnectToRead, s.duration, never)
		case recipient.presence == workload.PresenceOffline:
			s.addSample(ConnectToRead, recipient.connectedAt, readAt)
		case sender.isOverSlotRate || recipient.isOverSlotRate:
			s.addSample(SendToReadOverSlotRate, message.sentAt, readAt)
		default:
			s.addSample(SendToRead, message.sentAt, readAt)
			if message.fragmentCount == 1 {
				s.addSample(SendToReadOneFragment, message.sentAt, readAt)
			}
		}
	}
}
