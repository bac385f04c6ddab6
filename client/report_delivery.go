package client

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/onion"
)

const (
	// verdictTimeout is the wait for a verdict before the first resend. It doubles with each attempt.
	verdictTimeout     = 32 * time.Second
	maxBackoffExponent = 7
	// A probe follows the previous one after a random part of a quarter of the report's age, up to maxProbeInterval.
	maxProbeInterval = time.Hour
	// minResolutionProbeInterval replaces a smaller quarter once there is a verdict: a resolution takes a moderator.
	minResolutionProbeInterval = 8 * time.Second
	// lateProbeSpread spreads the probes for resolutions that fell due while the client was
	// offline. In the catch-up burst, the exit could link them with each other and with the member's reads.
	lateProbeSpread = 64 * time.Second
)

type reportRecord struct {
	ID, MessageID identifier
	Filing        reportwire.Filing
	Preview       ReportPreview
	CreatedMs     int64
	// Sending is the attempt in progress, if any. Submitted is the first complete attempt: its rounds
	// prove that the report was in time.
	Sending, Submitted *reportAttempt
	// SubmittedRound completed the newest attempt. Another starts at ResendRound, unless there is a verdict.
	SubmittedRound, ResendRound uint64
	NextProbeRound              uint64
	NextAnswerIndex             uint64
	// Answer is the highest-ranking answer so far. It is never "unavailable".
	Answer    reportwire.Answer
	IsOverdue bool
	// LostRound is when the client learned that a rollback may have lost the report's case, or began a renewal. It is 0
	// again once a later attempt has a verdict.
	LostRound uint64 `cbor:",omitzero"`
	// IsDirectoryRequested holds once moderation has answered "unavailable".
	IsDirectoryRequested bool `cbor:",omitzero"`
	// FileKeysID names the keys of an exported report, for which this profile may have no directory.
	FileKeysID uint64 `cbor:",omitzero"`
	// TokenScope is that of the report's newest priority token, if any.
	TokenScope *reportwire.TokenScope `cbor:",omitempty"`

	isProbing bool
	// probedRound is the newest round in which a probe reached the end of the answers. While it is
	// less than requestedProbeRound, probes do not wait.
	probedRound, requestedProbeRound uint64
}

func (r *reportRecord) getKey() []byte {
	if r.Answer.IsFinal() {
		return tableFinalReports.buildKey(r.ID[:])
	}
	return tableOpenReports.buildKey(r.ID[:])
}

func (r *reportRecord) hasVerdict() bool { return r.Answer.Signed != nil }

// isFiled reports whether the report needs no further attempt.
func (r *reportRecord) isFiled() bool { return r.hasVerdict() && r.LostRound == 0 }

// markLost makes a report with a verdict be sent again. It keeps its verdict and due date.
func (r *reportRecord) markLost(round uint64) {
	if r.isFiled() && !r.Answer.IsFinal() {
		r.LostRound, r.ResendRound = round, round
	}
}

type reportAttempt struct {
	Number          uint32
	DirectorySerial uint64
	DirectoryDigest [32]byte
	Attachments     []byte `cbor:",omitempty"`
	// Writes is nil once the attempt is complete. Acknowledgements parallels it.
	Writes           []onion.Operation
	Acknowledgements []Acknowledgement

	// inFlightMask has a bit for each of the at most 64 writes.
	inFlightMask uint64
}

// findCompletionRound returns the round that stored a report's last fragment. ok is false if the
// first may have expired by then, in which case the mailbox did not pass the report to moderation.
func findCompletionRound(network *directory.Network, acknowledgements []Acknowledgement) (lastRound uint64, ok bool) {
	firstRound := acknowledgements[0].Round
	for _, acknowledgement := range acknowledgements {
		firstRound, lastRound = min(firstRound, acknowledgement.Round), max(lastRound, acknowledgement.Round)
	}
	return lastRound, lastRound-firstRound < network.CountRounds(directory.MessageLifetime)
}

