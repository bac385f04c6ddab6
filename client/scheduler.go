package client

import (
	"hushmarket.example/hush/client/internal/schedule"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/onion"
)

// scheduler collects the flows of each round from the components that have work.
type scheduler struct {
	*environment
	connection   *connectionState
	log          *profileLog
	recovery     *profileRecovery
	rollback     *rollbackDetector
	reads        *readScheduler
	writes       *writeScheduler
	reportSender *reportSender

	rounds schedule.Scheduler
}

func (s *scheduler) fillSlots(round uint64, keys *directory.Directory, slotCount int) []session.Slot {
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
	if slotCount == 1 && followsWrite { // Urgent writes, and the reads that they wait for, would otherwise take every turn.
		for index := range flows {
			flows[index].IsUrgent = false
		}
	}
	var startSpareTask func(uint64) *schedule.Task
	if s.connection.isBackground {
		startSpareTask = s.reads.startSpareProbe
	}
	return s.rounds.FillRound(round, keys, slotCount, flows, deferred, startSpareTask)
}

// finishRound ends the tasks of round. results is nil if no replies arrived.
func (s *scheduler) finishRound(round uint64, results []onion.Result) {
	s.rounds.FinishRound(round, results, func(round uint64) {
		s.clock.recordReply(round)
		s.rollback.recordReplyRound(round)
	})
}
