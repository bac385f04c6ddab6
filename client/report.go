package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/onion"
)

type reportRecord struct {
	ID, MessageID identifier
	Filing        reportwire.Filing
	Preview       reportPreviewRecord
	CreatedMs     int64
	// Sending is the attempt in progress, if any. Submitted is the first complete attempt: its rounds
	// prove that the report was in time.
	Sending, Submitted *reportAttempt
	// SubmittedRound completed the newest attempt. Another starts at ResendRound, unless there is a verdict.
	SubmittedRound, ResendRound uint64
	NextProbeRound              uint64
	NextAnswerIndex             uint64
	// LastProbeRound is probedRound, kept across restarts. It orders the probes of a refresh.
	LastProbeRound uint64 `cbor:",omitzero"`
	// LastAnswerID is the write ID of the record before NextAnswerIndex. A probe reads that record again, because
	// a mailbox reuses its indexes after an expiry or a rollback. If it is zero, the probe starts at index 0.
	LastAnswerID [onion.WriteIDSize]byte `cbor:",omitzero"`
	// Answer is the highest-ranking answer so far. It is never "unavailable".
	Answer    reportwire.Answer
	IsOverdue bool
	// AmendmentDeadlineRound is not 0 while the client probes for a suspension that may follow the resolution.
	AmendmentDeadlineRound uint64 `cbor:",omitzero"`
	// LostRound is when the client learned that a rollback may have lost the report's case, or began a renewal. It is 0
	// again once a later attempt has a verdict.
	LostRound uint64 `cbor:",omitzero"`
	// IsAnswerLost holds while LostRound is set for another reason than a renewal, so that a resolution may be missing.
	IsAnswerLost bool `cbor:",omitzero"`
	// IsResendExpired holds once an attempt was too late for a verdict of its own, as each further one would be.
	IsResendExpired bool `cbor:",omitzero"`
	// VerdictDeadlineRound ends the wait for an earlier attempt's verdict, once IsResendExpired holds.
	VerdictDeadlineRound uint64 `cbor:",omitzero"`
	// IsDirectoryRequested holds once moderation has answered "unavailable".
	IsDirectoryRequested bool `cbor:",omitzero"`
	// FileKeysID names the keys of an exported report, for which this profile may have no directory.
	FileKeysID uint64 `cbor:",omitzero"`
	// TokenScope is that of the report's newest priority token, if any.
	TokenScope *reportwire.TokenScope `cbor:",omitempty"`

	isProbing bool
	// hasUnreadAnswers holds if the previous probe ended before the mailbox's last record.
	hasUnreadAnswers bool
	// No probe starts before progressRecord.IndexRound reaches requiredIndexRound.
	requiredIndexRound uint64
	// probedRound is the newest round in which a probe reached the end of the answers. While it is
	// less than requestedProbeRound, probes do not wait.
	probedRound, requestedProbeRound uint64
}

func (r *reportRecord) GetKey() []byte {
	if !r.isOpen() {
		return tableFinalReports.buildKey(r.ID[:])
	}
	return tableOpenReports.buildKey(r.ID[:])
}

func (r *reportRecord) isOpen() bool { return !r.Answer.IsFinal() || r.AmendmentDeadlineRound != 0 }

func (r *reportRecord) hasVerdict() bool { return r.Answer.Signed != nil }

// isAnswered reports whether moderation has decided an attempt.
func (r *reportRecord) isAnswered() bool { return r.hasVerdict() || r.IsResendExpired }

// awaitsEarlierVerdict reports whether the verdict of a timely attempt may still follow the answer to an expired resend.
func (r *reportRecord) awaitsEarlierVerdict() bool {
	return !r.hasVerdict() && r.LastProbeRound < r.VerdictDeadlineRound
}

// isFiled reports whether the report needs no further attempt.
func (r *reportRecord) isFiled() bool { return r.isAnswered() && r.LostRound == 0 }

// isResendPending reports whether the attempt that follows markAnswerLost is incomplete, or was completed
// less than verdictTimeout before the last probe. Its answer may be a resolution that the client has missed.
func (r *reportRecord) isResendPending(network *directory.Network) bool {
	return r.IsAnswerLost && (r.SubmittedRound < r.LostRound || r.probedRound < r.SubmittedRound+network.CountRoundsCeil(verdictTimeout))
}

// markLost makes a report with a verdict be sent again. It keeps its verdict and due date.
func (r *reportRecord) markLost(round uint64) {
	if r.isFiled() && !r.Answer.IsFinal() {
		r.LostRound, r.ResendRound = round, round
	}
}

// markAnswerLost makes a report be sent again from round on, so that moderation repeats its answer.
func (r *reportRecord) markAnswerLost(round uint64) {
	if !r.Answer.IsFinal() {
		r.LostRound, r.ResendRound, r.IsAnswerLost = round, round, true
	}
}

// reportPreviewRecord is a ReportPreview.
type reportPreviewRecord struct {
	Sender          string    `cbor:"sender"`
	Kind            string    `cbor:"kind"`
	Name            string    `cbor:"name,omitempty"`
	Text            string    `cbor:"text"`
	Time            time.Time `cbor:"time"`
	ReportableUntil time.Time `cbor:"reportable_until"`
}

