package reports

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

// Table stores this member's reports.
type Table struct {
	*environment.Environment
	messages *messages.Table
	backups  *Backups

	// Open holds those whose answers are still probed.
	Open []*schema.Report
	// answered includes those that the current transaction has answered, and so stores at its end.
	answered []*schema.Report
}

func (t *Table) LoadReports() {
	t.Open = database.ListValues[schema.Report](&t.DB, schema.TableOpenReports.BuildKey())
	t.backups.loadReportBackups()
}

func (t *Table) SubmitPreviewedReport(
	messageID string, category schema.Category, preview schema.ReportPreview, evidence []byte,
) (*schema.Report, error) {
	id := schema.ParseID(messageID)
	if existing := t.FindReport(id); existing != nil {
		return t.repeatReport(existing, category)
	}
	if storedPreview, storedEvidence, err := t.GetEvidence(messageID); err == nil {
		preview, evidence = storedPreview, storedEvidence
	} else if !errors.Is(err, schema.ErrNotFound) || len(evidence) == 0 || id.IsZero() {
		return nil, err
	}
	return t.addReport(&schema.Report{ID: id, MessageID: id, Preview: preview}, bytes.Clone(evidence), category)
}

// parseReportCategory takes an empty category for CategoryOther.
func parseReportCategory(category schema.Category) (reportwire.Category, error) {
	wireCategory, err := reportwire.ParseCategory(string(cmp.Or(category, schema.CategoryOther)))
	if err != nil {
		return 0, fmt.Errorf("%w: %w", schema.ErrInvalidArgument, err)
	}
	return wireCategory, nil
}

func (t *Table) repeatReport(existing *schema.Report, category schema.Category) (*schema.Report, error) {
	wireCategory, err := parseReportCategory(category)
	if err != nil {
		return nil, err
	}
	preview, evidence := existing.Preview, existing.Filing.Report
	renewedPreview, renewed, err := t.GetEvidence(existing.MessageID.String())
	if err == nil && existing.Answer.Verdict == franking.VerdictExpired && !bytes.Equal(renewed, evidence) { // See ReplaceEvidence.
		preview, evidence = renewedPreview, renewed
	} else if wireCategory <= existing.Filing.Category && existing.Answer.Verdict != franking.VerdictRejected {
		return existing, nil
	}
	isCounted := existing.Answer.Verdict != franking.VerdictRejected && existing.Answer.Verdict != franking.VerdictExpired
	repeated, err := t.addReport(&schema.Report{
		ID: existing.ID, MessageID: existing.MessageID, Preview: preview, IsFollowUp: isCounted || existing.IsFollowUp,
	}, evidence, category)
	if err == nil {
		t.replaceReportID(existing)
	}
	return repeated, err
}

// RepeatExpiredReport repeats the report of messageID if that is expired, and the message has other evidence by now.
func (t *Table) RepeatExpiredReport(messageID schema.ID) {
	report := t.FindReport(messageID)
	if index := slices.IndexFunc(t.answered,
		func(answered *schema.Report) bool { return answered.ID == messageID && t.DB.IsDirty(answered) }); index >= 0 {
		report = t.answered[index]
	}
	if report != nil && report.Answer.Verdict == franking.VerdictExpired {
		_, _ = t.repeatReport(report, schema.Category(report.Filing.Category.String())) // At MaxOutboxSize open reports, it stays expired.
	}
}

func (t *Table) SubmitEncodedReport(encoded []byte, category schema.Category) (*schema.Report, error) {
	report, attachments := reportwire.ParseFile(encoded)
	if reportwire.HasInvalidDirectory(t.Network, attachments) {
		report, attachments = encoded, nil // An altered file is sent whole, which moderation rejects.
	}
	return t.addReport(&schema.Report{ID: schema.GenerateID(), FileKeysID: attachments.GetKeysId()}, bytes.Clone(report), category)
}

func (t *Table) addReport(report *schema.Report, encoded []byte, category schema.Category) (*schema.Report, error) {
	wireCategory, err := parseReportCategory(category)
	switch {
	case err != nil:
		return nil, err
	case len(encoded) > franking.MaxReportSize:
		return nil, fmt.Errorf("%w: the report has %d bytes, and the limit is %d", schema.ErrLimitExceeded, len(encoded), franking.MaxReportSize)
	case len(t.Open) >= schema.MaxOutboxSize:
		return nil, fmt.Errorf("%w: %d reports await an answer", schema.ErrLimitExceeded, len(t.Open))
	}
	report.Filing = reportwire.Filing{Secret: reportwire.NewSecret(), Category: wireCategory, Report: encoded}
	report.CreatedMs = t.Clock.GetNetworkTime().UnixMilli()
	t.Open = append(t.Open, report)
	t.saveReport(report)
	return report, nil
}

