package session

import (
	"math/rand/v2"

	"hushmarket.example/hush/internal/protocol/directory"
)

// Every client must use the same numbers, or the entry could tell them apart. journal/catch-up.md has the reasons.
const (
	// The credit is at most baseCreditLimit, and dailyCreditLimit more for each day offline, up to maxCreditLimit.
	baseCreditLimit  = 640
	dailyCreditLimit = 192
	maxCreditLimit   = 4096
	// A refusal for lack of capacity ends the peak rate for minPeakPauseRounds to twice that.
	minPeakPauseRounds = 8
)

// catchUpCredit holds the slots that a member has earned while offline. It changes only with what the
// entry knows: when the member was online, which indexes it was sent, and which submissions were refused (I10).
type catchUpCredit struct {
	slotCount int
	// The credit is spent once indexRound has reached syncRound. Before that the member cannot know what to read.
	indexRound, syncRound uint64
	// peakRound is the first round that may have Schedule.PeakSlots.
	peakRound uint64
	// peakReduction lowers Schedule.PeakSlots to what the uplink carries in time. A late submission halves the rate, and each round raises it by one.
	peakReduction int
}

// startCatchUp takes a member who comes online after decidedRound, and lacks the indexes from nextIndexRound on.
func (s *schedule) startCatchUp(nextIndexRound, decidedRound uint64) {
	// An interrupted download of the indexes earns nothing twice within a session.
	firstRound := max(nextIndexRound, s.credit.syncRound+1)
	offlineRounds := max(decidedRound+1-min(firstRound, decidedRound+1), s.minOfflineRounds)
	s.minOfflineRounds = 0
	// By default, a member can read all that one boosted contact has sent.
	earnedCount := offlineRounds * uint64(s.SlotLimit)
	if s.isBackground {
		earnedCount = offlineRounds / s.BackgroundRounds
	} else if s.isLowData {
		earnedCount = offlineRounds * uint64(s.ForegroundSlots)
	}
	limit := min(baseCreditLimit+offlineRounds*dailyCreditLimit/s.DayRounds, maxCreditLimit)
	s.credit.slotCount = max(s.credit.slotCount, int(min(uint64(s.credit.slotCount)+earnedCount, limit)))
	s.credit.indexRound, s.credit.syncRound, s.catchUpRoundsLeft = nextIndexRound-1, decidedRound, s.CatchUpRounds
}

// takeCredit returns the number of slots that the credit gives round, at most budgetCount. An
// allowance suspends it, so catch-ups are the first to yield to an overload.
func (s *schedule) takeCredit(round uint64, budgetCount int) int {
	credit := &s.credit
	if credit.slotCount == 0 || credit.indexRound < credit.syncRound || s.allowance < directory.MaxSlotAllowance {
		return 0
	}
	if budgetCount < s.PeakSlots {
		credit.slotCount = 0
		return 0
	}
	slotCount := min(credit.slotCount, s.PeakSlots-credit.peakReduction)
	credit.peakReduction = max(credit.peakReduction-1, 0)
	if round < credit.peakRound {
		slotCount = min(slotCount, s.SlotLimit)
	}
	credit.slotCount -= slotCount
	return slotCount
}

// refundCredit takes the refusal of a submission of slotCount slots to round.
func (s *schedule) refundCredit(round uint64, slotCount int, isOverloaded bool) {
	if slotCount <= s.SlotLimit {
		return
	}
	s.credit.slotCount += slotCount
	if isOverloaded {
		s.credit.peakRound = round + minPeakPauseRounds + rand.N[uint64](minPeakPauseRounds+1)
	} else {
		s.credit.peakReduction = max(s.credit.peakReduction, s.PeakSlots-max(min(slotCount, s.PeakSlots-s.credit.peakReduction)/2, s.SlotLimit))
	}
}
