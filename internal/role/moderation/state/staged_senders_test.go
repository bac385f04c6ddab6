package state

import (
	"math"
	"testing"

	"google.golang.org/grpc/codes"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/moderation/keyring"
)

func TestBackupNamesEveryUnresolvedCase(t *testing.T) {
	const caseCount = 3500
	m := newTestMachine(t)
	var reports []*hushpb.FiledReport
	for number := range caseCount {
		reports = append(reports, m.buildReport(number+1, number%200+1, 1, spam, "text"))
	}
	m.expectCode(codes.OK, buildFileCommand(reports...))
	if count := queryView(m, func(view *View) int { return len(view.ListCaseSenders(math.MaxUint64)) }); count != caseCount {
		t.Errorf("the backup names %d cases, expected %d", count, caseCount)
	}
}

func TestImportNeedsEveryBatch(t *testing.T) {
	m, ratchets := newTestMachine(t), []*hushpb.Ratchet{keyring.GenerateRatchet()}
	sendBatch := func(expected codes.Code, importID, index uint64) {
		batch := &hushpb.ImportBatch{ImportId: importID, Index: index, IsLast: index == 1}
		command := &hushpb.ModerationCommand_AddRatchets{Ratchets: ratchets, CaseSenders: []*hushpb.CaseSender{{CaseId: encodeUint64(index)}}, Batch: batch}
		m.expectCode(expected, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_AddRatchets_{AddRatchets: command}})
	}
	sendBatch(codes.OK, 1, 0)
	m.nowUnixMs += dayMs
	sendBatch(codes.OK, 2, 0)
	m.expectCode(codes.OK, buildExpireCommand(1, 1)) // It deletes only the older batch.
	sendBatch(codes.FailedPrecondition, 1, 1)
	if count := len(queryView(m, (*View).ListRatchets)); count != 0 {
		t.Errorf("incomplete imports added %d ratchets", count)
	}
	sendBatch(codes.OK, 2, 1)
	if count := len(queryView(m, (*View).ListImportedSenders)); count != 2 {
		t.Errorf("the import added %d case senders, expected 2", count)
	}
}
