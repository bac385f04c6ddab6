package session

import "time"

const (
	// DeadlineRounds is the number of rounds after its own within which a submission with a receipt
	// has its outcome, or is reported as overdue.
	DeadlineRounds = 3
	// stallTimeout is how long after a submission's round no round may commit before Status.IsStalled is set.
	stallTimeout = 5 * time.Second
)

// The methods below run under mutex.

// checkDeadlines runs at the send time of each round, whether or not that round has slots.
func (s *Session) checkDeadlines(round uint64) {
	for _, pending := range s.pending {
		if overdueRound := pending.round; pending.hasReceipt && pending.filledCount > 0 && !pending.isOverdue && overdueRound+DeadlineRounds <= round {
			pending.isOverdue = true
			s.dispatcher.enqueueCall(func() error { return s.config.Handler.HandleOverdue(overdueRound) })
		}
	}
	timeoutRounds := max(s.network.CountRoundsCeil(stallTimeout), DeadlineRounds)
	if s.firstUncommittedRound != 0 && s.firstUncommittedRound+timeoutRounds <= round && s.status.State == StateOnline && !s.status.IsStalled {
		s.updateStatus(func(status *Status) { status.IsStalled = true })
	}
}

// recordCommit takes a round that a signed decision or index shows as committed.
func (s *Session) recordCommit(round uint64) {
	if round < s.firstUncommittedRound {
		return
	}
	if s.firstUncommittedRound = 0; s.status.IsStalled {
		s.updateStatus(func(status *Status) { status.IsStalled = false })
	}
}
