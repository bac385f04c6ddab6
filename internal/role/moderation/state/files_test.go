package state

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/rendition"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

// buildFileReport returns a report of case 1, whose sender is member 1.
func (m *testMachine) buildFileReport(reporter int, file []byte) *hushpb.FiledReport {
	report, digest := m.buildReport(1, 1, reporter, reportwire.CategoryThreat, "caption"), sha256.Sum256(file)
	report.Case.Message.Attachment = &hushpb.ReportedAttachment{File: &hushpb.ReportedRendition{Size: uint32(len(file)), Digest: digest[:]}}
	report.Reporter.Answer.ReportRound = uint64(reporter)
	return report
}

func (m *testMachine) listCopySeeds() (all []rendition.Seed) {
	return queryView(m, func(view *View) []rendition.Seed {
		id := buildCaseID(1)
		for seeds, token := view.ListCopySeeds(id, nil, 2); len(seeds) > 0; seeds, token = view.ListCopySeeds(id, token, 2) {
			all = append(all, seeds...)
		}
		return all
	})
}

func (m *testMachine) retainFile(file []byte) {
	command := &hushpb.ModerationCommand_RetainFile{CaseId: buildCaseID(1), Data: file}
	m.expectCode(codes.OK, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_RetainFile_{RetainFile: command}})
}

func TestCopiesAreListedOnceWithTokensFirst(t *testing.T) {
	m, file := newTestMachine(t), []byte("file")
	later, withToken, resend := m.buildFileReport(2, file), m.buildFileReport(3, file), m.buildFileReport(1, file)
	later.Case.Message, later.Evidence = nil, nil // The proposer holds the case.
	withToken.Case.Priority, resend.Reporter.Answer.ReportRound = 1, 9
	for _, report := range []*hushpb.FiledReport{m.buildFileReport(1, file), later, withToken, later, resend} {
		m.expectCode(codes.OK, buildFileCommand(report))
	}
	var expected []rendition.Seed
	for _, reporter := range []int{3, 1, 2} {
		expected = append(expected, reportwire.AnswerSecret(hashNumber(reporter)).DeriveCopySeed())
	}
	if seeds := m.listCopySeeds(); !slices.Equal(seeds, expected) {
		t.Errorf("seeds are %x, expected %x", seeds, expected)
	}
	if err := queryView(m, func(view *View) error {
		_, err := view.FindRendition(&hushpb.Moderator{Member: buildFingerprint(1)}, &hushpb.GetCaseFileRequest{Id: buildCaseID(1)})
		return err
	}); status.Code(err) != codes.NotFound {
		t.Errorf("the sender, who is a moderator, got %v, expected NotFound", err)
	}
}

func TestRetainedFileIsCheckedAndEndsWithItsCase(t *testing.T) {
	m, file := newTestMachine(t), []byte("file")
	m.expectCode(codes.OK, buildFileCommand(m.buildFileReport(1, file)))
	listUnretained := func(unixMs uint64) []CaseRendition {
		return queryView(m, func(view *View) []CaseRendition { return view.ListUnretainedRenditions(unixMs) })
	}
	overdueUnixMs := m.nowUnixMs + reviewMs + 1
	overdue := listUnretained(overdueUnixMs)
	if len(listUnretained(m.nowUnixMs)) != 0 || len(overdue) != 1 {
		t.Fatalf("unretained renditions are %v, and %v once overdue", listUnretained(m.nowUnixMs), overdue)
	}
	expectRetained := func(expected []byte) {
		t.Helper()
		retained := queryView(m, func(view *View) []byte { return view.getBytes(overdue[0].buildKey()) })
		size := queryView(m, func(view *View) uint64 { return view.Totals.RetainedSize })
		if !bytes.Equal(retained, expected) || int(size) != len(expected) {
			t.Fatalf("retained %q with a total size of %d, expected %q", retained, size, expected)
		}
	}
	m.retainFile([]byte("fake"))
	expectRetained(nil)
	m.retainFile(file)
	m.retainFile(file)
	expectRetained(file)
	if remaining := listUnretained(overdueUnixMs); len(remaining) != 0 {
		t.Errorf("unretained renditions are %v, expected none", remaining)
	}
	m.expectCode(codes.OK, buildCaseAction(senior, dismiss, 1))
	m.expectCode(codes.OK, buildExpireCommand(1, m.nowUnixMs+1))
	m.retainFile(file)
	expectRetained(nil)
	if seeds := m.listCopySeeds(); len(seeds) != 0 {
		t.Errorf("the deleted case has %d seeds", len(seeds))
	}
}
