package dataflow

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/base/health"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/base/steptrace"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

const (
	// maxRoundCount bounds the rounds in memory: the undecided ones, and those in their reply pass.
	maxRoundCount = 4 * directory.MaxUndecidedRounds
	// ReleaseDelay is how long a round stays in memory after its reply pass has become idle here.
	ReleaseDelay  = 1750 * time.Millisecond
	sweepInterval = 100 * time.Millisecond
	// usualTaskCount is about the number of tasks that make up a stage's usual input size.
	usualTaskCount = 8
)

// Engine runs and serves one node's tasks of one traffic class, and fetches the output of other nodes' tasks.
type Engine struct {
	nodeName string
	operator directory.Operator
	class    onion.Class
	// engines holds the node's engine of each class.
	engines []*Engine
	store   *directory.Store
	pool    *transport.Pool
	// handlers does not change once the node serves.
	handlers     map[hushpb.Stage]Handler
	taskDuration *prometheus.HistogramVec
	taskLatency  *prometheus.HistogramVec
	hedgeCount   prometheus.Counter
	// nextSlowHedgeRound is the first round in which an overdue task may be copied.
	nextSlowHedgeRound         atomic.Uint64
	forwardLinks, forwardCores forwardActivity
	// precedingPeels counts the tasks of other classes to which this class's Peel yields.
	precedingPeels forwardActivity
	// decidedRound is the newest that the node knows. Only the engine of the write class has it.
	decidedRound atomic.Uint64
	// steps is shared by the engines of all classes.
	steps *steptrace.Recorder

	workers sync.WaitGroup
	mutex   sync.Mutex
	// rounds is keyed by plan digest, so that a false plan cannot displace a true one's results.
	// It is nil once Run has returned.
	rounds     map[[32]byte]*roundState
	released   releasedRounds
	inputTimes []InputTime
	// usualElementCounts holds a moving average of the input size of each stage's completed tasks.
	usualElementCounts map[hushpb.Stage]health.Estimator[float64]
}

// roundState holds a round's memoized tasks. Engine.mutex guards its mutable fields.
type roundState struct {
	number   uint64
	deadline time.Time
	// ctx ends expiryMargin after deadline, or when the round is released.
	ctx    context.Context
	cancel context.CancelFunc

	executions   map[Task]*execution
	runningCount int
	hasReplied   bool
	lastUsed     time.Time
	// stagerNames are the distinct mailbox nodes that have fetched the round's operations, in order of their first fetch.
	stagerNames []string
}

// NewEngine returns the engine of the write class, which owns those of the other classes. They have no stages.
// It registers their services with server.
func NewEngine(nodeName string, operator directory.Operator, store *directory.Store, server *transport.Server, pool *transport.Pool, metrics prometheus.Registerer) *Engine {
	callers := []directory.Operator{operator - 1, operator, operator + 1}
	if operator == directory.Mailbox {
		callers = append(callers, directory.Entry) // For the Segments stage.
	}
	engines, steps := make([]*Engine, onion.ClassCount), new(steptrace.Recorder)
	for class := range onion.Class(onion.ClassCount) {
		engines[class] = &Engine{
			nodeName:           nodeName,
			operator:           operator,
			class:              class,
			engines:            engines,
			steps:              steps,
			store:              store,
			pool:               pool,
			handlers:           map[hushpb.Stage]Handler{},
			rounds:             map[[32]byte]*roundState{},
			usualElementCounts: map[hushpb.Stage]health.Estimator[float64]{},
			taskDuration: promauto.With(metrics).NewHistogramVec(prometheus.HistogramOpts{
				Name:    FormatMetricName(class, "task_duration_seconds"),
				Help:    "Time from the first byte of a task's last input to its completion.",
				Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
			}, []string{"stage"}),
			taskLatency: promauto.With(metrics).NewHistogramVec(prometheus.HistogramOpts{
				Name:    FormatMetricName(class, "task_close_to_output_seconds"),
				Help:    "Time from a round's close, by this node's wall clock, to a task's completion.",
				Buckets: prometheus.ExponentialBuckets(0.025, 1.5, 16),
			}, []string{"stage"}),
			hedgeCount: promauto.With(metrics).NewCounter(prometheus.CounterOpts{
				Name: FormatMetricName(class, "fetch_hedges_total"),
				Help: "Fetch attempts after the first, caused by a failed, suspected or slow node.",
			}),
		}
		server.RegisterBulkService(getService(class), engines[class].serveFetch, callers...)
	}
	return engines[onion.ClassWrite]
}

