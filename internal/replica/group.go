package replica

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/consensus"
	"hushmarket.example/hush/internal/replica/wal"
)

const (
	tickInterval    = 50 * time.Millisecond
	transferTimeout = 300 * time.Millisecond
)

// stallTimeout is how long a write of the log may block before Status.IsStalled is set.
var stallTimeout = 10 * time.Second

// A Group is the local replica of one Raft group. Its methods are safe for concurrent use.
//
// Every event changes the consensus.Node through update, which does no I/O. These run in parallel with it and with
// each other: the log writer, the applier, the checkpointer, the scrubber, the eraser, two senders for each peer, and
// snapshot transfers.
type Group struct {
	host    *Host
	name    string
	logger  *slog.Logger
	storage *storage
	// wireName is the group name of messages. It includes the version.
	wireName     string
	listMembers  func() []string
	onLeaderLost func(nodeName string)
	isIsolated   bool
	// failures is the Host's channel, unless isIsolated.
	failures chan error

	ctx     context.Context // canceled, under mutex, when the group stops
	cancel  context.CancelFunc
	workers sync.WaitGroup

	// The flow control of consensus.Node bounds both queues.
	writes          *queue[logWrite]
	applyTasks      *queue[func() error]
	erasureRequests chan erasureRequest // to the checkpointer
	// sentSnapshotSize is about the most bytes that one snapshot transfer, complete or not, has sent.
	sentSnapshotSize atomic.Uint64
	catchUpLimiter   *rate.Limiter // in bytes
	// snapshotMutex is held while a snapshot is received. cancelIncomingSnapshot ends the latest such transfer.
	snapshotMutex          sync.Mutex
	cancelIncomingSnapshot atomic.Pointer[context.CancelFunc]
	isScrubbed             atomic.Bool // see Status.Scrubbed
	// hasCaughtUp is set once the replica has been ready.
	hasCaughtUp atomic.Bool
	// writeStartTime is nil unless the log writer is waiting for the disk.
	writeStartTime atomic.Pointer[time.Time]

	mutex           sync.Mutex
	node            *consensus.Node
	status          consensus.Status
	statusChanged   chan struct{} // closed and replaced when readiness, leadership or IsStopComplete changes
	proposalResults map[uint64]chan []byte
	pendingReads    map[uint64]chan struct{}
	senders         map[senderKey]*sender
	latestSessions  map[string]uint64 // by peer name; messages of other sessions are refused
	// incompatiblePeers holds the members whose last stream had another version.
	incompatiblePeers map[string]bool
}

// A logWrite is either a record or a request to rewrite the log.
type logWrite struct {
	record    *hushpb.ReplicaRecord
	rewritten chan struct{}
}

func startGroup(host *Host, config GroupConfig) (*Group, error) {
	logger := host.config.Logger.With("raft_group", config.Name)
	storage, stored, err := openStorage(config, host.config.NodeName, logger)
	if err != nil {
		return nil, err
	}
	history, err := storage.spill.loadHistory(stored)
	if err != nil {
		return nil, errors.Join(err, storage.close())
	}
	var seed [32]byte
	cryptorand.Read(seed[:])
	node, err := consensus.NewNode(consensus.Config{
		Name: host.config.NodeName, Members: config.Members, Successors: config.Successors, Stored: stored, AppliedIndex: storage.appliedIndex,
		History: history, Random: rand.New(rand.NewChaCha8(seed)), Logger: logger,
	})
	if err != nil {
		return nil, errors.Join(err, storage.close())
	}
	g := &Group{
		host: host, name: config.Name, logger: logger, storage: storage, node: node,
		wireName: formatWireName(config.Name, max(config.Version, 1)), listMembers: config.Members, onLeaderLost: config.OnLeaderLost,
		incompatiblePeers: map[string]bool{},
		writes:            newQueue[logWrite](),
		applyTasks:        newQueue[func() error](),
		erasureRequests:   make(chan erasureRequest),
		catchUpLimiter:    rate.NewLimiter(catchUpBytesPerSecond, backgroundBurstSize),
		statusChanged:     make(chan struct{}),
		proposalResults:   map[uint64]chan []byte{},
		pendingReads:      map[uint64]chan struct{}{},
		senders:           map[senderKey]*sender{},
		latestSessions:    map[string]uint64{},
	}
	if g.isIsolated, g.failures = config.IsIsolated, host.failures; g.isIsolated {
		g.failures = make(chan error, 1)
	}
	g.ctx, g.cancel = context.WithCancel(context.Background())
	g.updateNode(func() {})
	for _, run := range []func() error{g.runTicker, g.runLogWriter, g.runApplier, g.runCheckpointer, g.runScrubber, g.runEraser, g.runTrustWatcher} {
		g.workers.Go(func() { g.stopOnError(run()) })
	}
	return g, nil
}

// updateNode runs change under the mutex and dispatches the node's output. It does nothing once the group has stopped.
func (g *Group) updateNode(change func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.ctx.Err() != nil {
		return
	}
	change()
	output := g.node.TakeOutput()
	for _, message := range output.Messages {
		g.enqueueMessage(message)
	}
	for _, record := range output.Writes {
		g.writes.push(logWrite{record: record})
	}
	for _, task := range output.Tasks {
		g.applyTasks.push(func() error { return g.applyTask(task) })
	}
	for _, request := range output.SnapshotRequests {
		g.workers.Go(func() { g.serveSnapshotRequest(request) })
	}
	g.publishStatus(g.node.Status())
}

