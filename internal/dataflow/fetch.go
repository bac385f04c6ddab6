package dataflow

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"hushmarket.example/hush/internal/directory"
	"hushmarket.example/hush/internal/hushpb"
	"hushmarket.example/hush/internal/transport"
)

const (
	maxAlwaysWatchedCount = 4
	slowHedgeBackoff      = 30 * time.Second
)

// Consumer receives a part as it arrives: the manifest, and then each chunk exactly once, in
// order, one call at a time. It may retain the elements but not modify them.
type Consumer interface {
	ConsumeManifest(manifest *hushpb.Manifest)
	// ConsumeChunk receives the elements from index first. An error must be final: see transport.IsFinal.
	ConsumeChunk(first int, elements [][]byte) error
}

// Stream fetches one part of a task's output from any node that can run the task.
func (e *Engine) Stream(ctx context.Context, plan *hushpb.RoundPlan, task Task, selector *hushpb.Selector, consumer Consumer) error {
	return e.streamPart(ctx, plan, task, selector, consumer, nil)
}

// streamPart is Stream. If gate is not nil, the first node is given until it ends to answer.
func (e *Engine) streamPart(ctx context.Context, plan *hushpb.RoundPlan, task Task, selector *hushpb.Selector, consumer Consumer, gate context.Context) error {
	if !task.existsIn(plan) {
		return newUnknownTaskError(task)
	}
	target := &download{consumer: consumer, maxElementCount: e.store.Network.Parameters.MaxRoundSize, endInputWait: StartInputWait(ctx)}
	defer target.endInputWait()
	request := &hushpb.FetchRequest{Plan: plan, Stage: task.Stage, Partition: task.Partition, Selector: selector}
	var hasStarted atomic.Bool
	var slowAttempt atomic.Pointer[transport.Attempt]
	nodeNames := task.listNodes(e.store.Topology(task.Operator), plan, e.nodeName)
	winner, err := transport.Hedge(ctx, e.pool, nodeNames, func(ctx context.Context, attempt *transport.Attempt) (*transport.Attempt, error) {
		if hasStarted.Swap(true) {
			e.hedgeCount.Inc()
		} else if gate != nil {
			attempt.WatchAfter(gate)
		}
		reportOverdue := func() {
			if plan.Round >= e.nextSlowHedgeRound.Load() && slowAttempt.CompareAndSwap(nil, attempt) {
				attempt.MarkSlow()
			}
		}
		if attempt.NodeName == e.nodeName {
			return attempt, e.fetchLocal(ctx, request, reportOverdue, target)
		}
		return attempt, fetchRemote(ctx, attempt, request, reportOverdue, target)
	})
	// If a copy was no faster than the overdue task, the cause is load, and more copies would add to it.
	if err == nil && winner == slowAttempt.Load() {
		e.nextSlowHedgeRound.Store(plan.Round + e.store.Network.CountRoundsCeil(slowHedgeBackoff))
	}
	return err
}

// Fetch is Stream for a caller that needs the whole part.
func (e *Engine) Fetch(ctx context.Context, plan *hushpb.RoundPlan, task Task, selector *hushpb.Selector) (Part, error) {
	var collected collector
	err := e.Stream(ctx, plan, task, selector, &collected)
	return Part(collected), err
}

// FetchAll fetches the same part of several tasks concurrently, and returns them in the order of tasks.
func (e *Engine) FetchAll(ctx context.Context, plan *hushpb.RoundPlan, tasks []Task, selector *hushpb.Selector) ([]Part, error) {
	parts := make([]Part, len(tasks))
	group, ctx := errgroup.WithContext(ctx)
	// Probing every source would cost P² calls for each probe interval of the wait. Only a
	// straggler can be failing, so probes start once half of the parts are in.
	gate, openGate := context.WithTimeout(ctx, 2*e.getOverdueTimeout())
	defer openGate()
	if len(tasks) <= maxAlwaysWatchedCount {
		openGate()
	}
	var completedCount atomic.Int32
	for index, task := range tasks {
		group.Go(func() error {
			err := e.streamPart(ctx, plan, task, selector, (*collector)(&parts[index]), gate)
			if 2*int(completedCount.Add(1)) >= len(tasks) {
				openGate()
			}
			return err
		})
	}
	return parts, group.Wait()
}

