// Package networktime estimates the network's time on a device whose wall clock may be wrong or stepped, and whose
// monotonic clock stops during a sleep and restarts with the process. It does no I/O and reads no clock.
//
// The time since the last sample of the network's time is a list of spans. The monotonic clock measures each span
// exactly. Only the wall clock measures the gaps between them, so those stay provisional until the next sample.
// All values are Unix milliseconds.
package networktime

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

const (
	// ToleranceMs is the difference up to which two clocks agree.
	ToleranceMs = 1000
	// maxIgnoredShiftMs is the error up to which an estimate needs no Correction.
	maxIgnoredShiftMs = ToleranceMs / 4
	// maxSpanCount bounds Clock.Spans.
	maxSpanCount = 64
)

// Reading is a simultaneous reading of the device's two clocks. MonotonicMs has any origin that lasts for the process.
type Reading struct{ WallMs, MonotonicMs int64 }

// Span is an interval of one process without a sleep or a step of the wall clock.
type Span struct {
	// StartMs is the estimate of the network's time at the start.
	StartMs, DurationMs int64
	// WallMs is the wall clock at the start, or 0 if that was another device's.
	WallMs int64
	// Boot is the boot clock at the start, or zero.
	Boot BootReading `cbor:",omitzero"`
	// ImportedStartMs is the other device's StartMs if WallMs is 0, so a sample can undo a Reconsider by this device's wrong clock.
	ImportedStartMs int64 `cbor:",omitzero"`
}

// BootReading is a reading of a clock that no step changes, and that runs through sleeps and restarts of the process.
// Only some systems have one. ID differs for each boot, and is not 0.
type BootReading struct {
	ID       uint64
	UptimeMs int64
}

// NewBootReading takes the system's identifier of the current boot.
func NewBootReading(bootID []byte, uptimeMs int64) BootReading {
	digest := sha256.Sum256(bootID)
	return BootReading{ID: binary.BigEndian.Uint64(digest[:]), UptimeMs: uptimeMs}
}

func (s Span) getEndMs() int64 { return s.StartMs + s.DurationMs }

// isDatedByBootClock takes the current boot, and the network's time minus its boot clock.
func (s Span) isDatedByBootClock(bootID uint64, bootOffsetMs int64) bool {
	return bootID != 0 && s.Boot.ID == bootID && isClose(s.Boot.UptimeMs+bootOffsetMs, s.StartMs)
}

// Clock is the stored state. The names of its fields and of Span's are part of the disk format.
// After New, ForgetDevice or decoding, Advance must precede every other method.
type Clock struct {
	// OffsetMs is the network's time minus the wall clock at the last sample, and 0 unless HasOffset.
	OffsetMs  int64
	HasOffset bool
	// Spans is ascending and disjoint. The first starts at the last sample, and no correction moves it.
	Spans []Span
	// MeasuredFromMs is the end of the newest gap that only the wall clock has measured, as of the last sample.
	// A corrected estimate is exact from then on. Of an earlier one, only that upper bound is certain.
	MeasuredFromMs int64 `cbor:",omitzero"`

	// startMonotonicMs is the monotonic clock at the start of the last span, if isRunning.
	startMonotonicMs int64
	isRunning        bool
}

// New returns a clock without a sample. The network's time is at least minMs.
func New(minMs int64) Clock { return Clock{Spans: []Span{{StartMs: minMs}}} }

// ForgetDevice prepares a clock that was stored on another device.
func (c *Clock) ForgetDevice() {
	c.OffsetMs, c.HasOffset, c.isRunning = 0, false, false
	for index := range c.Spans {
		span := &c.Spans[index]
		span.WallMs, span.Boot, span.ImportedStartMs = 0, BootReading{}, cmp.Or(span.ImportedStartMs, span.StartMs)
	}
}

func (c *Clock) getLastSpan() *Span { return &c.Spans[len(c.Spans)-1] }

