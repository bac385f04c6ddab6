package clock

import (
	"time"

	"hushmarket.example/hush/client/internal/networktime"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/directory"
)

// Only this file and readBootClock read a clock. See "Time" in docs/sending.md.

var (
	TimeKey         = schema.TableDocuments.BuildKey([]byte("time"))
	monotonicOrigin = time.Now()
)

// Sources holds the clocks. Outside tests, LoadTime sets them.
type Sources struct {
	GetLocalTime     func() time.Time
	GetMonotonicTime func() time.Duration
	// GetEntryTime returns false unless it accounts for every sleep.
	GetEntryTime func() (time.Time, bool)
	GetBootTime  func() networktime.BootReading
}

// timeRecord is stored by each transaction that writes, so it covers every estimate in the store.
type timeRecord struct {
	Estimator networktime.Clock
	// SequenceLead only increases. See GetMinSequence.
	SequenceLead uint64 `cbor:",omitzero"`
	// HasExpiredTexts is false if schema.TableExpiredTexts is empty.
	HasExpiredTexts bool `cbor:",omitzero"`
}

// LoadTime follows LoadProgress.
func (c *Clock) LoadTime(network *directory.Network, s *session.Session) {
	c.network = network
	if c.GetLocalTime == nil {
		c.Sources = Sources{time.Now, func() time.Duration { return time.Since(monotonicOrigin) }, s.Now, readBootClock}
	}
	if !c.DB.LoadValue(TimeKey, &c.timeRecord) {
		c.Estimator = networktime.New(network.OpenTime(c.GetCurrentRound()).UnixMilli())
		c.Estimator.OffsetMs, c.Estimator.HasOffset = c.GetEarlierOffsetMs(), c.HasClockLag
	}
	c.readClocks()
}

// GetEarlierOffsetMs returns the error of the wall clock that an earlier release has measured, to within ClockToleranceRounds.
func (c *Clock) GetEarlierOffsetMs() int64 {
	if max(c.ClockLagRounds, -c.ClockLagRounds) <= 2*ClockToleranceRounds {
		return 0
	}
	return c.ClockLagRounds * c.network.RoundInterval.Milliseconds()
}

func (c *Clock) readClocks() {
	if c.Estimator.Advance(networktime.Reading{WallMs: c.GetLocalTime().UnixMilli(), MonotonicMs: c.GetMonotonicTime().Milliseconds()}) {
		c.Estimator.SetBoot(c.GetBootTime())
	}
}

// ForgetDevice follows the import of a backup. It returns nil or the correction of the backup's estimates.
func (c *Clock) ForgetDevice() *networktime.Correction {
	c.Estimator.ForgetDevice()
	c.readClocks()
	return c.Estimator.Reconsider()
}

// UpdateTime reads the clocks, and returns nil or the correction of the earlier estimates.
func (c *Clock) UpdateTime() *networktime.Correction {
	c.readClocks()
	if now, isKnown := c.GetEntryTime(); isKnown && !now.Before(c.network.OpenTime(c.GetCurrentRound())) {
		c.isProgressDirty = c.isProgressDirty || !c.Estimator.IsConfirmed()
		return c.Estimator.Confirm(now.UnixMilli())
	}
	return c.Estimator.Reconsider()
}

// GetNetworkTime returns the estimate of the network's time at the start of the transaction.
// redate.Corrector.redateRecords must correct each result that is stored.
func (c *Clock) GetNetworkTime() time.Time { return time.UnixMilli(c.Estimator.EstimateMs()) }

// GetOpenRound is GetNetworkTime as a round, which follows every round that is known to be decided.
func (c *Clock) GetOpenRound() uint64 {
	return max(c.network.RoundAt(c.GetNetworkTime()), c.GetCurrentRound()+1)
}

// RedateRound applies correction to a result of GetOpenRound.
func (c *Clock) RedateRound(correction *networktime.Correction, round uint64) uint64 {
	if round > c.network.RoundAt(time.UnixMilli(correction.GetLastMs())) {
		return round
	}
	correctedMs := correction.ApplyToInterval(c.network.OpenTime(round).UnixMilli(), c.network.CloseTime(round).UnixMilli()-1)
	return c.network.RoundAt(time.UnixMilli(correctedMs + 1)) // A round may open inside a millisecond.
}

// ClockToleranceRounds is the difference up to which two estimates of the current round agree.
const ClockToleranceRounds = 2

// GetMinSequence returns the least sequence number of a new payload. It increases with the time, so it also does after a
// restore. If a fast clock has put earlier numbers ahead, it follows those at half the rate, until the time has caught up.
func (c *Clock) GetMinSequence() uint64 { return c.ComputeMinSequence(c.GetOpenRound()) }

func (c *Clock) ComputeMinSequence(round uint64) uint64 {
	return max(2*round, round+c.SequenceLead) * directory.MaxSlotsPerRound / 2
}

// IsSequenceDated reports whether GetMinSequence shows the time.
func (c *Clock) IsSequenceDated() bool {
	return c.Estimator.IsReliable() && c.SequenceLead <= c.GetOpenRound()
}

// RaiseSequenceLead takes the SequenceLead of this profile or of another copy, and reports whether that is higher.
func (c *Clock) RaiseSequenceLead(lead uint64) (isRaised bool) {
	isRaised = lead > c.SequenceLead
	c.SequenceLead = max(c.SequenceLead, lead)
	c.SaveProgress()
	return isRaised
}

func RedateTime(correction *networktime.Correction, estimate time.Time) time.Time {
	return estimate.Add(time.Duration(correction.Apply(estimate.UnixMilli())-estimate.UnixMilli()) * time.Millisecond)
}
