// Package mailboxtest holds a sequential specification of the mailbox tier, and runs the tier's state
// machines in memory. Only tests import it.
package mailboxtest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// ExitPartitionCount is P in every test plan. Operation i of a round is input i of partition i mod P.
const ExitPartitionCount = 2

// T is the part of testing.TB that this package uses.
type T interface {
	Helper()
	Cleanup(func())
	Fatalf(format string, arguments ...any)
}

// Operation is an element of the exit's output.
type Operation struct {
	onion.Operation
	Trailer []byte
}

// Model specifies the mailbox tier as one sequential process that never erases anything.
type Model struct {
	t              T
	Layout         onion.Layout
	lifetimeRounds uint64
	sign           func(*hushpb.ReportAcknowledgement) []byte

	mailboxes map[[32]byte][]modelRecord
	// reports maps each complete report's encoding to whether the intake has delivered it.
	reports map[string]bool
	// Partitions from FirstLostPartition on have lost round LossRound, if that is not 0.
	LossRound          uint64
	FirstLostPartition int
}

type modelRecord struct {
	Operation
	round uint64
	// The record's index is *baseIndex + position. A mailbox whose records have all expired may
	// restart at index 0, so the first result after that sets *baseIndex, which is -1 until then.
	baseIndex *int
	position  int
	// lossOffset is added to the index.
	lossOffset uint64
}

func (r modelRecord) getIndex() uint64 { return uint64(*r.baseIndex+r.position) + r.lossOffset }

// NewModel returns a model without records. Its checks fail t.
func NewModel(t T, layout onion.Layout, lifetimeRounds uint64, sign func(*hushpb.ReportAcknowledgement) []byte) *Model {
	return &Model{t, layout, lifetimeRounds, sign, map[[32]byte][]modelRecord{}, map[string]bool{}, 0, 0}
}

// SignAcknowledgements is a shardstate.SignFunc that returns the signatures which the model expects.
func (m *Model) SignAcknowledgements(acknowledgements []*hushpb.ReportAcknowledgement) (signed []*hushpb.Signed) {
	for _, acknowledgement := range acknowledgements {
		signed = append(signed, &hushpb.Signed{Signature: m.sign(acknowledgement)})
	}
	return signed
}

// GenerateBytes returns size seeded bytes.
func GenerateBytes(random *rand.Rand, size int) []byte {
	generated := make([]byte, 0, size+8)
	for len(generated) < size {
		generated = binary.LittleEndian.AppendUint64(generated, random.Uint64())
	}
	return generated[:size]
}

// GenerateAddress returns one of 16 addresses, with a skew.
func GenerateAddress(random *rand.Rand) [32]byte {
	number := byte(random.IntN(1+random.IntN(16)) * 85)
	return [32]byte{number + number%7*16, number}
}

// GenerateWrite returns a write with one of 12 write IDs.
func (m *Model) GenerateWrite(random *rand.Rand, address [32]byte, bucket uint32) Operation {
	return Operation{onion.Operation{
		Kind:    onion.OperationWrite,
		Address: address,
		WriteID: [16]byte{byte(random.IntN(12))},
		Bucket:  bucket,
		Hint:    [onion.HintSize]byte(GenerateBytes(random, onion.HintSize)),
		Body:    GenerateBytes(random, m.Layout.RecordBodySize),
	}, GenerateBytes(random, m.Layout.TrailerSize)}
}

