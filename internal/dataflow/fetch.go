package dataflow

import (
	"cmp"
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"hushmarket.example/hush/internal/directory"
	"hushmarket.example/hush/internal/hushpb"
	"hushmarket.example/hush/internal/parallel"
	"hushmarket.example/hush/internal/transport"
)

const (
	maxAlwaysWatchedCount = 4
	// stragglerDelay is the pause in the arrival of parts after which a wide exchange probes the remaining sources.
	stragglerDelay   = 100 * time.Millisecond
	slowHedgeBackoff = 30 * time.Second
)

// Consumer processes a part as it arrives: the manifest, and then each chunk exactly once.
type Consumer interface {
	ConsumeManifest(manifest *hushpb.Manifest)
	// ConsumeChunk is called on all cores, in any order. flat is the concatenation of elements.
	// It must neither modify nor retain them.
	ConsumeChunk(index int, elements [][]byte, flat []byte) error
}

// Stream passes the first part of a task's output to consumer, from any node that can run the task.
func (e *Engine) Stream(ctx context.Context, plan *hushpb.RoundPlan, task Task, consumer Consumer) error {
	target := &dispatcher{consumer: consumer}
	target.extraWorkers.SetLimit(2 * max(runtime.GOMAXPROCS(0)-maxStripeCount, 0)) // One running and one queued for each extra core.
	err := e.fetchPart(ctx, plan, task, nil, maxStripeCount, nil, target)
	return cmp.Or(target.extraWorkers.Wait(), cmp.Or(target.chunkErrors...), err)
}

// Fetch returns one part of a task's output, from any node that can run the task.
func (e *Engine) Fetch(ctx context.Context, plan *hushpb.RoundPlan, task Task, selector *hushpb.Selector) (Part, error) {
	parts, err := e.FetchAll(ctx, plan, []Task{task}, selector)
	return parts[0], err
}

// FetchAll fetches the same part of several tasks concurrently, and returns them in the order of tasks.
func (e *Engine) FetchAll(ctx context.Context, plan *hushpb.RoundPlan, tasks []Task, selector *hushpb.Selector) ([]Part, error) {
	// Probing every source would cost P² calls for each probe interval of the wait. Only a straggler
	// can be failing, so probes start once half of the parts are in and the others have stopped arriving.
	gateContext, openGate := context.WithTimeout(ctx, 2*e.getOverdueTimeout())
	defer openGate()
	var gate <-chan struct{}
	if len(tasks) > maxAlwaysWatchedCount {
		gate = gateContext.Done()
	}
	stragglerTimer := time.AfterFunc(stragglerDelay, openGate)
	stragglerTimer.Stop()
	defer stragglerTimer.Stop()
	var completedCount atomic.Int32
	parts := make([]Part, len(tasks))
	return parts, runConcurrently(ctx, len(tasks), func(ctx context.Context, index int) error {
		stripeCount := max(maxStripeCount/len(tasks), 1)
		var collected collector
		err := e.fetchPart(ctx, plan, tasks[index], selector, stripeCount, gate, &collected)
		if parts[index] = collected.Part; collected.localElements != nil {
			parts[index].Elements = collected.localElements
		}
		if 2*int(completedCount.Add(1)) >= len(tasks) {
			stragglerTimer.Reset(stragglerDelay)
		}
		return err
	})
}

// fetchPart passes gate to transport.Hedge.
func (e *Engine) fetchPart(ctx context.Context, plan *hushpb.RoundPlan, task Task, selector *hushpb.Selector, stripeCount int, gate <-chan struct{}, output sink) error {
	if !task.existsIn(plan) {
		return newUnknownTaskError(task)
	}
	target := &download{sink: output, maxElementCount: e.store.Network.Parameters.MaxRoundSize, endInputWait: StartInputWait(ctx)}
	defer target.endInputWait()
	request := &hushpb.FetchRequest{Plan: plan, Stage: task.Stage, Partition: task.Partition, Selector: selector, StripeCount: uint32(stripeCount)}
	var hasStarted atomic.Bool
	var slowAttempt atomic.Pointer[transport.Attempt]
	nodeNames := task.listNodes(e.store.Topology(task.Operator), plan, e.nodeName)
	winner, err := transport.Hedge(ctx, e.pool, nodeNames, gate, func(ctx context.Context, attempt *transport.Attempt) (*transport.Attempt, error) {
		if hasStarted.Swap(true) {
			e.hedgeCount.Inc()
		}
		reportOverdue := func() {
			if plan.Round >= e.nextSlowHedgeRound.Load() && slowAttempt.CompareAndSwap(nil, attempt) {
				attempt.MarkSlow()
			}
		}
		if attempt.NodeName == e.nodeName {
			return attempt, e.fetchLocal(ctx, request, reportOverdue, target)
		}
		return attempt, fetchStripes(ctx, attempt, request, reportOverdue, target)
	})
	// If a copy was no faster than the overdue task, the cause is load, and more copies would add to it.
	if err == nil && winner == slowAttempt.Load() {
		e.nextSlowHedgeRound.Store(plan.Round + e.store.Network.CountRoundsCeil(slowHedgeBackoff))
	}
	return err
}

// ListTasks returns partitions 0 to partitionCount-1 of a stage.
func ListTasks(operator directory.Operator, stage hushpb.Stage, partitionCount uint32) []Task {
	tasks := make([]Task, partitionCount)
	for partition := range partitionCount {
		tasks[partition] = Task{operator, stage, partition}
	}
	return tasks
}

func (e *Engine) fetchLocal(ctx context.Context, request *hushpb.FetchRequest, reportOverdue func(), target *download) error {
	part, err := e.computePart(ctx, request, reportOverdue)
	if err != nil {
		return err
	}
	if err := target.acceptManifest(part.Manifest); err != nil {
		return err
	}
	if collected, isCollector := target.sink.(*collector); isCollector && part.Generator == nil {
		collected.localElements = part.Elements
		return nil
	}
	chunkErrors := make([]error, CountChunks(part.countElements()))
	parallel.RunTasks(len(chunkErrors), func(index int) {
		next, err := part.getChunk(index, target.sink.allocateFrame)
		if err == nil {
			err = target.acceptChunk(index, next)
		}
		chunkErrors[index] = err
	})
	return cmp.Or(chunkErrors...)
}
