package mailbox_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/role/mailbox/controlstate"
	"hushmarket.example/hush/internal/role/mailbox/mailboxtest"
	"hushmarket.example/hush/internal/role/mailbox/shardstate"
	"hushmarket.example/hush/onion"
)

var allPartitions = slices.Repeat([]byte{0xff}, len(dataflow.AddressPartitions{}))

const testPaddingLevel = 12

// openSingleShardRound opens a round with 256 buckets, and returns the command that commits it.
func openSingleShardRound(control *mailboxtest.Machine[controlstate.Head], random *rand.Rand, round uint64) *controlstate.Command {
	return openRoundWithLevel(control, random, round, testPaddingLevel)
}

func openRoundWithLevel(control *mailboxtest.Machine[controlstate.Head], random *rand.Rand, round uint64, paddingLevel uint32) *controlstate.Command {
	open := &hushpb.MailboxControlCommand_Open{
		Plan: &hushpb.RoundPlan{Round: round}, BucketBits: 8, NoiseSeed: mailboxtest.GenerateBytes(random, 32), ActiveShards: []uint32{1}, PaddingLevel: paddingLevel,
	}
	control.ApplyCommand(&controlstate.Command{Command: &hushpb.MailboxControlCommand_Open_{Open: open}})
	planDigest := dataflow.HashPlan(open.Plan)
	return &controlstate.Command{Command: &hushpb.MailboxControlCommand_Staged{
		Staged: &hushpb.StagedReport{Shard: 1, Round: round, PlanDigest: planDigest[:], AddressPartitions: allPartitions},
	}}
}

func newControlMachine(t *testing.T) (*mailboxtest.Machine[controlstate.Head], *rand.Rand) {
	return mailboxtest.NewMachine[controlstate.Head](t, controlstate.Config{RetentionRounds: 5000, Padding: controlstate.DerivePadding(time.Second)}.Apply), rand.New(rand.NewPCG(1, 2))
}

func TestMismatchedStagedReportCommitsNothing(t *testing.T) {
	control, random := newControlMachine(t)
	for field, alter := range map[string]func(*hushpb.StagedReport){
		"shard": func(report *hushpb.StagedReport) {
			report.Shard, report.AddressPartitions = 2, make([]byte, len(allPartitions))
		},
		"plan_digest":        func(report *hushpb.StagedReport) { report.PlanDigest[0]++ },
		"address_partitions": func(report *hushpb.StagedReport) { report.AddressPartitions = allPartitions[1:] },
	} {
		command := openSingleShardRound(control, random, 7)
		alter(command.GetStaged())
		if control.ApplyCommand(command); control.Head.LastDecision != nil {
			t.Fatalf("a report with another %s caused decision %v", field, control.Head.LastDecision)
		}
	}
}

func TestIndexSizeIsPaddedAndThenGeometric(t *testing.T) {
	const roundCount, bucketCount = 100, 256
	padding := controlstate.DerivePadding(time.Second)
	continueProbability := float64(padding.MeanExtraCount) / float64(padding.MeanExtraCount+1)
	for _, realCount := range []int{0, 1, testPaddingLevel / 2, testPaddingLevel/2 + 3} {
		control, random := newControlMachine(t)
		frequencies := map[int]float64{}
		for round := range uint64(roundCount) {
			command := openSingleShardRound(control, random, round+1)
			for index := range bucketCount * realCount {
				write := &onion.Operation{Kind: onion.OperationWrite, Bucket: uint32(index % bucketCount), Hint: [onion.HintSize]byte(mailboxtest.GenerateBytes(random, onion.HintSize))}
				// A repeated hint is listed once, but counts twice towards the size, as it does for the segment.
				command.GetStaged().Hints = controlstate.AppendStagedHint(controlstate.AppendStagedHint(command.GetStaged().Hints, write), write)
			}
			control.ApplyCommand(command)
			indexes := mailboxtest.ReadState(control, func(reader *kv.Reader) []*hushpb.Index {
				return controlstate.BuildRoundIndexes(reader, control.Head, control.Head.LastDecision)
			})
			for _, index := range indexes[:bucketCount] {
				if hints := slices.Collect(slices.Chunk(index.Hints, onion.HintSize)); len(slices.CompactFunc(hints, bytes.Equal)) != len(hints) {
					t.Fatalf("the hints are %x, expected distinct ones", index.Hints)
				}
				frequencies[len(index.Hints)/onion.HintSize-max(2*realCount, testPaddingLevel)] += 1.0 / (roundCount * bucketCount)
			}
		}
		for count := range 10 {
			if expected := (1 - continueProbability) * math.Pow(continueProbability, float64(count)); math.Abs(frequencies[count]-expected) > 0.01 {
				t.Errorf("with %d real hints, the frequency of %d extra dummies is %.3f, expected %.3f", realCount, count, frequencies[count], expected)
			}
		}
	}
}

