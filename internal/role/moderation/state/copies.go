package state

import (
	"crypto/sha256"
	"slices"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A client writes a message again after a loss, or for a group's new member. The copy has another round, and so another
// case ID, but the same sender, seed and content. Its reports go to the message's case, unless the copy was sent after
// that was closed: a sender could otherwise repeat a text for ever under one ruling.

const copyTable table = 'y' // hash of a message's sender, seed and content -> ID of its newest case

const copyDigestSize = 16

// buildCopyKey returns nil for a message without a known sender.
func buildCopyKey(message *hushpb.ReportedMessage, evidence *hushpb.CaseDetail) []byte {
	report, err := franking.ParseReport(evidence.GetReport())
	if err != nil || message.GetSender() == "" {
		return nil
	}
	digest := sha256.Sum256(slices.Concat([]byte(message.Sender), []byte{0}, report.Seed[:], report.Content))
	return copyTable.buildKey(digest[:copyDigestSize])
}

// resolveCaseID returns the ID of the case that report belongs to. If that is a new one, it enters it under copyKey.
func (t *transaction) resolveCaseID(report *hushpb.FiledReport, copyKey []byte) string {
	filed := report.Case
	if copyKey == nil || t.getBytes(caseIDTable.buildKey([]byte(filed.Id))) != nil {
		return filed.Id
	}
	if id := t.getBytes(copyKey); id != nil {
		if original := t.findCase(string(id)); original != nil && (original.State != stateClosed || filed.Message.SentUnixMs <= original.ClosedUnixMs) {
			return original.Id
		}
	}
	t.putBytes(copyKey, []byte(filed.Id))
	return filed.Id
}

// deleteCopyKey precedes the deletion of the evidence of closed.
func (t *transaction) deleteCopyKey(closed *hushpb.Case) {
	if key := buildCopyKey(closed.Message, get[hushpb.CaseDetail](t.View, buildEvidenceKey(closed))); key != nil && string(t.getBytes(key)) == closed.Id {
		t.deleteKey(key)
	}
}
