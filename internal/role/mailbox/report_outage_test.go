package mailbox_test

import (
	"testing"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/role/mailbox/mailboxtest"
	"hushmarket.example/hush/internal/role/mailbox/shardstate"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

func TestReportOutlivesAnOutageOfTheNetwork(t *testing.T) {
	const resumeRound, graceRounds = 1000, 100
	shard := newShardMachine(t, 1)
	shard.config.LifetimeRounds, shard.config.ReportRounds = 400, 400+graceRounds
	shard.Machine = mailboxtest.NewMachine[shardstate.Head](t, shard.config.Apply)
	commitRounds := func(firstRound, endRound uint64) {
		for round := firstRound; round < endRound; round++ {
			assignment := &hushpb.RoundAssignment{Plan: &hushpb.RoundPlan{Round: round}, AddressPartitions: allPartitions}
			_, builders := shard.config.SplitStageCommands(assignment, testutil.RequireValue(shard.config.ParseInput(nil)))
			for _, buildCommand := range builders {
				shard.ApplyCommand(buildCommand())
			}
			commit := newCommitCommand(round)
			commit.Version = shardstate.Version
			shard.ApplyCommand(commit)
			shard.eraseExpired()
		}
	}
	expectReportCount := func(expected int) {
		t.Helper()
		reports := mailboxtest.ReadState(shard.Machine, func(reader *kv.Reader) []*hushpb.ReportRecord {
			return shard.config.ListReports(reader, shard.Head, new(shardstate.IntakeCursor)).Records
		})
		if len(reports) != expected {
			t.Fatalf("in round %d the shard holds %d reports, expected %d", shard.Head.LastDecision.Round, len(reports), expected)
		}
	}
	commitRounds(1, 2)
	shard.ApplyCommand(&shardstate.Command{Version: shardstate.Version, Command: &hushpb.MailboxShardCommand_Import_{Import: &hushpb.MailboxShardCommand_Import{
		Request:  &hushpb.ExportRecordsRequest{Shard: 2},
		Response: &hushpb.ExportRecordsResponse{Reports: []*hushpb.ReportRecord{{Address: make([]byte, onion.AddressSize), Round: 1}}},
	}}})

	commitRounds(resumeRound, resumeRound+graceRounds)
	expectReportCount(1)
	commitRounds(resumeRound+graceRounds, resumeRound+2*graceRounds)
	expectReportCount(0)
}
