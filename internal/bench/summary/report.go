package summary

import (
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/bench/history"
)

type report struct {
	reporter            int
	kind                string
	filedAt, answeredAt time.Duration
}

func (s *sliceState) addVerdict(event history.Event) {
	report := s.reports[event.Report]
	if report == nil {
		s.addViolation("unknown_report", "report %d has a verdict, but was never filed", event.Report)
		return
	}
	if event.State == franking.VerdictUnavailable.String() {
		return
	}
	expected := franking.VerdictVerified
	if report.kind == history.ReportForged || report.kind == history.ReportAltered {
		expected = franking.VerdictRejected
	}
	if event.State != expected.String() {
		s.addViolation("wrong_verdict", "%s report %d is %s, expected %s", report.kind, event.Report, event.State, expected)
	}
	if report.answeredAt == never {
		report.answeredAt = event.Time
		s.Verdicts[report.kind+"/"+event.State]++
		s.VerdictsPerSecond += s.computeRate(event.Time, 1)
	}
}

func (s *sliceState) finishReport(number uint64, report *report) {
	if report.answeredAt == never {
		s.addViolation("unanswered_report", "%s report %d has no verdict", report.kind, number)
	}
	name := Verdict
	if report.kind != history.ReportSampled {
		name = FloodVerdict
	} else if s.getMember(report.reporter).isOverSlotRate {
		name = VerdictOverSlotRate
	}
	s.addSample(name, report.filedAt, report.answeredAt)
}
