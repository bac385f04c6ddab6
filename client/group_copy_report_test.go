package client

import (
	"testing"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

func TestRenewalRepeatsAnExpiredReport(t *testing.T) {
	for _, isVerdictFirst := range []bool{true, false} {
		s, post := postBeforeLateWelcome(t, 1)
		admin, author, joiner := s.members[0], s.members[1], s.members[2]
		getReport := func() Report { return testutil.RequireValue(joiner.GetReport(post.ID)) }
		s.runOnly(admin, joiner)
		testutil.RequireValue(joiner.SubmitReport(post.ID, CategoryThreat))
		s.runUntilIdle()
		if !isVerdictFirst {
			s.runOnly(author, joiner)
			expectEqual(t, "reports without a verdict", len(testutil.RequireValue(joiner.ListReports())), 1)
		}
		s.answerReport(0, directory.Moderation, franking.VerdictExpired, 0)
		s.runUntil(func() bool { return getReport().State != ReportSubmitted })
		s.restartMember(joiner)
		s.runOnly(author, joiner)
		expectEqual(t, "state", getReport().State, ReportSubmitted)
		expectEqual(t, "category", getReport().Category, CategoryThreat)
		expectEqual(t, "reports", len(testutil.RequireValue(joiner.ListReports())), 2)
		submitted := testutil.RequireValue(franking.ParseReport(s.intake[len(s.intake)-1].Report))
		expectEqual(t, "round of the evidence", submitted.Round, testutil.RequireValue(joiner.GetMessage(post.ID)).Round)
	}
}
