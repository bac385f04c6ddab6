package session

import (
	"math/bits"
	"math/rand/v2"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/memberlink"
)

// Every client must use the same numbers, or the entry could tell them apart. journal/phone-schedule.md has the reasons.
const (
	// With low data, a frame with one write slot leaves every lowDataInterval. One frame in lowDataPageFrames has a read slot too.
	// In the others, the write slot reads a record unless it writes one. journal/phone-latency.md compares the alternatives.
	lowDataInterval   = time.Second
	lowDataPageFrames = 2
	// readInterval is the time between two read slots without low data.
	readInterval = 500 * time.Millisecond
	// burstReadInterval replaces readInterval for burstDuration after coming online. A computer can afford that, however short the absence.
	burstReadInterval = time.Second / 32
	burstDuration     = 6 * time.Second
	// A member who comes online in the background starts at firstRampInterval. The interval doubles at firstRampStep, and at
	// each doubling of that time, until it reaches the background's. So a text waits for a small part of the time online.
	firstRampInterval = 1500 * time.Millisecond
	firstRampStep     = 30 * time.Second
)

// GetReadInterval returns the time between two regular read slots in the foreground.
func GetReadInterval(isLowData bool) time.Duration {
	if isLowData {
		return lowDataPageFrames * lowDataInterval
	}
	return readInterval
}

// schedule decides how many slots a round has. Its fields are all that the number depends on (I10).
type schedule struct {
	directory.Schedule
	roundInterval           time.Duration
	isBackground, isLowData bool
	// catchUpRoundsLeft and onlineAt are set on coming online, and not on a failover.
	catchUpRoundsLeft int
	onlineAt          instant
	// hasRamp is true if the member came online in the background, and has stayed there.
	hasRamp  bool
	boostEnd instant
	catchUp  catchUp
	// minAbsence is the argument of Session.SetAbsence, until the next catch-up.
	minAbsence time.Duration
	// budget mirrors the entry's. It counts refused slots too, so it is never the more generous one.
	budget directory.SlotBudget
	// chargedRound is the round of the last call of takeSlots.
	chargedRound uint64
	// allowance is the entry's slot allowance, from 1 to directory.MaxSlotAllowance.
	allowance uint32
	// phase selects the rounds of a member who does not submit to all. It is drawn on coming online, and never for a slot or a
	// failover: each recognized write would then narrow down its author.
	phase uint32
}

func newSchedule(rates directory.Schedule, roundInterval time.Duration, isBackground bool) schedule {
	return schedule{Schedule: rates, roundInterval: roundInterval, isBackground: isBackground, allowance: directory.MaxSlotAllowance}
}

func (s *schedule) drawPhase() { s.phase = rand.Uint32() }

// startCatchUp takes a member who comes online at now, after decidedRound, and lacks the indexes from nextIndexRound on.
func (s *schedule) startCatchUp(now instant, nextIndexRound, decidedRound uint64) {
	measureFrom := func(firstRound uint64) time.Duration {
		return time.Duration(decidedRound+1-min(firstRound, decidedRound+1)) * s.roundInterval
	}
	// An interrupted download of the indexes earns nothing twice within a session.
	absence := max(measureFrom(max(nextIndexRound, s.catchUp.syncRound+1)), s.minAbsence)
	indexDuration := measureFrom(nextIndexRound)
	if indexDuration > 0 {
		indexDuration = max(indexDuration, s.minAbsence)
	}
	s.catchUp.start(now, absence, min(indexDuration, directory.MessageLifetime), decidedRound)
	if s.isLowData || s.isBackground {
		s.catchUp.waveGap = lowDataWaveGap
	}
	s.catchUpRoundsLeft, s.onlineAt, s.hasRamp, s.minAbsence = s.CatchUpRounds, now, s.isBackground, 0
}

func (s *schedule) countRounds(interval time.Duration) uint64 {
	return uint64((interval + s.roundInterval - 1) / s.roundInterval)
}

// countFrameRounds returns how many rounds apart the submissions are, without a boost or an allowance.
func (s *schedule) countFrameRounds(now instant) uint64 {
	switch {
	case s.isBackground && s.hasRamp:
		return min(s.countRounds(firstRampInterval)<<bits.Len64(uint64((now-s.onlineAt)/firstRampStep)), s.BackgroundRounds)
	case s.isBackground:
		return s.BackgroundRounds
	case s.isLowData:
		return s.countRounds(lowDataInterval)
	}
	return 1
}

