package mix

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// The host of a virtual machine may back a page only at its first use. A spare's first rounds would then wait for its heap
// to grow. So an idle worker holds as much resident memory as its peers use, and frees it for its first task.
// journal/alert-limits.md has the measurements.

const (
	// reservedBytesPerWrite is about a worker's heap, for all classes, divided by its writes in one round.
	reservedBytesPerWrite = 160 << 10
	// reserveBlockSize is the growth for each poll of the roster. A smaller reserve is not kept.
	reserveBlockSize = 32 << 20
	maxReserveSize   = 1 << 30
	// minIdleRounds exceeds the period of a worker that takes turns with others.
	minIdleRounds = 8
)

// spareMemory is an idle worker's reserve. The zero value is ready to use.
type spareMemory struct {
	mutex     sync.Mutex
	blocks    [][]byte
	lastTask  time.Time
	isGrowing bool
}

// wrapHandler returns a handler that first frees the reserve. A task is requested before its round's close, which leaves time for that.
func (m *spareMemory) wrapHandler(handler dataflow.Handler) dataflow.Handler {
	return func(ctx context.Context, plan *hushpb.RoundPlan, partition uint32) (dataflow.Output, error) {
		m.mutex.Lock()
		hasReserve := len(m.blocks) > 0
		m.blocks, m.lastTask = nil, time.Now()
		m.mutex.Unlock()
		if hasReserve {
			runtime.GC()
		}
		return handler(ctx, plan, partition)
	}
}

// isIdle reports whether no task has started for minIdleRounds.
func (m *spareMemory) isIdle(roundInterval time.Duration) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return time.Since(m.lastTask) >= minIdleRounds*roundInterval
}

// resizeReserve moves an idle worker's reserve by one block toward the heap of a worker with writeCount writes.
func (m *spareMemory) resizeReserve(writeCount uint32) {
	// The reserve is live, so the collector could not keep it under GOMEMLIMIT. A negative argument only reads that limit.
	blockCount := int(min(int64(writeCount)*reservedBytesPerWrite, maxReserveSize, debug.SetMemoryLimit(-1)/2) / reserveBlockSize)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if last := len(m.blocks) - 1; last > blockCount {
		m.blocks[last] = nil
		m.blocks = m.blocks[:last]
	}
	if m.isGrowing || len(m.blocks) >= blockCount {
		return
	}
	m.isGrowing = true
	go m.addBlock(m.lastTask)
}

// addBlock drops the block if a task has started after lastTask.
func (m *spareMemory) addBlock(lastTask time.Time) {
	block := make([]byte, reserveBlockSize)
	for offset, pageSize := 0, os.Getpagesize(); offset < len(block); offset += pageSize {
		block[offset] = 1
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isGrowing = false; m.lastTask.Equal(lastTask) {
		m.blocks = append(m.blocks, block)
	}
}
