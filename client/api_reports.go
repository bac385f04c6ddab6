package client

import (
	"cmp"
	"context"
	"slices"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/schema"
)

// PreviewReport returns exactly what a report of an incoming text, name or request shows a moderator.
// For 15 minutes from each call, the report can have the file of a message that disappears meanwhile.
func (c *Client) PreviewReport(messageID string) (ReportPreview, error) {
	return database.Evaluate(&c.env.DB, func() (ReportPreview, error) {
		preview, _, err := c.reports.Table.GetEvidence(messageID)
		c.transfers.Copies.PinPreviewedFile(messageID)
		return ReportPreview(preview), err
	})
}

// ExportReport returns the canonical encoding of the report of a message, and sends nothing.
func (c *Client) ExportReport(messageID string) ([]byte, error) {
	return database.Evaluate(&c.env.DB, func() ([]byte, error) {
		_, evidence, err := c.reports.Table.GetEvidence(messageID)
		return evidence, err
	})
}

// ExportReportFile is ExportReport with the directory under which the report is valid, so that moderation
// can verify it even after losing its own copy.
func (c *Client) ExportReportFile(messageID string) ([]byte, error) {
	return database.Evaluate(&c.env.DB, func() ([]byte, error) { return c.reports.Table.ExportReportFile(messageID) })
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
	return evaluateView(c, c.presenter.presentReport, func() (*schema.Report, error) {
		report, err := c.reports.Table.SubmitPreviewedReport(messageID, category, schema.ReportPreview(preview), evidence)
		if err == nil {
			c.transfers.Copies.KeepCopy(report)
		}
		return report, err
	})
}

// SubmitEncodedReport queues an exported report, or any other bytes, without checking them.
func (c *Client) SubmitEncodedReport(encoded []byte, category Category) (Report, error) {
	return evaluateView(c, c.presenter.presentReport, func() (*schema.Report, error) {
		return c.reports.Table.SubmitEncodedReport(encoded, category)
	})
}

// GetReport returns the status of a report. The ID of a message's report is the message's ID.
func (c *Client) GetReport(reportID string) (Report, error) {
	return evaluateView(c, c.presenter.presentReport, func() (*schema.Report, error) { return c.reports.Table.GetReport(reportID) })
}

// ListReports returns this member's reports, newest first.
func (c *Client) ListReports() ([]Report, error) {
	return evaluateViews(c, c.presenter.presentReport, func() []*schema.Report {
		reports := c.reports.Table.ListRecords()
		slices.SortStableFunc(reports, func(a, b *schema.Report) int { return cmp.Compare(b.CreatedMs, a.CreatedMs) })
		return reports
	})
}

// WaitVerdict blocks until a report has a verdict. It needs Run, and returns ErrSuspended while the entry refuses the
// member. The report is still ReportSubmitted if moderation has no record of it and the report window has since closed.
func (c *Client) WaitVerdict(ctx context.Context, reportID string) (Report, error) {
	if err := c.env.Connection.WaitUnlessSuspended(ctx, func() bool {
		report := c.reports.Table.FindReport(schema.ParseID(reportID))
		return report == nil || report.IsAnswered() && !report.AwaitsEarlierVerdict()
	}); err != nil {
		return Report{}, err
	}
	return c.GetReport(reportID)
}

// RefreshReports asks for the verdict and the resolution of every submitted report now, and blocks until it has read
// those that exist. It needs Run. A running client asks by itself, at random times that reveal less.
// A restored profile first recovers the reports that followed its backup.
// It returns ErrSuspended while the entry refuses the member.
func (c *Client) RefreshReports(ctx context.Context) error {
	return c.reports.Table.RefreshReports(ctx, &c.env.Connection)
}

// GetReportProof returns the signed evidence of a report's submission and of its answer. It is
// available while the client retains the directory of the submission: for at least 30 days.
func (c *Client) GetReportProof(reportID string) (ReportProof, error) {
	return database.Evaluate(&c.env.DB, func() (ReportProof, error) {
		report, err := c.reports.Table.GetReport(reportID)
		if err != nil {
			return ReportProof{}, err
		}
		return c.presenter.presentProof(report)
	})
}
