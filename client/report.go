package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

// PreviewReport returns exactly what a report of an incoming text, name or request shows a moderator.
func (c *Client) PreviewReport(messageID string) (ReportPreview, error) {
	return evaluateTransaction(c, func() (ReportPreview, error) {
		preview, _, err := c.getEvidence(messageID)
		return preview, err
	})
}

// ExportReport returns the canonical encoding of the report of a message, and sends nothing.
func (c *Client) ExportReport(messageID string) ([]byte, error) {
	return evaluateTransaction(c, func() ([]byte, error) {
		_, evidence, err := c.getEvidence(messageID)
		return evidence, err
	})
}

// ExportReportFile is ExportReport with the directory under which the report is valid, so that moderation
// can verify it even after losing its own copy.
func (c *Client) ExportReportFile(messageID string) ([]byte, error) {
	return evaluateTransaction(c, func() ([]byte, error) {
		_, evidence, err := c.getEvidence(messageID)
		if err != nil {
			return nil, err
		}
		return reportwire.EncodeFile(evidence, c.describeKeys(evidence, true)), nil
	})
}

func (c *Client) getEvidence(messageID string) (ReportPreview, []byte, error) {
	stored, err := c.getMessage(messageID)
	if err != nil {
		return ReportPreview{}, nil, err
	}
	message := c.presentMessage(stored)
	if message.Direction != Incoming {
		return ReportPreview{}, nil, fmt.Errorf("%w: you cannot report your own message", ErrNotAllowed)
	}
	preview := ReportPreview{message.Sender, message.Kind, stored.Content.Name, message.Text, message.Time, message.ReportableUntil}
	return preview, bytes.Clone(c.store.Get(tableEvidence.buildKey(stored.ID[:]))), nil
}

// SubmitReport queues the report of a message. The client sends it, anonymously, until it holds a
// verdict. If the message was already reported, SubmitReport returns that report, unless it was
// rejected or category is higher. The earlier report then gets another ID.
func (c *Client) SubmitReport(messageID string, category Category) (Report, error) {
	return c.SubmitPreviewedReport(messageID, category, ReportPreview{}, nil)
}

// SubmitPreviewedReport is SubmitReport for a message that may have disappeared since
// [Client.PreviewReport] returned preview and [Client.ExportReport] returned evidence.
func (c *Client) SubmitPreviewedReport(messageID string, category Category, preview ReportPreview, evidence []byte) (Report, error) {
	return evaluateTransaction(c, func() (Report, error) {
		id := parseIdentifier(messageID)
		if existing := c.findReport(id); existing != nil {
			return c.repeatReport(existing, category)
		}
		if storedPreview, storedEvidence, err := c.getEvidence(messageID); err == nil {
			preview, evidence = storedPreview, storedEvidence
		} else if !errors.Is(err, ErrNotFound) || len(evidence) == 0 || id.isZero() {
			return Report{}, err
		}
		return c.addReport(&reportRecord{ID: id, MessageID: id, Preview: preview}, bytes.Clone(evidence), category)
	})
}

func (c *Client) repeatReport(existing *reportRecord, category Category) (Report, error) {
	wireCategory, _ := reportwire.ParseCategory(string(category))
	if wireCategory <= existing.Filing.Category && existing.Answer.Verdict != franking.VerdictRejected {
		return c.presentReport(existing), nil
	}
	repeated, err := c.addReport(&reportRecord{ID: existing.ID, MessageID: existing.MessageID, Preview: existing.Preview}, existing.Filing.Report, category)
	if err == nil {
		c.deleteRecord(existing)
		existing.ID = generateIdentifier()
		c.saveReport(existing)
	}
	return repeated, err
}

// SubmitEncodedReport queues an exported report, or any other bytes, without checking them.
func (c *Client) SubmitEncodedReport(encoded []byte, category Category) (Report, error) {
	return evaluateTransaction(c, func() (Report, error) {
		report, attachments := reportwire.ParseFile(encoded)
		return c.addReport(&reportRecord{ID: generateIdentifier(), FileKeysID: attachments.GetKeysId()}, bytes.Clone(report), category)
	})
}

