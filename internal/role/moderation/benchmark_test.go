package moderation_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/franking/frankingtest"
	"hushmarket.example/hush/internal/base/parallel"
	"hushmarket.example/hush/internal/crypto/ratelimit"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/role/moderation/moderationtest"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/internal/testutil/usage"
)

const floodReportsPerSecond = 2000

// BenchmarkIntake drains a backlog through three replicas in this process, from the mailbox's stream
// to the stored answers. Run it with -benchtime 50000x.
func BenchmarkIntake(b *testing.B) {
	for _, kind := range []string{"genuine", "prioritized", "replayed", "forged", "altered"} {
		b.Run(kind, func(b *testing.B) { measureIntake(b, false, kind) })
	}
}

// BenchmarkFlood offers floodReportsPerSecond. Its CPU time includes the 18 nodes without a role.
func BenchmarkFlood(b *testing.B) { measureIntake(b, true, "replayed", "forged", "altered") }

func measureIntake(b *testing.B, isPaced bool, kinds ...string) {
	n := startFakeNetwork(b)
	forger := *n.chain
	forger.PrivateKeys = frankingtest.NewChain().PrivateKeys
	buildReport := func(chain *frankingtest.Chain) []byte {
		sender, _ := frankingtest.NewMember()
		return moderationtest.BuildReport(chain, sender, 1, "original")
	}
	original, reports, expected := buildReport(n.chain), make([][]byte, b.N), make([]franking.Verdict, b.N)
	parallel.RunTasks(b.N, func(index int) {
		switch kinds[index%len(kinds)] {
		case "genuine", "prioritized":
			reports[index], expected[index] = buildReport(n.chain), franking.VerdictVerified
		case "replayed":
			reports[index], expected[index] = original, franking.VerdictVerified
		case "forged":
			reports[index], expected[index] = buildReport(&forger), franking.VerdictRejected
		case "altered":
			reports[index], expected[index] = bytes.Replace(original, []byte("original"), []byte("modified"), 1), franking.VerdictRejected
		}
	})
	recipient, issuer, sealed := n.waitForDirectory(), ratelimit.NewIssuer(n.IdentityKeys[directory.Moderation].Seed()), make([]sealedReport, b.N)
	parallel.RunTasks(b.N, func(index int) {
		attachments := new(hushpb.ReportAttachments)
		if kinds[index%len(kinds)] == "prioritized" {
			holder, scope := ratelimit.NewHolder(reports[index]), reportwire.TokenScope{Category: reportwire.CategoryThreat}
			attachments.Token = &hushpb.PriorityToken{Proof: testutil.RequireValue(
				holder.CreateToken(recipient.PriorityKey, issuer.IssueCredential(holder.EncodeKey()), scope.Encode(n.Network), reports[index]))}
		}
		sealed[index] = n.sealReport(recipient, reports[index], attachments)
	})

	startCPUTime := usage.ReadCPUTime()
	b.ResetTimer()
	for round := range slices.Chunk(sealed, int(floodReportsPerSecond*n.Network.RoundInterval.Seconds())) {
		if n.mailbox.commitRound(round...); isPaced {
			time.Sleep(n.Network.RoundInterval)
		}
	}
	testutil.RequireNoError(b, n.mailbox.changed.WaitUntil(n.ctx, func() bool { return n.mailbox.countAddresses() == b.N }))
	b.StopTimer()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "reports/s")
	b.ReportMetric((usage.ReadCPUTime()-startCPUTime).Seconds()*1e6/float64(b.N), "CPU-µs/report")

	parallel.RunTasks(b.N, func(index int) {
		report := sealed[index]
		answer, err := reportwire.OpenAnswer(n.Network, report.Secret.DeriveAnswerSecret(), report.Report, n.mailbox.listAnswers(report)[0].Body)
		if err != nil || answer.Verdict != expected[index] {
			b.Errorf("report %d has verdict %v and error %v, expected %v", index, answer.Verdict, err, expected[index])
		}
	})
}

func (m *fakeMailbox) countAddresses() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.answers)
}