// Advance moves the clock to reading. It never moves the estimate back: only a Correction does.
// If a span starts, the result is true, and the caller may call SetBoot.
func (c *Clock) Advance(reading Reading) (isNewSpan bool) {
	last := c.getLastSpan()
	if c.isRunning {
		last.DurationMs = max(last.DurationMs, reading.MonotonicMs-c.startMonotonicMs)
		// A sleep within a span would make a Correction date the span's earlier estimates too late.
		if leadMs := reading.WallMs - last.WallMs - last.DurationMs; -ToleranceMs <= leadMs && leadMs <= maxIgnoredShiftMs {
			return false
		}
	}
	startMs := max(reading.WallMs+c.OffsetMs, last.getEndMs()+1)
	if reading.WallMs+c.OffsetMs < last.getEndMs()-ToleranceMs {
		startMs = last.getEndMs() + ToleranceMs // The gap is unknown. The distance keeps a round from covering both spans.
	}
	if len(c.Spans) == maxSpanCount {
		c.Spans[0].DurationMs += c.Spans[1].DurationMs
		c.Spans = slices.Delete(c.Spans, 1, 2)
	}
	c.Spans = append(c.Spans, Span{StartMs: startMs, WallMs: reading.WallMs})
	c.startMonotonicMs, c.isRunning = reading.MonotonicMs, true
	return true
}

// SetBoot takes the boot clock at the start of the last span.
func (c *Clock) SetBoot(boot BootReading) { c.getLastSpan().Boot = boot }

// EstimateMs returns the estimate of the network's time at the last reading.
func (c *Clock) EstimateMs() int64 { return c.getLastSpan().getEndMs() }

// GetMinMs returns a lower bound of the network's time that does not depend on the wall clock.
func (c *Clock) GetMinMs() int64 {
	minMs := c.Spans[0].StartMs
	for _, span := range c.Spans {
		minMs += span.DurationMs
	}
	return minMs
}

// IsConfirmed reports whether no restart, sleep or step has followed the last sample. The estimate is then exact.
func (c *Clock) IsConfirmed() bool { return len(c.Spans) == 1 }

// IsReliable is false if the wall clock has never been compared with a sample, or is known to have been set back since.
func (c *Clock) IsReliable() bool {
	return c.HasOffset && isClose(c.projectWallClock(), c.EstimateMs())
}

func (c *Clock) projectWallClock() int64 {
	last := c.getLastSpan()
	return last.WallMs + last.DurationMs + c.OffsetMs
}

// Confirm takes a sample: the network's time at the last reading. It returns nil if every estimate was accurate.
func (c *Clock) Confirm(networkMs int64) *Correction {
	last := *c.getLastSpan()
	correction, wallMs := c.redateSpans(networkMs), last.WallMs+last.DurationMs
	c.OffsetMs, c.HasOffset = networkMs-wallMs, true
	for index, span := range c.Spans[1:max(len(c.Spans)-1, 1)] {
		if !span.isDatedByBootClock(last.Boot.ID, networkMs-last.Boot.UptimeMs-last.DurationMs) {
			c.MeasuredFromMs = c.Spans[index+2].StartMs
		}
	}
	last.Boot.UptimeMs += last.DurationMs
	c.Spans = append(c.Spans[:0], Span{StartMs: networkMs, WallMs: wallMs, Boot: last.Boot})
	c.startMonotonicMs += last.DurationMs
	return correction
}

// Reconsider replaces Confirm while there is no sample. If the wall clock has returned to an earlier time that is
// still possible, the gaps were forward steps, and the estimate follows it. Otherwise the result is nil.
func (c *Clock) Reconsider() *Correction {
	projectedMs, minMs := c.projectWallClock(), c.GetMinMs()
	if projectedMs < minMs-ToleranceMs || max(projectedMs, minMs)+int64(len(c.Spans)) >= c.EstimateMs()-ToleranceMs {
		return nil
	}
	return c.redateSpans(max(projectedMs, minMs+int64(len(c.Spans))))
}

