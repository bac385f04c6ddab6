package state

import (
	"testing"

	"google.golang.org/grpc/codes"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

func TestActionIsRefusedIfACaseHasChanged(t *testing.T) {
	fileReport := func(m *testMachine, category reportwire.Category, priority uint32) {
		report := m.buildReport(2, 1, 3, category, "text")
		report.Case.Priority = priority
		m.expectCode(codes.OK, buildFileCommand(report))
	}
	for name, test := range map[string]struct {
		changeCase func(*testMachine)
		expected   codes.Code
	}{
		"escalation":      {func(m *testMachine) { m.expectCode(codes.OK, buildCaseAction(senior, escalate, 2)) }, codes.FailedPrecondition},
		"higher category": {func(m *testMachine) { fileReport(m, reportwire.CategoryThreat, 0) }, codes.FailedPrecondition},
		"priority":        {func(m *testMachine) { fileReport(m, reportwire.CategorySpam, 1) }, codes.FailedPrecondition},
		"reopening": {func(m *testMachine) {
			m.expectCode(codes.OK, buildCaseAction(senior, dismiss, 2))
			fileReport(m, reportwire.CategoryThreat, 0)
		}, codes.FailedPrecondition},
		"replay": {func(m *testMachine) { fileReport(m, reportwire.CategorySpam, 0) }, codes.OK},
	} {
		t.Run(name, func(t *testing.T) {
			m, command := newTestMachine(t), buildCaseAction(senior, dismiss, 1, 2)
			for number := 1; number <= 2; number++ {
				m.expectCode(codes.OK, buildFileCommand(m.buildReport(number, 1, number, reportwire.CategorySpam, "text")))
				seen := &hushpb.ExpectedCase{Id: buildCaseID(number), State: stateOpen, Category: uint32(reportwire.CategorySpam)}
				command.GetTakeAction().ExpectedCases = append(command.GetTakeAction().ExpectedCases, seen)
			}
			test.changeCase(m)
			m.expectCode(test.expected, command)
			if isClosed := m.getCase(1).State == stateClosed; isClosed != (test.expected == codes.OK) {
				t.Errorf("the unchanged case is %v after the result %v", m.getCase(1).State, test.expected)
			}
		})
	}
}