// GetClassEngine returns this node's engine for class.
func (e *Engine) GetClassEngine(class onion.Class) *Engine { return e.engines[class] }

// GetNetwork returns the network whose rounds the engine runs.
func (e *Engine) GetNetwork() *directory.Network { return e.store.Network }

// RegisterStage sets the handler of a stage. Call it before the node serves.
func (e *Engine) RegisterStage(stage hushpb.Stage, handler Handler) {
	e.handlers[stage] = handler
	// A rate needs the initial zero, and a class can be idle for hours.
	e.taskDuration.WithLabelValues(FormatStage(stage))
	e.taskLatency.WithLabelValues(FormatStage(stage))
}

// Run releases the finished rounds of every class until ctx ends. It then cancels the running tasks and waits for them.
func (e *Engine) Run(ctx context.Context) error {
	var loops sync.WaitGroup
	for _, engine := range e.engines {
		loops.Go(func() { engine.sweepRounds(ctx) })
	}
	e.warmStandbySite(ctx)
	loops.Wait()
	return nil
}

func (e *Engine) sweepRounds(ctx context.Context) {
	for notify.WaitForTick(ctx, sweepInterval) == nil {
		e.mutex.Lock()
		e.releaseRounds(func(round *roundState) bool {
			return round.ctx.Err() != nil || round.hasReplied && round.runningCount == 0 && time.Since(round.lastUsed) > ReleaseDelay
		})
		e.mutex.Unlock()
	}
	e.mutex.Lock()
	e.releaseRounds(func(*roundState) bool { return true })
	e.rounds = nil
	e.mutex.Unlock()
	e.workers.Wait()
}

func (e *Engine) releaseRounds(isFinished func(*roundState) bool) {
	for digest, round := range e.rounds {
		if isFinished(round) {
			round.cancel()
			delete(e.rounds, digest)
			if round.hasReplied {
				e.released.addDigest(digest)
			}
		}
	}
}

// StartTask starts a task on this node unless it is memoized, and does not wait for it.
func (e *Engine) StartTask(ctx context.Context, plan *hushpb.RoundPlan, stage hushpb.Stage, partition uint32) error {
	_, err := e.startTask(plan, Task{e.operator, stage, partition}, getTimeoutMs(ctx))
	return err
}

// Compute returns the output of a task on this node, and runs the task unless it is memoized.
// A reply task uses it to get the private state of its forward task.
func (e *Engine) Compute(ctx context.Context, plan *hushpb.RoundPlan, stage hushpb.Stage, partition uint32) (Output, error) {
	defer StartInputWait(ctx)()
	forward, err := e.startTask(plan, Task{e.operator, stage, partition}, getTimeoutMs(ctx))
	if err != nil {
		return nil, err
	}
	return forward.wait(ctx, e.getOverdueTimeout, func() {}, func() { ReportIsolation(ctx) })
}

func (e *Engine) getOverdueTimeout() time.Duration {
	return health.ComputeOverdueTimeout(e.store.Network.RoundInterval)
}

func (e *Engine) scaleOverdueTimeout(running *execution) time.Duration {
	return health.ScaleOverdueTimeout(e.getOverdueTimeout(), e.store.Network.RoundTimeout/2, float64(running.elementCount.Load()), running.usualElementCount)
}

