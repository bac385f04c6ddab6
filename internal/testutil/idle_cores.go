package testutil

import (
	"fmt"
	"os"
	"runtime"
	"time"
)

const (
	idleCoresTimeout   = 5 * time.Minute
	loadSampleCount    = 100
	loadSampleInterval = 100 * time.Millisecond
)

// WaitForIdleCores blocks until the mean number of runnable threads over 10 s is below the number of cores, or for
// idleCoresTimeout. Cluster slots do not limit the compiler, or tests in virtual time. Without /proc, it returns at once.
func WaitForIdleCores() {
	PollUntil(idleCoresTimeout, loadSampleInterval, func() bool {
		totalCount := 0
		for range loadSampleCount {
			var average float64
			var runnableCount int
			data, _ := os.ReadFile("/proc/loadavg") // Sscanf rejects empty data.
			if _, err := fmt.Sscanf(string(data), "%f %f %f %d/", &average, &average, &average, &runnableCount); err != nil {
				return true
			}
			totalCount += runnableCount
			time.Sleep(loadSampleInterval)
		}
		return totalCount < loadSampleCount*runtime.NumCPU()
	})
}
