package client

import (
	"time"

	"hushmarket.example/hush/client/internal/networktime"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/directory"
)

// Only this file and readBootClock read a clock. See "Time" in docs/sending.md.

var (
	timeKey         = tableDocuments.buildKey([]byte("time"))
	monotonicOrigin = time.Now()
)

// timeSources holds the clocks. Outside tests, loadTime sets them.
type timeSources struct {
	getLocalTime     func() time.Time
	getMonotonicTime func() time.Duration
	// getEntryTime returns false unless it accounts for every sleep.
	getEntryTime func() (time.Time, bool)
	getBootTime  func() networktime.BootReading
}

// timeRecord is stored by each transaction that writes, so it covers every estimate in the store.
type timeRecord struct {
	Estimator networktime.Clock
	// SequenceLead only increases. See getMinSequence.
	SequenceLead uint64 `cbor:",omitzero"`
	// HasExpiredTexts is false if tableExpiredTexts is empty.
	HasExpiredTexts bool `cbor:",omitzero"`
}

// loadTime follows loadProgress.
func (c *roundClock) loadTime(network *directory.Network, s *session.Session) {
	if c.network = network; c.getLocalTime == nil {
		c.timeSources = timeSources{time.Now, func() time.Duration { return time.Since(monotonicOrigin) }, s.Now, readBootClock}
	}
	if !c.db.LoadValue(timeKey, &c.timeRecord) {
		c.Estimator = networktime.New(network.OpenTime(c.getCurrentRound()).UnixMilli())
		c.Estimator.OffsetMs, c.Estimator.HasOffset = c.getEarlierOffsetMs(), c.HasClockLag
	}
	c.readClocks()
}

// getEarlierOffsetMs returns the error of the wall clock that an earlier release has measured, to within clockToleranceRounds.
func (c *roundClock) getEarlierOffsetMs() int64 {
	if max(c.ClockLagRounds, -c.ClockLagRounds) <= 2*clockToleranceRounds {
		return 0
	}
	return c.ClockLagRounds * c.network.RoundInterval.Milliseconds()
}

func (c *roundClock) readClocks() {
	if c.Estimator.Advance(networktime.Reading{WallMs: c.getLocalTime().UnixMilli(), MonotonicMs: c.getMonotonicTime().Milliseconds()}) {
		c.Estimator.SetBoot(c.getBootTime())
	}
}

// forgetDevice follows the import of a backup.
func (c *roundClock) forgetDevice() {
	c.Estimator.ForgetDevice()
	c.readClocks()
	c.Estimator.Reconsider() // The caller has stored no estimate of this device.
}

// updateTime reads the clocks, and returns nil or the correction of the earlier estimates.
func (c *roundClock) updateTime() *networktime.Correction {
	c.readClocks()
	if now, isKnown := c.getEntryTime(); isKnown && !now.Before(c.network.OpenTime(c.getCurrentRound())) {
		c.isProgressDirty = c.isProgressDirty || !c.Estimator.IsConfirmed()
		return c.Estimator.Confirm(now.UnixMilli())
	}
	return c.Estimator.Reconsider()
}

// getNetworkTime returns the estimate of the network's time at the start of the transaction.
// Client.redateRecords must correct each result that is stored.
func (c *roundClock) getNetworkTime() time.Time { return time.UnixMilli(c.Estimator.EstimateMs()) }

// getOpenRound is getNetworkTime as a round, which follows every round that is known to be decided.
func (c *roundClock) getOpenRound() uint64 {
	return max(c.network.RoundAt(c.getNetworkTime()), c.getCurrentRound()+1)
}

// redateRound applies correction to a result of getOpenRound.
func (c *roundClock) redateRound(correction *networktime.Correction, round uint64) uint64 {
	if round > c.network.RoundAt(time.UnixMilli(correction.GetLastMs())) {
		return round
	}
	correctedMs := correction.ApplyToInterval(c.network.OpenTime(round).UnixMilli(), c.network.CloseTime(round).UnixMilli()-1)
	return c.network.RoundAt(time.UnixMilli(correctedMs + 1)) // A round may open inside a millisecond.
}

// clockToleranceRounds is the difference up to which two estimates of the current round agree.
const clockToleranceRounds = 2

// getMinSequence returns the least sequence number of a new payload. It increases with the time, so it also does after a
// restore. If a fast clock has put earlier numbers ahead, it follows those at half the rate, until the time has caught up.
func (c *roundClock) getMinSequence() uint64 { return c.computeMinSequence(c.getOpenRound()) }

func (c *roundClock) computeMinSequence(round uint64) uint64 {
	return max(2*round, round+c.SequenceLead) * directory.MaxSlotsPerRound / 2
}

// isSequenceDated reports whether getMinSequence shows the time.
func (c *roundClock) isSequenceDated() bool {
	return c.Estimator.IsReliable() && c.SequenceLead <= c.getOpenRound()
}

// raiseSequenceLead takes the SequenceLead of this profile or of another copy, and reports whether it applies from now on.
func (c *roundClock) raiseSequenceLead(lead uint64) (isRaised bool) {
	isRaised = lead > max(c.SequenceLead, c.getOpenRound())
	c.SequenceLead = max(c.SequenceLead, lead)
	c.saveProgress()
	return isRaised
}
