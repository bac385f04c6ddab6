// Package usage measures the CPU time and the latencies of benchmarks.
package usage

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"hushmarket.example/hush/internal/testutil"
)

// ReadCPUTime returns the user and system time since the process started.
func ReadCPUTime() time.Duration {
	times := testutil.RequireValue(testutil.RequireValue(process.NewProcess(int32(os.Getpid()))).Times())
	return time.Duration((times.User + times.System) * float64(time.Second))
}

// ReportPercentiles sorts durations, and reports their p50, p99 and maximum in ms, unless there are none.
func ReportPercentiles(b *testing.B, name string, durations []time.Duration) {
	if slices.Sort(durations); len(durations) == 0 {
		return
	}
	for suffix, percentile := range map[string]int{"p50": 50, "p99": 99, "max": 100} {
		b.ReportMetric(durations[(len(durations)-1)*percentile/100].Seconds()*1000, name+"-"+suffix+"-ms")
	}
}
