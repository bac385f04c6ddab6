package reports

import (
	"bytes"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/schedule"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/base/random"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/onion"
)

const (
	maxBackoffExponent = 7
	// A probe follows the previous one after a random part of a quarter of the report's age, up to MaxProbeInterval.
	MaxProbeInterval = time.Hour
	// maxAmendmentProbeInterval replaces MaxProbeInterval after a resolution.
	// Each probe shows the exit a time at which the reporter is online.
	maxAmendmentProbeInterval = 48 * time.Hour
	// minResolutionProbeInterval replaces a smaller quarter once there is a verdict: a resolution takes a moderator.
	minResolutionProbeInterval = 8 * time.Second
	// LateProbeSpread spreads the probes for resolutions that fell due while the client was
	// offline. In the catch-up burst, the exit could link them with each other and with the member's reads.
	LateProbeSpread = 64 * time.Second
)

// FindCompletionRound returns the round that stored a report's last fragment. ok is false if the
// first may have expired by then, in which case the mailbox did not pass the report to moderation.
func FindCompletionRound(network *directory.Network, acknowledgements []schema.Acknowledgement) (lastRound uint64, ok bool) {
	firstRound := acknowledgements[0].Round
	for _, acknowledgement := range acknowledgements {
		firstRound, lastRound = min(firstRound, acknowledgement.Round), max(lastRound, acknowledgement.Round)
	}
	return lastRound, lastRound-firstRound < network.CountRounds(directory.MessageLifetime)
}

// Sender makes the flows and tasks that file reports and read their answers.
type Sender struct {
	*environment.Environment
	reports *Table
	tokens  *Tokens

	verdictServedRound, resolutionServedRound uint64
}

// PrioritizeVerdicts precedes the advance of FilledRound. A report needs three turns, so it does not queue for
// each: its flow is first unless it had the previous round.
func (s *Sender) PrioritizeVerdicts() {
	if s.verdictServedRound < s.Clock.FilledRound {
		s.verdictServedRound = 0
	}
}

// AppendReportFlows makes the wait for a verdict interactive, and the wait for a resolution bulk work.
func (s *Sender) AppendReportFlows(flows []schedule.Flow, round uint64) []schedule.Flow {
	if slices.ContainsFunc(s.reports.Open, func(report *schema.Report) bool { return !report.IsFiled() }) {
		flows = append(flows, schedule.Flow{
			Operations: schedule.OperationsMixed, ServedRound: &s.verdictServedRound, StartTask: func(plan *schedule.Plan) *schedule.Task {
				return s.startReportTask(plan, false)
			},
		})
	}
	if slices.ContainsFunc(s.reports.Open, func(report *schema.Report) bool {
		return report.IsFiled() && report.IsProbeDue(round, s.Clock.IndexRound)
	}) {
		flows = append(flows, schedule.Flow{
			Operations: schedule.OperationsMixed, IsBulk: true, ServedRound: &s.resolutionServedRound,
			StartTask: func(plan *schedule.Plan) *schedule.Task { return s.startReportTask(plan, true) },
		})
	}
	if copies := s.reports.backups; len(copies.Unstored)+len(copies.Search.Probes) > 0 {
		flows = copies.appendBackupFlow(flows, round, s.reports.importReport)
	}
	return flows
}