// GenerateOperations returns a round's operations, in which addresses and write IDs often collide.
// Three consecutive rounds share a report address, which takes two fragments and one in excess.
func (m *Model) GenerateOperations(random *rand.Rand, round uint64) (operations []Operation) {
	buckets := []uint32{0, 1, 2, 3, 1 << 20, onion.BucketNone, onion.BucketBroadcast}
	for range random.IntN(12) {
		next := m.GenerateWrite(random, GenerateAddress(random), buckets[random.IntN(len(buckets))])
		if random.IntN(4) == 0 {
			binary.BigEndian.PutUint64(next.Address[:], (round/3+1)*0x9e3779b97f4a7c15)
			next.Bucket, next.WriteID[0] = onion.BucketReport, next.WriteID[0]%3
			copy(next.Body, []byte{1, next.WriteID[0] % 2, 2})
		}
		switch random.IntN(4) {
		case 0:
			next.Kind, next.StartIndex, next.Trailer = onion.OperationRead, random.Uint64N(8), nil
		case 1:
			next.Kind, next.Trailer = onion.OperationQuery, nil
		}
		operations = append(operations, slices.Repeat([]Operation{next}, 1+random.IntN(2))...)
	}
	return operations
}

// EncodeOperation returns the encoded operation and its trailer.
func (m *Model) EncodeOperation(source Operation) []byte {
	encoded := make([]byte, m.Layout.OperationSize())
	testutil.RequireNoError(m.t, m.Layout.EncodeOperation(encoded, &source.Operation))
	return append(encoded, source.Trailer...)
}

// SelectParts returns what the exit gives to the owner of partitions.
func (m *Model) SelectParts(operations []Operation, partitions []byte) dataflow.Parts {
	parts := make(dataflow.Parts, ExitPartitionCount)
	for index, selected := range operations {
		if (*dataflow.AddressPartitions)(partitions).Contains(dataflow.AddressPartitionOf(selected.Address)) {
			part := &parts[index%ExitPartitionCount]
			part.Elements = append(part.Elements, append(binary.BigEndian.AppendUint32(nil, uint32(index)), m.EncodeOperation(selected)...))
		}
	}
	return parts
}

func (m *Model) listVisible(address [32]byte, round uint64) []modelRecord {
	return slices.DeleteFunc(slices.Clone(m.mailboxes[address]), func(record modelRecord) bool {
		return record.round > round || record.round+m.lifetimeRounds < round
	})
}

