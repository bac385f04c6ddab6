package shardstate

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/onion"
)

// A round is staged as up to pipelineDepth commands of at least minPipelinedBytes, so that the transfer, the sync and the
// application of different commands overlap.
const (
	pipelineDepth     = 8
	minPipelinedBytes = 100_000
)

// Operation is one element of the exit's output.
type Operation struct {
	onion.Operation
	// element is the whole element, and position its index in the part of exit partition part.
	element        []byte
	part, position int
	// index is that in Input.Operations.
	index int
}

// Input holds a shard's operations of one round. It is immutable.
type Input struct {
	// Operations is sorted by address and then by content, so its order is independent of the hops'.
	Operations []Operation
	partSizes  []int
}

// ParseInput decodes the shard's part of each of the exit's Peel tasks. The result aliases parts.
func (c Config) ParseInput(parts []dataflow.Part) (*Input, error) {
	input, trailerOffset, count := new(Input), dataflow.InputIndexSize+c.Layout.OperationSize(), 0
	for _, part := range parts {
		input.partSizes, count = append(input.partSizes, len(part.Elements)), count+len(part.Elements)
	}
	operations := make([]Operation, 0, count)
	for partIndex, part := range parts {
		for position, element := range part.Elements {
			if len(element) < trailerOffset {
				return nil, fmt.Errorf("an operation of exit partition %d has %d bytes, expected at least %d", partIndex, len(element), trailerOffset)
			}
			operation, err := c.Layout.ParseOperation(element[dataflow.InputIndexSize:trailerOffset])
			expectedSize := trailerOffset
			if operation.Kind == onion.OperationWrite {
				expectedSize += c.Layout.TrailerSize
			}
			if err != nil || operation.Kind == onion.OperationNoop || len(element) != expectedSize {
				return nil, fmt.Errorf("exit partition %d: %w", partIndex, onion.ErrMalformedOperation)
			}
			operations = append(operations, Operation{Operation: operation, element: element, part: partIndex, position: position})
		}
	}
	input.Operations = sortByPrefix(operations, func(o *Operation) uint64 { return binary.BigEndian.Uint64(o.Address[:]) }, func(a, b *Operation) int {
		return cmp.Or(bytes.Compare(a.Address[:], b.Address[:]), bytes.Compare(a.element[dataflow.InputIndexSize:], b.element[dataflow.InputIndexSize:]))
	})
	for index := range input.Operations {
		input.Operations[index].index = index
	}
	return input, nil
}

// selectWrites returns the answers and the writes among operations, sorted by address and write ID. Of several
// with the same address and write ID, it keeps the first.
func selectWrites(answers []*hushpb.AnswerRecord, operations []Operation) (writes []*Operation) {
	for _, answer := range answers {
		writes = append(writes, &Operation{Operation: onion.Operation{
			Address: address(answer.Address), WriteID: writeID(answer.WriteId), Bucket: onion.BucketNone, Body: answer.Body,
		}})
	}
	for index := range operations {
		if operation := &operations[index]; operation.Kind == onion.OperationWrite {
			writes = append(writes, operation)
		}
	}
	compareKeys := func(a, b *Operation) int {
		return cmp.Or(bytes.Compare(a.Address[:], b.Address[:]), bytes.Compare(a.WriteID[:], b.WriteID[:]))
	}
	slices.SortStableFunc(writes, compareKeys)
	return slices.CompactFunc(writes, func(a, b *Operation) bool { return compareKeys(a, b) == 0 })
}

// getTrailer returns nil for an answer, whose trailer is zero.
func (c Config) getTrailer(write *Operation) []byte {
	return write.element[max(len(write.element)-c.Layout.TrailerSize, 0):]
}

// SplitStageCommands describes a round, and returns a function for each command that stages the
// writes of input and the answers of assignment. There is at least one. They may be called concurrently
// and applied in any order.
func (c Config) SplitStageCommands(assignment *hushpb.RoundAssignment, input *Input) (round *Round, builders []func() *Command) {
	return c.ResumeStageCommands(nil, assignment, input)
}

// ResumeStageCommands is SplitStageCommands, but keeps the chunk count of staged, which an earlier leader chose. staged may be nil.
func (c Config) ResumeStageCommands(staged *Round, assignment *hushpb.RoundAssignment, input *Input) (round *Round, builders []func() *Command) {
	writes := selectWrites(assignment.Answers, input.Operations)
	planDigest, keyHash := dataflow.HashPlan(assignment.Plan), sha256.New()
	for _, write := range writes {
		keyHash.Write(write.Address[:])
		keyHash.Write(write.WriteID[:])
	}
	size := len(writes) * c.getRecordSize()
	chunkCount := cmp.Or(int(staged.GetChunkCount()), max(size/c.BatchBytes+1, min(size/minPipelinedBytes, pipelineDepth)))
	round = &Round{
		Round:             assignment.Plan.Round,
		PlanDigest:        planDigest[:],
		AddressPartitions: assignment.AddressPartitions,
		ChunkCount:        uint32(chunkCount),
		KeyDigest:         keyHash.Sum(nil),
	}
	for chunkIndex := range chunkCount {
		builders = append(builders, func() *Command {
			records := c.encodeRecords(writes[chunkIndex*len(writes)/chunkCount : (chunkIndex+1)*len(writes)/chunkCount])
			stage := &hushpb.MailboxShardCommand_Stage{Round: round, ChunkIndex: uint32(chunkIndex), Records: records}
			return &Command{Command: &hushpb.MailboxShardCommand_Stage_{Stage: stage}}
		})
	}
	return round, builders
}

func (c Config) encodeRecords(writes []*Operation) []byte {
	records := make([]byte, len(writes)*c.getRecordSize())
	for index, write := range writes {
		encoded := records[index*c.getRecordSize():][:c.getRecordSize()]
		copy(encoded, write.Address[:])
		copy(encoded[writeIDOffset:], write.WriteID[:])
		if write.Bucket == onion.BucketReport {
			encoded[fragmentCountOffset] = byte(reportwire.CountFragments(write.Body))
		}
		body, trailer := c.splitRecord(encoded)
		copy(body, write.Body)
		copy(trailer, c.getTrailer(write))
	}
	return records
}
