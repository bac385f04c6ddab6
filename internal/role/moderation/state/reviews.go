package state

// A case has one review, and one more each time that it reopens. A sender can build every report that
// a recipient can, so a dismissal never answers a later report: that report gets a review of its own.
// What a replay can claim is bounded by the categories, by its reporter's priority tokens and by time.

import (
	"fmt"
	"iter"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

// maxReopenedCases bounds the work of one RunTimers command.
const maxReopenedCases = 1000

// formatReviewID returns the ID under which the reporters and deliveries of a case's newest review are stored.
func formatReviewID(c *hushpb.Case) string {
	if c.ReopenCount == 0 {
		return c.Id
	}
	return fmt.Sprintf("%d/%s", c.ReopenCount, c.Id)
}

// buildRepeatKey locates the repeat review of a dismissed case, at the time from which it may start.
// The first is not delayed, because a delay would tell a sender who reports their own message that a
// recipient had done so.
func buildRepeatKey(closed *hushpb.Case) []byte {
	return repeatTable.buildKey(encodeUint64(getReviewedTime(closed)+min(uint64(closed.RepeatCount), 1)*maxLateDelayMs), []byte(closed.Id))
}

// fileLateReport handles a report of a closed case.
func (t *transaction) fileLateReport(closed *hushpb.Case, report *hushpb.FiledReport) {
	isDismissed := reportwire.Resolution(closed.Resolution) == reportwire.ResolutionDismissed
	switch filed := report.Case; {
	case t.command.Version < 2:
		t.addLateReporter(closed, report)
	case filed.Category > closed.Category, isDismissed && filed.Priority > 0:
		reopened := t.reopenCase(closed, filed.DueUnixMs)
		if t.addReporter(formatReviewID(reopened), report.Reporter) {
			countReport(reopened, report)
		}
		raiseUrgency(reopened, filed)
		t.recordWrittenTime(reopened, report)
		t.replaceCase(closed, reopened)
	case isDismissed && report.WrittenUnixMs > getReviewedTime(closed):
		t.scheduleRepeatReview(closed, report)
	default:
		t.addLateReporter(closed, report)
	}
}

// scheduleRepeatReview makes all reports that bring nothing new share the next review.
func (t *transaction) scheduleRepeatReview(closed *hushpb.Case, report *hushpb.FiledReport) {
	next := &hushpb.Case{Id: closed.Id, ReopenCount: closed.ReopenCount + 1, DueUnixMs: report.Case.DueUnixMs}
	if !t.addReporter(formatReviewID(next), report.Reporter) {
		return
	}
	updated := proto.CloneOf(closed)
	countReport(updated, report)
	t.recordWrittenTime(updated, report)
	t.replaceCase(closed, updated)
	if key := buildRepeatKey(updated); t.getBytes(key) == nil {
		t.putMessage(key, next)
	}
}

// reopenCase returns the next review of closed, which takes over a scheduled repeat review. The caller stores it.
func (t *transaction) reopenCase(closed *hushpb.Case, dueUnixMs uint64) *hushpb.Case {
	if scheduled := get[hushpb.Case](t.View, buildRepeatKey(closed)); scheduled != nil {
		dueUnixMs = min(dueUnixMs, scheduled.DueUnixMs)
		t.deleteKey(buildRepeatKey(closed))
	}
	t.deleteAnsweredReporters(closed)
	reopened := proto.CloneOf(closed)
	reopened.ReopenCount++
	reopened.PreviousResolution, reopened.PreviousClosedUnixMs = closed.Resolution, closed.ClosedUnixMs
	reopened.State, reopened.DueUnixMs = stateOpen, dueUnixMs
	reopened.Resolution, reopened.ClosedUnixMs, reopened.Priority, reopened.PriorityDay, reopened.IsRepeat = 0, 0, 0, 0, false
	return reopened
}

func (v *View) scanDueRepeats(nowUnixMs uint64) iter.Seq2[[]byte, []byte] {
	return v.scanRange(repeatTable.buildKey(), repeatTable.buildKey(encodeUint64(nowUnixMs+1)))
}

// startRepeatReviews reopens the cases whose repeat review is due.
func (t *transaction) startRepeatReviews() {
	reopenedCount := 0
	for _, value := range t.scanDueRepeats(t.command.UnixMs) {
		scheduled := decode[hushpb.Case](t.View, value)
		closed := t.findCase(scheduled.Id)
		if closed == nil {
			return // The read failed: a case with a scheduled review is never deleted.
		}
		reopened := t.reopenCase(closed, scheduled.DueUnixMs)
		reopened.IsRepeat, reopened.RepeatCount = true, closed.RepeatCount+1
		t.replaceCase(closed, reopened)
		if reopenedCount++; reopenedCount == maxReopenedCases {
			return
		}
	}
}
