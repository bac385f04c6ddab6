package client

import (
	"context"
	"fmt"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/component/reports"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/app/modclient"
	"hushmarket.example/hush/internal/crypto/ratelimit"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/testutil"
)

func TestPriorityBudget(t *testing.T) {
	s, alice, bob, id := newContactPair(t)
	issuer := ratelimit.NewIssuer([]byte("issuer"))
	s.keys.PriorityKey = issuer.EncodeKey()
	testutil.PanicOnError(bob.env.DB.Run(func() error {
		bob.reports.Tokens.StorePriority(reports.PriorityRecord{
			Credential: issuer.IssueCredential(ratelimit.NewHolder(bob.env.Profile.MemberSeed[:]).EncodeKey()),
		})
		return nil
	}))
	describeNextToken := func(verdict franking.Verdict) string {
		index := len(s.intake)
		s.runUntil(func() bool { return len(s.intake) > index })
		s.answerReport(index, directory.Moderation, verdict, reportwire.ResolutionNone)
		if token := s.intake[index].Attachments.GetToken(); token != nil {
			return fmt.Sprint("rank ", token.Rank)
		}
		return "none"
	}
	reportMessage := func(category Category, verdict franking.Verdict) string {
		message := alice.sendText(id, "text")
		s.runRounds(10)
		s.restartMember(bob)
		testutil.RequireValue(bob.SubmitReport(message.ID, category))
		return describeNextToken(verdict)
	}
	expectEqual(t, "token of spam", reportMessage(CategorySpam, franking.VerdictVerified), "none")
	expectEqual(t, "token of the first threat", reportMessage(CategoryThreat, franking.VerdictUnavailable), "rank 0")
	expectEqual(t, "token of its resend", describeNextToken(franking.VerdictVerified), "rank 0")
	for _, expected := range []string{"rank 1", "rank 2", "none"} {
		expectEqual(t, "token of a further threat", reportMessage(CategoryThreat, franking.VerdictVerified), expected)
	}
	expectEqual(t, "token of harassment", reportMessage(CategoryHarassment, franking.VerdictVerified), "rank 0")
	s.skipTime(24 * time.Hour)
	expectEqual(t, "token of the next day", reportMessage(CategoryThreat, franking.VerdictVerified), "rank 0")
	s.keys.PriorityKey = ratelimit.NewIssuer([]byte("other")).EncodeKey()
	expectEqual(t, "token under another issuer key", reportMessage(CategoryThreat, franking.VerdictVerified), "none")
}

func TestProfileWithoutAValidCredentialObtainsOne(t *testing.T) {
	if !testutil.IsRaceEnabled() {
		skipIfShort(t, "starts a network")
	}
	cluster := nodetest.Start(t, nodetest.Options{BuildRoles: server.BuildRoles, IsUnreplicated: true})
	cluster.WaitReady()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	admin := testutil.RequireValue(
		modclient.New(modclient.NewCredential(cluster.Store, modclient.DeriveAdminToken(cluster.IdentityKeys[directory.Moderation]))))
	defer admin.Close()
	c := testutil.RequireValue(Join(ctx, Options{},
		testutil.RequireValue(admin.CreateInvite(ctx, &hushpb.CreateInviteRequest{})).Code, "name"))
	defer c.Close()
	keys := c.env.Documents.FindNewestDirectory(0)
	loadCredential := func() []byte {
		return testutil.RequireValue(database.Evaluate(&c.env.DB, func() (reports.PriorityRecord, error) {
			return c.reports.Tokens.LoadPriority(), nil
		})).Credential
	}
	altered := loadCredential()
	altered[len(altered)/2] ^= 1
	for _, credential := range [][]byte{altered, nil} {
		testutil.PanicOnError(c.env.DB.Run(func() error {
			c.reports.Tokens.StorePriority(reports.PriorityRecord{Credential: credential})
			return nil
		}))
		now := time.Now() // Each reading of this clock is later by the whole spread.
		c.env.DB.View(func() {
			c.env.Clock.GetEntryTime = func() (time.Time, bool) { now = now.Add(reports.CredentialRequestSpread); return now, true }
		})
		c.reports.Tokens.ObtainCredential(ctx)
		_, err := ratelimit.NewHolder(c.env.Profile.MemberSeed[:]).CreateToken(keys.PriorityKey, loadCredential(), nil, nil)
		testutil.RequireNoError(t, err)
	}
}
