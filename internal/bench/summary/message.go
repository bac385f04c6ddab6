package summary

import (
	"slices"
	"time"

	"hushmarket.example/hush/internal/bench/history"
	"hushmarket.example/hush/internal/bench/workload"
)

const (
	stateDelivered = "delivered"
	stateFailed    = "failed"
	// isolationPeriod exceeds the latency of a message around a failover.
	isolationPeriod = 4 * time.Second
)

type message struct {
	sender, group int
	// readAt parallels recipients.
	recipients                       []int
	readAt                           []time.Duration
	fragmentCount                    int
	sentAt, attemptedAt, deliveredAt time.Duration
}

func (s *sliceState) addSend(event history.Event) {
	s.Messages["sent"]++
	for _, number := range append([]int{event.Member}, event.Recipients...) {
		member := s.getMember(number)
		member.sendTimes = append(member.sendTimes, event.Time)
	}
	s.messages[event.Message] = &message{
		sender:        event.Member,
		group:         event.Group,
		recipients:    event.Recipients,
		readAt:        slices.Repeat([]time.Duration{never}, len(event.Recipients)),
		fragmentCount: 1,
		sentAt:        event.Time,
		attemptedAt:   never,
		deliveredAt:   never,
	}
}

func (s *sliceState) addMessageEvent(event history.Event) {
	switch message := s.messages[event.Message]; {
	case message == nil: // Package check reports it.
	case event.Type == history.TypeAttempt:
		message.fragmentCount, message.attemptedAt = event.FragmentCount, min(message.attemptedAt, event.Time)
	case event.Type == history.TypeRead:
		if index := slices.Index(message.recipients, event.Member); index >= 0 && message.readAt[index] == never {
			message.readAt[index] = event.Time
			s.Messages["read"]++
			s.MessagesPerSecond += s.computeRate(event.Time, 1)
			s.sampleStages(message, event)
		}
	case event.State == stateDelivered:
		message.deliveredAt = event.Time
		s.Messages[event.State]++
	case event.State == stateFailed:
		s.Messages[event.State]++
	}
}

// sampleStages divides the latency of a read.
func (s *sliceState) sampleStages(message *message, read history.Event) {
	reader := s.getMember(read.Member)
	if reader.presence == workload.PresenceOffline || reader.presence == workload.PresencePhone && !reader.isOpen(message.sentAt) {
		return
	}
	if s.onlineReadCount++; read.IsLive {
		s.liveReadCount++
	}
	if message.fragmentCount > 1 || max(read.IndexAge, read.OfferAge) == 0 || read.Latency == 0 {
		return
	}
	addStage := func(name string, from, to time.Duration) { s.addSample(name, message.sentAt, message.sentAt+to-from) }
	closedAt, indexAt, filledAt := s.network.CloseTime(read.Round).Sub(s.origin)-s.start, read.Time-read.IndexAge, read.Time-read.Latency
	addStage(StageSlotWait, message.sentAt, message.attemptedAt)
	addStage(WriteToClose, message.attemptedAt, closedAt)
	if offeredAt, answeredAt := read.Time-read.OfferAge, read.Time-read.Latency; read.IsLive {
		addStage(LiveWriteToOffer, message.attemptedAt, offeredAt)
		addStage(LiveOfferToAnswer, offeredAt, answeredAt)
		addStage(LiveAnswerToDisplay, answeredAt, read.Time)
		addStage(CloseToOffer, closedAt, offeredAt)
		return
	}
	addStage(StageWriteToIndex, message.attemptedAt, indexAt)
	addStage(StageIndexToRead, indexAt, filledAt)
	addStage(StageReadToDisplay, filledAt, read.Time)
	addStage(CloseToIndex, closedAt, indexAt)
}

// isIsolated reports whether the member's message at sentAt is its only one within isolationPeriod, and so waits for no other.
func (m *member) isIsolated(sentAt time.Duration) bool {
	first, _ := slices.BinarySearch(m.sendTimes, sentAt-isolationPeriod)
	end, _ := slices.BinarySearch(m.sendTimes, sentAt+isolationPeriod)
	return end-first == 1
}

func (s *sliceState) sampleMessage(message *message) {
	sender, end := s.getMember(message.sender), s.workload.SumDurations()
	s.addSample(SendToAttempt, message.sentAt, message.attemptedAt)
	s.addSample(SendToDelivered, message.sentAt, message.deliveredAt)
	for index, readAt := range message.readAt {
		recipient := s.getMember(message.recipients[index])
		recipient.addWaitingMessage(message, readAt)
		switch {
		case recipient.presence == workload.PresencePhone && !recipient.isOpen(message.sentAt):
		case recipient.presence == workload.PresenceOffline && readAt == never:
			s.addSample(ConnectToRead, s.duration, never)
		case recipient.presence == workload.PresenceOffline:
			s.addSample(ConnectToRead, recipient.connectedAt, readAt)
		default:
			s.addSample(SendToRead, message.sentAt, readAt)
			if sender.isOnlineThroughout(message.sentAt, end) && recipient.isOnlineThroughout(message.sentAt, end) {
				s.addSample(SendToReadAlwaysOnline, message.sentAt, readAt)
			}
			if sender.presence == workload.PresencePhone && recipient.presence == workload.PresencePhone {
				s.addSample(PhoneSendToRead, message.sentAt, readAt)
			}
			if message.fragmentCount == 1 {
				s.addSample(SendToReadOneFragment, message.sentAt, readAt)
				if sender.isIsolated(message.sentAt) && recipient.isIsolated(message.sentAt) {
					s.addSample(SendToReadIsolated, message.sentAt, readAt)
				}
			}
		}
	}
}
