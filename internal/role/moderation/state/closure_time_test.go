package state

import (
	"testing"

	"google.golang.org/grpc/codes"

	"hushmarket.example/hush/internal/protocol/reportwire"
)

func TestClosureByAClockThatIsAheadLeavesNothingBehind(t *testing.T) {
	m := newTestMachine(t)
	intakeUnixMs := m.nowUnixMs // The cursor lags behind the filed reports.
	m.fileNewReport(1, 1, spam, 0)
	filed := m.fileNewReport(1, 2, spam, 0)
	dismissal := buildCaseAction(senior, dismiss, 1)
	dismissal.Version, dismissal.UnixMs, dismissal.IntakeUnixMs = Version, m.nowUnixMs+dayMs, intakeUnixMs
	m.expectCode(codes.OK, dismissal)
	m.expectResolutions(map[int]reportwire.Resolution{1: reportwire.ResolutionDismissed, 2: reportwire.ResolutionDismissed})

	m.expectCode(codes.OK, filed) // A new leader files it again.
	m.runDueTimers()
	m.expectQueue()

	m.fileNewReport(1, 3, spam, 0)
	m.expectQueue(1)
	m.fileNewReport(1, 4, spam, 0)
	if count := m.getCase(1).ReportCount; count != 4 {
		t.Errorf("the reopened case has %d reports, expected 4", count)
	}
}
