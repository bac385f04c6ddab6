package mix

import (
	"context"
	"crypto/sha256"
	"encoding/binary"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/base/parallel"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/onion"
)

// extractOperations is the exit's processChunk. Each output is: input index, operation, and for a
// write, its trailer. Cover ends here, except in the upload class. The exit does not shuffle, because its operator also
// runs the mailbox tier, and it need not drop duplicates, because every operation is idempotent.
func (t *peelTask) extractOperations(table inputTable, layers onion.Layers, input []byte, scratch *chunkScratch) error {
	layout, inputStride := t.layout, t.getElementSize()
	operationSize, trailerSize := layout.OperationSize(), t.getTrailerSizeAfter(t.position)
	operations := resizeBuffer(&scratch.operations, len(layers.Valid)*operationSize)
	if err := t.peeler.PeelOnions(layers, input, inputStride, operations, operationSize); err != nil {
		return err
	}
	// Every input is a leaf. In trees of writes only, a sender's leaf indexes would count the other writes.
	trailers := resizeBuffer(&scratch.trailers, len(layers.Valid)*trailerSize)
	if err := t.commitTrailers(layers, input, scratch, trailers, trailerSize); err != nil {
		return err
	}
	for index, isValid := range layers.Valid {
		encoded := operations[index*operationSize:][:operationSize]
		operation, err := layout.ParseOperation(encoded)
		resolved := operation.ResolveGuard()
		routingAddress := resolved.Address
		if resolved.Kind == onion.OperationNoop && layout.Class == onion.ClassUpload {
			// The ephemeral key is random, and is the same in every attempt of this round.
			resolved, routingAddress = onion.GetPaddingChunk(), layers.Encs[index]
		}
		if !isValid || err != nil || resolved.Kind == onion.OperationNoop {
			continue
		}
		var trailer []byte
		if operation.Kind == onion.OperationWrite {
			trailer = trailers[index*trailerSize:][:trailerSize]
		}
		element := make([]byte, dataflow.InputIndexSize, dataflow.InputIndexSize+operationSize+len(trailer))
		element = append(element, encoded...)
		if resolved.Kind != operation.Kind || resolved.Address != operation.Address {
			if err := layout.EncodeOperation(element[dataflow.InputIndexSize:], &resolved); err != nil {
				return err
			}
		}
		table.outputs[index] = append(element, trailer...)
		table.destinations[index] = uint16(dataflow.AddressPartitionOf(routingAddress))
	}
	return nil
}

// operationOutput gives each mailbox shard the operations on its addresses.
type operationOutput struct {
	manifest          *hushpb.Manifest
	elements          [][]byte
	addressPartitions []uint16
}

// newOperationOutput writes each operation's input index, which is known only once every part has arrived.
func newOperationOutput(manifest *hushpb.Manifest, table inputTable) operationOutput {
	for index, element := range table.outputs {
		if element != nil {
			binary.BigEndian.PutUint32(element, uint32(index))
		}
	}
	return operationOutput{manifest, table.outputs, table.destinations}
}

func (o operationOutput) SelectPart(selector *hushpb.Selector) (dataflow.Part, error) {
	var partitions dataflow.AddressPartitions
	if copy(partitions[:], selector.GetAddressPartitions()) != len(partitions) {
		return dataflow.Part{}, status.Errorf(codes.InvalidArgument, "address_partitions must have %d bytes", len(partitions))
	}
	part := dataflow.Part{Manifest: o.manifest}
	for index, element := range o.elements {
		if element != nil && partitions.Contains(int(o.addressPartitions[index])) {
			part.Elements = append(part.Elements, element)
		}
	}
	return part, nil
}

// runExitWrap is the exit's Wrap stage: it seals the mailbox shards' results.
func (p *pipeline) runExitWrap(ctx context.Context, plan *hushpb.RoundPlan, partition uint32) (dataflow.Output, error) {
	if err := p.startForwardTask(ctx, plan, dataflow.Peel, partition); err != nil {
		return nil, err
	}
	sources, err := p.listResultTasks(ctx, dataflow.GetResultRound(plan))
	if err != nil {
		return nil, err
	}
	parts, err := p.engine.FetchAll(ctx, plan, sources, &hushpb.Selector{Index: partition})
	if err != nil {
		return nil, err
	}
	forward, err := p.engine.Compute(ctx, plan, dataflow.Peel, partition)
	if err != nil {
		return nil, err
	}
	peeled := forward.(*peelTask)
	results, err := collectResults(parts, len(peeled.outputs))
	if err != nil {
		return nil, err
	}
	digest := hashResults(results)
	if err := p.bindInput(ctx, plan, true, partition, digest[:]); err != nil {
		return nil, err
	}
	return peeled.sealResults(partition, results), nil
}

func (t *peelTask) sealResults(partition uint32, results [][]byte) dataflow.Parts {
	hasReply := func(index int) bool { return t.isValid[index] }
	return t.buildReplies(partition, hasReply, func(first, end int, output []byte) error {
		return t.layout.SealRepliesAsOf(t.plan.AsOf, t.replyKeys[first:end], results[first:end], output)
	})
}

// listResultTasks waits for a write round's decision, which names the shards that hold its results.
func (p *pipeline) listResultTasks(ctx context.Context, round uint64) ([]dataflow.Task, error) {
	defer dataflow.StartInputWait(ctx)()
	decision, err := role.CallControl(ctx, p.env, directory.Mailbox,
		func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.Decision, error) {
			decision, _, err := p.env.FetchDecision(ctx, connection, round-1, func(d *hushpb.Decision) bool { return d.Round >= round })
			return decision, err
		})
	if err != nil {
		return nil, err
	}
	if decision.Round != round || !decision.Committed {
		return nil, status.Errorf(codes.Aborted, "round %d was not committed", round)
	}
	tasks := make([]dataflow.Task, len(decision.MailboxShards))
	for index, shard := range decision.MailboxShards {
		tasks[index] = dataflow.Task{Operator: directory.Mailbox, Stage: dataflow.Results, Partition: shard}
	}
	return tasks, nil
}

// collectResults puts the results in input order.
func collectResults(parts []dataflow.Part, inputCount int) ([][]byte, error) {
	results := make([][]byte, inputCount)
	for _, part := range parts {
		for _, element := range part.Elements {
			if len(element) < dataflow.InputIndexSize || int64(binary.BigEndian.Uint32(element)) >= int64(inputCount) {
				return nil, status.Errorf(codes.InvalidArgument, "a result has no input index below %d", inputCount)
			}
			results[binary.BigEndian.Uint32(element)] = element[dataflow.InputIndexSize:]
		}
	}
	return results, nil
}

// hashResults returns the digest for the exit's reply binding.
func hashResults(results [][]byte) [sha256.Size]byte {
	chunkCount := dataflow.CountChunks(len(results))
	chunkDigests := make([]byte, chunkCount*sha256.Size)
	parallel.RunTasks(chunkCount, func(index int) {
		hash := sha256.New()
		var length [4]byte
		for _, result := range dataflow.SliceChunk(results, index) {
			hash.Write(binary.BigEndian.AppendUint32(length[:0], uint32(len(result))))
			hash.Write(result)
		}
		hash.Sum(chunkDigests[:index*sha256.Size])
	})
	return sha256.Sum256(chunkDigests)
}
