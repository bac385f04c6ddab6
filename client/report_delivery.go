package client

import (
	"bytes"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/schedule"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/base/random"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/onion"
)

const (
	// verdictTimeout is the wait for a verdict before the first resend. It doubles with each attempt.
	verdictTimeout     = 32 * time.Second
	maxBackoffExponent = 7
	// A probe follows the previous one after a random part of a quarter of the report's age, up to maxProbeInterval.
	maxProbeInterval = time.Hour
	// maxAmendmentProbeInterval replaces maxProbeInterval after a resolution. Each probe shows the exit a time at which the reporter is online.
	maxAmendmentProbeInterval = 48 * time.Hour
	// minResolutionProbeInterval replaces a smaller quarter once there is a verdict: a resolution takes a moderator.
	minResolutionProbeInterval = 8 * time.Second
	// lateProbeSpread spreads the probes for resolutions that fell due while the client was
	// offline. In the catch-up burst, the exit could link them with each other and with the member's reads.
	lateProbeSpread = 64 * time.Second
)

// findCompletionRound returns the round that stored a report's last fragment. ok is false if the
// first may have expired by then, in which case the mailbox did not pass the report to moderation.
func findCompletionRound(network *directory.Network, acknowledgements []acknowledgementRecord) (lastRound uint64, ok bool) {
	firstRound := acknowledgements[0].Round
	for _, acknowledgement := range acknowledgements {
		firstRound, lastRound = min(firstRound, acknowledgement.Round), max(lastRound, acknowledgement.Round)
	}
	return lastRound, lastRound-firstRound < network.CountRounds(directory.MessageLifetime)
}

func (r *reportRecord) isProbeDue(round, indexRound uint64) bool {
	return r.Submitted != nil && !r.isProbing && indexRound >= r.requiredIndexRound && (round >= r.NextProbeRound || r.probedRound < r.requestedProbeRound)
}

// reportSender makes the flows and tasks that file reports and read their answers.
type reportSender struct {
	*environment
	reports    *reportTable
	connection *connectionState
	tokens     *priorityTokens

	verdictServedRound, resolutionServedRound uint64
}

// prioritizeVerdicts precedes the advance of FilledRound. A report needs three turns, so it does not queue for
// each: its flow is first unless it had the previous round.
func (s *reportSender) prioritizeVerdicts() {
	if s.verdictServedRound < s.clock.FilledRound {
		s.verdictServedRound = 0
	}
}

// appendReportFlows makes the wait for a verdict interactive, and the wait for a resolution bulk work.
func (s *reportSender) appendReportFlows(flows []schedule.Flow, round uint64) []schedule.Flow {
	if slices.ContainsFunc(s.reports.open, func(report *reportRecord) bool { return !report.isFiled() }) {
		flows = append(flows, schedule.Flow{Operations: schedule.OperationsMixed, ServedRound: &s.verdictServedRound, StartTask: func(plan *schedule.Plan) *schedule.Task { return s.startReportTask(plan, false) }})
	}
	if slices.ContainsFunc(s.reports.open, func(report *reportRecord) bool {
		return report.isFiled() && report.isProbeDue(round, s.clock.IndexRound)
	}) {
		flows = append(flows, schedule.Flow{Operations: schedule.OperationsMixed, IsBulk: true, ServedRound: &s.resolutionServedRound, StartTask: func(plan *schedule.Plan) *schedule.Task { return s.startReportTask(plan, true) }})
	}
	if copies := s.reports.copies; len(copies.unstored)+len(copies.search.Probes) > 0 {
		flows = copies.appendCopyFlow(flows, round, s.reports.importReport)
	}
	return flows
}

// startReportTask serves the first of the reports that are, or are not, filed.
func (s *reportSender) startReportTask(plan *schedule.Plan, isFiled bool) *schedule.Task {
	for _, report := range s.reports.open {
		if report.isFiled() != isFiled {
			continue
		}
		if started := s.startProbe(report, plan); started != nil {
			return started
		}
		if started := s.startReportWrite(report, plan); started != nil {
			return started
		}
	}
	return nil
}

