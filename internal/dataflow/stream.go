package dataflow

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"hushmarket.example/hush/internal/base/steptrace"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// maxSliceCount is fixed by the protocol.
const maxSliceCount = 8

// CountSlices returns the number of parts of a Shuffle task. They are consecutive slices of its output, and
// go to different partitions of the next hop, because a node receives faster from several peers than from one.
// The parts of that hop's Wrap tasks retrace them.
func CountSlices(partitionCount uint32) int { return min(int(partitionCount), maxSliceCount) }

// listSources returns, in order, the parts that form the input of a Peel or Unshuffle task.
func (t Task) listSources(partitionCount uint32) []source {
	if t.Stage == Peel && t.Operator == directory.Entry {
		return []source{{task: Task{directory.Entry, Sealed, t.Partition}}}
	}
	sources := make([]source, CountSlices(partitionCount))
	for index := range uint32(len(sources)) {
		task := Task{t.Operator - 1, Shuffle, (t.Partition + index) % partitionCount}
		if t.Stage == Unshuffle {
			task = Task{t.Operator + 1, Wrap, (t.Partition + partitionCount - index) % partitionCount}
		}
		sources[index] = source{task: task, selector: &hushpb.Selector{Index: index}, isGated: index > 0}
	}
	return sources
}

// Consumer processes a task's input as it arrives: each part's manifest, and then each of that part's chunks
// exactly once. No part waits for another, so a late source leaves only its own part to be processed.
type Consumer interface {
	// ConsumePartCount is called first.
	ConsumePartCount(partCount int)
	// ConsumeManifest is called concurrently for different parts.
	ConsumeManifest(part int, manifest *hushpb.Manifest)
	// ConsumeChunk is called on all cores, in any order. It must neither modify nor retain the bytes.
	ConsumeChunk(chunk InputChunk) error
}

// InputChunk is one chunk of a task's input. The last chunk of each part may be short.
type InputChunk struct {
	// This is chunk Index of part Part.
	Part, Index int
	Elements    [][]byte
	// Flat is the concatenation of Elements.
	Flat []byte
}

// StreamInput passes the input of this operator's Peel or Unshuffle task to consumer.
func (e *Engine) StreamInput(ctx context.Context, plan *hushpb.RoundPlan, stage hushpb.Stage, partition uint32, consumer Consumer) error {
	sources := Task{e.operator, stage, partition}.listSources(plan.PartitionCount)
	e.watchStandbySources(plan, stage, partition)
	consumer.ConsumePartCount(len(sources))
	stripes := planStripes(len(sources), getUsualElementCount(ctx))
	target := newDispatcher(consumer, len(sources), stripes.count, func() func() { return e.acquireCore(ctx) })
	// Slices are of equal size, and this bounds their sum.
	maxElementCount := (int(e.store.Network.Parameters.MaxRoundSize) + len(sources) - 1) / len(sources)
	err := e.fetchParts(ctx, plan, sources, uint32(maxElementCount), func(index int) sink { return dispatcherSink{target, index} })
	return cmp.Or(target.extraWorkers.Wait(), target.tailWorkers.Wait(), cmp.Or(slices.Concat(target.chunkErrors...)...), err)
}

// watchStandbySources watches the sources of the preceding partition, for which this node is the second
// candidate if the hop has no spare. A copy of that task then finds its routes in use, and its failed sources already suspected.
func (e *Engine) watchStandbySources(plan *hushpb.RoundPlan, stage hushpb.Stage, partition uint32) {
	if stage == Peel && e.operator == directory.Entry {
		return // Every candidate holds the sealed lane itself.
	}
	preceding := Task{e.operator, stage, (partition + plan.PartitionCount - 1) % plan.PartitionCount}
	sources := preceding.listSources(plan.PartitionCount)
	placed := newPlacement(e.store.Topology(sources[0].task.Operator), plan)
	for _, source := range sources {
		nodeNames := source.task.listNodes(placed, e.nodeName)
		e.pool.WatchNodes(nodeNames[:min(len(nodeNames), 1)]...)
	}
}

// dispatcher runs a Consumer. A stripe's goroutine consumes its own chunks, which are in its core's
// cache, unless a core without a stripe is idle.
type dispatcher struct {
	consumer Consumer
	// acquireCore precedes each chunk.
	acquireCore func() (release func())
	// sharesCores means that there are more stripes than cores.
	sharesCores  bool
	extraWorkers errgroup.Group
	// hasReachedTail is set by any of a long part's last maxStripeCount chunks, or by a short part's last. Stripes
	// then end one by one, and tailWorkers use their cores for the chunks of slower stripes.
	hasReachedTail atomic.Bool
	tailWorkers    errgroup.Group
	// chunkErrors is indexed by part, and then by chunk.
	chunkErrors [][]error
}

func newDispatcher(consumer Consumer, partCount, stripesPerPart int, acquireCore func() (release func())) *dispatcher {
	extraCoreCount := runtime.GOMAXPROCS(0) - partCount*stripesPerPart
	d := &dispatcher{consumer: consumer, acquireCore: acquireCore, sharesCores: extraCoreCount < 0, chunkErrors: make([][]error, partCount)}
	d.extraWorkers.SetLimit(2 * max(extraCoreCount, 0)) // One running and one queued for each.
	d.tailWorkers.SetLimit(runtime.GOMAXPROCS(0) - 1)
	return d
}

// dispatcherSink receives one part for a dispatcher.
type dispatcherSink struct {
	*dispatcher
	part int
}

func (d dispatcherSink) allocateFrame(size int) []byte { return acquireFrame(size) }

func (d dispatcherSink) receiveManifest(manifest *hushpb.Manifest) {
	d.chunkErrors[d.part] = make([]error, CountChunks(int(manifest.ElementCount)))
	d.consumer.ConsumeManifest(d.part, manifest)
}

func (d dispatcherSink) receiveChunk(index int, received *chunk) {
	task := func() error { d.consumeChunk(index, received); return nil }
	if isDelegated := d.extraWorkers.TryGo(task) || d.hasReachedTail.Load() && d.tailWorkers.TryGo(task); !isDelegated {
		d.consumeChunk(index, received)
	}
	if chunkCount := len(d.chunkErrors[d.part]); index+1 == chunkCount || index >= maxStripeCount && index+maxStripeCount >= chunkCount {
		d.hasReachedTail.Store(true)
	}
}

// acquireCore precedes the computation of a chunk by the task that runs under ctx.
func (e *Engine) acquireCore(ctx context.Context) (release func()) {
	e.yieldCores(ctx)
	endWait := steptrace.StartActivity(ctx, steptrace.WaitForCore)
	releaseCore := chunkCores.acquireCore(e.rankChunk(ctx))
	endCompute := steptrace.StartActivity(ctx, steptrace.Compute)
	endWait()
	return func() {
		endCompute()
		releaseCore()
	}
}

func (d dispatcherSink) consumeChunk(index int, received *chunk) {
	frame, flat := received.frame, received.flat
	if frame == nil {
		frame = acquireFrame(0)
		for _, element := range received.elements {
			frame = append(frame, element...)
		}
		flat = frame
	}
	defer releaseFrame(frame)
	defer d.acquireCore()()
	if d.sharesCores {
		// A stripe whose bytes have arrived never blocks, so it would consume its whole part before another read its manifest,
		// and the input's binding needs every manifest. The other stripes now run, and wait for a core in turn. So do probes.
		runtime.Gosched()
	}
	d.chunkErrors[d.part][index] = d.consumer.ConsumeChunk(InputChunk{d.part, index, received.elements, flat})
}