func (r *reportRecord) isProbeDue(round uint64) bool {
	return r.Submitted != nil && !r.isProbing && (round >= r.NextProbeRound || r.probedRound < r.requestedProbeRound)
}

// appendReportFlows makes the wait for a verdict interactive, and the wait for a resolution bulk work.
func (c *Client) appendReportFlows(flows []flow, round uint64) []flow {
	if slices.ContainsFunc(c.openReports, func(report *reportRecord) bool { return !report.isFiled() }) {
		flows = append(flows, flow{false, false, 0, &c.scheduler.verdictServedRound, func(plan *roundPlan) *task { return c.startReportTask(plan, false) }})
	}
	if slices.ContainsFunc(c.openReports, func(report *reportRecord) bool { return report.isFiled() && report.isProbeDue(round) }) {
		flows = append(flows, flow{true, false, 0, &c.scheduler.resolutionServedRound, func(plan *roundPlan) *task { return c.startReportTask(plan, true) }})
	}
	return flows
}

// startReportTask serves the oldest of the reports that are, or are not, filed.
func (c *Client) startReportTask(plan *roundPlan, isFiled bool) *task {
	for _, report := range c.openReports {
		if report.isFiled() != isFiled {
			continue
		}
		if started := c.startProbe(report, plan.round); started != nil {
			return started
		}
		if started := c.startReportWrite(report, plan); started != nil {
			return started
		}
	}
	return nil
}

func (c *Client) startReportWrite(report *reportRecord, plan *roundPlan) *task {
	// A resend waits for a probe, because the verdict may have arrived while the client was offline.
	if report.isFiled() || report.Sending == nil && report.probedRound < report.ResendRound {
		return nil
	}
	// A directory that only this member was given would mark the report, so no attempt outlives its directory.
	if report.Sending == nil || report.Sending.DirectoryDigest != plan.keys.Digest {
		filing := report.Filing
		filing.Attachments = c.buildAttachments(report, plan)
		writes, err := filing.Seal(c.network, plan.keys)
		if err != nil {
			return nil // The directory's moderation key is invalid. The report waits for the next directory.
		}
		report.Sending = &reportAttempt{
			Number: report.Filing.Attempt, DirectorySerial: plan.keys.Serial, DirectoryDigest: plan.keys.Digest,
			Attachments: filing.Attachments, Writes: writes, Acknowledgements: make([]Acknowledgement, len(writes)),
		}
		report.Filing.Attempt++
		c.saveRecord(report)
	}
	attempt := report.Sending
	for index, write := range attempt.Writes {
		if attempt.Acknowledgements[index].Signature == nil && attempt.inFlightMask&(1<<index) == 0 {
			attempt.inFlightMask |= 1 << index
			return &task{slot: session.Slot{Operation: write}, handleResult: func(result *onion.Result) {
				attempt.inFlightMask &^= 1 << index
				if report.Sending == attempt && result.Kind == onion.ResultStored &&
					reportwire.VerifyAcknowledgement(c.network, write, result.Round, result.Signature) == nil {
					attempt.Acknowledgements[index] = Acknowledgement{result.Round, bytes.Clone(result.Signature)}
					c.completeAttempt(report)
				}
			}}
		}
	}
	return nil
}

// completeAttempt starts the wait for a verdict if every write is acknowledged.
func (c *Client) completeAttempt(report *reportRecord) {
	c.saveRecord(report)
	attempt := report.Sending
	if slices.ContainsFunc(attempt.Acknowledgements, func(a Acknowledgement) bool { return a.Signature == nil }) {
		return
	}
	report.Sending, attempt.Writes = nil, nil
	lastRound, ok := findCompletionRound(c.network, attempt.Acknowledgements)
	if !ok {
		return // The next attempt starts at once.
	}
	report.SubmittedRound = lastRound
	report.ResendRound = lastRound + c.network.CountRoundsCeil(verdictTimeout)<<min(attempt.Number, maxBackoffExponent)
	// The exit sees the answer arrive in that round, so a probe in it links nothing more to the report.
	report.NextProbeRound = reportwire.ComputeAnswerRound(c.network, lastRound)
	if report.Submitted == nil {
		report.Submitted = attempt
		c.saveReport(report)
	}
}