// CommitRound stores the writes of a committed round. Rounds must ascend.
func (m *Model) CommitRound(round uint64, answers []*hushpb.AnswerRecord, operations []Operation) {
	var writes []Operation
	for _, answer := range answers {
		write := onion.Operation{Kind: onion.OperationWrite, Address: [32]byte(answer.Address), WriteID: [16]byte(answer.WriteId), Bucket: onion.BucketNone, Body: answer.Body}
		writes = append(writes, Operation{write, make([]byte, m.Layout.TrailerSize)})
	}
	writes = append(writes, operations...)
	slices.SortFunc(writes[len(answers):], func(a, b Operation) int { return bytes.Compare(m.EncodeOperation(a), m.EncodeOperation(b)) })
	slices.SortStableFunc(writes, func(a, b Operation) int { return bytes.Compare(a.WriteID[:], b.WriteID[:]) })
	for _, write := range writes {
		visible := m.listVisible(write.Address, round)
		if write.Kind != onion.OperationWrite || slices.ContainsFunc(visible, func(record modelRecord) bool { return record.WriteID == write.WriteID }) {
			continue
		}
		record := modelRecord{Operation: write, round: round, baseIndex: new(int)}
		if dataflow.AddressPartitionOf(write.Address) >= m.FirstLostPartition {
			record.lossOffset = m.LossRound << 24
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

// CheckResults compares result elements of a committed round with the expected bytes.
func (m *Model) CheckResults(round uint64, operations []Operation, elements [][]byte) {
	for _, element := range elements {
		var actual onion.Result
		testutil.RequireNoError(m.t, m.Layout.ParseResult(element[4:], &actual))
		request := operations[binary.BigEndian.Uint32(element)]
		visible := m.listVisible(request.Address, round)
		if len(visible) > 0 && *visible[0].baseIndex < 0 {
			*visible[0].baseIndex = max(0, int(actual.RecordCount)-visible[len(visible)-1].position-1)
		}
		expected := m.computeResult(request, visible)
		encoded, err := m.Layout.AppendResult(nil, &expected)
		testutil.RequireNoError(m.t, err)
		if !bytes.Equal(element[4:], encoded) {
			m.t.Fatalf("round %d, operation kind %d at %x: result is %s, expected %s", round, request.Kind, request.Address[:2], FormatResult(actual), FormatResult(expected))
		}
	}
}

// FormatResult describes result without its record bytes.
func FormatResult(result onion.Result) string {
	return fmt.Sprintf("{kind %d, count %d, round %d, %d records}", result.Kind, result.RecordCount, result.Round, len(result.Records))
}

func (m *Model) computeResult(request Operation, visible []modelRecord) onion.Result {
	result := onion.Result{Kind: onion.ResultAbsent}
	if request.Kind == onion.OperationRead {
		result.Kind = onion.ResultRecords
	}
	for _, record := range visible {
		index := record.getIndex()
		result.RecordCount = index + 1
		if request.Kind == onion.OperationRead {
			if index >= request.StartIndex && len(result.Records) < m.Layout.RecordsPerReply {
				result.Records = append(result.Records, onion.Record{Index: index, Round: record.round, WriteID: record.WriteID, Body: record.Body, Trailer: record.Trailer})
			}
		} else if record.WriteID == request.WriteID {
			result.Kind, result.Round, result.Trailer = onion.ResultStored, record.round, record.Trailer
			if record.Bucket == onion.BucketReport && record.position < reportwire.CountFragments(record.Body) {
				result.Signature = m.sign(reportwire.NewAcknowledgement(record.Address, record.Body, record.round))
			}
		}
	}
	return result
}

// ReceiveReports requires that each report in response was committed, and marks it as received.
func (m *Model) ReceiveReports(response *hushpb.WatchReportsResponse) {
	for _, report := range response.Records {
		encoded := string(hushpb.Marshal(&hushpb.ReportRecord{Round: report.Round, Address: report.Address, Bodies: report.Bodies}))
		if _, exists := m.reports[encoded]; !exists {
			m.t.Fatalf("the intake delivered a report of round %d that was never committed", report.Round)
		}
		m.reports[encoded] = true
	}
}

// CheckReportsReceived requires that every report of firstRound or later was received since the last call.
func (m *Model) CheckReportsReceived(firstRound uint64) {
	for encoded, isReceived := range m.reports {
		report, err := hushpb.Unmarshal[hushpb.ReportRecord]([]byte(encoded))
		testutil.RequireNoError(m.t, err)
		if !isReceived && report.Round >= firstRound {
			m.t.Fatalf("the intake lost a report of round %d", report.Round)
		}
		m.reports[encoded] = false
	}
}

// CheckIndex requires that index lists the hints of committedRounds, and no hints of other rounds or buckets.
func (m *Model) CheckIndex(index *hushpb.Index, committedRounds map[uint64][]Operation) {
	listed := map[uint64][][]byte{}
	for _, entry := range testutil.RequireValue(directory.SplitIndex(index)) {
		round, hints := entry.Round, slices.Collect(slices.Chunk(entry.Hints, onion.HintSize))
		if _, isCommitted := committedRounds[round]; !isCommitted || round > index.LastRound || !slices.IsSortedFunc(hints, bytes.Compare) {
			m.t.Fatalf("the index of rounds %d to %d has unexpected or unsorted hints in round %d", index.FirstRound, index.LastRound, round)
		}
		listed[round] = hints
	}
	for round, operations := range committedRounds {
		for _, write := range operations {
			isExpected := write.Kind == onion.OperationWrite && write.Bucket == index.Bucket && index.FirstRound <= round && round <= index.LastRound
			if isListed := slices.ContainsFunc(listed[round], func(hint []byte) bool { return [onion.HintSize]byte(hint) == write.Hint }); isListed != isExpected {
				m.t.Fatalf("round %d, bucket %d: hint listed is %t, expected %t", round, index.Bucket, isListed, isExpected)
			}
		}
	}
}

// CountReports returns the number of complete reports.
func (m *Model) CountReports() int { return len(m.reports) }
