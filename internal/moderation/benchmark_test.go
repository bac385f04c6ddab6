package moderation_test

import (
	"bytes"
	"slices"
	"testing"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/franking/frankingtest"
	"hushmarket.example/hush/internal/moderation/moderationtest"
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
