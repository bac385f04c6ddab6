package mailbox_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/hushpb"
	"hushmarket.example/hush/internal/mailbox/shardstate"
	"hushmarket.example/hush/internal/reportwire"
	"hushmarket.example/hush/onion"
)

// exitPartitionCount is P in every test plan. Operation i of a round is input i of partition i mod P.
const exitPartitionCount = 2

type testingT interface {
	Helper()
	Cleanup(func())
	Fatalf(format string, arguments ...any)
}

func requireNoError(t testingT, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

type operation struct {
	onion.Operation
	trailer []byte
}

// model specifies the mailbox tier as one sequential process that never erases anything.
type model struct {
	t              testingT
	layout         onion.Layout
	lifetimeRounds uint64
	sign           shardstate.SignFunc

	mailboxes map[[32]byte][]modelRecord
	// reports maps each complete report's encoding to whether the intake has delivered it.
	reports map[string]bool
	// Partitions from firstLostPartition on have lost round lossRound, if that is not 0.
	lossRound          uint64
	firstLostPartition int
}

type modelRecord struct {
	operation
	round uint64
	// The record's index is *baseIndex + position. A mailbox whose records have all expired may
	// restart at index 0, so the first result after that sets *baseIndex, which is -1 until then.
	baseIndex *int
	position  int
	// lossOffset is added to the index.
	lossOffset uint64
}

func newModel(t testingT, layout onion.Layout, lifetimeRounds uint64, sign shardstate.SignFunc) *model {
	return &model{t, layout, lifetimeRounds, sign, map[[32]byte][]modelRecord{}, map[string]bool{}, 0, 0}
}

func generateBytes(random *rand.Rand, size int) []byte {
	generated := make([]byte, 0, size+8)
	for len(generated) < size {
		generated = binary.LittleEndian.AppendUint64(generated, random.Uint64())
	}
	return generated[:size]
}

// generateAddress returns one of 16 addresses, with a skew.
func generateAddress(random *rand.Rand) [32]byte {
	number := byte(random.IntN(1+random.IntN(16)) * 85)
	return [32]byte{number + number%7*16, number}
}

func (m *model) generateWrite(random *rand.Rand, address [32]byte, bucket uint32) operation {
	return operation{onion.Operation{
		Kind:    onion.OperationWrite,
		Address: address,
		WriteID: [16]byte{byte(random.IntN(12))},
		Bucket:  bucket,
		Hint:    [5]byte(generateBytes(random, 5)),
		Body:    generateBytes(random, m.layout.RecordBodySize),
	}, generateBytes(random, m.layout.TrailerSize)}
}

// generateOperations returns a round's operations, in which addresses and write IDs often collide.
// Three consecutive rounds share a report address, which takes two fragments and one in excess.
func (m *model) generateOperations(random *rand.Rand, round uint64) (operations []operation) {
	buckets := []uint32{0, 1, 2, 3, 1 << 20, onion.BucketNone, onion.BucketBroadcast}
	for range random.IntN(12) {
		next := m.generateWrite(random, generateAddress(random), buckets[random.IntN(len(buckets))])
		if random.IntN(4) == 0 {
			binary.BigEndian.PutUint64(next.Address[:], (round/3+1)*0x9e3779b97f4a7c15)
			next.Bucket, next.WriteID[0] = onion.BucketReport, next.WriteID[0]%3
			copy(next.Body, []byte{1, next.WriteID[0] % 2, 2})
		}
		switch random.IntN(4) {
		case 0:
			next.Kind, next.StartIndex, next.trailer = onion.OperationRead, random.Uint64N(8), nil
		case 1:
			next.Kind, next.trailer = onion.OperationQuery, nil
		}
		operations = append(operations, slices.Repeat([]operation{next}, 1+random.IntN(2))...)
	}
	return operations
}

func (m *model) encodeOperation(source operation) []byte {
	encoded := make([]byte, m.layout.OperationSize())
	requireNoError(m.t, m.layout.EncodeOperation(encoded, &source.Operation))
	return append(encoded, source.trailer...)
}

// selectParts returns what the exit gives to the owner of partitions.
func (m *model) selectParts(operations []operation, partitions []byte) dataflow.Parts {
	parts := make(dataflow.Parts, exitPartitionCount)
	for index, selected := range operations {
		if (*dataflow.AddressPartitions)(partitions).Contains(dataflow.AddressPartitionOf(selected.Address)) {
			part := &parts[index%exitPartitionCount]
			part.Elements = append(part.Elements, append(binary.BigEndian.AppendUint32(nil, uint32(index)), m.encodeOperation(selected)...))
		}
	}
	return parts
}

func (m *model) listVisible(address [32]byte, round uint64) []modelRecord {
	return slices.DeleteFunc(slices.Clone(m.mailboxes[address]), func(record modelRecord) bool {
		return record.round > round || record.round+m.lifetimeRounds < round
	})
}

func (m *model) commitRound(round uint64, answers []*hushpb.AnswerRecord, operations []operation) {
	var writes []operation
	for _, answer := range answers {
		write := onion.Operation{Kind: onion.OperationWrite, Address: [32]byte(answer.Address), WriteID: [16]byte(answer.WriteId), Body: answer.Body}
		writes = append(writes, operation{write, make([]byte, m.layout.TrailerSize)})
	}
	writes = append(writes, operations...)
	slices.SortFunc(writes[len(answers):], func(a, b operation) int { return bytes.Compare(m.encodeOperation(a), m.encodeOperation(b)) })
	slices.SortStableFunc(writes, func(a, b operation) int { return bytes.Compare(a.WriteID[:], b.WriteID[:]) })
	for _, write := range writes {
		visible := m.listVisible(write.Address, round)
		if write.Kind != onion.OperationWrite || slices.ContainsFunc(visible, func(record modelRecord) bool { return record.WriteID == write.WriteID }) {
			continue
		}
		record := modelRecord{operation: write, round: round, baseIndex: new(int)}
		if dataflow.AddressPartitionOf(write.Address) >= m.firstLostPartition {
			record.lossOffset = m.lossRound << 24
		}
		if len(visible) > 0 {
			record.baseIndex, record.position = visible[0].baseIndex, visible[len(visible)-1].position+1
		} else if len(m.mailboxes[write.Address]) > 0 {
			*record.baseIndex = -1
		}
		m.mailboxes[write.Address] = append(m.mailboxes[write.Address], record)
		if write.Bucket == onion.BucketReport && len(visible) == 1 {
			report := &hushpb.ReportRecord{Round: round, Address: write.Address[:], Bodies: [][]byte{visible[0].Body, write.Body}}
			m.reports[string(hushpb.Marshal(report))] = false
		}
	}
}

// checkResults compares result elements of a committed round with the expected bytes.
func (m *model) checkResults(round uint64, operations []operation, elements [][]byte) {
	for _, element := range elements {
		var actual onion.Result
		requireNoError(m.t, m.layout.ParseResult(element[4:], &actual))
		request := operations[binary.BigEndian.Uint32(element)]
		visible := m.listVisible(request.Address, round)
		if len(visible) > 0 && *visible[0].baseIndex < 0 {
			*visible[0].baseIndex = max(0, int(actual.RecordCount)-visible[len(visible)-1].position-1)
		}
		expected := m.computeResult(request, visible)
		encoded, err := m.layout.AppendResult(nil, &expected)
		requireNoError(m.t, err)
		if !bytes.Equal(element[4:], encoded) {
			m.t.Fatalf("round %d, operation kind %d at %x: result is %s, expected %s", round, request.Kind, request.Address[:2], formatResult(actual), formatResult(expected))
		}
	}
}

func formatResult(result onion.Result) string {
	return fmt.Sprintf("{kind %d, count %d, round %d, %d records}", result.Kind, result.RecordCount, result.Round, len(result.Records))
}

func (m *model) computeResult(request operation, visible []modelRecord) onion.Result {
	result := onion.Result{Kind: onion.ResultAbsent}
	if request.Kind == onion.OperationRead {
		result.Kind = onion.ResultRecords
	}
	for _, record := range visible {
		index := uint64(*record.baseIndex+record.position) + record.lossOffset
		result.RecordCount = index + 1
		if request.Kind == onion.OperationRead {
			if index >= request.StartIndex && len(result.Records) < m.layout.RecordsPerReply {
				result.Records = append(result.Records, onion.Record{Index: index, Round: record.round, WriteID: record.WriteID, Body: record.Body, Trailer: record.trailer})
			}
		} else if record.WriteID == request.WriteID {
			result.Kind, result.Round, result.Trailer = onion.ResultStored, record.round, record.trailer
			if record.Bucket == onion.BucketReport && record.position < reportwire.CountFragments(record.Body) {
				result.Signature = m.sign(reportwire.NewAcknowledgement(record.Address, record.Body, record.round))
			}
		}
	}
	return result
}

func (m *model) receiveReports(response *hushpb.WatchReportsResponse) {
	for _, report := range response.Records {
		encoded := string(hushpb.Marshal(report))
		if _, exists := m.reports[encoded]; !exists {
			m.t.Fatalf("the intake delivered a report of round %d that was never committed", report.Round)
		}
		m.reports[encoded] = true
	}
}

// checkReportsReceived requires that every report of firstRound or later was received since the last call.
func (m *model) checkReportsReceived(firstRound uint64) {
	for encoded, isReceived := range m.reports {
		report, err := hushpb.Unmarshal[hushpb.ReportRecord]([]byte(encoded))
		requireNoError(m.t, err)
		if !isReceived && report.Round >= firstRound {
			m.t.Fatalf("the intake lost a report of round %d", report.Round)
		}
		m.reports[encoded] = false
	}
}

// checkIndex requires that index lists the hints of committedRounds, and no hints of other rounds or buckets.
func (m *model) checkIndex(index *hushpb.Index, committedRounds map[uint64][]operation) {
	listed := map[uint64][][]byte{}
	for _, entry := range index.Rounds {
		round, hints := index.FirstRound+entry.Offset, slices.Collect(slices.Chunk(entry.Hints, onion.HintSize))
		if _, isCommitted := committedRounds[round]; !isCommitted || round > index.LastRound || !slices.IsSortedFunc(hints, bytes.Compare) {
			m.t.Fatalf("the index of rounds %d to %d has unexpected or unsorted hints in round %d", index.FirstRound, index.LastRound, round)
		}
		listed[round] = hints
	}
	for round, operations := range committedRounds {
		for _, write := range operations {
			isExpected := write.Kind == onion.OperationWrite && write.Bucket == index.Bucket && index.FirstRound <= round && round <= index.LastRound
			if isListed := slices.ContainsFunc(listed[round], func(hint []byte) bool { return [5]byte(hint) == write.Hint }); isListed != isExpected {
				m.t.Fatalf("round %d, bucket %d: hint listed is %t, expected %t", round, index.Bucket, isListed, isExpected)
			}
		}
	}
}
