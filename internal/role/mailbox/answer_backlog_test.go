package mailbox_test

import (
	"context"
	"encoding/binary"
	"slices"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/mailbox/controlstate"
	"hushmarket.example/hush/internal/role/mailbox/mailboxtest"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// buildAnswer returns an answer whose address ascends with addressNumber.
func buildAnswer(addressNumber, writeNumber, bodySize int) *hushpb.AnswerRecord {
	answer := &hushpb.AnswerRecord{Address: make([]byte, onion.AddressSize), WriteId: make([]byte, onion.WriteIDSize), Body: make([]byte, bodySize)}
	binary.BigEndian.PutUint32(answer.Address, uint32(addressNumber))
	binary.BigEndian.PutUint32(answer.WriteId, uint32(writeNumber))
	return answer
}

func TestAnswerBacklogIsSpreadOverRounds(t *testing.T) {
	t.Parallel()
	const answerLimit = 4096
	h := startHarness(t, 1)
	h.waitForDecision(h.publishPlan(h.newPeelHandler(nil)), true)
	h.committedRounds[h.round] = nil
	var answers []*hushpb.AnswerRecord
	for number := range answerLimit + 1 {
		answers = append(answers, buildAnswer(number, number, h.Layout.RecordBodySize))
	}
	for batch := range slices.Chunk(answers, 1024) {
		callMailbox(h, directory.Moderation, role.ControlGroup, func(ctx context.Context, connection grpc.ClientConnInterface) (any, error) {
			return hushrpc.NewMailboxAnswersClient(connection).WriteAnswers(ctx, &hushpb.WriteAnswersRequest{Answers: batch})
		})
	}
	var probes []mailboxtest.Operation
	for _, answer := range answers[answerLimit-1:] {
		probes = append(probes, mailboxtest.Operation{Operation: onion.Operation{Kind: onion.OperationRead, Address: [onion.AddressSize]byte(answer.Address)}})
	}
	for _, expected := range answers[answerLimit-1:] {
		h.requireCommit(h.openRound(h.newPeelHandler(probes)), probes, expected)
	}
}

func TestLimitedRoundsCommitEachAnswerOnce(t *testing.T) {
	const answerLimit, lastWriteRound = 5, 300
	control, random := newControlMachine(t)
	readAssignments := func(reader *kv.Reader) map[uint64][]int {
		assigned, cursor := map[uint64][]int{}, controlstate.ShardCursor{Shard: 1, DecidedRound: control.Head.LastDecision.GetRound()}
		for response := cursor.ReadNext(reader, control.Head); response != nil; response = cursor.ReadNext(reader, control.Head) {
			for _, answer := range response.Assignment.GetAnswers() {
				assigned[response.Assignment.Plan.Round] = append(assigned[response.Assignment.Plan.Round], int(binary.BigEndian.Uint32(answer.WriteId)))
			}
		}
		return assigned
	}
	var undecided []*controlstate.Command
	var visibleRounds []uint64
	var committed []int
	firstAssigned := map[uint64][]int{}
	for round := uint64(1); round < 4*lastWriteRound; round += 1 + random.Uint64N(2) {
		request := new(hushpb.WriteAnswersRequest)
		for count, addressCount := random.IntN(4*answerLimit), 1+random.IntN(8); count > 0 && round < lastWriteRound; count-- {
			answer := buildAnswer(random.IntN(addressCount), len(visibleRounds), 1)
			answer.VisibleRound = round + 3*(random.Uint64N(5)/4)
			request.Answers, visibleRounds = append(request.Answers, answer), append(visibleRounds, answer.VisibleRound)
		}
		control.ApplyCommand(&controlstate.Command{Command: &hushpb.MailboxControlCommand_Answers{Answers: request}})
		control.ApplyCommand(&controlstate.Command{Command: &hushpb.MailboxControlCommand_Open_{Open: &controlstate.Open{
			Plan: &hushpb.RoundPlan{Round: round}, NoiseSeed: make([]byte, controlstate.NoiseSeedSize), ActiveShards: []uint32{1}, AnswerLimit: answerLimit,
		}}})
		undecided = append(undecided, openSingleShardRound(control, random, round)) // The second Open has no effect.
		assigned := mailboxtest.ReadState(control, readAssignments)
		firstAssigned[round] = assigned[round]
		if len(assigned[round]) > 2*answerLimit || slices.ContainsFunc(assigned[round], func(number int) bool { return visibleRounds[number] > round }) {
			t.Fatalf("round %d has the answers %v, expected at most %d, all due", round, assigned[round], 2*answerLimit)
		}
		for keptCount := random.IntN(directory.MaxUndecidedRounds); len(undecided) > keptCount; undecided = undecided[1:] {
			report := undecided[0].GetStaged()
			if !slices.Equal(assigned[report.Round], firstAssigned[report.Round]) {
				t.Fatalf("the answers of round %d changed from %v to %v", report.Round, firstAssigned[report.Round], assigned[report.Round])
			}
			if report.Refused = random.IntN(4) == 0; !report.Refused {
				committed = append(committed, assigned[report.Round]...)
			}
			control.ApplyCommand(undecided[0])
		}
	}
	slices.Sort(committed)
	if count := len(committed); count != len(visibleRounds) || len(slices.Compact(committed)) != count || control.Head.QueuedAnswerBytes != 0 {
		t.Errorf("%d answers committed and %d bytes are queued, expected %d distinct answers and 0", count, control.Head.QueuedAnswerBytes, len(visibleRounds))
	}
}

// No round opens, so the queue never drains. Only the state machine's limit would take a part of a request.
func TestNearlyFullAnswerQueueRefusesAWholeRequest(t *testing.T) {
	t.Parallel()
	const batchSize, threshold = 1024, controlstate.MaxQueuedAnswerBytes * 3 / 4
	h := startHarness(t, 1)
	client := hushrpc.NewMailboxAnswersClient(testutil.RequireValue(h.chain.getEnvironment(directory.Moderation).Pool.Dial(h.listMembers(role.ControlGroup)[0])))
	batchBytes := batchSize * (kv.NumberKeySize + onion.AddressSize + onion.WriteIDSize + h.Layout.RecordBodySize)
	for batchIndex, expected := 0, codes.OK; expected == codes.OK; batchIndex++ {
		request := new(hushpb.WriteAnswersRequest)
		for number := range batchSize {
			request.Answers = append(request.Answers, buildAnswer(batchIndex, number, h.Layout.RecordBodySize))
		}
		if batchIndex*batchBytes >= threshold {
			expected = codes.ResourceExhausted
		}
		var actual codes.Code
		nodetest.WaitUntil(t, "the replica accepts or refuses the request", func() bool {
			_, err := client.WriteAnswers(h.ctx, request)
			actual = status.Code(err)
			return actual == codes.OK || actual == codes.ResourceExhausted
		})
		if actual != expected {
			t.Fatalf("with %d queued bytes, the code is %v, expected %v", batchIndex*batchBytes, actual, expected)
		}
	}
}
