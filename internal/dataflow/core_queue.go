package dataflow

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"hushmarket.example/hush/onion"
)

// After a failover, several rounds reach each stage together. If they shared its cores equally, they would all leave it late,
// and meet again at the next one. So the oldest goes first, unless it is decided, and is mixed again only for its replies.
// Workers receive no decisions, so each fetch passes on the newest decided round that its caller knows.

// chunkCores limits the chunks in computation, of all tasks together. Each further runnable goroutine would delay
// every step of an answer to a probe by a time slice, until peers suspect the node and copy its tasks.
var chunkCores coreQueue

// coreQueue admits one computation per core, in ascending order of rank, and then in order of arrival.
type coreQueue struct {
	mutex        sync.Mutex
	runningCount int
	waiters      []coreWaiter // in order of admission
}

type coreWaiter struct {
	rank     uint64
	admitted chan struct{}
}

// acquireCore cannot be canceled, so the caller must not wait for I/O before it calls release.
func (q *coreQueue) acquireCore(rank uint64) (release func()) {
	q.mutex.Lock()
	if len(q.waiters) == 0 && q.runningCount < runtime.GOMAXPROCS(0) {
		q.runningCount++
		q.mutex.Unlock()
		return q.releaseCore
	}
	index, admitted := len(q.waiters), make(chan struct{})
	for index > 0 && q.waiters[index-1].rank > rank {
		index--
	}
	q.waiters = slices.Insert(q.waiters, index, coreWaiter{rank, admitted})
	q.mutex.Unlock()
	<-admitted
	return q.releaseCore
}

func (q *coreQueue) releaseCore() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	// GOMAXPROCS follows the process's CPU limit.
	for q.runningCount--; len(q.waiters) > 0 && q.runningCount < runtime.GOMAXPROCS(0); q.runningCount++ {
		close(q.waiters[0].admitted)
		q.waiters = slices.Delete(q.waiters, 0, 1)
	}
}

// ObserveDecidedRound records that the write rounds up to round are decided. That affects only the order of
// computations, so it need not be verified. It ignores a round that has not closed, so a false one has no lasting effect.
func (e *Engine) ObserveDecidedRound(round uint64) {
	newest := &e.engines[onion.ClassWrite].decidedRound
	for known := newest.Load(); known < round && round <= e.store.Network.RoundAt(time.Now()); known = newest.Load() {
		newest.CompareAndSwap(known, round)
	}
}

// rankChunk returns the rank in chunkCores of the task that runs under ctx. An undecided round's forward pass precedes the
// replies of earlier rounds, because its delay also holds up the opening of later ones.
func (e *Engine) rankChunk(ctx context.Context) uint64 {
	running, isTask := ctx.Value(executionKey{}).(*execution)
	isWriteForward := isTask && e.class == onion.ClassWrite && isForwardStage(running.stage)
	switch {
	case !isTask:
		return 0
	case isWriteForward && running.round <= e.decidedRound.Load():
		return 2<<RoundBits + running.round
	case isWriteForward || running.precedesWrites.Load():
		return running.round
	default:
		return 1<<RoundBits + running.round
	}
}
