package networktime

import (
	"math/rand/v2"
	"slices"
	"testing"
)

const (
	minuteMs = 60_000
	hourMs   = 60 * minuteMs
)

// device holds the true time, the two local clocks, and the estimates that a client would have stored.
type device struct {
	clock                            Clock
	trueMs, wallErrorMs, monotonicMs int64
	estimates, trueTimes             []int64
	// bootID is 0 without a boot clock.
	bootID uint64
}

func newDevice(wallErrorMs int64) *device {
	d := &device{trueMs: 1_700_000_000_000, wallErrorMs: wallErrorMs}
	d.clock = New(d.trueMs)
	d.connect()
	return d
}

func (d *device) run(durationMs int64) {
	d.trueMs, d.monotonicMs = d.trueMs+durationMs, d.monotonicMs+durationMs
}

func (d *device) sleep(durationMs int64) { d.trueMs += durationMs }

func (d *device) restart(durationMs int64) {
	d.trueMs, d.monotonicMs = d.trueMs+durationMs, 0
	d.clock = Clock{OffsetMs: d.clock.OffsetMs, HasOffset: d.clock.HasOffset, Spans: d.clock.Spans}
}

func (d *device) advance() {
	if d.clock.Advance(Reading{d.trueMs + d.wallErrorMs, d.monotonicMs}) {
		d.clock.SetBoot(BootReading{d.bootID, d.trueMs - 1_600_000_000_000})
	}
}

func (d *device) applyCorrection(correction *Correction) {
	for index := 0; correction != nil && index < len(d.estimates); index++ {
		d.estimates[index] = correction.Apply(d.estimates[index])
	}
}

func (d *device) storeEstimate() {
	d.advance()
	d.applyCorrection(d.clock.Reconsider())
	d.estimates, d.trueTimes = append(d.estimates, d.clock.EstimateMs()), append(d.trueTimes, d.trueMs)
}

func (d *device) connect() {
	d.advance()
	d.applyCorrection(d.clock.Confirm(d.trueMs))
}

func (d *device) expectErrorsWithin(t *testing.T, maxErrorMs int64) {
	t.Helper()
	for index, estimateMs := range d.estimates {
		if errorMs := estimateMs - d.trueTimes[index]; max(errorMs, -errorMs) > maxErrorMs {
			t.Fatalf("estimate %d has an error of %d ms, expected at most %d", index, errorMs, maxErrorMs)
		}
	}
}

// takeStep takes a random step that leaves the wall clock's error unchanged.
// Its duration equals no change of that error, because a sleep and an equal step back are undetectable.
func (d *device) takeStep(random *rand.Rand) {
	[]func(int64){d.run, d.sleep, d.restart}[random.IntN(3)](minuteMs + random.Int64N(3*hourMs))
	d.storeEstimate()
}

func TestConstantErrorNeedsNoCorrection(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		d := newDevice(random.Int64N(48*hourMs) - 24*hourMs)
		for range 200 {
			d.takeStep(random)
		}
		d.expectErrorsWithin(t, 0)
		d.connect()
		d.expectErrorsWithin(t, 0)
	}
}

func TestSampleCorrectsTheEstimatesSinceAStep(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		d := newDevice(0)
		d.restart(random.Int64N(hourMs))
		d.wallErrorMs = random.Int64N(48*hourMs) - 24*hourMs
		for range 20 {
			d.takeStep(random)
		}
		d.connect()
		d.expectErrorsWithin(t, ToleranceMs)
	}
}

func TestAnyClockKeepsOrderAndBounds(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		d := newDevice(0)
		for range 10 {
			confirmedMs, confirmed := d.trueMs, slices.Clone(d.estimates)
			for range random.IntN(100) {
				if random.IntN(4) == 0 {
					d.wallErrorMs = []int64{0, 20_000, -20_000, 5 * hourMs, -5 * hourMs, -10_000 * hourMs}[random.IntN(6)]
				}
				d.takeStep(random)
				if d.clock.GetMinMs() > d.trueMs {
					t.Fatalf("seed %d: GetMinMs is %d ms ahead", seed, d.clock.GetMinMs()-d.trueMs)
				}
			}
			d.connect()
			isOutOfBounds := func(ms int64) bool { return ms < confirmedMs-ToleranceMs || ms > d.trueMs+ToleranceMs }
			switch {
			case d.clock.EstimateMs() != d.trueMs || !d.clock.IsConfirmed():
				t.Fatalf("seed %d: the estimate after a sample has an error of %d ms", seed, d.clock.EstimateMs()-d.trueMs)
			case !slices.Equal(confirmed, d.estimates[:len(confirmed)]):
				t.Fatalf("seed %d: a correction changed a confirmed time", seed)
			case !slices.IsSorted(d.estimates):
				t.Fatalf("seed %d: a correction changed the order of the estimates", seed)
			case slices.ContainsFunc(d.estimates[len(confirmed):], isOutOfBounds):
				t.Fatalf("seed %d: an estimate is not between the two samples", seed)
			}
		}
	}
}

