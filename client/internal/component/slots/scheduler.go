package slots

import (
	"hushmarket.example/hush/client/internal/component/accountsync"
	"hushmarket.example/hush/client/internal/component/groupchanges"
	"hushmarket.example/hush/client/internal/component/groupjoins"
	"hushmarket.example/hush/client/internal/component/receive"
	"hushmarket.example/hush/client/internal/component/recovery"
	"hushmarket.example/hush/client/internal/component/reports"
	"hushmarket.example/hush/client/internal/component/rollback"
	"hushmarket.example/hush/client/internal/component/transfers"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/schedule"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/onion"
)

// Scheduler collects the flows of each round from the components that have work.
type Scheduler struct {
	*environment.Environment
	log          *accountsync.Log
	recovery     *recovery.Recovery
	rollback     *rollback.Detector
	expiry       *receive.ExpiryDetector
	groupChecks  *groupchanges.Checks
	admissions   *groupjoins.Admissions
	statuses     *statusReader
	reads        *readScheduler
	writes       *WriteScheduler
	reportSender *reports.Sender
	copies       *transfers.Copies
	uploads      *transfers.Uploads
	downloads    *transfers.Downloads

	Rounds schedule.Scheduler
}

func (s *Scheduler) FillSlots(offer session.Offer) session.Slots {
	round := offer.Round
	s.reportSender.PrioritizeVerdicts()
	followsWrite := s.writes.operationRound != 0 && s.writes.operationRound == s.Clock.FilledRound
	s.Clock.FilledRound = round
	s.recovery.AdvanceRecovery(round)
	if s.Connection.IsBackground {
		s.reads.probeAwaitedChannels(round)
	}
	flows, deferred := s.reads.appendReadFlows(make([]schedule.Flow, 0, 4), offer)
	if !s.Connection.IsLogOnly {
		s.admissions.AdmitRequests()
		flows = s.statuses.appendStatusFlows(flows, round)
		flows = s.reportSender.AppendReportFlows(s.writes.appendWriteFlows(flows), round)
		deferred = s.uploads.AppendCheckFlow(s.downloads.AppendDownloadFlow(deferred, round))
		if offer.HasDownload {
			deferred = append(deferred, s.downloads.BuildFlow(offer.HasUrgentDownload, schedule.ReservePage))
		}
		s.copies.SweepCopies(round)
		s.uploads.StartDueUpload()
	}
	flows = s.log.AppendLogFlow(flows, round)
	if offer.SlotCounts[onion.ClassWrite] == 1 && followsWrite && !offer.PrefersWrites {
		// Urgent writes, and the reads that they wait for, would otherwise take every turn.
		for index := range flows {
			flows[index].IsUrgent = false
		}
	}
	return s.Rounds.FillRound(offer, flows, deferred)
}

// FinishRound ends the tasks of one class of a round.
func (s *Scheduler) FinishRound(outcome session.Outcome) {
	syncRound := s.Connection.Status.SyncRound
	hadBacklog := !s.reads.readPolicy.HasReadThrough(syncRound)
	s.Rounds.FinishRound(s.rollback.DropLostResults(outcome), func(round uint64) {
		s.Clock.RecordReply(round)
		s.expiry.DetectExpiredRecords(round)
		s.rollback.RecordReplyRound(round)
	})
	s.reads.consumer.ProcessBufferedRecords()
	if hadBacklog && !s.Connection.IsLogOnly && s.reads.readPolicy.HasReadThrough(syncRound) {
		s.groupChecks.MaintainGroups() // A command that waits only for the catch-up ends before the next index.
	}
}
