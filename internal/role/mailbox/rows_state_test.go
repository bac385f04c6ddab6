package mailbox_test

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/role/mailbox/mailboxtest"
	"hushmarket.example/hush/internal/role/mailbox/shardstate"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// buildFirstRow returns the row of the first operation of parts, or nil.
func (s shardMachine) buildFirstRow(round uint64, parts dataflow.Parts, answers ...*hushpb.AnswerRecord) *live.Row {
	opened := &hushpb.OpenedRound{Open: &hushpb.MailboxControlCommand_Open{Plan: &hushpb.RoundPlan{Round: round}}, Answers: answers}
	return mailboxtest.ReadState(s.Machine, func(reader *kv.Reader) *live.Row {
		return s.config.BuildRows(reader, s.Head, opened, testutil.RequireValue(s.config.ParseInput(parts)), []int{0})[0]
	})
}

// generateWriteParts returns one write to the numbered address of partition 0.
func (s shardMachine) generateWriteParts(t *testing.T, addressNumber byte) dataflow.Parts {
	model := mailboxtest.NewModel(t, s.config.Layout, 0, nil)
	write := model.GenerateWrite(rand.New(rand.NewPCG(1, 2)), [onion.AddressSize]byte{2: addressNumber}, 0)
	return model.SelectParts([]mailboxtest.Operation{write}, allPartitions)
}

// An import arrives between each round's rows and its commit, from a source that has accepted a loss.
func TestImportedLossChangesNoIndexBeforeHandover(t *testing.T) {
	const lossRound, handoverRound = 10, 13
	shard := newShardMachine(t, 1)
	shard.config.AddressRounds = 100
	shard.Machine = mailboxtest.NewMachine[shardstate.Head](t, shard.config.Apply)
	nextOwners := slices.Repeat([]uint32{1}, dataflow.AddressPartitionCount)
	owners := append(slices.Clone(nextOwners[1:]), 2)
	partitionMaps := map[uint64]*hushpb.PartitionMap{
		11:            {Owners: owners, Migration: &hushpb.PartitionMigration{Id: 1, NextOwners: nextOwners}},
		12:            {Owners: owners, Migration: &hushpb.PartitionMigration{Id: 1, NextOwners: nextOwners, HandoverRound: handoverRound}},
		handoverRound: {Owners: owners, Migration: &hushpb.PartitionMigration{Id: 1, NextOwners: nextOwners, HandoverRound: handoverRound}},
		14:            {Owners: nextOwners},
	}
	for round := uint64(11); round <= 14; round++ {
		partitionMaps[round].Version = round
		shard.ApplyCommand(&shardstate.Command{Command: &hushpb.MailboxShardCommand_PartitionMap{PartitionMap: partitionMaps[round]}})
		parts := shard.generateWriteParts(t, byte(round))
		early := shard.buildFirstRow(round, parts)
		shard.ApplyCommand(&shardstate.Command{Command: &hushpb.MailboxShardCommand_Import_{Import: &hushpb.MailboxShardCommand_Import{
			MigrationId: 1, DefersLoss: true, Request: &hushpb.ExportRecordsRequest{Shard: 2, Cursor: shard.Head.ImportCursors[2]},
			Response: &hushpb.ExportRecordsResponse{Cursor: &hushpb.ExportCursor{CompleteRound: round}, LastLossRound: lossRound},
		}}})
		shard.commitRound(round, parts)
		var expectedIndex uint64
		if round >= handoverRound {
			expectedIndex = lossRound << 24
		}
		if late := shard.buildFirstRow(round, parts); !reflect.DeepEqual(early, late) || late.Record.Index != expectedIndex {
			t.Errorf("round %d: the row has index %d before the commit and %d after it, expected %d", round, early.Record.Index, late.Record.Index, expectedIndex)
		}
	}
}

func TestWriteThatAnAnswerDisplacesHasNoRow(t *testing.T) {
	shard := newShardMachine(t, 1)
	parts := shard.generateWriteParts(t, 1)
	input := testutil.RequireValue(shard.config.ParseInput(parts))
	answer := &hushpb.AnswerRecord{Address: input.Operations[0].Address[:], WriteId: input.Operations[0].WriteID[:], Body: input.Operations[0].Body}
	withoutAnswer, early := shard.buildFirstRow(1, parts), shard.buildFirstRow(1, parts, answer)
	_, builders := shard.config.SplitStageCommands(&hushpb.RoundAssignment{Plan: &hushpb.RoundPlan{Round: 1}, AddressPartitions: allPartitions, Answers: []*hushpb.AnswerRecord{answer}}, input)
	shard.ApplyCommand(builders[0]())
	shard.ApplyCommand(newCommitCommand(1))
	if late := shard.buildFirstRow(1, parts); withoutAnswer == nil || early != nil || late != nil {
		t.Errorf("the rows are %v without the answer, %v before the commit and %v after it, expected only the first", withoutAnswer, early, late)
	}
}
