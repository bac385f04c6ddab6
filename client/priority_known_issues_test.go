package client

import (
	"errors"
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
	testutil.ExpectFailure(t, "a report that was first sent without a priority token is never renewed", checkThreatGetsToken(t, true))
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
	var err error
	if token := s.reportThreat(alice, bob, id).Attachments.GetToken(); token == nil {
		err = errors.New("the day's first new threat has no token")
	} else if token.Rank != 0 {
		err = fmt.Errorf("the day's first new threat has rank %d, expected 0", token.Rank)
	}
	testutil.ExpectFailure(t, "the resends after a loss by the servers spend the day's priority tokens", err)
}
