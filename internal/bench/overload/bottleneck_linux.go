package overload

import (
	"context"
	"crypto/ecdh"
	"crypto/rand"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/shirou/gopsutil/v4/cpu"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	// probePeriod is short against every timeout, and does not divide a round interval.
	probePeriod     = 13 * time.Millisecond
	probesPerSample = 10
	// minOperationCount takes about 1% of probePeriod. The first operation has cold caches.
	minOperationCount = 3
)

// MonitorCPUs samples the CPUs to which process pid is confined, and applies MaxSpeed, until ctx ends.
func (b *Bottleneck) MonitorCPUs(ctx context.Context, pid int) error {
	var cpus unix.CPUSet
	if err := unix.SchedGetaffinity(pid, &cpus); err != nil {
		return err
	}
	monitors, ctx := errgroup.WithContext(ctx)
	for index := 0; cpus.Count() > 0; index++ {
		if cpus.IsSet(index) {
			cpus.Clear(index)
			monitors.Go(func() error { return b.monitorCPU(ctx, index) })
		}
	}
	return monitors.Wait()
}

func (b *Bottleneck) monitorCPU(ctx context.Context, index int) error {
	runtime.LockOSThread() // The thread exits with the goroutine.
	var cpus unix.CPUSet
	cpus.Set(index)
	if err := unix.SchedSetaffinity(0, &cpus); err != nil {
		return err
	}
	if b.MaxSpeed > 0 {
		attributes := unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1, Flags: unix.SCHED_FLAG_RESET_ON_FORK}
		if err := unix.SchedSetAttr(0, &attributes, 0); err != nil {
			return fmt.Errorf("a speed limit needs real-time priority (ulimit -r 1): %w", err)
		}
	}
	key, err := ecdh.X25519().GenerateKey(rand.Reader)
	if err != nil {
		return err
	}
	previous, err := readCPUTimes(index)
	for start := time.Now(); err == nil && ctx.Err() == nil; {
		var speed float64
		for range probesPerSample {
			speed += b.probeSpeed(key) / probesPerSample
		}
		var times cpu.TimesStat
		times, err = readCPUTimes(index)
		end := time.Now()
		b.addSample(cpuSample{end, end.Sub(start).Seconds(), times.Idle + times.Iowait - previous.Idle - previous.Iowait, times.Steal - previous.Steal, speed})
		previous, start = times, end
	}
	return err
}

// probeSpeed takes one probePeriod. It occupies the CPU until the rest of the period is within
// MaxSpeed, and returns the X25519 operations per second that it left to other threads.
func (b *Bottleneck) probeSpeed(key *ecdh.PrivateKey) (speed float64) {
	end := time.Now().Add(probePeriod)
	var durations []time.Duration
	for len(durations) < minOperationCount || b.MaxSpeed > 0 && speed > b.MaxSpeed {
		start := time.Now()
		_, _ = key.ECDH(key.PublicKey()) // It fails only for a point of low order.
		durations = append(durations, time.Since(start))
		slices.Sort(durations)
		speed = float64(max(time.Until(end), 0)) / float64(durations[len(durations)/2]) / probePeriod.Seconds()
	}
	// With time.Sleep, the wake-up would depend on a thread of normal priority.
	for remaining := time.Until(end); remaining > 0; remaining = time.Until(end) {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(remaining))), nil) // The loop handles EINTR.
	}
	return speed
}

func readCPUTimes(index int) (cpu.TimesStat, error) {
	allTimes, err := cpu.Times(true)
	if err != nil {
		return cpu.TimesStat{}, err
	}
	for _, times := range allTimes {
		if times.CPU == fmt.Sprint("cpu", index) {
			return times, nil
		}
	}
	return cpu.TimesStat{}, fmt.Errorf("/proc/stat lacks CPU %d", index)
}
