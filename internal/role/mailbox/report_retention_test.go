package mailbox_test

import (
	"testing"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/role/mailbox/mailboxtest"
	"hushmarket.example/hush/internal/role/mailbox/shardstate"
	"hushmarket.example/hush/onion"
)

func TestImportedReportKeepsItsExpiry(t *testing.T) {
	const reportRound, importRound = 20, 100
	shard := newShardMachine(t, 2)
	shard.config.ReportRounds = 100
	shard.Machine = mailboxtest.NewMachine[shardstate.Head](t, shard.config.Apply)
	shard.ApplyCommand(newCommitCommand(importRound))
	shard.ApplyCommand(&shardstate.Command{Version: shardstate.Version, Command: &hushpb.MailboxShardCommand_Import_{Import: &hushpb.MailboxShardCommand_Import{
		Request:  &hushpb.ExportRecordsRequest{Shard: 1},
		Response: &hushpb.ExportRecordsResponse{Reports: []*hushpb.ReportRecord{{Address: make([]byte, onion.AddressSize), Round: reportRound}}},
	}}})
	for _, step := range []struct {
		round         uint64
		expectedCount int
	}{{reportRound + 100, 1}, {reportRound + 100 + 32, 0}} {
		shard.ApplyCommand(newCommitCommand(step.round))
		shard.eraseExpired()
		reports := mailboxtest.ReadState(shard.Machine, func(reader *kv.Reader) []*hushpb.ReportRecord {
			return shard.config.ListReports(reader, shard.Head, new(shardstate.IntakeCursor)).Records
		})
		if len(reports) != step.expectedCount {
			t.Errorf("in round %d the shard holds %d reports, expected %d", step.round, len(reports), step.expectedCount)
		}
	}
}