// acknowledgementRecord is an Acknowledgement.
type acknowledgementRecord struct {
	Round     uint64 `cbor:"round"`
	Signature []byte `cbor:"signature"`
}

type reportAttempt struct {
	Number          uint32
	DirectorySerial uint64
	DirectoryDigest [32]byte
	Attachments     []byte `cbor:",omitempty"`
	// Writes is nil once the attempt is complete. Acknowledgements parallels it.
	Writes           []onion.Operation
	Acknowledgements []acknowledgementRecord

	// inFlightMask has a bit for each of the at most 64 writes.
	inFlightMask uint64
}

// reportTable stores this member's reports.
type reportTable struct {
	*environment
	messages *messageTable
	copies   *reportCopies

	// open holds those whose answers are still probed.
	open []*reportRecord
	// answered includes those that the current transaction has answered, and so stores at its end.
	answered []*reportRecord
}

func (t *reportTable) loadReports() {
	t.open = database.ListValues[reportRecord](&t.db, tableOpenReports.buildKey())
	t.copies.loadReportCopies()
}

func (t *reportTable) submitPreviewedReport(messageID string, category Category, preview reportPreviewRecord, evidence []byte) (*reportRecord, error) {
	id := parseIdentifier(messageID)
	if existing := t.findReport(id); existing != nil {
		return t.repeatReport(existing, category)
	}
	if storedPreview, storedEvidence, err := t.getEvidence(messageID); err == nil {
		preview, evidence = storedPreview, storedEvidence
	} else if !errors.Is(err, ErrNotFound) || len(evidence) == 0 || id.isZero() {
		return nil, err
	}
	return t.addReport(&reportRecord{ID: id, MessageID: id, Preview: preview}, bytes.Clone(evidence), category)
}

