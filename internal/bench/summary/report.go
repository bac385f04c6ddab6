package summary

import (
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/bench/history"
)

type report struct {
	kind                string
	filedAt, answeredAt time.Duration
}

func (s *sliceState) addVerdict(event history.Event) {
	if report := s.reports[event.Report]; report != nil && report.answeredAt == never && event.State != franking.VerdictUnavailable.String() {
		report.answeredAt = event.Time
		s.Verdicts[report.kind+"/"+event.State]++
		s.VerdictsPerSecond += s.computeRate(event.Time, 1)
	}
}

func (s *sliceState) sampleReport(report *report) {
	name := Verdict
	if report.kind != history.ReportSampled {
		name = FloodVerdict
	}
	s.addSample(name, report.filedAt, report.answeredAt)
}