func (c *Client) addReport(report *reportRecord, encoded []byte, category Category) (Report, error) {
	wireCategory, err := reportwire.ParseCategory(string(cmp.Or(category, CategoryOther)))
	switch {
	case err != nil:
		return Report{}, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	case len(encoded) > franking.MaxReportSize:
		return Report{}, fmt.Errorf("%w: the report has %d bytes, and the limit is %d", ErrLimitExceeded, len(encoded), franking.MaxReportSize)
	case len(c.openReports) >= MaxOutboxSize:
		return Report{}, fmt.Errorf("%w: %d reports await an answer", ErrLimitExceeded, len(c.openReports))
	}
	report.Filing = reportwire.Filing{Secret: reportwire.NewSecret(), Category: wireCategory, Report: encoded}
	report.CreatedMs = c.getNetworkTime().UnixMilli()
	c.openReports = append(c.openReports, report)
	c.saveReport(report)
	return c.presentReport(report), nil
}

// GetReport returns the status of a report. The ID of a message's report is the message's ID.
func (c *Client) GetReport(reportID string) (Report, error) {
	return evaluateTransaction(c, func() (Report, error) {
		report, err := c.getReport(reportID)
		if err != nil {
			return Report{}, err
		}
		return c.presentReport(report), nil
	})
}

// ListReports returns this member's reports, newest first.
func (c *Client) ListReports() ([]Report, error) {
	return evaluateTransaction(c, func() ([]Report, error) {
		reports := []Report{}
		for _, report := range append(listValues[reportRecord](c, tableFinalReports.buildKey()), c.openReports...) {
			reports = append(reports, c.presentReport(report))
		}
		slices.SortStableFunc(reports, func(a, b Report) int { return b.CreatedAt.Compare(a.CreatedAt) })
		return reports, nil
	})
}

// WaitVerdict blocks until a report has a verdict. It needs Run.
func (c *Client) WaitVerdict(ctx context.Context, reportID string) (Report, error) {
	if err := c.waitUntil(ctx, func() bool {
		report := c.findReport(parseIdentifier(reportID))
		return report == nil || report.hasVerdict()
	}); err != nil {
		return Report{}, err
	}
	return c.GetReport(reportID)
}

// RefreshReports asks for the resolution of every verified report now, and blocks until each is
// answered. It needs Run. A running client asks by itself, at random times that reveal less.
func (c *Client) RefreshReports(ctx context.Context) error {
	var reports []*reportRecord
	var previousRound uint64
	if err := c.runTransaction(func() error {
		previousRound = c.progress.FilledRound
		for _, report := range c.openReports {
			if report.hasVerdict() {
				reports, report.requestedProbeRound = append(reports, report), previousRound+1
			}
		}
		return nil
	}); err != nil {
		return err
	}
	return c.waitUntil(ctx, func() bool {
		return !slices.ContainsFunc(reports, func(report *reportRecord) bool {
			return !report.Answer.IsFinal() && report.probedRound <= previousRound
		})
	})
}

func (c *Client) findReport(id identifier) *reportRecord {
	if index := slices.IndexFunc(c.openReports, func(report *reportRecord) bool { return report.ID == id }); index >= 0 {
		return c.openReports[index]
	}
	if report := new(reportRecord); c.loadValue(tableFinalReports.buildKey(id[:]), report) {
		return report
	}
	return nil
}

func (c *Client) getReport(reportID string) (*reportRecord, error) {
	if report := c.findReport(parseIdentifier(reportID)); report != nil {
		return report, nil
	}
	return nil, fmt.Errorf("report %.40q %w", reportID, ErrNotFound)
}

// saveReport stores report and tells the subscribers.
func (c *Client) saveReport(report *reportRecord) {
	c.saveRecord(report)
	c.emitEvent(Event{Kind: EventReport, Report: new(c.presentReport(report))})
}

func (c *Client) presentReport(stored *reportRecord) Report {
	report := Report{
		ID: stored.ID.String(), MessageID: stored.MessageID.String(), Category: Category(stored.Filing.Category.String()),
		CreatedAt: time.UnixMilli(stored.CreatedMs), Preview: stored.Preview,
	}
	answer := stored.Answer
	if stored.hasVerdict() {
		report.Verdict = answer.Verdict.String()
	}
	if answer.DueRound != 0 {
		report.DueAt = c.network.CloseTime(answer.DueRound)
	}
	switch {
	case answer.Resolution != reportwire.ResolutionNone:
		report.State, report.Resolution = ReportResolved, answer.Resolution.String()
	case answer.Verdict == franking.VerdictRejected:
		report.State = ReportRejected
	case answer.Verdict == franking.VerdictExpired:
		report.State = ReportExpired
	case stored.IsOverdue:
		report.State = ReportOverdue
	case stored.hasVerdict():
		report.State = ReportVerified
	case stored.Submitted != nil:
		report.State = ReportSubmitted
	default:
		report.State = ReportQueued
	}
	return report
}
