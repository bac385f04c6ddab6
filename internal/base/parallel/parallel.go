// Package parallel spreads independent computations over the cores.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// RunTasks calls run for each index below count, on all cores, and returns once every call has.
func RunTasks(count int, run func(index int)) {
	if count == 1 {
		run(0)
		return
	}
	var claimedCount atomic.Int64
	var workers sync.WaitGroup
	for range min(count, runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			for claimed := claimedCount.Add(1); claimed <= int64(count); claimed = claimedCount.Add(1) {
				run(int(claimed - 1))
			}
		})
	}
	workers.Wait()
}

// RunLoop is RunTasks for calls of a few nanoseconds, which it runs in batches.
func RunLoop(count int, run func(index int)) {
	const batchSize = 4096
	RunTasks((count+batchSize-1)/batchSize, func(batch int) {
		for index := batch * batchSize; index < min((batch+1)*batchSize, count); index++ {
			run(index)
		}
	})
}