// countScheduledSlots returns the number of write slots in a submission without an allowance, and how many rounds apart those are.
func (s *schedule) countScheduledSlots(now instant) (slotCount int, periodRounds uint64) {
	switch {
	case now < s.boostEnd:
		return s.SlotLimit, 1
	case s.isBackground || s.isLowData:
		return 1, s.countFrameRounds(now)
	}
	return s.ForegroundSlots, 1
}

// hasLowDataFrames reports whether the member follows the schedule of lowDataInterval.
func (s *schedule) hasLowDataFrames(now instant) bool {
	return s.isLowData && !s.isBackground && now >= s.boostEnd
}

// acceptsReads reports whether the write slots of round may hold reads without an overlay. Their replies are then as long as a record.
func (s *schedule) acceptsReads(round uint64, now instant) bool {
	return s.isBackground || now < s.boostEnd || s.isLowData && s.countReadSlots(round, now) == 0
}

func (s *schedule) isFrameRound(round, periodRounds uint64) bool {
	return (round+uint64(s.phase))%periodRounds == periodRounds-1
}

// takeSlots returns the number of write slots in round, and counts them against the budget.
func (s *schedule) takeSlots(round uint64, now instant) (takenCount int) {
	if round < s.chargedRound {
		s.budget = 0 // It was charged by a clock that was ahead. A refusal would bring the entry's value.
	}
	s.chargedRound, s.catchUpRoundsLeft = round, max(s.catchUpRoundsLeft-1, 0)
	if s.CountBudgetSlots(s.budget, round) < s.SlotLimit {
		s.boostEnd = 0
	}
	takenCount, _ = s.countAllowedSlots(round, now)
	s.budget = s.ChargeBudget(s.budget, round, takenCount)
	return takenCount
}

// countAllowedSlots returns the number of write slots in round. An allowance omits frames evenly, and moves none.
func (s *schedule) countAllowedSlots(round uint64, now instant) (allowedCount int, isOmitted bool) {
	scheduledCount, periodRounds := s.countScheduledSlots(now)
	if !s.isFrameRound(round, periodRounds) {
		return 0, false
	}
	slotCount := min(uint64(scheduledCount)*directory.AllowanceRounds, uint64(s.allowance))
	position := (round + uint64(s.phase)) / periodRounds % directory.AllowanceRounds
	allowedCount = int((position+1)*slotCount/directory.AllowanceRounds - position*slotCount/directory.AllowanceRounds)
	return allowedCount, allowedCount == 0
}

// countReadSlots returns the number of read slots in round. A larger wave of the catch-up replaces them.
func (s *schedule) countReadSlots(round uint64, now instant) int {
	slotCount, periodRounds := 1, s.countFrameRounds(now)
	switch {
	case s.isBackground && periodRounds == s.BackgroundRounds:
		return 0 // A page would more than double the background's traffic.
	case !s.isBackground && s.isLowData:
		periodRounds *= lowDataPageFrames
	case !s.isBackground:
		interval := readInterval
		if s.catchUpRoundsLeft > 0 && now-s.onlineAt < burstDuration {
			interval = burstReadInterval
		}
		slotCount, periodRounds = min(max(int(s.roundInterval/interval), 1), maxWavePages), s.countRounds(interval)
	}
	// A computer's read slots are nearly all cover, which must not take the capacity that the allowance frees.
	if _, isOmitted := s.countAllowedSlots(round, now); !s.isFrameRound(round, periodRounds) || isOmitted && !s.isLowData && !s.isBackground {
		return 0
	}
	return slotCount
}

// countEmptyRounds returns the number of consecutive rounds without a slot from firstRound on, up to memberlink.MaxIndexDelayRounds.
func (s *schedule) countEmptyRounds(firstRound uint64, now instant) (count uint64) {
	future := *s
	for count < memberlink.MaxIndexDelayRounds && future.takeSlots(firstRound+count, now)+future.countReadSlots(firstRound+count, now) == 0 {
		count++
	}
	return count
}
