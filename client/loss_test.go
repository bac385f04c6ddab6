package client

import (
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/component/reports"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/crypto/ratelimit"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/testutil"
)

func TestAcceptedLossSendsNoPostToALaterMember(t *testing.T) {
	s, id := newGroupWithAdmins(t, 1, "Admin", "Absent")
	admin, absent, later := s.members[0], s.members[1], s.addMember("Later")
	admin.sendText(id, "earlier")
	s.runUntilIdle()
	s.joinGroup(id, admin, later)
	absent.isOffline = true
	admin.sendText(id, "unread")
	s.runUntilIdle()
	s.skipTime(24 * time.Hour)
	clear(s.mailboxes)
	absent.isOffline = false
	for _, m := range s.members {
		round := m.env.Clock.IndexRound + 1
		losses := []*hushpb.AcceptedLoss{{FirstRound: 1, LastRound: s.round, AnnouncedRound: s.round}}
		testutil.PanicOnError(sessionHandler{m.Client}.HandleIndex(session.Index{FirstRound: round, LastRound: s.round, Losses: losses}))
	}
	s.runUntilIdle()
	s.expectTexts(absent, id, "earlier", "unread")
	s.expectTexts(later, id, "unread")
	expectEqual(t, "notice", absent.hasRollbackNotice(), true)
}

func TestUnresolvedReportRenewsItsToken(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	issuer := ratelimit.NewIssuer([]byte("issuer"))
	s.keys.PriorityKey = issuer.EncodeKey()
	testutil.PanicOnError(bob.env.DB.Run(func() error {
		bob.reports.Tokens.StorePriority(reports.PriorityRecord{
			Credential: issuer.IssueCredential(ratelimit.NewHolder(bob.env.Profile.MemberSeed[:]).EncodeKey()),
		})
		return nil
	}))
	message := alice.sendText(id, "threat")
	s.runUntilIdle()
	testutil.RequireValue(bob.SubmitReport(message.ID, CategoryThreat))
	var days []uint32
	for range 4 * 8 {
		for range 200 {
			if s.runRound(); len(s.intake) > len(days) {
				token := s.intake[len(days)].Attachments.GetToken()
				expectEqual(t, "rank", token.Rank, 0)
				s.answerReport(len(days), directory.Moderation, franking.VerdictVerified, reportwire.ResolutionNone)
				days = append(days, token.Day)
			}
		}
		s.skipTime(3 * time.Hour)
	}
	if expected := []uint32{0, 1, 2, 3}; !slices.Equal(days, expected) {
		t.Errorf("the tokens are of days %v, expected %v", days, expected)
	}
}
