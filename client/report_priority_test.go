package client

import (
	"testing"
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

func TestResendAfterTheWindowTakesNoToken(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	s.issueCredential(bob)
	s.reportThreat(alice, bob, id)
	s.skipTime(directory.ReportWindow + 24*time.Hour)
	clear(s.mailboxes)
	s.runUntil(func() bool { return len(s.intake) == 2 })
	if s.intake[1].Attachments.GetToken() != nil {
		t.Error("the resend of a report past its window has a token")
	}
	s.answerReport(1, directory.Moderation, franking.VerdictExpired, reportwire.ResolutionNone)
	expectEqual(t, "rank of the day's first threat", s.reportThreat(alice, bob, id).Attachments.Token.Rank, 0)
}
