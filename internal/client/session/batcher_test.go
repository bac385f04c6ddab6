package session

import (
	"math"
	"math/cmplx"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"
)

// With a Go timer on Linux, a batch starts a whole number of milliseconds after the end of the process's last work.
// This is Rayleigh's test for that. It is not parallel, because other tests would wake the runtime.
func TestObservableBatchDoesNotRevealTheEndOfEarlierWork(t *testing.T) {
	const sampleCount, significanceLevel = 300, 1e-6
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // The thread that works is then the one that waits.
	starts := make(chan instant)
	batches := newObservableBatcher(queryTick, func([]int) { starts <- readMonotonic() })
	var phaseSum complex128
	for range sampleCount {
		workEnd := readMonotonic() + rand.N(time.Millisecond)
		batches.addItem(readMonotonic()+2*queryDelay, 0)
		for readMonotonic() < workEnd {
		}
		phaseSum += cmplx.Rect(1, 2*math.Pi*float64(<-starts-workEnd)/float64(time.Millisecond))
	}
	if probability := math.Exp(-math.Pow(cmplx.Abs(phaseSum), 2) / sampleCount); probability < significanceLevel {
		t.Fatalf("the phases of the starts have a probability of %.1g if they are independent of the work, expected at least %g", probability, significanceLevel)
	}
}
