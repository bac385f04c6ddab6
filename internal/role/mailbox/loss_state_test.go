package mailbox_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/role/mailbox/mailboxtest"
	"hushmarket.example/hush/internal/role/mailbox/shardstate"
	"hushmarket.example/hush/onion"
)

// acceptLostRound applies the commit of a round that the shard has not staged, by the rules of version.
func (s shardMachine) acceptLostRound(round uint64, version uint32) {
	command := newCommitCommand(round)
	command.Version, command.GetDecide().AcceptedLossRound = version, round
	s.ApplyCommand(command)
}

func (s shardMachine) formatLosses() (formatted string) {
	for _, loss := range s.Head.Losses {
		formatted += fmt.Sprintf("[%d, %d]", loss.FirstRound, loss.LastRound)
	}
	return formatted
}

// A backup can hold a staged round without its predecessor.
func TestStagedRoundHidesNoEarlierLoss(t *testing.T) {
	shard := newShardMachine(t, 1)
	shard.commitRound(1, nil)
	shard.acceptLostRound(2, shardstate.Version)
	shard.commitRound(3, nil)
	shard.acceptLostRound(4, shardstate.Version)
	shard.acceptLostRound(6, shardstate.Version)
	if losses, expected := shard.formatLosses(), "[2, 2][4, 6]"; losses != expected {
		t.Errorf("the losses are %s, expected %s", losses, expected)
	}
}

func TestLossInReleasedLogReplaysUnchanged(t *testing.T) {
	shard := newShardMachine(t, 1)
	shard.acceptLostRound(4, 0)
	shard.acceptLostRound(6, 0)
	if head := shard.Head; head.OwnLoss.GetFirstRound() != 4 || head.OwnLoss.LastRound != 6 || head.LastLossRound != 6 || head.Losses != nil {
		t.Errorf("the head is %v, expected only an own_loss of rounds 4 to 6", head)
	}
}

func TestImportKeepsRecordsThatSurviveRollbackOfSource(t *testing.T) {
	random, source, restored, importer := rand.New(rand.NewPCG(1, 2)), newShardMachine(t, 1), newShardMachine(t, 1), newShardMachine(t, 2)
	for _, shard := range []*shardMachine{&source, &restored, &importer} {
		shard.config.AddressRounds = 12
		shard.Machine = mailboxtest.NewMachine[shardstate.Head](t, shard.config.Apply)
	}
	model := mailboxtest.NewModel(t, source.config.Layout, source.config.LifetimeRounds, nil)
	var queries []mailboxtest.Operation
	commitWrites := func(round uint64, shards ...shardMachine) (writes []mailboxtest.Operation) {
		for number := range byte(12) {
			write := model.GenerateWrite(random, [onion.AddressSize]byte{}, 0)
			write.WriteID = [onion.WriteIDSize]byte{byte(round), number}
			writes = append(writes, write)
			write.Kind, write.Trailer = onion.OperationQuery, nil
			queries = append(queries, write)
		}
		for _, shard := range shards {
			shard.commitRound(round, model.SelectParts(writes, allPartitions))
		}
		return writes
	}
	importRecords := func(shard shardMachine, lastRound uint64) {
		for importer.Head.ImportCursors[1].GetCompleteRound() < lastRound {
			batch := &hushpb.MailboxShardCommand_Import{Request: &hushpb.ExportRecordsRequest{Shard: 1, AddressPartitions: allPartitions, Cursor: importer.Head.ImportCursors[1], LastRound: lastRound}}
			batch.Response = mailboxtest.ReadState(shard.Machine, func(reader *kv.Reader) *hushpb.ExportRecordsResponse {
				return shard.config.ExportRecords(reader, shard.Head, batch.Request)
			})
			importer.ApplyCommand(&shardstate.Command{Version: shardstate.Version, Command: &hushpb.MailboxShardCommand_Import_{Import: batch}})
		}
	}
	model.CommitRound(1, nil, commitWrites(1, source, restored))
	commitWrites(2, source)
	importRecords(source, 2)
	restored.acceptLostRound(2, shardstate.Version)
	model.LossRound = 2
	model.CommitRound(3, nil, commitWrites(3, restored))
	importRecords(restored, 3)
	importer.checkResults(model, 3, queries)
	if losses, expected := importer.formatLosses(), "[2, 2]"; losses != expected {
		t.Errorf("the importer's losses are %s, expected %s", losses, expected)
	}
}