func TestBootClockDatesEveryEstimateDespiteAnySteps(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		d := newDevice(0)
		d.bootID = 1
		d.restart(hourMs)
		for range 3 {
			for range 20 {
				d.wallErrorMs = []int64{0, 20_000, -20_000, 5 * hourMs, -5 * hourMs, -10_000 * hourMs}[random.IntN(6)]
				d.takeStep(random)
			}
			d.connect()
			d.expectErrorsWithin(t, ToleranceMs)
		}
	}
}

func TestRevertedStepIsCorrectedWithoutASample(t *testing.T) {
	d := newDevice(0)
	d.wallErrorMs = 5 * hourMs
	d.storeEstimate()
	d.run(minuteMs)
	d.wallErrorMs = 0
	d.storeEstimate()
	d.expectErrorsWithin(t, ToleranceMs)
}

func TestResetWallClockKeepsTheEarlierEstimates(t *testing.T) {
	d := newDevice(0)
	d.restart(72 * hourMs)
	d.storeEstimate()
	d.restart(hourMs)
	d.wallErrorMs = -100_000 * hourMs
	d.storeEstimate()
	if d.clock.IsReliable() {
		t.Fatal("IsReliable is true after the reset")
	}
	d.sleep(hourMs)
	d.connect()
	d.expectErrorsWithin(t, 0)
}

func TestEstimatesOfAnotherDeviceIgnoreThisDevicesError(t *testing.T) {
	d := newDevice(hourMs)
	d.restart(24 * hourMs)
	d.storeEstimate()
	d.restart(24 * hourMs)
	d.wallErrorMs = 3 * hourMs
	d.clock.ForgetDevice()
	d.storeEstimate()
	d.connect()
	d.expectErrorsWithin(t, 0)
}

func TestSampleRestoresTheEstimatesOfAnotherDeviceAfterASlowClock(t *testing.T) {
	const startMs = 1_700_000_000_000
	clock := New(startMs)
	clock.Advance(Reading{WallMs: startMs + 10*hourMs})
	expectedMs := clock.EstimateMs()
	clock.ForgetDevice()
	clock.Advance(Reading{WallMs: startMs + 6*hourMs})
	earlyMs := clock.Reconsider().Apply(expectedMs)
	if correctedMs := clock.Confirm(startMs + 11*hourMs).Apply(earlyMs); earlyMs >= expectedMs || correctedMs != expectedMs {
		t.Fatalf("the estimate is %d before the sample and %d after it, expected %d after it", earlyMs, correctedMs, expectedMs)
	}
}

func TestMeasuredFromFollowsTheLastGapWithoutABootClock(t *testing.T) {
	const startMs = 1_700_000_000_000
	for name, test := range map[string]struct {
		bootIDs    [3]uint64
		expectedMs int64
	}{
		"no boot clock": {[3]uint64{0, 0, 0}, startMs + 30_000},
		"one boot":      {[3]uint64{1, 1, 1}, 0},
		"early reboot":  {[3]uint64{1, 2, 2}, startMs + 20_000},
	} {
		clock := New(startMs)
		for index, bootID := range test.bootIDs { // The device sleeps for 10 s before each span.
			uptimeMs := int64(index+1) * 10_000
			clock.Advance(Reading{WallMs: startMs + uptimeMs})
			clock.SetBoot(BootReading{ID: bootID, UptimeMs: uptimeMs})
		}
		if clock.Confirm(startMs + 30_000); clock.MeasuredFromMs != test.expectedMs {
			t.Errorf("%s: MeasuredFromMs is %d, expected %d", name, clock.MeasuredFromMs, test.expectedMs)
		}
	}
}
