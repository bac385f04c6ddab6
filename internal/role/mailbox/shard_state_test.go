package mailbox_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/role/mailbox/mailboxtest"
	"hushmarket.example/hush/internal/role/mailbox/shardstate"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

type shardMachine struct {
	*mailboxtest.Machine[shardstate.Head]
	config shardstate.Config
}

func newShardMachine(t testing.TB, shard uint32) shardMachine {
	layout := onion.Layout{RecordBodySize: 16, RecordsPerReply: 2, TrailerSize: 8}
	config := shardstate.Config{Shard: shard, Layout: layout, LifetimeRounds: 12, ReportRounds: 12, BatchBytes: 1500, BatchKeys: 50}
	return shardMachine{mailboxtest.NewMachine[shardstate.Head](t, config.Apply), config}
}

func newCommitCommand(round uint64) *shardstate.Command {
	decide := &hushpb.MailboxShardCommand_Decide{Decisions: []*hushpb.Decision{{Round: round, Committed: true, MailboxShards: []uint32{1}}}}
	return &shardstate.Command{Command: &hushpb.MailboxShardCommand_Decide_{Decide: decide}}
}

func (s shardMachine) commitRound(round uint64, parts dataflow.Parts) {
	assignment := &hushpb.RoundAssignment{Plan: &hushpb.RoundPlan{Round: round}, AddressPartitions: allPartitions}
	_, builders := s.config.SplitStageCommands(assignment, testutil.RequireValue(s.config.ParseInput(parts)))
	for _, buildCommand := range slices.Backward(builders) {
		s.ApplyCommand(buildCommand())
	}
	s.ApplyCommand(newCommitCommand(round))
}

func (s shardMachine) eraseExpired() {
	s.ApplyCommand(&shardstate.Command{Command: &hushpb.MailboxShardCommand_Erase_{Erase: new(hushpb.MailboxShardCommand_Erase)}})
}

func (s shardMachine) importFrom(source shardMachine, lastRound uint64) {
	for s.Head.ImportCursors[1].GetCompleteRound() < lastRound {
		request := &hushpb.ExportRecordsRequest{Shard: 1, AddressPartitions: allPartitions, Cursor: s.Head.ImportCursors[1], LastRound: lastRound}
		response := mailboxtest.ReadState(source.Machine, func(reader *kv.Reader) *hushpb.ExportRecordsResponse {
			return source.config.ExportRecords(reader, source.Head, request)
		})
		s.ApplyCommand(&shardstate.Command{Command: &hushpb.MailboxShardCommand_Import_{Import: &hushpb.MailboxShardCommand_Import{Request: request, Response: response}}})
	}
}

func (s shardMachine) checkResults(model *mailboxtest.Model, round uint64, operations []mailboxtest.Operation) {
	input := testutil.RequireValue(s.config.ParseInput(model.SelectParts(operations, allPartitions)))
	for _, part := range mailboxtest.ReadState(s.Machine, func(reader *kv.Reader) dataflow.Parts { return s.config.ComputeResults(reader, round, input, nil) }) {
		model.CheckResults(round, operations, part.Elements)
	}
}

// The mailboxes have overflowed links, the chunks have several pages, and write IDs recur before and after their erasure.
func TestLongMailboxesMatchModelThroughExpiryAndImport(t *testing.T) {
	t.Parallel()
	const roundCount = 140
	random, source, importer := rand.New(rand.NewPCG(1, 2)), newShardMachine(t, 1), newShardMachine(t, 2)
	model, history := mailboxtest.NewModel(t, source.config.Layout, source.config.LifetimeRounds, nil), map[uint64][]mailboxtest.Operation{}
	for round := uint64(1); round <= roundCount; round++ {
		for range random.IntN(60) {
			next := model.GenerateWrite(random, mailboxtest.GenerateAddress(random), 0)
			next.WriteID[1] = byte(random.IntN(4))
			if kind := onion.OperationKind(random.IntN(4)); kind == onion.OperationRead || kind == onion.OperationQuery {
				next.Kind, next.StartIndex, next.Trailer = kind, random.Uint64N(2*round), nil
			}
			history[round] = append(history[round], next)
		}
		// This round is large enough for several parallel tasks.
		for round == roundCount-10 && len(history[round]) < 1100 {
			history[round] = append(history[round], model.GenerateWrite(random, [onion.AddressSize]byte(mailboxtest.GenerateBytes(random, onion.AddressSize)), 0))
		}
		model.CommitRound(round, nil, history[round])
		source.commitRound(round, model.SelectParts(history[round], allPartitions))
		if random.IntN(2) == 0 {
			source.eraseExpired()
		}
		for _, checked := range []uint64{round, round - random.Uint64N(min(round, shardstate.ResultRoundCount))} {
			source.checkResults(model, checked, history[checked])
		}
		// While the import is paused, the source erases records that the importer lacks.
		if importer.ApplyCommand(newCommitCommand(round)); round < 30 || round > 110 {
			importer.importFrom(source, round)
			importer.eraseExpired()
			importer.checkResults(model, round, history[round])
		}
	}
	for round := uint64(2 * roundCount); round <= 2*roundCount+shardstate.ResultRoundCount; round++ {
		source.commitRound(round, nil)
		importer.ApplyCommand(newCommitCommand(round))
	}
	for _, shard := range []shardMachine{source, importer} {
		for shard.config.IsEraseDue(shard.Head) {
			shard.eraseExpired()
		}
		if count := shard.CountKeys(); count != 1 {
			t.Errorf("shard %d has %d keys after expiry, expected only its head", shard.config.Shard, count)
		}
	}
}

// Colluding members can direct a whole round at one address.
func BenchmarkCommitToOneMailbox(b *testing.B) {
	for _, writeCount := range []int{10_000, 100_000} {
		b.Run(fmt.Sprint(writeCount), func(b *testing.B) {
			random, shard := rand.New(rand.NewPCG(1, 2)), newShardMachine(b, 1)
			model, writes := mailboxtest.NewModel(b, shard.config.Layout, 0, nil), make([]mailboxtest.Operation, writeCount)
			for index := range writes {
				writes[index] = model.GenerateWrite(random, [onion.AddressSize]byte{}, 0)
				binary.BigEndian.PutUint64(writes[index].WriteID[:], uint64(index))
			}
			parts := model.SelectParts(writes, allPartitions)
			for b.Loop() {
				shard = newShardMachine(b, 1)
				shard.config.BatchBytes = 1 << 20
				shard.commitRound(1, parts)
			}
		})
	}
}