func (e *Engine) startTask(plan *hushpb.RoundPlan, task Task, timeoutMs uint32) (*execution, error) {
	handler := e.handlers[task.Stage]
	if handler == nil {
		return nil, status.Errorf(codes.Unavailable, "node %s does not run %s", e.nodeName, task.Stage)
	}
	if !task.existsIn(plan) || GetClass(plan) != e.class {
		return nil, newUnknownTaskError(task)
	}
	if err := checkCapacity(plan, e.store.Topology(e.operator)); err != nil {
		return nil, err
	}
	digest := HashPlan(plan)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	round, err := e.getRound(digest, plan.Round, timeoutMs)
	if err != nil {
		return nil, err
	}
	if time.Now().After(round.deadline) {
		return nil, errRoundExpired
	}
	round.lastUsed = time.Now()
	if existing := round.executions[task]; existing != nil {
		return existing, nil
	}
	started := newExecution()
	started.stage, started.deadline, started.usualElementCount = task.Stage, round.deadline, e.usualElementCounts[task.Stage].Value
	started.round, round.executions[task] = plan.Round, started
	round.runningCount++
	e.workers.Go(func() {
		defer close(started.done)
		ctx := transport.WithIsolationHandler(context.WithValue(round.ctx, executionKey{}, started), started.markIsolated)
		ctx, endStep := e.StartStep(ctx, plan.Round, FormatStage(task.Stage), task.Partition)
		if started.output, started.err = handler(ctx, plan, task.Partition); started.err == nil {
			e.delayUploads(ctx, task)
		}
		if endStep(started.err); isForwardStage(task.Stage) {
			e.reserveLinks(started.elementCount.Load())
		}
		e.mutex.Lock()
		defer e.mutex.Unlock()
		round.runningCount--
		round.lastUsed = time.Now()
		// An aborted round has no replies: its reply tasks fail with ABORTED.
		round.hasReplied = round.hasReplied || task.Stage >= Results && task.Stage <= Wrap && (started.err == nil || status.Code(started.err) == codes.Aborted)
		if started.err != nil {
			delete(round.executions, task)
			return
		}
		usual := e.usualElementCounts[task.Stage]
		usual.AddSample(float64(started.elementCount.Load()), health.Mean(usualTaskCount))
		e.usualElementCounts[task.Stage] = usual
		e.taskDuration.WithLabelValues(FormatStage(task.Stage)).Observe(started.measureComputeTime().Seconds())
		e.taskLatency.WithLabelValues(FormatStage(task.Stage)).Observe(time.Since(e.store.Network.CloseTime(plan.Round)).Seconds())
	})
	return started, nil
}

func (e *Engine) getRound(digest [32]byte, number uint64, timeoutMs uint32) (*roundState, error) {
	if round := e.rounds[digest]; round != nil {
		return round, nil
	}
	if e.rounds == nil {
		return nil, status.Errorf(codes.Unavailable, "node %s is stopping", e.nodeName)
	}
	if len(e.rounds) >= maxRoundCount {
		var leastRecent *roundState
		for _, round := range e.rounds {
			if leastRecent == nil || round.lastUsed.Before(leastRecent.lastUsed) {
				leastRecent = round
			}
		}
		e.releaseRounds(func(round *roundState) bool { return round == leastRecent })
	}
	deadline := e.computeDeadline(timeoutMs)
	ctx, cancel := context.WithDeadline(context.Background(), deadline.Add(expiryMargin))
	e.rounds[digest] = &roundState{number: number, deadline: deadline, ctx: ctx, cancel: cancel, executions: map[Task]*execution{}}
	return e.rounds[digest], nil
}

// Progress describes a running task.
type Progress struct {
	Round uint64
	Task  Task
	// ComputeTime is how long the task has had all of its inputs, or 0 while it waits for one.
	ComputeTime time.Duration
}

// ListRunningTasks shows whether this node is holding up a round, or is waiting for another.
func (e *Engine) ListRunningTasks() []Progress {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	var running []Progress
	for _, round := range e.rounds {
		for task, execution := range round.executions {
			select {
			case <-execution.done:
			default:
				running = append(running, Progress{round.number, task, execution.measureComputeTime()})
			}
		}
	}
	return running
}

// FormatStage returns a stage's name in lower case, such as "peel".
func FormatStage(stage hushpb.Stage) string {
	return strings.ToLower(strings.TrimPrefix(stage.String(), "STAGE_"))
}

func newUnknownTaskError(task Task) error {
	return status.Errorf(codes.InvalidArgument, "the plan has no %s task for partition %d", FormatStage(task.Stage), task.Partition)
}
