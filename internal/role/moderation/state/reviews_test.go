package state

import (
	"slices"
	"testing"

	"google.golang.org/grpc/codes"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

const (
	spam   = reportwire.CategorySpam
	threat = reportwire.CategoryThreat
)

// fileNewReport files a report that was written after every earlier command. A tokenNumber of 0 means no token.
func (m *testMachine) fileNewReport(caseNumber, reporter int, category reportwire.Category, tokenNumber int) *hushpb.ModerationCommand {
	m.nowUnixMs++
	report := m.buildReport(caseNumber, caseNumber, reporter, category, "text")
	if report.WrittenUnixMs = m.nowUnixMs; tokenNumber != 0 {
		report.Case.Priority, report.TokenTag, report.TokenExpiresUnixMs = 1, hashNumber(tokenNumber), reviewMs
	}
	command := buildFileCommand(report)
	m.expectCode(codes.OK, command)
	m.runDueTimers()
	return command
}

func (m *testMachine) runDueTimers() {
	if queryView(m, func(view *View) bool { return view.HasDueTimers(m.nowUnixMs) }) {
		m.expectCode(codes.OK, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_RunTimers_{RunTimers: new(hushpb.ModerationCommand_RunTimers)}})
	}
}

func (m *testMachine) expectQueue(caseNumbers ...int) {
	m.t.Helper()
	groups := queryView(m, func(view *View) *hushpb.ListQueueResponse { return view.ListQueue(senior, fullPage, nil, m.nowUnixMs) }).Groups
	if !slices.EqualFunc(groups, caseNumbers, func(group *hushpb.SenderGroup, number int) bool { return group.FirstCase.Id == buildCaseID(number) }) {
		m.t.Fatalf("queue is %v, expected the cases %v", groups, caseNumbers)
	}
}

// expectResolutions confirms every due delivery, and compares the resolutions by reporter.
func (m *testMachine) expectResolutions(expected map[int]reportwire.Resolution) {
	m.t.Helper()
	actual := map[string]reportwire.Resolution{}
	for _, delivery := range queryView(m, func(view *View) []*hushpb.ResolutionDelivery { return view.ListDueDeliveries(m.nowUnixMs, 1000) }) {
		for _, reporter := range delivery.Reporters {
			actual[string(reporter.AnswerSecret)] = reportwire.Resolution(delivery.Resolution)
		}
	}
	m.deliverBatch(1000)
	for reporter, resolution := range expected {
		if actual[string(hashNumber(reporter))] != resolution {
			m.t.Fatalf("reporter %d got %v, expected %v", reporter, actual[string(hashNumber(reporter))], resolution)
		}
	}
	if len(actual) != len(expected) {
		m.t.Fatalf("%d reporters got a resolution, expected %d", len(actual), len(expected))
	}
}

func TestLaterReportGetsItsOwnReview(t *testing.T) {
	for name, test := range map[string]struct {
		category    reportwire.Category
		action      hushpb.Action
		tokenNumber int
	}{
		"higher category after a dismissal": {spam, dismiss, 0},
		"higher category after a warning":   {spam, warn, 0},
		"same category with a token":        {threat, dismiss, 1},
		"same category without a token":     {threat, dismiss, 0},
	} {
		t.Run(name, func(t *testing.T) {
			m := newTestMachine(t)
			first := m.fileNewReport(1, 1, test.category, 0)
			m.expectCode(codes.OK, buildCaseAction(senior, test.action, 1))
			second := m.fileNewReport(1, 2, threat, test.tokenNumber)
			m.expectQueue(1)
			m.expectResolutions(map[int]reportwire.Resolution{1: resolutions[test.action]})
			m.expectCode(codes.OK, first)
			if c := m.getCase(1); c.Category != uint32(threat) || c.ReportCount != 2 || c.DueUnixMs != second.GetFileReports().Reports[0].Case.DueUnixMs {
				t.Fatalf("the reopened case is %v", c)
			}

			m.expectCode(codes.OK, buildCaseAction(senior, dismiss, 1))
			m.expectResolutions(map[int]reportwire.Resolution{1: reportwire.ResolutionDismissed, 2: reportwire.ResolutionDismissed})
			m.expectCode(codes.OK, first)
			m.expectCode(codes.OK, second)
			m.nowUnixMs += reviewMs
			m.runDueTimers()
			m.expectQueue()
		})
	}
}

func TestReplaysShareOneDelayedReview(t *testing.T) {
	m := newTestMachine(t)
	m.fileNewReport(1, 1, threat, 1)
	m.expectCode(codes.OK, buildCaseAction(senior, dismiss, 1))
	m.fileNewReport(1, 2, threat, 1)
	m.fileNewReport(2, 3, reportwire.CategoryOther, 0)
	m.expectQueue(2, 1)
	m.expectCode(codes.OK, buildCaseAction(senior, dismiss, 1, 2))
	m.deliverBatch(1000)

	expected := map[int]reportwire.Resolution{}
	for reporter := 10; reporter < 60; reporter++ {
		m.fileNewReport(1, reporter, threat, 1)
		expected[reporter] = reportwire.ResolutionSuspended
	}
	m.expectQueue()
	m.nowUnixMs += maxLateDelayMs
	m.expectCode(codes.OK, buildExpireCommand(1, m.nowUnixMs))
	m.runDueTimers()
	m.expectQueue(1)
	m.expectResolutions(nil)
	if dueUnixMs := m.getCase(1).DueUnixMs; dueUnixMs < m.nowUnixMs+reviewMs/4 {
		t.Errorf("the repeat review is due at %d, expected at least 18 hours after %d", dueUnixMs, m.nowUnixMs)
	}
	m.expectCode(codes.OK, buildCaseAction(senior, suspend, 1))
	m.expectResolutions(expected)

	m.fileNewReport(1, 99, threat, 2)
	m.expectQueue()
}

func TestTokenTakesOverAScheduledReview(t *testing.T) {
	m := newTestMachine(t)
	for reporter := range 2 {
		m.fileNewReport(1, reporter, threat, 0)
		m.expectCode(codes.OK, buildCaseAction(senior, dismiss, 1))
	}
	m.deliverBatch(1000)
	m.fileNewReport(1, 2, threat, 0)
	m.fileNewReport(2, 3, threat, 0)
	m.fileNewReport(1, 4, threat, 1)
	m.expectQueue(1, 2)
	m.expectCode(codes.OK, buildCaseAction(senior, warn, 1))
	m.nowUnixMs += reviewMs
	m.runDueTimers()
	m.expectQueue(2)
	m.expectResolutions(map[int]reportwire.Resolution{2: reportwire.ResolutionWarned, 4: reportwire.ResolutionWarned})
}

func TestTokenIsSpentOnce(t *testing.T) {
	m := newTestMachine(t)
	m.fileNewReport(1, 1, threat, 0)
	m.fileNewReport(2, 2, reportwire.CategoryHarassment, 1)
	m.fileNewReport(3, 3, threat, 1)
	m.expectQueue(2, 1, 3)
}

func TestVersion1ReportDoesNotReopen(t *testing.T) {
	m := newTestMachine(t)
	m.fileNewReport(1, 1, spam, 0)
	m.expectCode(codes.OK, buildCaseAction(senior, dismiss, 1))
	command := buildFileCommand(m.buildReport(1, 1, 2, threat, "text"))
	command.Version, command.UnixMs = 1, m.nowUnixMs
	m.expectCode(codes.OK, command)
	m.expectQueue()
}
