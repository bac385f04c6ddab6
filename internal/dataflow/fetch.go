package dataflow

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"hushmarket.example/hush/internal/base/parallel"
	"hushmarket.example/hush/internal/base/steptrace"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

const (
	maxAlwaysWatchedCount = 4
	slowHedgeBackoff      = 30 * time.Second
)

// source names one part to fetch.
type source struct {
	task     Task
	selector *hushpb.Selector
	// isGated means that the node is probed only if the part is a straggler.
	isGated bool
	// preferredNames overrides the task's order of nodes, if it holds one of them.
	preferredNames []string
}

// Fetch returns one part of a task's output, from any node that can run the task.
func (e *Engine) Fetch(ctx context.Context, plan *hushpb.RoundPlan, task Task, selector *hushpb.Selector) (Part, error) {
	parts, err := e.FetchAll(ctx, plan, []Task{task}, selector)
	return parts[0], err
}

// FetchAll fetches the same part of several tasks of one operator concurrently, and returns them in the order of tasks.
// It asks the nodes in preferredNames first, for the tasks that they can run. The Peel task of a lost lane yields the zero Part.
func (e *Engine) FetchAll(ctx context.Context, plan *hushpb.RoundPlan, tasks []Task, selector *hushpb.Selector, preferredNames ...string) ([]Part, error) {
	sources, collectors := make([]source, len(tasks)), make([]collector, len(tasks))
	for index, task := range tasks {
		sources[index] = source{task, selector, true, preferredNames}
	}
	maxElementCount := cmp.Or(selector.GetCount(), e.store.Network.Parameters.MaxRoundSize)
	err := e.fetchParts(ctx, plan, sources, maxElementCount, func(index int) sink { return &collectors[index] })
	parts := make([]Part, len(tasks))
	for index, collected := range collectors {
		if parts[index] = collected.Part; collected.localElements != nil {
			parts[index].Elements = collected.localElements
		}
	}
	return parts, err
}

// fetchParts fetches sources, which are tasks of one operator, concurrently. Each may have maxElementCount elements.
func (e *Engine) fetchParts(ctx context.Context, plan *hushpb.RoundPlan, sources []source, maxElementCount uint32, getSink func(index int) sink) error {
	if len(sources) == 0 {
		return nil
	}
	if invalid := slices.IndexFunc(sources, func(next source) bool { return !next.task.existsIn(plan) }); invalid >= 0 {
		return newUnknownTaskError(sources[invalid].task)
	}
	placed := newPlacement(e.store.Topology(sources[0].task.Operator), plan)
	e.pool.WarmNodes(placed.spares[:min(len(placed.spares), maxCandidateCount)]...)
	gates, stopGates := newStragglerGates(ctx, len(sources), e.getOverdueTimeout(), e.store.Network.RoundTimeout)
	defer stopGates()
	stripes := planStripes(len(sources), getUsualElementCount(ctx))
	return runConcurrently(ctx, len(sources), func(ctx context.Context, index int) error {
		var gate <-chan struct{}
		if sources[index].isGated && len(sources) > maxAlwaysWatchedCount {
			gate = gates.probing.Done()
		}
		endInputWait := StartInputWait(ctx)
		defer endInputWait()
		startTransfer := sync.OnceValue(func() func() { return e.beginTransfer(ctx) })
		target := &download{sink: getSink(index), maxElementCount: maxElementCount, reportSize: func(elementCount uint32) {
			addInputElements(ctx, elementCount)
			e.choosePeelOrder(ctx, int(elementCount)*len(sources))
			startTransfer()
			endInputWait()
		}}
		err := e.fetchPart(ctx, placed, sources[index], stripes, gate, gates.copying, target)
		endTransfer := startTransfer()
		endTransfer()
		steptrace.AddInput(ctx, 0, int(target.receivedSize.Load()))
		if collected, isCollector := target.sink.(*collector); isCollector && sources[index].task.isLostLane(plan, err) {
			*collected, err = collector{}, nil
		}
		if gates.completePart() && err == nil {
			e.recordInputTime(ctx, plan.Round)
		}
		return err
	})
}

// fetchPart passes gate to transport.Hedge. It copies an overdue task only once copyGate has ended.
func (e *Engine) fetchPart(ctx context.Context, placed placement, source source, stripes stripeLayout, gate <-chan struct{}, copyGate context.Context, target *download) error {
	task, plan := source.task, placed.plan
	var hasStarted atomic.Bool
	var slowAttempt atomic.Pointer[transport.Attempt]
	nodeNames := task.listNodes(placed, e.nodeName)
	if task.Stage == Results {
		nodeNames = e.preferStager(plan, nodeNames)
	}
	for _, name := range source.preferredNames {
		if slices.Contains(nodeNames, name) {
			nodeNames = transport.PreferNode(nodeNames, name)
		}
	}
	if task.runsInLane(plan) {
		var release func()
		ctx, release = failIfIsolated(ctx)
		defer release()
	}
	// The bounds limit the effect of a wrong local clock.
	roundAge := min(max(time.Since(e.store.Network.OpenTime(plan.Round)), 0), e.store.Network.RoundTimeout)
	winner, err := transport.Hedge(transport.WithWork(ctx, transport.Work{Age: roundAge, IsAssigned: task.runsOnWorker()}), e.pool, nodeNames, gate, func(ctx context.Context, attempt *transport.Attempt) (*transport.Attempt, error) {
		if hasStarted.Swap(true) {
			e.hedgeCount.Inc()
		}
		request := &hushpb.FetchRequest{
			Plan: plan, Stage: task.Stage, Partition: task.Partition, Selector: source.selector, StripeCount: uint32(stripes.count), TimeoutMs: getTimeoutMs(ctx),
			DecidedRound: e.decidedRound.Load(),
		}
		if attempt.NodeName != nodeNames[0] {
			request.SuspectedNodes = e.pool.ListSuspectedNodes(nodeNames)
		}
		reportOverdue := func(isIsolated bool) {
			if isIsolated {
				attempt.MarkSlow() // Load is not the cause, so neither copyGate nor the backoff applies.
			} else if plan.Round >= e.nextSlowHedgeRound.Load() && slowAttempt.CompareAndSwap(nil, attempt) {
				context.AfterFunc(copyGate, attempt.MarkSlow)
			}
		}
		if attempt.NodeName == e.nodeName {
			return attempt, e.fetchLocal(ctx, request, reportOverdue, target)
		}
		return attempt, fetchStripes(ctx, attempt, request, stripes.eagerCount, reportOverdue, target)
	})
	if err != nil && errors.Is(context.Cause(ctx), errLaneLost) {
		return errLaneLost
	}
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

func (e *Engine) fetchLocal(ctx context.Context, request *hushpb.FetchRequest, reportOverdue func(isIsolated bool), target *download) error {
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
		e.yieldCores(ctx)
		next, err := part.getChunk(index, target.sink.allocateFrame)
		if err == nil {
			err = target.acceptChunk(index, next)
		}
		chunkErrors[index] = err
	})
	return cmp.Or(chunkErrors...)
}
