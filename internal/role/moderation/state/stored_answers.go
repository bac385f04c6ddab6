package state

// An answer can expire in the mailbox tier, or be lost there, before its reporter reads it. The reporter then resends
// the report, possibly after its case is deleted. So the newest answer to each reporter is kept, under a hash that
// only a resend reproduces. The row names no case, message or address.

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

const labelStoredAnswer = "hush/v1/stored-answer\x00"

func buildAnswerKey(reporter *hushpb.CaseReporter) []byte {
	sum := sha256.Sum256(slices.Concat([]byte(labelStoredAnswer), reporter.AnswerSecret, reporter.Answer.GetReportHash()))
	return answerTable.buildKey(sum[:])
}

// FindStoredAnswers returns findStoredAnswer for each of reporters.
func (v *View) FindStoredAnswers(reporters []*hushpb.CaseReporter) []*hushpb.ReportAnswer {
	keys, answers := make([][]byte, len(reporters)), make([]*hushpb.ReportAnswer, len(reporters))
	for index, reporter := range reporters {
		keys[index] = buildAnswerKey(reporter)
	}
	v.prefetchKeys(keys)
	for index, reporter := range reporters {
		answers[index] = v.findStoredAnswer(reporter)
	}
	return answers
}

// findStoredAnswer returns the resolution that reporter was sent, or else its first verdict, or nil if its report was never filed.
func (v *View) findStoredAnswer(reporter *hushpb.CaseReporter) *hushpb.ReportAnswer {
	stored := get[hushpb.ReportAnswer](v, buildAnswerKey(reporter))
	if stored == nil || len(stored.FilingHash) > 0 && !bytes.Equal(stored.FilingHash, reporter.Answer.GetFilingHash()) {
		return nil // A report with another category is not a resend.
	}
	stored.ReportHash = reporter.Answer.GetReportHash()
	return stored
}

// storeAnswer records the answer to reporter. resolution is 0 for a verdict.
func (t *transaction) storeAnswer(reporter *hushpb.CaseReporter, resolution uint32) {
	if t.command.Version >= 3 {
		stored := proto.CloneOf(reporter.Answer)
		stored.ReportHash, stored.Resolution = nil, resolution
		t.putMessage(buildAnswerKey(reporter), stored)
	}
}
