package mix

import (
	"bytes"
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/hushpb"
	"hushmarket.example/hush/onion"
)

// replyCollector is the chunkProcessor for the replies that the next hop returns.
type replyCollector struct {
	replySize int
	replies   [][]byte
}

func (c *replyCollector) getElementSize() int       { return c.replySize }
func (c *replyCollector) allocate(elementCount int) { c.replies = make([][]byte, elementCount) }

func (c *replyCollector) processChunk(first int, elements [][]byte, flat []byte) error {
	flat = bytes.Clone(flat)
	for index := range elements {
		c.replies[first+index] = flat[index*c.replySize:][:c.replySize]
	}
	return nil
}

func (w *Worker) runUnshuffle(ctx context.Context, plan *hushpb.RoundPlan, partition uint32) (dataflow.Output, error) {
	forward, err := w.env.Dataflow.Compute(ctx, plan, dataflow.Shuffle, partition)
	if err != nil {
		return nil, err
	}
	collector := &replyCollector{replySize: w.env.Network.OnionLayout.ReplySize()}
	source := dataflow.Task{Operator: w.env.Operator + 1, Stage: dataflow.Wrap, Partition: partition}
	if _, err := w.processInput(ctx, plan, source, collector); err != nil {
		return nil, err
	}
	shuffled := forward.(*shuffleTask)
	if len(collector.replies) != len(shuffled.origins) {
		return nil, status.Errorf(codes.InvalidArgument, "the next hop returned %d replies for %d onions", len(collector.replies), len(shuffled.origins))
	}
	return shuffled.unshuffleReplies(collector.replies), nil
}

func (w *Worker) runWrap(ctx context.Context, plan *hushpb.RoundPlan, partition uint32) (dataflow.Output, error) {
	forward, err := w.env.Dataflow.Compute(ctx, plan, dataflow.Peel, partition)
	if err != nil {
		return nil, err
	}
	sources := dataflow.ListTasks(w.env.Operator, dataflow.Unshuffle, plan.PartitionCount)
	parts, err := w.env.Dataflow.FetchAll(ctx, plan, sources, &hushpb.Selector{Index: partition})
	if err != nil {
		return nil, err
	}
	return forward.(*peelTask).wrapReplies(partition, parts), nil
}

// wrapReplies adds this hop's layer to the replies, which parts holds in the order of the exchange.
func (t *peelTask) wrapReplies(partition uint32, parts []dataflow.Part) dataflow.Parts {
	inner, nextIndexes := make([][]byte, len(t.outputs)), make([]int, len(parts))
	for index, element := range t.outputs {
		if element != nil {
			source := t.destinations[index]
			inner[index] = parts[source].Elements[nextIndexes[source]]
			nextIndexes[source]++
		}
	}
	layout := t.network.OnionLayout
	hasReply := func(index int) bool { return len(inner[index]) == layout.ReplySize() }
	return t.buildReplies(partition, hasReply, func(first, end int, output []byte) error {
		for index, reply := range inner[first:end] {
			copy(output[index*layout.ReplySize():], reply)
		}
		return layout.WrapReplies(t.replyKeys[first:end], output)
	})
}

// buildReplies returns a part with exactly one reply for each input. It calls encryptChunk to write
// the replies of inputs first to end-1, and replaces those of inputs without a reply by filler.
func (t *peelTask) buildReplies(partition uint32, hasReply func(index int) bool, encryptChunk func(first, end int, output []byte) error) dataflow.Parts {
	replySize, fillerKey := t.network.OnionLayout.ReplySize(), t.keys.deriveRoundKey("filler", t.round)
	writeReplies := func(first, end int, output []byte) error {
		err := encryptChunk(first, end, output)
		for index := first; index < end; index++ {
			if !hasReply(index) {
				onion.FillReply(fillerKey, uint64(partition)<<32|uint64(index), output[(index-first)*replySize:][:replySize])
			}
		}
		return err
	}
	return dataflow.Parts{{Generator: &dataflow.Generator{ElementCount: len(t.outputs), ElementSize: replySize, WriteElements: writeReplies}}}
}