// importReport adds a report of another copy of the profile. Of two reports of a message, the later one has its ID.
func (t *Table) importReport(report *schema.Report) {
	if slices.ContainsFunc(t.ListRecords(), func(known *schema.Report) bool { return known.Filing.Secret == report.Filing.Secret }) {
		return
	}
	if existing := t.FindReport(report.ID); existing != nil && isLaterReport(existing, report) {
		report.ID = schema.GenerateID()
	} else if existing != nil {
		t.replaceReportID(existing)
	}
	if report.IsOpen() {
		t.Open = append(t.Open, report)
	}
	t.saveReport(report)
}

// isLaterReport orders the reports of one message by category first, as repeatReport does.
func isLaterReport(report, other *schema.Report) bool {
	return cmp.Or(cmp.Compare(report.Filing.Category, other.Filing.Category), cmp.Compare(report.CreatedMs, other.CreatedMs)) > 0
}

func (t *Table) replaceReportID(report *schema.Report) {
	t.DB.DeleteRecord(report)
	report.ID = schema.GenerateID()
	t.saveReport(report)
}

func (t *Table) ListRecords() []*schema.Report {
	return append(database.ListValues[schema.Report](&t.DB, schema.TableFinalReports.BuildKey()), t.Open...)
}

// RefreshReports is Client.RefreshReports. It takes the profile lock itself.
func (t *Table) RefreshReports(ctx context.Context, connection *environment.Connection) error {
	t.DB.View(func() { t.backups.isSearchRequested = t.backups.IsSearching() })
	if err := connection.WaitUnlessSuspended(ctx, func() bool { return !t.backups.IsSearching() }); err != nil {
		return err
	}
	var reports []*schema.Report
	var previousRound uint64
	if err := t.DB.Run(func() error {
		previousRound = t.Clock.FilledRound
		// A refresh that follows an interrupted one starts with the reports that were not reached.
		slices.SortStableFunc(t.Open, func(a, b *schema.Report) int { return cmp.Compare(a.LastProbeRound, b.LastProbeRound) })
		for _, report := range t.Open {
			if report.Submitted != nil {
				reports, report.RequestedProbeRound = append(reports, report), previousRound+1
			}
		}
		return nil
	}); err != nil {
		return err
	}
	return connection.WaitUnlessSuspended(ctx, func() bool {
		return !slices.ContainsFunc(reports, func(report *schema.Report) bool {
			return report.IsOpen() && (report.ProbedRound <= previousRound || report.IsResubmissionPending(t.Network))
		})
	})
}

// RecoverReports follows a loss of records up to lastRound, which may include answers to each unresolved report of that time.
func (t *Table) RecoverReports(lastRound uint64) {
	for _, report := range t.Open {
		if report.Sending != nil && slices.ContainsFunc(report.Sending.Acknowledgements,
			func(a schema.Acknowledgement) bool { return a.Signature != nil && a.Round <= lastRound }) {
			report.Sending = nil // The mailbox could not assemble the attempt without a lost fragment.
			t.DB.SaveRecord(report)
		}
		if report.Submitted != nil && report.SubmittedRound <= lastRound {
			report.MarkAnswerLost(lastRound + 1)
			report.ProbedRound = 0 // Each resubmission follows a probe at a random time, so that the exit cannot link them.
			t.DB.SaveRecord(report)
		}
	}
}

func (t *Table) FindReport(id schema.ID) *schema.Report {
	if index := slices.IndexFunc(t.Open, func(report *schema.Report) bool { return report.ID == id }); index >= 0 {
		return t.Open[index]
	}
	if report := new(schema.Report); t.DB.LoadValue(schema.TableFinalReports.BuildKey(id[:]), report) {
		return report
	}
	return nil
}

func (t *Table) GetReport(reportID string) (*schema.Report, error) {
	if report := t.FindReport(schema.ParseID(reportID)); report != nil {
		return report, nil
	}
	return nil, fmt.Errorf("report %.40q %w", reportID, schema.ErrNotFound)
}

// saveReport stores report and tells the subscribers.
func (t *Table) saveReport(report *schema.Report) {
	t.DB.SaveRecord(report)
	if !report.IsOpen() {
		t.DB.PutValue(report.GetKey(), report) // importReport may look for it before the commit.
	}
	t.Events.EmitReport(report)
}

// setAnswer ends the report's attempt in progress, and closes the report if no answer can follow. It takes the held
// answer to end the wait for an amendment.
func (t *Table) setAnswer(report *schema.Report, answer reportwire.Answer) {
	t.DB.DeleteRecord(report) // A final answer changes its key.
	isAmendable := answer.IsAmendable() && answer.Supersedes(report.Answer)
	report.Answer, report.Sending, report.AmendmentDeadlineRound = answer, nil, 0
	if answer.IsFinal() {
		report.LostRound, report.IsAnswerLost = 0, false
	}
	if isAmendable {
		report.AmendmentDeadlineRound = report.SubmittedRound + t.Network.CountRounds(directory.ReportWindow)
	}
	t.saveReport(report)
	t.answered = append(slices.DeleteFunc(t.answered, func(other *schema.Report) bool { return !t.DB.IsDirty(other) }), report)
	t.Open = slices.DeleteFunc(t.Open, func(other *schema.Report) bool { return !other.IsOpen() })
}
