package overload

import (
	"context"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/shirou/gopsutil/v4/cpu"
	"golang.org/x/sys/unix"

	"hushmarket.example/hush/internal/bench"
	"hushmarket.example/hush/internal/notify"
)

// sampleInterval does not divide a round interval. A sample takes about 0.5% of it.
const sampleInterval = 130 * time.Millisecond

// SampleCPUs runs on, and samples, the CPUs to which process pid is confined, until ctx ends.
// It needs a goroutine of its own, whose thread it discards.
func (b *Bottleneck) SampleCPUs(ctx context.Context, pid int) error {
	runtime.LockOSThread()
	var cpus unix.CPUSet
	if err := unix.SchedGetaffinity(pid, &cpus); err != nil {
		return err
	}
	if err := unix.SchedSetaffinity(0, &cpus); err != nil {
		return err
	}
	for notify.Sleep(ctx, sampleInterval) == nil {
		reference, err := bench.MeasureReference()
		if err != nil {
			return err
		}
		allTimes, err := cpu.TimesWithContext(ctx, true)
		if err != nil {
			return err
		}
		sample := cpuSample{time: time.Now(), cpuCount: cpus.Count(), reference: reference}
		for _, times := range allTimes {
			if index, err := strconv.Atoi(strings.TrimPrefix(times.CPU, "cpu")); err == nil && cpus.IsSet(index) {
				sample.idleSeconds += times.Idle + times.Iowait
				sample.stolenSeconds += times.Steal
			}
		}
		b.mutex.Lock()
		b.samples = append(b.samples, sample)
		b.mutex.Unlock()
	}
	return nil
}