// parseReportCategory takes an empty category for CategoryOther.
func parseReportCategory(category Category) (reportwire.Category, error) {
	wireCategory, err := reportwire.ParseCategory(string(cmp.Or(category, CategoryOther)))
	if err != nil {
		return 0, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	return wireCategory, nil
}

func (t *reportTable) repeatReport(existing *reportRecord, category Category) (*reportRecord, error) {
	wireCategory, err := parseReportCategory(category)
	if err != nil {
		return nil, err
	}
	preview, evidence := existing.Preview, existing.Filing.Report
	renewedPreview, renewed, err := t.getEvidence(existing.MessageID.String())
	if err == nil && existing.Answer.Verdict == franking.VerdictExpired && !bytes.Equal(renewed, evidence) { // See replaceEvidence.
		preview, evidence = renewedPreview, renewed
	} else if wireCategory <= existing.Filing.Category && existing.Answer.Verdict != franking.VerdictRejected {
		return existing, nil
	}
	repeated, err := t.addReport(&reportRecord{ID: existing.ID, MessageID: existing.MessageID, Preview: preview}, evidence, category)
	if err == nil {
		t.replaceReportID(existing)
	}
	return repeated, err
}

// renewExpiredReport repeats the report of messageID if that is expired, and the message has other evidence by now.
func (t *reportTable) renewExpiredReport(messageID identifier) {
	report := t.findReport(messageID)
	if index := slices.IndexFunc(t.answered, func(answered *reportRecord) bool { return answered.ID == messageID && t.db.IsDirty(answered) }); index >= 0 {
		report = t.answered[index]
	}
	if report != nil && report.Answer.Verdict == franking.VerdictExpired {
		_, _ = t.repeatReport(report, Category(report.Filing.Category.String())) // At MaxOutboxSize open reports, it stays expired.
	}
}

func (t *reportTable) submitEncodedReport(encoded []byte, category Category) (*reportRecord, error) {
	report, attachments := reportwire.ParseFile(encoded)
	if reportwire.HasInvalidDirectory(t.network, attachments) {
		report, attachments = encoded, nil // An altered file is sent whole, which moderation rejects.
	}
	return t.addReport(&reportRecord{ID: generateIdentifier(), FileKeysID: attachments.GetKeysId()}, bytes.Clone(report), category)
}

func (t *reportTable) addReport(report *reportRecord, encoded []byte, category Category) (*reportRecord, error) {
	wireCategory, err := parseReportCategory(category)
	switch {
	case err != nil:
		return nil, err
	case len(encoded) > franking.MaxReportSize:
		return nil, fmt.Errorf("%w: the report has %d bytes, and the limit is %d", ErrLimitExceeded, len(encoded), franking.MaxReportSize)
	case len(t.open) >= MaxOutboxSize:
		return nil, fmt.Errorf("%w: %d reports await an answer", ErrLimitExceeded, len(t.open))
	}
	report.Filing = reportwire.Filing{Secret: reportwire.NewSecret(), Category: wireCategory, Report: encoded}
	report.CreatedMs = t.clock.getNetworkTime().UnixMilli()
	t.open = append(t.open, report)
	t.saveReport(report)
	return report, nil
}

// importReport adds a report of another copy of the profile. Of two reports of a message, the later one has its ID.
func (t *reportTable) importReport(report *reportRecord) {
	if slices.ContainsFunc(t.listRecords(), func(known *reportRecord) bool { return known.Filing.Secret == report.Filing.Secret }) {
		return
	}
	if existing := t.findReport(report.ID); existing != nil && isLaterReport(existing, report) {
		report.ID = generateIdentifier()
	} else if existing != nil {
		t.replaceReportID(existing)
	}
	if report.isOpen() {
		t.open = append(t.open, report)
	}
	t.saveReport(report)
}

// isLaterReport orders the reports of one message by category first, as repeatReport does.
func isLaterReport(report, other *reportRecord) bool {
	return cmp.Or(cmp.Compare(report.Filing.Category, other.Filing.Category), cmp.Compare(report.CreatedMs, other.CreatedMs)) > 0
}

func (t *reportTable) replaceReportID(report *reportRecord) {
	t.db.DeleteRecord(report)
	report.ID = generateIdentifier()
	t.saveReport(report)
}

func (t *reportTable) listRecords() []*reportRecord {
	return append(database.ListValues[reportRecord](&t.db, tableFinalReports.buildKey()), t.open...)
}

// refreshReports is Client.RefreshReports. It takes the profile lock itself.
func (t *reportTable) refreshReports(ctx context.Context, connection *connectionState) error {
	t.db.View(func() { t.copies.isSearchRequested = t.copies.isSearching() })
	if err := connection.waitUnlessSuspended(ctx, func() bool { return !t.copies.isSearching() }); err != nil {
		return err
	}
	var reports []*reportRecord
	var previousRound uint64
	if err := t.db.Run(func() error {
		previousRound = t.clock.FilledRound
		// A refresh that follows an interrupted one starts with the reports that were not reached.
		slices.SortStableFunc(t.open, func(a, b *reportRecord) int { return cmp.Compare(a.LastProbeRound, b.LastProbeRound) })
		for _, report := range t.open {
			if report.Submitted != nil {
				reports, report.requestedProbeRound = append(reports, report), previousRound+1
			}
		}
		return nil
	}); err != nil {
		return err
	}
	return connection.waitUnlessSuspended(ctx, func() bool {
		return !slices.ContainsFunc(reports, func(report *reportRecord) bool {
			return report.isOpen() && (report.probedRound <= previousRound || report.isResendPending(t.network))
		})
	})
}

// recoverReports follows a loss of records up to lastRound, which may include answers to each unresolved report of that time.
func (t *reportTable) recoverReports(lastRound uint64) {
	for _, report := range t.open {
		if report.Sending != nil && slices.ContainsFunc(report.Sending.Acknowledgements, func(a acknowledgementRecord) bool { return a.Signature != nil && a.Round <= lastRound }) {
			report.Sending = nil // The mailbox could not assemble the attempt without a lost fragment.
			t.db.SaveRecord(report)
		}
		if report.Submitted != nil && report.SubmittedRound <= lastRound {
			report.markAnswerLost(lastRound + 1)
			report.probedRound = 0 // Each resend follows a probe at a random time, so that the exit cannot link them.
			t.db.SaveRecord(report)
		}
	}
}

func (t *reportTable) findReport(id identifier) *reportRecord {
	if index := slices.IndexFunc(t.open, func(report *reportRecord) bool { return report.ID == id }); index >= 0 {
		return t.open[index]
	}
	if report := new(reportRecord); t.db.LoadValue(tableFinalReports.buildKey(id[:]), report) {
		return report
	}
	return nil
}

func (t *reportTable) getReport(reportID string) (*reportRecord, error) {
	if report := t.findReport(parseIdentifier(reportID)); report != nil {
		return report, nil
	}
	return nil, fmt.Errorf("report %.40q %w", reportID, ErrNotFound)
}

// saveReport stores report and tells the subscribers.
func (t *reportTable) saveReport(report *reportRecord) {
	if t.db.SaveRecord(report); !report.isOpen() {
		t.db.PutValue(report.GetKey(), report) // importReport may look for it before the commit.
	}
	t.events.emitReport(report)
}

// setAnswer ends the report's attempt in progress, and closes the report if no answer can follow. It takes the held
// answer to end the wait for an amendment.
func (t *reportTable) setAnswer(report *reportRecord, answer reportwire.Answer) {
	t.db.DeleteRecord(report) // A final answer changes its key.
	isAmendable := answer.IsAmendable() && answer.Supersedes(report.Answer)
	report.Answer, report.Sending, report.AmendmentDeadlineRound = answer, nil, 0
	if answer.IsFinal() {
		report.LostRound, report.IsAnswerLost = 0, false
	}
	if isAmendable {
		report.AmendmentDeadlineRound = report.SubmittedRound + t.network.CountRounds(directory.ReportWindow)
	}
	t.saveReport(report)
	t.answered = append(slices.DeleteFunc(t.answered, func(other *reportRecord) bool { return !t.db.IsDirty(other) }), report)
	t.open = slices.DeleteFunc(t.open, func(other *reportRecord) bool { return !other.isOpen() })
}
