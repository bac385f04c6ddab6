package overload

import (
	"fmt"
	"sync"
	"time"
)

// Bottleneck holds samples of the CPUs of the confined nodes. They tell a slower host from a worse controller.
type Bottleneck struct {
	mutex   sync.Mutex
	samples []cpuSample
}

type cpuSample struct {
	time time.Time
	// The seconds are cumulative, and summed over the CPUs.
	idleSeconds, stolenSeconds float64
	cpuCount                   int
	reference                  time.Duration
}

// CPUUsage describes the bottleneck during one period.
type CPUUsage struct {
	IdleShare float64 `json:"idle_share"`
	// StolenShare is the time for which the hypervisor ran something else.
	StolenShare float64 `json:"stolen_share"`
	// ReferenceRate is the number of X25519 operations that one CPU does in a second that is not stolen.
	ReferenceRate float64 `json:"reference_rate"`
}

func (u CPUUsage) String() string {
	return fmt.Sprintf("%.0f%% idle, %.0f%% stolen, %.0f X25519/s", 100*u.IdleShare, 100*u.StolenShare, u.ReferenceRate)
}

// computeSpeed returns the reference operations that the host allowed per second.
func (u CPUUsage) computeSpeed() float64 { return u.ReferenceRate * (1 - u.StolenShare) }

// computeUsage returns the zero value if [from, to] has fewer than two samples.
func (b *Bottleneck) computeUsage(from, to time.Time) (usage CPUUsage) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var samples []cpuSample
	for _, sample := range b.samples {
		if !sample.time.Before(from) && !sample.time.After(to) {
			samples = append(samples, sample)
		}
	}
	if len(samples) < 2 {
		return usage
	}
	for _, sample := range samples {
		usage.ReferenceRate += 1 / sample.reference.Seconds() / float64(len(samples))
	}
	first, last := samples[0], samples[len(samples)-1]
	cpuSeconds := last.time.Sub(first.time).Seconds() * float64(last.cpuCount)
	usage.IdleShare, usage.StolenShare = (last.idleSeconds-first.idleSeconds)/cpuSeconds, (last.stolenSeconds-first.stolenSeconds)/cpuSeconds
	return usage
}