func (s *reportSender) startReportWrite(report *reportRecord, plan *schedule.Plan) *schedule.Task {
	// A resend starts or continues only after a probe, because an answer may have arrived while the client was offline.
	if !plan.AcceptsWrites() || report.isFiled() || report.probedRound < report.ResendRound {
		return nil
	}
	// A directory that only this member was given would mark the report, so no attempt outlives its directory.
	if report.Sending == nil || report.Sending.DirectoryDigest != plan.Keys.Digest {
		filing := report.Filing
		filing.Attachments = s.buildAttachments(report, plan)
		writes, err := filing.Seal(s.network, plan.Keys)
		if err != nil {
			return nil // The directory's moderation key is invalid. The report waits for the next directory.
		}
		report.Sending = &reportAttempt{
			Number: report.Filing.Attempt, DirectorySerial: plan.Keys.Serial, DirectoryDigest: plan.Keys.Digest,
			Attachments: filing.Attachments, Writes: writes, Acknowledgements: make([]acknowledgementRecord, len(writes)),
		}
		report.Filing.Attempt++
		s.db.SaveRecord(report)
	}
	attempt := report.Sending
	for index, write := range attempt.Writes {
		if attempt.Acknowledgements[index].Signature == nil && attempt.inFlightMask&(1<<index) == 0 {
			attempt.inFlightMask |= 1 << index
			return &schedule.Task{Slot: session.Slot{Operation: write}, HandleResult: func(result *onion.Result) {
				attempt.inFlightMask &^= 1 << index
				if report.Sending == attempt && result.Kind == onion.ResultStored &&
					reportwire.VerifyAcknowledgement(s.network, write, result.Round, result.Signature) == nil {
					attempt.Acknowledgements[index] = acknowledgementRecord{result.Round, bytes.Clone(result.Signature)}
					s.completeAttempt(report)
				}
			}}
		}
	}
	return nil
}

// completeAttempt starts the wait for a verdict if every write is acknowledged.
func (s *reportSender) completeAttempt(report *reportRecord) {
	s.db.SaveRecord(report)
	attempt := report.Sending
	if slices.ContainsFunc(attempt.Acknowledgements, func(a acknowledgementRecord) bool { return a.Signature == nil }) {
		return
	}
	report.Sending, attempt.Writes = nil, nil
	lastRound, ok := findCompletionRound(s.network, attempt.Acknowledgements)
	if !ok {
		return // The next attempt starts at once.
	}
	report.SubmittedRound = lastRound
	report.ResendRound = lastRound + s.network.CountRoundsCeil(verdictTimeout)<<min(attempt.Number, maxBackoffExponent)
	// The exit sees the answer arrive in that round, so a probe in it links nothing more to the report.
	report.NextProbeRound = reportwire.ComputeAnswerRound(s.network, lastRound)
	if report.Submitted == nil {
		report.Submitted = attempt
		s.reports.copies.enqueueCopy(report)
		s.reports.saveReport(report)
	}
}

func (s *reportSender) startProbe(report *reportRecord, plan *schedule.Plan) *schedule.Task {
	round := plan.Round
	if spread := s.network.CountRoundsCeil(lateProbeSpread); report.isAnswered() && !s.connection.isBackground && round > report.NextProbeRound+spread {
		report.NextProbeRound = round + random.N(spread)
	}
	// A page shows an earlier round than its own.
	if !plan.AcceptsReads || !report.isProbeDue(round, s.clock.IndexRound) || !plan.AcceptsWrites() && round == report.NextProbeRound {
		return nil
	}
	report.isProbing = true
	startIndex := report.NextAnswerIndex
	if report.LastAnswerID == ([onion.WriteIDSize]byte{}) {
		startIndex = 0
	} else if !report.hasUnreadAnswers {
		startIndex--
	}
	return schedule.NewReadTask(report.Filing.Secret.DeriveAnswerSecret().DeriveAddress(), startIndex, func(result *onion.Result) {
		if report.isProbing = false; result.Kind == onion.ResultRecords {
			s.readAnswers(report, result.AsOf, startIndex, result)
			isTooOld := result.AsOf < report.ResendRound && report.ResendRound <= round // A due resend would wait for the next probe.
			if s.db.SaveRecord(report); !report.hasUnreadAnswers && !isTooOld {
				s.finishProbe(report, result.AsOf)
			}
		}
	})
}

// readAnswers applies the result of a probe from startIndex. If the last answer that was read has expired or was
// rolled back, later ones may be missing too, so the report is resent and its mailbox is read from index 0.
func (s *reportSender) readAnswers(report *reportRecord, round, startIndex uint64, result *onion.Result) {
	records := result.Records
	if startIndex < report.NextAnswerIndex {
		isIDKnown := report.LastAnswerID != [onion.WriteIDSize]byte{}
		if len(records) == 0 || isIDKnown && (records[0].Index != startIndex || records[0].WriteID != report.LastAnswerID) {
			report.markAnswerLost(round)
			report.NextAnswerIndex, report.LastAnswerID = 0, [onion.WriteIDSize]byte{}
			report.hasUnreadAnswers = result.RecordCount > 0
			return
		}
		if isIDKnown {
			records = records[1:]
		}
	}
	for _, stored := range records {
		report.NextAnswerIndex, report.LastAnswerID = stored.Index+1, stored.WriteID
		if answer, err := reportwire.OpenAnswer(s.network, report.Filing.Secret.DeriveAnswerSecret(), report.Filing.Report, stored.Body); err == nil {
			s.applyAnswer(report, answer, round)
		}
	}
	report.hasUnreadAnswers = len(result.Records) > 0 && report.NextAnswerIndex < result.RecordCount
}