// redateSpans moves the spans after the first so that the last ends at nowMs.
func (c *Clock) redateSpans(nowMs int64) *Correction {
	if c.IsConfirmed() {
		return nil
	}
	correction, hasMoved := &Correction{spans: slices.Clone(c.Spans), shiftsMs: make([]int64, len(c.Spans))}, false
	last := *c.getLastSpan()
	newOffsetMs, minEndMs, maxEndMs := nowMs-last.WallMs-last.DurationMs, c.GetMinMs(), nowMs
	// The boot clock is wrong if it disagrees with the first span. It stops while a virtual machine is paused.
	bootOffsetMs, first := nowMs-last.Boot.UptimeMs-last.DurationMs, c.Spans[0]
	hasBootClock := last.Boot.ID != 0 && (first.Boot.ID != last.Boot.ID || isClose(first.Boot.UptimeMs+bootOffsetMs, first.StartMs))
	for index := len(c.Spans) - 1; index > 0; index-- {
		span := &c.Spans[index]
		minStartMs, maxStartMs := minEndMs-span.DurationMs, maxEndMs-span.DurationMs
		// The wall clock had the new offset or the old one. If neither is possible, it was wrong, and a device
		// usually corrects that when it finds a network: just before the next span.
		candidates, startMs := []int64{span.WallMs + newOffsetMs, span.WallMs + c.OffsetMs}, maxStartMs
		if span.WallMs == 0 {
			candidates = []int64{cmp.Or(span.ImportedStartMs, span.StartMs), span.StartMs}
		} else if hasBootClock && span.Boot.ID == last.Boot.ID {
			candidates = slices.Insert(candidates, 0, span.Boot.UptimeMs+bootOffsetMs)
		}
		for _, candidateMs := range candidates {
			if minStartMs-ToleranceMs <= candidateMs && candidateMs <= maxStartMs+ToleranceMs {
				startMs = min(max(candidateMs, minStartMs+int64(index)), maxStartMs)
				break
			}
		}
		hasMoved = hasMoved || max(startMs-span.StartMs, span.StartMs-startMs) > maxIgnoredShiftMs
		correction.shiftsMs[index], span.StartMs = startMs-span.StartMs, startMs
		minEndMs, maxEndMs = minStartMs, startMs-1
	}
	if !hasMoved {
		return nil
	}
	return correction
}

func isClose(aMs, bMs int64) bool { return max(aMs-bMs, bMs-aMs) <= ToleranceMs }

// Correction maps the earlier estimates of a Clock to better ones. The caller applies it once to each estimate that
// it has stored, atomically with storing the Clock.
type Correction struct {
	// spans has the dates from before the correction.
	spans    []Span
	shiftsMs []int64
}

// GetFirstMs returns the least value that Apply may change.
func (c *Correction) GetFirstMs() int64 { return c.spans[0].getEndMs() + 1 }

// Apply corrects an estimate, and keeps the order of two. It returns a confirmed time, 0, or a future deadline unchanged.
func (c *Correction) Apply(estimateMs int64) int64 { return c.ApplyToInterval(estimateMs, estimateMs) }

// ApplyToInterval corrects an estimate of which the caller knows only that it is from firstMs to lastMs.
func (c *Correction) ApplyToInterval(firstMs, lastMs int64) int64 {
	isConfirmed := firstMs < c.GetFirstMs()+ToleranceMs && lastMs < c.spans[1].StartMs
	if isConfirmed || firstMs > c.GetLastMs()+ToleranceMs {
		return firstMs
	}
	index := len(c.spans) - 1
	for index > 1 && lastMs < c.spans[index].StartMs {
		index--
	}
	span := c.spans[index]
	return min(max(firstMs, span.StartMs), span.getEndMs()) + c.shiftsMs[index]
}

// GetLastMs returns the newest estimate from before the correction.
func (c *Correction) GetLastMs() int64 { return c.spans[len(c.spans)-1].getEndMs() }
