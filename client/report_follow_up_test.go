package client

import (
	"testing"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/testutil"
)

func TestRepeatedReportIsAFollowUpOnlyOfACountedOne(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	message := s.sendDelivered(alice, id, "threat")
	for index, step := range []struct {
		category   Category
		isFollowUp bool
		verdict    franking.Verdict
	}{
		{CategorySpam, false, franking.VerdictRejected},
		{CategorySpam, false, franking.VerdictVerified},
		{CategoryHarassment, true, franking.VerdictRejected},
		{CategoryThreat, true, franking.VerdictVerified},
	} {
		testutil.RequireValue(bob.SubmitReport(message.ID, step.category))
		s.restartMember(bob)
		s.runUntil(func() bool { return len(s.intake) > index })
		expectEqual(t, "is_follow_up of the "+string(step.category)+" report", s.intake[index].Attachments.GetIsFollowUp(), step.isFollowUp)
		s.answerReport(index, directory.Moderation, step.verdict, reportwire.ResolutionNone)
		s.runUntil(func() bool { return testutil.RequireValue(bob.GetReport(message.ID)).Verdict != "" })
	}
}