func (c *Client) startProbe(report *reportRecord, round uint64) *task {
	if spread := c.network.CountRoundsCeil(lateProbeSpread); report.isFiled() && !c.isBackground && round > report.NextProbeRound+spread {
		report.NextProbeRound = round + rand.N(spread)
	}
	if !report.isProbeDue(round) {
		return nil
	}
	report.isProbing = true
	address := report.Filing.Secret.DeriveAnswerSecret().DeriveAddress()
	return &task{
		slot: session.Slot{Operation: onion.Operation{Kind: onion.OperationRead, Address: address, StartIndex: report.NextAnswerIndex}},
		handleResult: func(result *onion.Result) {
			if report.isProbing = false; result.Kind == onion.ResultRecords {
				c.finishProbe(report, round, result)
			}
		},
	}
}

func (c *Client) finishProbe(report *reportRecord, round uint64, result *onion.Result) {
	for _, stored := range result.Records {
		report.NextAnswerIndex = stored.Index + 1
		if answer, err := reportwire.OpenAnswer(c.network, report.Filing.Secret.DeriveAnswerSecret(), report.Filing.Report, stored.Body); err == nil {
			c.applyAnswer(report, answer, round)
		}
	}
	c.saveRecord(report)
	if len(result.Records) > 0 && report.NextAnswerIndex < result.RecordCount {
		return
	}
	// A mailbox that was rolled back, or whose records have all expired, starts again at a lower index.
	if result.RecordCount < report.NextAnswerIndex || c.isRenewalDue(report, round) {
		report.markLost(round)
	}
	report.NextAnswerIndex, report.probedRound = min(report.NextAnswerIndex, result.RecordCount), round
	interval := min((round-min(round, report.SubmittedRound))/4, c.network.CountRounds(maxProbeInterval))
	if report.isFiled() {
		interval = max(interval, c.network.CountRounds(minResolutionProbeInterval))
	}
	report.NextProbeRound = round + 1 + interval/2 + rand.N(interval/2+2)
	if report.hasVerdict() && !report.Answer.IsFinal() && !report.IsOverdue && round > report.Answer.DueRound {
		report.IsOverdue = true
		c.saveReport(report)
	}
}

func (c *Client) applyAnswer(report *reportRecord, answer reportwire.Answer, round uint64) {
	submittedRound, _ := findCompletionRound(c.network, report.Submitted.Acknowledgements)
	if answer.ReportRound > round {
		return // A round in the future would postpone the due date.
	}
	if report.LostRound != 0 && answer.ReportRound >= report.LostRound && answer.Verdict != franking.VerdictUnavailable {
		report.LostRound, report.Sending = 0, nil
	}
	switch {
	case answer.Verdict == franking.VerdictUnavailable:
		report.IsDirectoryRequested = true
		report.markLost(round)
		report.ResendRound = min(report.ResendRound, round+c.network.CountRoundsCeil(time.Second<<min(report.Filing.Attempt, maxBackoffExponent)))
	case isExpiredResend(c.network, report.Filing.Report, submittedRound, answer):
		// Moderation still owes the verdict on the first attempt.
	case answer.Supersedes(report.Answer):
		c.deleteRecord(report) // A final answer changes its key.
		report.Answer, report.Sending = answer, nil
		c.saveReport(report)
		c.openReports = slices.DeleteFunc(c.openReports, func(open *reportRecord) bool { return open.Answer.IsFinal() })
	}
}

// isExpiredResend reports whether answer says "expired" about a later attempt than the one that was
// completed in submittedRound, although that one was in time.
func isExpiredResend(network *directory.Network, report []byte, submittedRound uint64, answer reportwire.Answer) bool {
	parsed, err := franking.ParseReport(report)
	return err == nil && answer.Verdict == franking.VerdictExpired && answer.ReportRound > submittedRound &&
		submittedRound <= parsed.Round+network.CountRounds(directory.ReportWindow)
}
