package moderation_test

import (
	"bytes"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/franking/frankingtest"
	"hushmarket.example/hush/internal/invite"
	"hushmarket.example/hush/internal/moderation/moderationtest"
	"hushmarket.example/hush/internal/testutil"
)

// BenchmarkIntake drains a backlog through three replicas in this process, from the mailbox's stream
// to the stored answers. Run it with -benchtime 30000x.
func BenchmarkIntake(b *testing.B) {
	for _, kind := range []string{"genuine", "replayed", "forged", "altered"} {
		b.Run(kind, func(b *testing.B) {
			n := startFakeNetwork(b)
			sender, _ := frankingtest.NewMember()
			report, expected := moderationtest.BuildReport(n.chain, sender, 1, "original"), franking.VerdictVerified
			switch kind {
			case "forged":
				report, expected = moderationtest.BuildReport(frankingtest.NewChain(), sender, 1, "original"), franking.VerdictRejected
			case "altered":
				report, expected = bytes.Replace(report, []byte("original"), []byte("modified"), 1), franking.VerdictRejected
			}
			reports := slices.Repeat([][]byte{report}, b.N)
			for index := 0; kind == "genuine" && index < b.N; index++ {
				sender, _ := frankingtest.NewMember()
				reports[index] = moderationtest.BuildReport(n.chain, sender, 1, "original")
			}
			sealed := n.sealReports(reports...)
			b.ResetTimer()
			for round := range slices.Chunk(sealed, 2000) {
				n.mailbox.commitRound(round...)
			}
			n.waitForAnswer(sealed[b.N-1], 0)
			b.StopTimer()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "reports/s")
			for _, report := range sealed {
				if verdict := n.waitForAnswer(report, 0).Verdict; verdict != expected {
					b.Fatalf("verdict is %v, expected %v", verdict, expected)
				}
			}
		})
	}
}

// BenchmarkCertify includes the members' own key generation and sealing. Run it with -benchtime 100000x.
func BenchmarkCertify(b *testing.B) {
	n := startFakeNetwork(b)
	code, err := invite.ParseCode(n.createInvite(b.N))
	testutil.RequireNoError(n.t, err)
	recipient := n.waitForDirectory()
	var joins errgroup.Group
	joins.SetLimit(512)
	b.ResetTimer()
	for range b.N {
		joins.Go(func() error {
			privateKey, _ := frankingtest.NewMember()
			_, err := n.certifyMember(recipient, code.Secret, privateKey)
			return err
		})
	}
	testutil.RequireNoError(n.t, joins.Wait())
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "members/s")
}
