package state

import (
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

// maxLateDelayMs keeps a delayed resolution well before its due date.
var maxLateDelayMs = uint64(reportwire.ReviewPeriod.Milliseconds()) * 2 / 3

// addReporter reports whether the review did not yet owe this reporter a resolution.
func (t *transaction) addReporter(reviewID string, reporter *hushpb.CaseReporter) bool {
	key := buildReporterKey(reviewID, reporter.AnswerSecret)
	if t.getBytes(key) != nil {
		return false
	}
	t.putMessage(key, reporter)
	return true
}

// countReport adds a new report to c.
func countReport(c *hushpb.Case, report *hushpb.FiledReport) {
	c.ReportCount++
	c.FollowUpCount += report.Case.FollowUpCount
}

// isReporterResolved reports whether a closed review of c has answered reporter, or is about to. stored is
// from findStoredAnswer. The resend of such a reporter is not a later report.
func (v *View) isReporterResolved(c *hushpb.Case, reporter *hushpb.CaseReporter, stored *hushpb.ReportAnswer) bool {
	if isResend := stored != nil && reporter.Answer.ReportRound != stored.ReportRound; !isResend {
		return false
	}
	return stored.Resolution != 0 || c.GetState() == stateClosed && v.getBytes(buildReporterKey(formatReviewID(c), reporter.AnswerSecret)) != nil
}

// addLateReporter makes a reporter whom a closed review answers wait as long as the first reporter did. An
// immediate resolution would tell a sender who reports their own message that a recipient had done so.
func (t *transaction) addLateReporter(closed *hushpb.Case, report *hushpb.FiledReport) {
	// A report with a stored answer is filed again after a change of leader, and was counted before.
	if t.command.Version >= 3 && t.findStoredAnswer(report.Reporter) == nil {
		updated := proto.CloneOf(closed)
		countReport(updated, report)
		t.replaceCase(closed, updated)
	}
	if t.addReporter(formatReviewID(closed), report.Reporter) {
		t.putDelivery(&hushpb.ResolutionDelivery{
			CaseId:        formatReviewID(closed),
			Resolution:    closed.Resolution,
			ReleaseUnixMs: report.Case.ReportedUnixMs + min(closed.ClosedUnixMs-closed.ReportedUnixMs, maxLateDelayMs),
			AnswerSecret:  report.Reporter.AnswerSecret,
		})
	}
}

// ListDueDeliveries returns the oldest deliveries that are released at nowUnixMs, with at most limit
// reporters in all. A delivery without reporters counts as one.
func (v *View) ListDueDeliveries(nowUnixMs uint64, limit int) (deliveries []*hushpb.ResolutionDelivery) {
	for _, value := range v.scanRange(deliveryTable.buildKey(), deliveryTable.buildKey(encodeUint64(nowUnixMs+1))) {
		delivery := decode[hushpb.ResolutionDelivery](v, value)
		for _, value := range v.scanPrefix(buildReporterKey(delivery.CaseId, delivery.AnswerSecret)) {
			if delivery.Reporters = append(delivery.Reporters, decode[hushpb.CaseReporter](v, value)); len(delivery.Reporters) == limit {
				break
			}
		}
		deliveries = append(deliveries, delivery)
		if limit -= max(len(delivery.Reporters), 1); limit == 0 {
			break
		}
	}
	return deliveries
}

// confirmDelivery deletes the listed reporters. If others remain, the delivery moves behind those
// that are waiting, so that one case with many reporters cannot delay the rest.
func (t *transaction) confirmDelivery(delivery *hushpb.ResolutionDelivery) {
	for _, reporter := range delivery.Reporters {
		t.deleteKey(buildReporterKey(delivery.CaseId, reporter.AnswerSecret))
		t.storeAnswer(reporter, delivery.Resolution)
	}
	t.deleteKey(buildDeliveryKey(delivery))
	t.retainReporters(delivery)
	if key, _ := findFirst(t.scanPrefix(buildReporterKey(delivery.CaseId, delivery.AnswerSecret))); key != nil {
		delivery.Reporters, delivery.ReleaseUnixMs = nil, t.getConfirmedTime()
		t.putDelivery(delivery)
	}
}

func (t *transaction) putDelivery(delivery *hushpb.ResolutionDelivery) {
	t.putMessage(buildDeliveryKey(delivery), delivery)
}

func buildDeliveryKey(delivery *hushpb.ResolutionDelivery) []byte {
	return deliveryTable.buildKey(encodeUint64(delivery.ReleaseUnixMs), []byte(delivery.CaseId), delivery.AnswerSecret)
}

func buildReporterKey(reviewID string, answerSecret []byte) []byte {
	return reporterTable.buildKey([]byte(reviewID), answerSecret)
}
