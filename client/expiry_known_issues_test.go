package client

import (
	"fmt"
	"testing"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

func compareExpectedValue[T comparable](description string, actual, expected T) error {
	if actual != expected {
		return fmt.Errorf("%s is %+v, expected %+v", description, actual, expected)
	}
	return nil
}

func TestOutageDoesNotExpireATimelyReport(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	text := alice.sendText(id, "threat")
	s.runUntilIdle()
	s.skipDaysWithExpiry(29)
	testutil.RequireValue(bob.SubmitReport(text.ID, CategoryThreat))
	s.skipDaysWithExpiry(4) // No round runs during those days.
	report := testutil.RequireValue(franking.ParseReport(s.intake[0].Report))
	testutil.ExpectFailure(t, "an outage of over two days expires a report that was submitted in time",
		compareExpectedValue("whether the report is stored within directory.ReportWindow",
			s.intake[0].round <= report.Round+s.network.CountRounds(directory.ReportWindow), true))
}
