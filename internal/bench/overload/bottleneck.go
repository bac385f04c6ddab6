package overload

import (
	"fmt"
	"sync"
	"time"
)

// Bottleneck holds samples of the CPUs of the confined nodes. They tell a slower host from a worse controller.
type Bottleneck struct {
	// MaxSpeed, unless it is 0, limits each CPU to that many X25519 operations per second.
	MaxSpeed float64

	mutex   sync.Mutex
	samples []cpuSample
}

type cpuSample struct {
	end                                                time.Time
	seconds, idleSeconds, stolenSeconds, referenceRate float64
}

// CPUUsage describes the bottleneck during one period.
type CPUUsage struct {
	IdleShare float64 `json:"idle_share"`
	// StolenShare is the time for which the hypervisor ran something else.
	StolenShare float64 `json:"stolen_share"`
	// ReferenceRate is the number of X25519 operations for which one CPU has time, per second that is not stolen.
	ReferenceRate float64 `json:"reference_rate"`
}

func (u CPUUsage) String() string {
	return fmt.Sprintf("%.0f%% idle, %.0f%% stolen, %.0f X25519/s", 100*u.IdleShare, 100*u.StolenShare, u.ReferenceRate)
}

// computeSpeed returns the reference operations that the host allowed per second.
func (u CPUUsage) computeSpeed() float64 { return u.ReferenceRate * (1 - u.StolenShare) }

func (b *Bottleneck) addSample(sample cpuSample) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.samples = append(b.samples, sample)
}

// computeUsage averages the samples that end in (from, to]. It returns the zero value if there are none.
func (b *Bottleneck) computeUsage(from, to time.Time) CPUUsage {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var seconds, idleSeconds, stolenSeconds, operationCount float64
	for _, sample := range b.samples {
		if sample.end.After(from) && !sample.end.After(to) {
			seconds += sample.seconds
			idleSeconds += sample.idleSeconds
			stolenSeconds += sample.stolenSeconds
			operationCount += sample.referenceRate * sample.seconds
		}
	}
	if seconds == 0 {
		return CPUUsage{}
	}
	return CPUUsage{idleSeconds / seconds, stolenSeconds / seconds, operationCount / seconds}
}
