package check

import "hushmarket.example/hush/internal/bench/history"

type report struct{ isGenuine, isAnswered bool }

func (c *Checker) addReport(event history.Event) {
	c.reports[event.Report] = report{isGenuine: event.Kind != history.ReportForged && event.Kind != history.ReportAltered}
}

// addVerdict checks every verdict, so a right one does not hide a later wrong one.
func (c *Checker) addVerdict(event history.Event) {
	report, isFiled := c.reports[event.Report]
	if !isFiled {
		c.addViolation("unknown_report", "report %d has a verdict, but was never filed", event.Report)
		return
	}
	if event.State == "unavailable" {
		return
	}
	expected := "rejected"
	if report.isGenuine {
		expected = "verified"
	}
	if event.State != expected {
		c.addViolation("wrong_verdict", "report %d is %s, expected %s", event.Report, event.State, expected)
	}
	report.isAnswered = true
	c.reports[event.Report] = report
}

func (c *Checker) finishReports() {
	for number, report := range c.reports {
		if !report.isAnswered {
			c.addViolation("unanswered_report", "report %d has no verdict", number)
		}
	}
}
