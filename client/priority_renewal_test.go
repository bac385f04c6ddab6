package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/component/reports"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/testutil"
)

func TestThreatOfARestoredProfileGetsALaterToken(t *testing.T) {
	testutil.RequireNoError(t, checkThreatGetsToken(t, false))
	testutil.RequireNoError(t, checkThreatGetsToken(t, true))
}

// checkThreatGetsToken fails unless some attempt of an unresolved threat has a token within three days.
func checkThreatGetsToken(t *testing.T, isRestored bool) error {
	s, alice, bob, id := newContactPair(t)
	s.issueCredential(bob)
	if isRestored {
		bob = s.replaceProfile(bob, bob.takeBackup())
	}
	s.reportThreat(alice, bob, id)
	for range 6 {
		s.skipTime(11 * time.Hour)
		s.runRounds(200)
	}
	if !slices.ContainsFunc(s.intake, func(report receivedReport) bool { return report.Attachments.GetToken() != nil }) {
		return fmt.Errorf("none of the %d attempts has a token", len(s.intake))
	}
	return nil
}

func TestFirstThreatAfterALossHasTheFirstToken(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	s.issueCredential(bob)
	for range reportwire.PriorityRanks {
		s.reportThreat(alice, bob, id)
	}
	s.skipTime(24 * time.Hour)
	backupRound := s.round
	s.runRounds(20)
	s.acceptLoss(backupRound, 0x80)
	s.runRounds(20)
	s.skipTime(2 * reports.MaxProbeInterval)
	for index := reportwire.PriorityRanks; index < 2*reportwire.PriorityRanks; index++ {
		s.runUntil(func() bool { return len(s.intake) > index })
		s.answerReport(index, directory.Moderation, franking.VerdictVerified, reportwire.ResolutionNone)
	}
	if token := s.reportThreat(alice, bob, id).Attachments.GetToken(); token == nil || token.Rank != 0 {
		t.Errorf("the day's first new threat has the token %v, expected one of rank 0", token)
	}
}

func TestThreatBeyondTheDaysTokensIsRenewedFirst(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	s.issueCredential(bob)
	var last receivedReport
	for range reportwire.PriorityRanks + 1 {
		last = s.reportThreat(alice, bob, id)
	}
	expectEqual(t, "the last threat has a token", last.Attachments.GetToken() != nil, false)
	firstRenewalIndex := len(s.intake)
	for hourCount := 0; len(s.intake) == firstRenewalIndex && hourCount < 48; hourCount += 2 {
		s.skipTime(2 * time.Hour)
		s.runRounds(200)
	}
	if !slices.ContainsFunc(s.intake[firstRenewalIndex:], func(renewal receivedReport) bool {
		return renewal.AnswerSecret == last.AnswerSecret && renewal.Attachments.GetToken() != nil
	}) {
		t.Errorf("none of %d renewals is of the threat without a token, expected the first", len(s.intake)-firstRenewalIndex)
	}
}

func TestThreatOnTheDayOfARestoreHasAToken(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	s.issueCredential(bob)
	bob = s.replaceProfile(bob, bob.takeBackup())
	testutil.ExpectFailure(t, "a report has no priority token on the day of a restore",
		compareExpectedValue("whether the report has a token", s.reportThreat(alice, bob, id).Attachments.GetToken() != nil, true))
}
