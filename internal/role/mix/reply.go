package mix

import (
	"bytes"
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

// replyCollector is the chunkProcessor for the replies that the next hop returns.
type replyCollector struct {
	replySize int
	partSizes []int
	// chunks is indexed by part, and then by chunk.
	chunks [][][]byte
}

func (c *replyCollector) getElementSize() int { return c.replySize }

func (c *replyCollector) allocateParts(partCount int) {
	c.partSizes, c.chunks = make([]int, partCount), make([][][]byte, partCount)
}

func (c *replyCollector) allocatePart(part, elementCount int) {
	c.partSizes[part], c.chunks[part] = elementCount, make([][]byte, dataflow.CountChunks(elementCount))
}

func (c *replyCollector) processChunk(chunk dataflow.InputChunk) error {
	c.chunks[chunk.Part][chunk.Index] = bytes.Clone(chunk.Flat)
	return nil
}

func (c *replyCollector) getReply(index int) []byte {
	part := 0
	for ; index >= c.partSizes[part]; part++ {
		index -= c.partSizes[part]
	}
	return c.chunks[part][index/dataflow.ChunkSize][index%dataflow.ChunkSize*c.replySize:][:c.replySize]
}

// startForwardTask precedes a reply task's requests for its input. In the write class it waits for the forward task,
// whose round the mailbox tier drives. In another class, those requests start the next hop, so they leave at once.
func (p *pipeline) startForwardTask(ctx context.Context, plan *hushpb.RoundPlan, stage hushpb.Stage, partition uint32) error {
	if p.class != onion.ClassWrite {
		return p.engine.StartTask(ctx, plan, stage, partition)
	}
	_, err := p.engine.Compute(ctx, plan, stage, partition)
	return err
}

func (p *pipeline) runUnshuffle(ctx context.Context, plan *hushpb.RoundPlan, partition uint32) (dataflow.Output, error) {
	if err := p.startForwardTask(ctx, plan, dataflow.Shuffle, partition); err != nil {
		return nil, err
	}
	keys, err := p.getKeys(ctx, plan)
	if err != nil {
		return nil, err
	}
	collector := &replyCollector{replySize: keys.getLayout(p.env.Network, p.class).ReplySize()}
	if _, err := p.processInput(ctx, plan, dataflow.Unshuffle, partition, collector); err != nil {
		return nil, err
	}
	forward, err := p.engine.Compute(ctx, plan, dataflow.Shuffle, partition)
	if err != nil {
		return nil, err
	}
	shuffled := forward.(*shuffleTask)
	if !slices.Equal(collector.partSizes, shuffled.sliceSizes) {
		return nil, status.Errorf(codes.InvalidArgument, "the next hop returned %v replies for slices of %v onions", collector.partSizes, shuffled.sliceSizes)
	}
	return shuffled.unshuffleReplies(collector.getReply), nil
}

func (p *pipeline) runWrap(ctx context.Context, plan *hushpb.RoundPlan, partition uint32) (dataflow.Output, error) {
	if err := p.startForwardTask(ctx, plan, dataflow.Peel, partition); err != nil {
		return nil, err
	}
	if err := p.waitForForwardPass(ctx, plan); err != nil {
		return nil, err
	}
	sources := dataflow.ListTasks(p.env.Operator, dataflow.Unshuffle, plan.PartitionCount)
	parts, err := p.engine.FetchAll(ctx, plan, sources, &hushpb.Selector{Index: partition})
	if err != nil {
		return nil, err
	}
	forward, err := p.engine.Compute(ctx, plan, dataflow.Peel, partition)
	if err != nil {
		return nil, err
	}
	peeled := forward.(*peelTask)
	for index, sent := range peeled.Output.(dataflow.Parts) {
		if len(parts[index].Elements) != len(sent.Elements) {
			return nil, status.Errorf(codes.Aborted, "partition %d was mixed without input partition %d", index, partition)
		}
	}
	return peeled.wrapReplies(partition, parts), nil
}

// waitForForwardPass follows a Peel task. It keeps the P² requests for replies out of this hop's forward transfers.
// They still trail the forward pass by less than a hop, and so reach the exit before the decision.
func (p *pipeline) waitForForwardPass(ctx context.Context, plan *hushpb.RoundPlan) error {
	if p.class != onion.ClassWrite {
		return nil
	}
	defer dataflow.StartInputWait(ctx)()
	return notify.Sleep(ctx, min(time.Duration(plan.PartitionCount)*time.Millisecond, p.env.Network.RoundInterval/4))
}

// wrapReplies adds this hop's layer to the replies, which parts holds in the order of the exchange.
func (t *peelTask) wrapReplies(partition uint32, parts []dataflow.Part) dataflow.Parts {
	sourceIndexes, nextIndexes := make([]uint32, len(t.isValid)), make([]uint32, len(parts))
	for index, source := range t.destinations {
		if t.isValid[index] {
			sourceIndexes[index] = nextIndexes[source]
			nextIndexes[source]++
		}
	}
	getReply := func(index int) []byte {
		if !t.isValid[index] {
			return nil
		}
		return parts[t.destinations[index]].Elements[sourceIndexes[index]]
	}
	layout := t.layout
	hasReply := func(index int) bool { return len(getReply(index)) == layout.ReplySize() }
	return t.buildReplies(partition, hasReply, func(first, end int, output []byte) error {
		for index := range end - first {
			copy(output[index*layout.ReplySize():], getReply(first+index))
		}
		return layout.WrapReplies(t.replyKeys[first:end], output)
	})
}

// buildReplies returns exactly one reply for each input, in the input's parts. It calls encryptChunk to write
// the replies of inputs first to end-1, and replaces those of inputs without a reply by filler.
func (t *peelTask) buildReplies(partition uint32, hasReply func(index int) bool, encryptChunk func(first, end int, output []byte) error) dataflow.Parts {
	replySize, fillerKey := t.layout.ReplySize(), t.keys.deriveRoundKey("filler", t.plan)
	writeReplies := func(first, end int, output []byte) error {
		err := encryptChunk(first, end, output)
		for index := first; index < end; index++ {
			if !hasReply(index) {
				onion.FillReply(fillerKey, uint64(partition)<<32|uint64(index), output[(index-first)*replySize:][:replySize])
			}
		}
		return err
	}
	return dataflow.GenerateParts(t.partSizes, replySize, writeReplies)
}