// ListTasks returns partitions 0 to partitionCount-1 of a stage.
func ListTasks(operator directory.Operator, stage hushpb.Stage, partitionCount uint32) []Task {
	tasks := make([]Task, partitionCount)
	for partition := range partitionCount {
		tasks[partition] = Task{operator, stage, partition}
	}
	return tasks
}

type collector Part

func (c *collector) ConsumeManifest(manifest *hushpb.Manifest) {
	c.Manifest, c.Elements = manifest, make([][]byte, 0, manifest.ElementCount)
}

func (c *collector) ConsumeChunk(_ int, elements [][]byte) error {
	c.Elements = append(c.Elements, elements...)
	return nil
}

func (e *Engine) fetchLocal(ctx context.Context, request *hushpb.FetchRequest, reportOverdue func(), target *download) error {
	part, err := e.computePart(ctx, request, reportOverdue)
	if err != nil {
		return err
	}
	if err := target.acceptManifest(part.Manifest); err != nil {
		return err
	}
	first := 0
	for chunk := range slices.Chunk(part.Elements, ChunkSize) {
		if err := target.acceptChunk(first, chunk); err != nil {
			return err
		}
		first += len(chunk)
	}
	return nil
}

func fetchRemote(ctx context.Context, attempt *transport.Attempt, request *hushpb.FetchRequest, reportOverdue func(), target *download) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := hushpb.NewDataflowClient(attempt.Connection).Fetch(ctx, request)
	if err != nil {
		return err
	}
	var received chunk
	if err = stream.RecvMsg(&received); received.isOverdue {
		reportOverdue()
		err = stream.RecvMsg(&received)
	}
	if err != nil {
		return err
	}
	if err := target.acceptManifest(received.manifest); err != nil {
		return err
	}
	total := int(received.manifest.ElementCount)
	stripes := make([]*stripe, countStripes(total))
	for index := 1; index < len(stripes); index++ {
		stripes[index] = startStripe(ctx, attempt, request, index)
	}
	for first := 0; first < total; first += ChunkSize {
		if index := first / ChunkSize % len(stripes); index > 0 {
			received.elements, err = stripes[index].takeChunk(reportOverdue)
		} else if first > 0 {
			err = stream.RecvMsg(&received)
		}
		if err != nil {
			return err
		}
		if len(received.elements) != min(ChunkSize, total-first) {
			return errMalformedPart
		}
		if err := target.acceptChunk(first, received.elements); err != nil {
			return err
		}
	}
	return nil
}

// download merges the identical streams of concurrent attempts into one Consumer.
type download struct {
	consumer        Consumer
	maxElementCount uint32
	endInputWait    func()

	mutex    sync.Mutex
	manifest *hushpb.Manifest
	// next is the index of the first element that the consumer has not received.
	next int
}

func (d *download) acceptManifest(manifest *hushpb.Manifest) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if manifest == nil || manifest.ElementCount > d.maxElementCount || d.manifest != nil && d.manifest.ElementCount != manifest.ElementCount {
		return errMalformedPart
	}
	if d.manifest == nil {
		d.manifest = manifest
		d.endInputWait()
		d.consumer.ConsumeManifest(manifest)
	}
	return nil
}

func (d *download) acceptChunk(first int, elements [][]byte) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if first != d.next {
		return nil // Another attempt delivered this chunk.
	}
	if err := d.consumer.ConsumeChunk(first, elements); err != nil {
		return err
	}
	d.next += len(elements)
	return nil
}
