package state

// A suspension can follow the warning or the dismissal that closed a case, and its reporters then get a second resolution.
// So a reporter who was told anything else stays in reporterTable, under formatAnsweredID, until the review ends.

import (
	"bytes"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

const resolutionSuspended = uint32(reportwire.ResolutionSuspended)

// maxAmendmentScanCount bounds the closed cases that one suspension examines.
const maxAmendmentScanCount = 10_000

func formatAnsweredID(reviewID string) string { return "answered/" + reviewID }

// listAmendedCases returns the closed cases whose resolution request, which names a member, changes.
func (t *transaction) listAmendedCases(request *hushpb.TakeActionRequest) (amended []*hushpb.Case, err error) {
	if t.command.Version < 4 || request.Action != hushpb.Action_ACTION_SUSPEND {
		return nil, nil
	}
	if request.AmendedCaseId != "" {
		named, err := t.findVisibleCase(t.command.Moderator, request.AmendedCaseId)
		switch {
		case err != nil:
			return nil, err
		case named.Message.GetSender() != request.Member:
			return nil, status.Errorf(codes.InvalidArgument, "case %s is not about member %s", named.Id, request.Member)
		case named.State != stateClosed:
			return nil, status.Errorf(codes.FailedPrecondition, "case %s was reopened after it was shown: review it again", named.Id)
		case named.Resolution != resolutionSuspended:
			amended = append(amended, named)
		}
	}
	scanCount := 0
	for _, caseKey := range t.scanPrefix(append(buildSenderPrefix(request.Member), byte(stateClosed))) {
		closed := decode[hushpb.Case](t.View, t.getBytes(caseKey))
		if closed.Resolution == uint32(reportwire.ResolutionWarned) && closed.Id != request.AmendedCaseId {
			amended = append(amended, closed)
		}
		if scanCount++; scanCount == maxAmendmentScanCount {
			break
		}
	}
	return amended, nil
}

func (t *transaction) amendCase(closed *hushpb.Case) {
	amended := proto.CloneOf(closed)
	amended.Resolution = resolutionSuspended
	t.replaceCase(closed, amended)
	t.putAmendment(amended)
}

func (t *transaction) putAmendment(closed *hushpb.Case) {
	t.putDelivery(&hushpb.ResolutionDelivery{
		CaseId: formatAnsweredID(formatReviewID(closed)), Resolution: resolutionSuspended, ReleaseUnixMs: t.getConfirmedTime(),
	})
}

// retainReporters follows the confirmation of delivery, which an amendment may have overtaken.
func (t *transaction) retainReporters(delivery *hushpb.ResolutionDelivery) {
	if t.command.Version < 4 || delivery.Resolution == resolutionSuspended || len(delivery.Reporters) == 0 {
		return
	}
	closed := t.findCase(delivery.CaseId[strings.LastIndex(delivery.CaseId, "/")+1:])
	if closed == nil || formatReviewID(closed) != delivery.CaseId {
		return
	}
	for _, reporter := range delivery.Reporters {
		t.putMessage(buildReporterKey(formatAnsweredID(delivery.CaseId), reporter.AnswerSecret), reporter)
	}
	if closed.Resolution == resolutionSuspended {
		t.putAmendment(closed)
	}
}

// deleteAnsweredReporters precedes the reopening or the deletion of closed. An amendment's delivery deletes its own.
func (t *transaction) deleteAnsweredReporters(closed *hushpb.Case) {
	if t.command.Version < 4 || closed.Resolution == resolutionSuspended {
		return
	}
	var keys [][]byte
	for key := range t.scanPrefix(buildReporterKey(formatAnsweredID(formatReviewID(closed)), nil)) {
		keys = append(keys, bytes.Clone(key))
	}
	for _, key := range keys {
		t.deleteKey(key)
	}
}