// finishProbe follows a probe that reached the end of the answers.
func (s *reportSender) finishProbe(report *reportRecord, round uint64) {
	isNewlyOverdue := report.hasVerdict() && !report.Answer.IsFinal() && !report.IsOverdue && round > report.Answer.DueRound
	if syncRound := s.connection.status.SyncRound; isNewlyOverdue && s.clock.IndexRound < syncRound {
		report.requiredIndexRound = syncRound // The unread indexes may announce the loss of the resolution.
		return
	}
	if s.tokens.isRenewalDue(report, round) {
		report.markLost(round)
	}
	report.probedRound, report.LastProbeRound = round, round
	maxInterval := maxProbeInterval
	if report.AmendmentDeadlineRound != 0 {
		maxInterval = maxAmendmentProbeInterval
		if round > report.AmendmentDeadlineRound {
			s.reports.setAnswer(report, report.Answer)
		}
	}
	interval := min((round-min(round, report.SubmittedRound))/4, s.network.CountRounds(maxInterval))
	if report.awaitsEarlierVerdict() {
		interval = s.network.CountRounds(minResolutionProbeInterval)
	} else if report.isFiled() {
		interval = max(interval, s.network.CountRounds(minResolutionProbeInterval))
	}
	report.NextProbeRound = round + 1 + interval/2 + random.N(interval/2+2)
	if isNewlyOverdue && !report.isResendPending(s.network) {
		report.IsOverdue = true
		s.reports.saveReport(report)
	}
}

func (s *reportSender) applyAnswer(report *reportRecord, answer reportwire.Answer, round uint64) {
	submittedRound, _ := findCompletionRound(s.network, report.Submitted.Acknowledgements)
	if answer.ReportRound > round || answer.IsForOtherFiling(report.Filing) {
		return // A round in the future would postpone the due date, and another filing's hash would invalidate the proof.
	}
	if report.LostRound != 0 && answer.ReportRound >= report.LostRound && answer.Verdict != franking.VerdictUnavailable {
		report.LostRound, report.IsAnswerLost, report.Sending = 0, false, nil
	}
	switch {
	case answer.Verdict == franking.VerdictUnavailable:
		report.IsDirectoryRequested = true
		report.markLost(round)
		report.ResendRound = min(report.ResendRound, round+s.network.CountRoundsCeil(time.Second<<min(report.Filing.Attempt, maxBackoffExponent)))
	case isExpiredResend(s.network, report.Filing.Report, submittedRound, answer):
		// Moderation repeats the answer to the first attempt if it has one, and may otherwise decide that attempt later.
		report.IsResendExpired, report.VerdictDeadlineRound = true, round+s.network.CountRoundsCeil(verdictTimeout)
	case answer.Supersedes(report.Answer):
		s.reports.setAnswer(report, answer)
		s.reports.renewExpiredReport(report.MessageID)
	}
}

// isExpiredResend reports whether answer says "expired" about a later attempt than the one that was
// completed in submittedRound, although that one was in time.
func isExpiredResend(network *directory.Network, report []byte, submittedRound uint64, answer reportwire.Answer) bool {
	parsed, err := franking.ParseReport(report)
	return err == nil && answer.Verdict == franking.VerdictExpired && answer.ReportRound > submittedRound &&
		submittedRound <= parsed.Round+network.CountRounds(directory.ReportWindow)
}

// buildAttachments returns the encoded attachments of an attempt of report in plan's round.
func (s *reportSender) buildAttachments(report *reportRecord, plan *schedule.Plan) []byte {
	attachments := s.reports.describeKeys(report.Filing.Report, report.IsDirectoryRequested)
	if attachments == nil { // No token is spent on a report that may not open a case.
		attachments = &hushpb.ReportAttachments{KeysId: report.FileKeysID}
	} else {
		attachments.Token = s.tokens.createToken(report, plan)
	}
	if !report.Answer.HasFilingHash() {
		attachments.Verdict = report.Answer.Signed
	}
	return reportwire.EncodeAttachments(attachments)
}

// mayAnswerEarlierReport reports whether answer names no filing, and precedes the attempt that was completed in
// submittedRound. A rejection is excluded, because it is true or false of every report of the message.
func mayAnswerEarlierReport(submittedRound uint64, answer reportwire.Answer) bool {
	return !answer.HasFilingHash() && answer.ReportRound < submittedRound && answer.Verdict != franking.VerdictRejected
}
