package state

// All of moderation's clocks can be ahead. So a closure's time is only displayed, and what depends on
// it uses a time that the mailbox tier's rounds have reached (I9).

import (
	"cmp"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// getConfirmedTime returns the command's time, or that of the intake cursors if it is earlier.
func (t *transaction) getConfirmedTime() uint64 {
	return min(t.command.UnixMs, cmp.Or(t.command.IntakeUnixMs, t.command.UnixMs))
}

// recordWrittenTime must precede the write of a case that report has joined.
func (t *transaction) recordWrittenTime(c *hushpb.Case, report *hushpb.FiledReport) {
	if t.command.Version >= 3 {
		c.LastWrittenUnixMs = max(c.LastWrittenUnixMs, report.WrittenUnixMs)
	}
}

// recordClosureTime makes the closure of c answer every report of it that has been filed.
func (t *transaction) recordClosureTime(c *hushpb.Case) {
	c.ClosedUnixMs = max(t.command.UnixMs, c.ReportedUnixMs)
	if t.command.Version >= 3 {
		c.ReviewedUnixMs = max(t.getConfirmedTime(), c.ReportedUnixMs, c.LastWrittenUnixMs)
	}
}

// getReviewedTime returns the time up to which the last closure of c answers its reports, or 0.
func getReviewedTime(c *hushpb.Case) uint64 {
	return cmp.Or(c.ReviewedUnixMs, c.ClosedUnixMs, c.PreviousClosedUnixMs)
}
