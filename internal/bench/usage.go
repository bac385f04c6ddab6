package bench

import (
	"context"
	"crypto/ecdh"
	"crypto/rand"
	"slices"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/bench/history"
)

const (
	usageInterval           = time.Second
	referenceOperationCount = 15
)

// sampledProcess is a running process whose usage is recorded.
type sampledProcess struct {
	name, role string
	pid        int
}

// recordUsage samples the processes, and X, at fixed intervals until ctx ends.
func recordUsage(ctx context.Context, writer *history.Writer, listProcesses func() []sampledProcess) {
	previousCPU := map[sampledProcess]time.Duration{}
	for next := time.Now(); notify.Sleep(ctx, time.Until(next)) == nil; next = next.Add(usageInterval) {
		for _, sampled := range listProcesses() {
			// An error means that a fault has just killed the process.
			if cpu, residentSize, err := readUsage(ctx, sampled.pid); err == nil {
				writer.RecordEventAt(next, history.Event{Type: history.TypeUsage, Kind: sampled.role, Nodes: []string{sampled.name}, CPU: cpu - previousCPU[sampled], Size: residentSize})
				previousCPU[sampled] = cpu
			}
		}
		if reference, err := measureReference(); err == nil {
			writer.RecordEvent(history.Event{Type: history.TypeReference, CPU: reference})
		}
	}
}

func readUsage(ctx context.Context, pid int) (cpu time.Duration, residentSize uint64, err error) {
	sampled := &process.Process{Pid: int32(pid)}
	times, err := sampled.TimesWithContext(ctx)
	if err != nil {
		return 0, 0, err
	}
	memory, err := sampled.MemoryInfoWithContext(ctx)
	if err != nil {
		return 0, 0, err
	}
	return time.Duration((times.User + times.System) * float64(time.Second)), memory.RSS, nil
}

// measureReference returns X: the median time of one crypto/ecdh X25519 operation with a parsed key.
func measureReference() (time.Duration, error) {
	key, err := ecdh.X25519().GenerateKey(rand.Reader)
	if err != nil {
		return 0, err
	}
	durations := make([]time.Duration, referenceOperationCount)
	for index := range durations {
		start := time.Now()
		if _, err := key.ECDH(key.PublicKey()); err != nil {
			return 0, err
		}
		durations[index] = time.Since(start)
	}
	slices.Sort(durations)
	return durations[len(durations)/2], nil
}
