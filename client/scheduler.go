package client

import (
	"hushmarket.example/hush/client/internal/schedule"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/onion"
)

// scheduler collects the flows of each round from the components that have work.
type scheduler struct {
	*environment
	connection   *connectionState
	log          *profileLog
	recovery     *profileRecovery
	rollback     *rollbackDetector
	groupChecks  *groupChecks
	reads        *readScheduler
	writes       *writeScheduler
	reportSender *reportSender

	rounds schedule.Scheduler
}

func (s *scheduler) fillSlots(offer session.Offer) session.Slots {
	round := offer.Round
	s.reportSender.prioritizeVerdicts()
	followsWrite := s.writes.operationRound != 0 && s.writes.operationRound == s.clock.FilledRound
	s.clock.FilledRound = round
	s.recovery.advanceRecovery(round)
	if s.connection.isBackground {
		s.reads.probeDueGroups(round)
	}
	flows, deferred := s.reads.appendReadFlows(make([]schedule.Flow, 0, 4))
	if !s.connection.isLogOnly {
		flows = s.reportSender.appendReportFlows(s.writes.appendWriteFlows(flows), round)
	}
	flows = s.log.appendLogFlow(flows, round)
	if offer.SlotCounts[onion.ClassWrite] == 1 && followsWrite { // Urgent writes, and the reads that they wait for, would otherwise take every turn.
		for index := range flows {
			flows[index].IsUrgent = false
		}
	}
	var startSpareRead func(*schedule.Plan) *schedule.Task
	if s.connection.isBackground {
		startSpareRead = s.reads.startSpareProbe
	}
	return s.rounds.FillRound(offer, flows, deferred, startSpareRead)
}

// finishRound ends the tasks of one class of a round.
func (s *scheduler) finishRound(outcome session.Outcome) {
	syncRound := s.connection.status.SyncRound
	hadBacklog := !s.reads.readPolicy.hasReadThrough(syncRound)
	s.rounds.FinishRound(outcome, func(round uint64) {
		s.clock.recordReply(round)
		s.rollback.recordReplyRound(round)
	})
	s.reads.consumer.processBufferedRecords()
	if hadBacklog && !s.connection.isLogOnly && s.reads.readPolicy.hasReadThrough(syncRound) {
		s.groupChecks.maintainGroups() // A command that waits only for the catch-up ends before the next index.
	}
}