func TestControlErasesOnlyAfterCommittedRound(t *testing.T) {
	control, random := newControlMachine(t)
	control.ApplyCommand(openSingleShardRound(control, random, 1023))
	control.ApplyCommand(openSingleShardRound(control, random, 1024))
	for _, step := range []struct {
		round, expectedOldestRound uint64
		isAborted                  bool
	}{{6023, 1023, false}, {6024, 1023, true}, {6025, 1024, false}} {
		command := openSingleShardRound(control, random, step.round)
		command.GetStaged().Refused = step.isAborted
		control.ApplyCommand(command)
		if oldest := mailboxtest.ReadState(control, func(reader *kv.Reader) *hushpb.Decision { return controlstate.ListDecisions(reader, 0, 1)[0] }); oldest.Round != step.expectedOldestRound {
			t.Fatalf("after round %d, the oldest decision is of round %d, expected %d", step.round, oldest.Round, step.expectedOldestRound)
		}
	}
	if index := mailboxtest.ReadState(control, func(reader *kv.Reader) *hushpb.Index {
		return controlstate.BuildRangeIndex(reader, control.Head, 0, 1, 9000)
	}); index.FirstRound != 1024 {
		t.Fatalf("the index starts at round %d, expected 1024", index.FirstRound)
	}
}

func TestAnswerQueueIsBounded(t *testing.T) {
	control, random := newControlMachine(t)
	const bodySize = controlstate.MaxQueuedAnswerBytes / 8
	writeAnswer := func() (isRefused bool) {
		answers := []*hushpb.AnswerRecord{{Address: mailboxtest.GenerateBytes(random, 32), WriteId: make([]byte, 16), Body: make([]byte, bodySize)}}
		return control.ApplyCommand(&controlstate.Command{Command: &hushpb.MailboxControlCommand_Answers{Answers: &hushpb.WriteAnswersRequest{Answers: answers}}})
	}
	for count := range 9 {
		if isRefused := writeAnswer(); isRefused != (count == 8) {
			t.Fatalf("answer %d: refused is %t, expected only answer 8 to be refused", count, isRefused)
		}
	}
	if control.ApplyCommand(openSingleShardRound(control, random, 7)); writeAnswer() {
		t.Fatal("an answer was refused after a committed round emptied the queue")
	}
}

func FuzzParseInput(f *testing.F) {
	config := shardstate.Config{Layout: onion.Layout{RecordBodySize: 256, RecordsPerReply: 1, TrailerSize: 8}, BatchBytes: 1000}
	generator := mailboxtest.NewModel(f, config.Layout, 0, nil)
	for _, element := range generator.SelectParts(generator.GenerateOperations(rand.New(rand.NewPCG(1, 2)), 1), allPartitions)[0].Elements {
		f.Add(element)
		f.Add(element[1:])
	}
	f.Fuzz(func(t *testing.T, element []byte) {
		input, err := config.ParseInput([]dataflow.Part{{Elements: [][]byte{element}}})
		if err != nil {
			return
		}
		parsed := mailboxtest.Operation{Operation: input.Operations[0].Operation}
		_, builders := config.SplitStageCommands(&hushpb.RoundAssignment{Plan: &hushpb.RoundPlan{}}, input)
		if records := builders[0]().GetStage().Records; len(records) > 0 {
			parsed.Trailer = records[len(records)-config.Layout.TrailerSize:]
		}
		if encoded := mailboxtest.NewModel(t, config.Layout, 0, nil).EncodeOperation(parsed); !slices.Equal(encoded, element[4:]) {
			t.Fatalf("the parsed operation encodes to %x, expected %x", encoded, element[4:])
		}
	})
}

func TestHintsOfLargestRoundFitOneCommand(t *testing.T) {
	control, random := newControlMachine(t)
	command := openSingleShardRound(control, random, 1)
	command.GetStaged().Hints = slices.Repeat(controlstate.AppendStagedHint(nil, &onion.Operation{Kind: onion.OperationWrite}), directory.RoundSizeLimit)
	if size := len(hushpb.Marshal(command)); size < directory.RoundSizeLimit*onion.HintSize || size > replica.MaxCommandSize {
		t.Errorf("the command has %d bytes, expected every hint within %d bytes", size, replica.MaxCommandSize)
	}
}