func (g *Group) publishStatus(status consensus.Status) {
	previous := g.status
	if g.status = status; status.IsReady && !previous.IsReady {
		g.hasCaughtUp.Store(true)
	}
	if status.CompletedReadID != previous.CompletedReadID {
		for id, done := range g.pendingReads {
			if id <= status.CompletedReadID {
				close(done)
				delete(g.pendingReads, id)
			}
		}
	}
	if status.Leader != previous.Leader {
		g.logger.Info("leader changed", "leader", status.Leader, "term", status.Term)
		if previous.Leader != "" && g.onLeaderLost != nil {
			g.onLeaderLost(previous.Leader)
		}
	}
	if status.IsReady != previous.IsReady || status.Leader != previous.Leader || status.LeaderTerm != previous.LeaderTerm ||
		status.IsStopComplete != previous.IsStopComplete {
		close(g.statusChanged)
		g.statusChanged = make(chan struct{})
	}
}

func (g *Group) runTicker() error {
	// A paused process skips ticks, so resuming does not expire every timeout at once.
	for notify.WaitForTick(g.ctx, tickInterval) == nil {
		g.updateNode(g.node.Tick)
	}
	return nil
}

// runLogWriter commits all records that accumulated during the previous sync with one sync.
func (g *Group) runLogWriter() error {
	for g.ctx.Err() == nil {
		var records []*hushpb.ReplicaRecord
		var rewritten chan struct{} // The checkpointer requests one rewrite at a time.
		for _, write := range g.writes.popAll(g.ctx) {
			if write.record != nil {
				records = append(records, write.record)
			} else {
				rewritten = write.rewritten
			}
		}
		g.writeStartTime.Store(new(time.Now()))
		if len(records) > 0 {
			timer := g.host.metrics.startTimer(g.name, "log_write")
			if err := g.storage.log.Append(wal.Merge(records...)); err != nil {
				return fmt.Errorf("append to log: %w", err)
			}
			timer.ObserveDuration()
			g.updateNode(func() { g.node.CompleteWrites(len(records)) })
		}
		if rewritten != nil {
			if err := g.storage.log.Rewrite(); err != nil {
				return fmt.Errorf("rewrite log: %w", err)
			}
			close(rewritten)
		}
		g.writeStartTime.Store(nil)
	}
	return nil
}

func (g *Group) isStalled() bool {
	startTime := g.writeStartTime.Load()
	return startTime != nil && time.Since(*startTime) > stallTimeout
}

func (g *Group) runApplier() error {
	for g.ctx.Err() == nil {
		for _, run := range g.applyTasks.popAll(g.ctx) {
			if err := run(); err != nil || g.ctx.Err() != nil {
				return err
			}
		}
	}
	return nil
}

func (g *Group) applyTask(task consensus.Task) (err error) {
	if task.CheckpointIndex != 0 {
		if err := g.storage.advanceToCheckpoint(task.CheckpointIndex); err != nil {
			return err
		}
	}
	results := make([][]byte, len(task.Commands))
	for i, command := range task.Commands {
		if results[i], err = g.storage.machine.Apply(command.Index, command.Data); err != nil {
			return fmt.Errorf("apply index %d: %w", command.Index, err)
		}
	}
	g.storage.appliedIndex = max(g.storage.appliedIndex, task.LastIndex)
	g.updateNode(func() {
		g.node.CompleteTask(task)
		for i, command := range task.Commands {
			if result, ok := g.proposalResults[command.ProposalID]; ok {
				result <- results[i]
				delete(g.proposalResults, command.ProposalID)
			}
		}
	})
	return nil
}

// stop reports whether the group was running.
func (g *Group) stop() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	wasRunning := g.ctx.Err() == nil
	g.cancel()
	g.status.IsReady, g.status.IsLeader, g.status.LeaderTerm, g.status.Leader = false, false, 0, ""
	return wasRunning
}

// stopOnError stops the group after an error that leaves its state uncertain. It ignores nil.
func (g *Group) stopOnError(err error) {
	if err == nil || !g.stop() {
		return
	}
	if err = classifyReadError(err, g.storage.directory, g.listMembers()); errors.Is(err, ErrCorrupt) {
		err = errors.Join(err, markCorrupt(g.storage.directory))
	}
	g.logger.Error("replica stopped", "error", err)
	select {
	case g.failures <- fmt.Errorf("group %q: %w", g.name, err):
	default:
	}
}

// Failed is Host.Failed for an isolated group.
func (g *Group) Failed() <-chan error { return g.failures }

func (g *Group) close() error {
	if g.TransferLeadership() {
		ctx, cancel := context.WithTimeout(context.Background(), transferTimeout)
		defer cancel()
		// After a timeout the followers hold an ordinary election.
		_, _ = g.waitForStatus(ctx, func(status consensus.Status) bool { return !status.IsLeader && status.Leader != "" })
	}
	g.updateNode(g.node.BeginStop)
	// The node bounds this wait. An error means that the group had already stopped.
	_, _ = g.waitForStatus(context.Background(), func(status consensus.Status) bool { return status.IsStopComplete })
	g.stop()
	g.workers.Wait()
	g.snapshotMutex.Lock() // A caller of EraseHistory may hold it.
	defer g.snapshotMutex.Unlock()
	return g.storage.close()
}
