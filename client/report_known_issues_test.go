package client

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/component/reports"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/crypto/ratelimit"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/testutil"
)

// issueCredential gives the directory a priority key, and m a credential under it.
func (s *simulation) issueCredential(m *member) {
	issuer := ratelimit.NewIssuer([]byte("issuer"))
	s.keys.PriorityKey = issuer.EncodeKey()
	testutil.PanicOnError(m.env.DB.Run(func() error {
		m.reports.Tokens.StorePriority(reports.PriorityRecord{
			Credential: issuer.IssueCredential(ratelimit.NewHolder(m.env.Profile.MemberSeed[:]).EncodeKey()),
		})
		return nil
	}))
}

// reportThreat has reporter report a new text of sender, and returns what moderation received and verified.
func (s *simulation) reportThreat(sender, reporter *member, conversationID string) receivedReport {
	message, index := sender.sendText(conversationID, "threat"), len(s.intake)
	s.runUntilIdle()
	testutil.RequireValue(reporter.SubmitReport(message.ID, CategoryThreat))
	s.runUntilIdle()
	s.answerReport(index, directory.Moderation, franking.VerdictVerified, reportwire.ResolutionNone)
	s.runRounds(20)
	return s.intake[index]
}

func TestFirstThreatAfterARenewalHasTheFirstToken(t *testing.T) {
	testutil.RequireNoError(t, checkThreatAfterRenewal(t, 48*time.Hour))
}

func TestFirstThreatAfterALateRenewalHasTheFirstToken(t *testing.T) {
	testutil.ExpectFailure(t, "a renewal in the last 6 hours of a day takes its first priority token",
		checkThreatAfterRenewal(t, 44*time.Hour))
}

// checkThreatAfterRenewal reports a threat at the start of a day, and another after its renewal, which is delay later.
func checkThreatAfterRenewal(t *testing.T, delay time.Duration) error {
	s, alice, bob, id := newContactPair(t)
	s.issueCredential(bob)
	expectEqual(t, "rank of the first report", s.reportThreat(alice, bob, id).Attachments.Token.Rank, 0)
	s.skipTime(delay)
	s.runUntil(func() bool { return len(s.intake) == 2 })
	s.answerReport(1, directory.Moderation, franking.VerdictVerified, reportwire.ResolutionNone)
	token := s.intake[1].Attachments.Token
	scope := reportwire.TokenScope{Day: token.Day, Category: reportwire.CategoryThreat, Rank: token.Rank}
	expectEqual(t, "day of the renewal", scope.Day, 1)
	expectEqual(t, "priority of the renewal", scope.ComputePriority(s.network, s.intake[1].round), 2*reportwire.PriorityRanks)
	if rank := s.reportThreat(alice, bob, id).Attachments.Token.Rank; rank != 0 {
		return fmt.Errorf("the day's first new threat has rank %d, expected 0", rank)
	}
	return nil
}

func TestReportIsNotRenewedAfterItsWindow(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	s.issueCredential(bob)
	s.reportThreat(alice, bob, id)
	s.skipTime(directory.ReportWindow + 44*time.Hour)
	s.runRounds(2 * int(s.network.CountRoundsCeil(reports.LateProbeSpread)))
	expectEqual(t, "rank of the day's first threat", s.reportThreat(alice, bob, id).Attachments.Token.Rank, 0)
}

func TestRefusedCredentialDoesNotMarkAReporter(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	s.issueCredential(alice)
	var err error
	if (s.reportThreat(bob, alice, id).Attachments.Token == nil) != (s.reportThreat(alice, bob, id).Attachments.Token == nil) {
		err = errors.New("only the report of the member with a credential has a token")
	}
	testutil.ExpectFailure(t, "dishonest moderation can recognize a reporter", err)
}

func TestRefusedSubmissionsDoNotIdentifyAReporter(t *testing.T) {
	countAttempts := func(isReporterRefused bool) int {
		s, reporter, _ := newSubmittedReport(t)
		s.chooseFault = func(m *member) fault {
			if (m == reporter) == isReporterRefused {
				return faultRefused
			}
			return faultNone
		}
		s.runRounds(2 * int(s.network.CountRoundsCeil(schema.VerdictTimeout)))
		return len(s.intake)
	}
	var err error
	if refusedCount, admittedCount := countAttempts(true), countAttempts(false); refusedCount != admittedCount {
		err = fmt.Errorf("moderation got %d attempts while the entry refused the reporter, and %d while it refused the other member",
			refusedCount, admittedCount)
	}
	testutil.ExpectFailure(t, "dishonest moderation can recognize a reporter", err)
}
