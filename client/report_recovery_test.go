package client

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/testutil"
)

func TestReporterSuppliesTheDirectory(t *testing.T) {
	s, _, _ := newSubmittedReport(t)
	expectEqual(t, "keys_id", s.intake[0].Attachments.GetKeysId(), reportwire.ComputeKeysID(s.keys))
	expectEqual(t, "the first attempt has a directory", s.intake[0].Attachments.GetDirectory() != nil, false)
	s.answerReport(0, directory.Moderation, franking.VerdictUnavailable, reportwire.ResolutionNone)
	s.runUntil(func() bool { return len(s.intake) == 2 })
	expectEqual(t, "the second attempt has the directory", proto.Equal(s.intake[1].Attachments.GetDirectory(), s.keys.Signed), true)
}

func TestLostCaseIsFiledAgain(t *testing.T) {
	for name, loseCase := range map[string]func(*simulation){
		"the answer is gone": func(s *simulation) { delete(s.mailboxes, s.intake[0].AnswerSecret.DeriveAddress()) },
		"the rebuild fails": func(s *simulation) {
			s.answerReport(0, directory.Moderation, franking.VerdictUnavailable, reportwire.ResolutionNone)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, reporter, getReport := newSubmittedReport(t)
			s.answerReport(0, directory.Moderation, franking.VerdictVerified, reportwire.ResolutionNone)
			s.runUntil(func() bool { return getReport().State == ReportVerified })
			dueAt := getReport().DueAt
			loseCase(s)
			s.runUntil(func() bool { return reporter.reports.Table.Open[0].LostRound != 0 })
			s.restartMember(reporter)
			s.runUntil(func() bool { return len(s.intake) == 2 })
			s.answerReport(1, directory.Moderation, franking.VerdictVerified, reportwire.ResolutionNone)
			s.runRounds(500)
			expectEqual(t, "attempt count", len(s.intake), 2)
			expectEqual(t, "due date", getReport().DueAt, dueAt)
			s.answerReport(1, directory.Moderation, franking.VerdictVerified, reportwire.ResolutionWarned)
			s.skipTime(time.Hour)
			s.runUntil(func() bool { return getReport().State == ReportResolved })
		})
	}
}

func TestMessageCanBeReportedAgain(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	message := alice.sendText(id, "threat")
	s.runUntilIdle()
	for index, category := range []Category{CategorySpam, CategorySpam, CategoryThreat} {
		expectEqual(t, "state", testutil.RequireValue(bob.SubmitReport(message.ID, category)).State, ReportQueued)
		s.runUntil(func() bool { return len(s.intake) > index })
		if index == 0 {
			s.answerReport(index, directory.Moderation, franking.VerdictRejected, reportwire.ResolutionNone)
		} else {
			s.answerReport(index, directory.Moderation, franking.VerdictVerified, reportwire.ResolutionNone)
		}
		s.runUntil(func() bool { return testutil.RequireValue(bob.GetReport(message.ID)).Verdict != "" })
	}
	s.restartMember(bob)
	expectEqual(t, "category", testutil.RequireValue(bob.SubmitReport(message.ID, CategoryHarassment)).Category, CategoryThreat)
	expectEqual(t, "report count", len(testutil.RequireValue(bob.ListReports())), 3)
}
