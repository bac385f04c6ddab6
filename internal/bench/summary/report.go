package summary

import (
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/bench/history"
)

type report struct {
	kind                           string
	filedAt, startedAt, answeredAt time.Duration
}

func (s *sliceState) addVerdict(event history.Event) {
	if report := s.reports[event.Report]; report != nil && report.answeredAt == never && event.State != franking.VerdictUnavailable.String() {
		report.startedAt, report.answeredAt = event.Time-event.Latency, event.Time
		s.hasFloodStages = s.hasFloodStages || event.Latency > 0
		s.Verdicts[report.kind+"/"+event.State]++
		s.VerdictsPerSecond += s.computeRate(event.Time, 1)
	}
}

func (s *sliceState) sampleReport(report *report) {
	if report.kind == history.ReportSampled {
		s.addSample(Verdict, report.filedAt, report.answeredAt)
		return
	}
	s.addSample(FloodVerdict, report.filedAt, report.answeredAt)
	if s.hasFloodStages {
		end := never
		if report.answeredAt != never {
			end = report.filedAt + report.answeredAt - report.startedAt
		}
		s.addSample(FloodSlotWait, report.filedAt, report.startedAt)
		s.addSample(FloodWriteToVerdict, report.filedAt, end)
	}
}
