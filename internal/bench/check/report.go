package check

import (
	"maps"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/bench/history"
)

type report struct {
	message               uint64
	isGenuine, isAnswered bool
}

// caseList holds the number of cases for each message.
type caseList map[uint64]int

func (c *Checker) addReport(event history.Event) {
	c.reports[event.Report] = report{message: event.Message, isGenuine: event.Kind != history.ReportForged && event.Kind != history.ReportAltered}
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

// addCase derives the expected text, because the checker keeps no finished message.
func (c *Checker) addCase(event history.Event) {
	if c.cases[event.Message]++; c.cases[event.Message] > 1 && len(c.rollbacks) == 0 {
		c.addViolation("wrong_case", "message %d has %d cases", event.Message, c.cases[event.Message])
	}
	if event.Hash != history.HashText(c.load.BuildText(event.Message, int(min(event.Size, franking.MaxTextSize)))) {
		c.addViolation("wrong_case", "the case of message %d has another text", event.Message)
	}
}

// checkCases requires a case for each verified report, and a genuine report for each case.
func (c *Checker) checkCases() {
	unreported := maps.Clone(c.cases)
	for number, report := range c.reports {
		if !report.isGenuine {
			continue
		}
		if delete(unreported, report.message); report.isAnswered && c.cases[report.message] == 0 {
			c.addViolation("missing_case", "report %d is verified, but message %d has no case", number, report.message)
		}
	}
	for number := range unreported {
		c.addViolation("wrong_case", "message %d has a case, but no genuine report", number)
	}
}

func (c *Checker) finishReports() {
	for number, report := range c.reports {
		if !report.isAnswered {
			c.addViolation("unanswered_report", "report %d has no verdict", number)
		}
	}
}