// startReportTask serves the first of the reports that are, or are not, filed.
func (s *Sender) startReportTask(plan *schedule.Plan, isFiled bool) *schedule.Task {
	for _, report := range s.reports.Open {
		if report.IsFiled() != isFiled {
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

func (s *Sender) startReportWrite(report *schema.Report, plan *schedule.Plan) *schedule.Task {
	// A resubmission starts or continues only after a probe, because an answer may have arrived while the client was offline.
	if !plan.AcceptsWrites() || report.IsFiled() || report.ProbedRound < report.ResubmissionRound {
		return nil
	}
	// A directory that only this member was given would mark the report, so no attempt outlives its directory.
	if report.Sending == nil || report.Sending.DirectoryDigest != plan.Keys.Digest {
		filing := report.Filing
		filing.Attachments = s.buildAttachments(report, plan)
		writes, err := filing.Seal(s.Network, plan.Keys)
		if err != nil {
			return nil // The directory's moderation key is invalid. The report waits for the next directory.
		}
		report.Sending = &schema.ReportAttempt{
			Number: report.Filing.Attempt, DirectorySerial: plan.Keys.Serial, DirectoryDigest: plan.Keys.Digest,
			Attachments: filing.Attachments, Writes: writes, Acknowledgements: make([]schema.Acknowledgement, len(writes)),
		}
		report.Filing.Attempt++
		s.DB.SaveRecord(report)
	}
	attempt := report.Sending
	for index, write := range attempt.Writes {
		if attempt.Acknowledgements[index].Signature == nil && attempt.InFlightMask&(1<<index) == 0 {
			attempt.InFlightMask |= 1 << index
			return &schedule.Task{Slot: session.Slot{Operation: write}, HandleResult: func(result *onion.Result) {
				attempt.InFlightMask &^= 1 << index
				if report.Sending == attempt && result.Kind == onion.ResultStored &&
					reportwire.VerifyAcknowledgement(s.Network, write, result.Round, result.Signature) == nil {
					attempt.Acknowledgements[index] = schema.Acknowledgement{Round: result.Round, Signature: bytes.Clone(result.Signature)}
					s.completeAttempt(report)
				}
			}}
		}
	}
	return nil
}

// completeAttempt starts the wait for a verdict if every write is acknowledged.
func (s *Sender) completeAttempt(report *schema.Report) {
	s.DB.SaveRecord(report)
	attempt := report.Sending
	if slices.ContainsFunc(attempt.Acknowledgements, func(a schema.Acknowledgement) bool { return a.Signature == nil }) {
		return
	}
	report.Sending, attempt.Writes = nil, nil
	lastRound, ok := FindCompletionRound(s.Network, attempt.Acknowledgements)
	if !ok {
		return // The next attempt starts at once.
	}
	report.SubmittedRound = lastRound
	report.ResubmissionRound = lastRound + s.Network.CountRoundsCeil(schema.VerdictTimeout)<<min(attempt.Number, maxBackoffExponent)
	// The exit sees the answer arrive in that round, so a probe in it links nothing more to the report.
	report.NextProbeRound = reportwire.ComputeAnswerRound(s.Network, lastRound)
	if report.Submitted == nil {
		report.Submitted = attempt
		s.reports.backups.enqueueBackup(report)
		s.reports.saveReport(report)
	}
}

func (s *Sender) startProbe(report *schema.Report, plan *schedule.Plan) *schedule.Task {
	round := plan.Round
	if spread := s.Network.CountRoundsCeil(LateProbeSpread); report.IsAnswered() && !s.Connection.IsBackground &&
		round > report.NextProbeRound+spread {
		report.NextProbeRound = round + random.N(spread)
	}
	// A page shows an earlier round than its own.
	if !plan.AcceptsReads || !report.IsProbeDue(round, s.Clock.IndexRound) || !plan.AcceptsWrites() && round == report.NextProbeRound {
		return nil
	}
	report.IsProbing = true
	startIndex := report.NextAnswerIndex
	if report.LastAnswerID == ([onion.WriteIDSize]byte{}) {
		startIndex = 0
	} else if !report.HasUnreadAnswers {
		startIndex--
	}
	return schedule.NewReadTask(report.Filing.Secret.DeriveAnswerSecret().DeriveAddress(), startIndex, func(result *onion.Result) {
		report.IsProbing = false
		if result.Kind == onion.ResultRecords {
			s.readAnswers(report, result.AsOf, startIndex, result)
			// A due resubmission would wait for the next probe.
			isTooOld := result.AsOf < report.ResubmissionRound && report.ResubmissionRound <= round
			s.DB.SaveRecord(report)
			if !report.HasUnreadAnswers && !isTooOld {
				s.finishProbe(report, result.AsOf)
			}
		}
	})
}

// readAnswers applies the result of a probe from startIndex. If the last answer that was read has expired or was
// rolled back, later ones may be missing too, so the report is resubmitted and its mailbox is read from index 0.
func (s *Sender) readAnswers(report *schema.Report, round, startIndex uint64, result *onion.Result) {
	records := result.Records
	if startIndex < report.NextAnswerIndex {
		isIDKnown := report.LastAnswerID != [onion.WriteIDSize]byte{}
		if len(records) == 0 || isIDKnown && (records[0].Index != startIndex || records[0].WriteID != report.LastAnswerID) {
			report.MarkAnswerLost(round)
			report.NextAnswerIndex, report.LastAnswerID = 0, [onion.WriteIDSize]byte{}
			report.HasUnreadAnswers = result.RecordCount > 0
			return
		}
		if isIDKnown {
			records = records[1:]
		}
	}
	for _, stored := range records {
		report.NextAnswerIndex, report.LastAnswerID = stored.Index+1, stored.WriteID
		if answer, err := reportwire.OpenAnswer(s.Network, report.Filing.Secret.DeriveAnswerSecret(),
			report.Filing.Report, stored.Body); err == nil {
			s.applyAnswer(report, answer, round)
		}
	}
	report.HasUnreadAnswers = len(result.Records) > 0 && report.NextAnswerIndex < result.RecordCount
}

// finishProbe follows a probe that reached the end of the answers.
func (s *Sender) finishProbe(report *schema.Report, round uint64) {
	isNewlyOverdue := report.HasVerdict() && !report.Answer.IsFinal() && !report.IsOverdue && round > report.Answer.DueRound
	if syncRound := s.Connection.Status.SyncRound; isNewlyOverdue && s.Clock.IndexRound < syncRound {
		report.RequiredIndexRound = syncRound // The unread indexes may announce the loss of the resolution.
		return
	}
	if s.tokens.isResubmissionDue(report, round) {
		report.MarkLost(round)
	}
	report.ProbedRound, report.LastProbeRound = round, round
	maxInterval := MaxProbeInterval
	if report.AmendmentDeadlineRound != 0 {
		maxInterval = maxAmendmentProbeInterval
		if round > report.AmendmentDeadlineRound {
			s.reports.setAnswer(report, report.Answer)
		}
	}
	interval := min((round-min(round, report.SubmittedRound))/4, s.Network.CountRounds(maxInterval))
	if report.AwaitsEarlierVerdict() {
		interval = s.Network.CountRounds(minResolutionProbeInterval)
	} else if report.IsFiled() {
		interval = max(interval, s.Network.CountRounds(minResolutionProbeInterval))
	}
	report.NextProbeRound = round + 1 + interval/2 + random.N(interval/2+2)
	if isNewlyOverdue && !report.IsResubmissionPending(s.Network) {
		report.IsOverdue = true
		s.reports.saveReport(report)
	}
}

func (s *Sender) applyAnswer(report *schema.Report, answer reportwire.Answer, round uint64) {
	submittedRound, _ := FindCompletionRound(s.Network, report.Submitted.Acknowledgements)
	if answer.ReportRound > round || answer.IsForOtherFiling(report.Filing) {
		return // A round in the future would postpone the due date, and another filing's hash would invalidate the proof.
	}
	if report.LostRound != 0 && answer.ReportRound >= report.LostRound && answer.Verdict != franking.VerdictUnavailable {
		report.LostRound, report.IsAnswerLost, report.Sending = 0, false, nil
	}
	switch {
	case answer.Verdict == franking.VerdictUnavailable:
		report.IsDirectoryRequested = true
		report.MarkLost(round)
		report.ResubmissionRound = min(report.ResubmissionRound,
			round+s.Network.CountRoundsCeil(time.Second<<min(report.Filing.Attempt, maxBackoffExponent)))
	case IsExpiredResubmission(s.Network, report.Filing.Report, submittedRound, answer):
		// Moderation repeats the answer to the first attempt if it has one, and may otherwise decide that attempt later.
		report.IsResubmissionExpired, report.VerdictDeadlineRound = true, round+s.Network.CountRoundsCeil(schema.VerdictTimeout)
	case answer.Supersedes(report.Answer):
		s.reports.setAnswer(report, answer)
		s.reports.RepeatExpiredReport(report.MessageID)
	}
}

// IsExpiredResubmission reports whether answer says "expired" about a later attempt than the one that was
// completed in submittedRound, although that one was in time.
func IsExpiredResubmission(network *directory.Network, report []byte, submittedRound uint64, answer reportwire.Answer) bool {
	parsed, err := franking.ParseReport(report)
	return err == nil && answer.Verdict == franking.VerdictExpired && answer.ReportRound > submittedRound &&
		submittedRound <= parsed.Round+network.CountRounds(directory.ReportWindow)
}

// buildAttachments returns the encoded attachments of an attempt of report in plan's round.
func (s *Sender) buildAttachments(report *schema.Report, plan *schedule.Plan) []byte {
	attachments := s.reports.describeKeys(report.Filing.Report, report.IsDirectoryRequested)
	if attachments == nil { // No token is spent on a report that may not open a case.
		attachments = &hushpb.ReportAttachments{KeysId: report.FileKeysID}
	} else {
		attachments.Token = s.tokens.createToken(report, plan)
	}
	attachments.IsFollowUp = report.IsFollowUp
	if !report.Answer.HasFilingHash() {
		attachments.Verdict = report.Answer.Signed
	}
	return reportwire.EncodeAttachments(attachments)
}

// MayAnswerEarlierReport reports whether answer names no filing, and precedes the attempt that was completed in
// submittedRound. A rejection is excluded, because it is true or false of every report of the message.
func MayAnswerEarlierReport(submittedRound uint64, answer reportwire.Answer) bool {
	return !answer.HasFilingHash() && answer.ReportRound < submittedRound && answer.Verdict != franking.VerdictRejected
}
