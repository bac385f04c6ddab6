// Package parallel spreads independent computations over the cores.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// RunTasks calls run for each index below count, on all cores, and returns once every call has.
func RunTasks(count int, run func(index int)) {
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
