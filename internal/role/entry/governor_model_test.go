package entry

import (
	"math/rand/v2"
	"slices"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
)

const (
	modelInterval    = 500 * time.Millisecond
	modelTimeout     = 10 * time.Second
	modelTick        = 10 * time.Millisecond
	modelThroughput  = 20_000 // onions per round interval, at each stage
	modelMaxCapacity = 400_000
	modelRoundCount  = 400
	// modelOpenDeadline is how long after its open time a round can open and still be useful.
	modelOpenDeadline = modelInterval * 9 / 10
	// disturbanceStart is the round in which a burst, a stall or an added delay starts.
	disturbanceStart = 100
	// idleRoundCount is the number of rounds before the first member connects.
	idleRoundCount = 10
)

var modelSchedule = directory.Schedule{ForegroundSlots: 1, SlotLimit: 8}

// chainModel is a pipeline of equal stages, and then a fixed delay.
type chainModel struct {
	stageCount int
	// sharesCores divides a stage equally among its rounds. Otherwise it is first in, first out.
	sharesCores bool
	// isBoosted makes a burst come from the same members at the slot limit, and not from more members.
	isBoosted bool
	// baseLoad and burstLoad are the demand as a multiple of modelThroughput.
	baseLoad, burstLoad float64
	burstRoundCount     int
	isIdleBeforeBurst   bool
	// fixedDelay is in addition to 100 ms, and addedDelay in addition to that.
	fixedDelay, addedDelay, stallDuration time.Duration
	ignoresAllowance, hasFixedQuota       bool
	// addedWork is the share by which each onion's work grows at disturbanceStart, as when CPUs are lost.
	addedWork float64
	// delayJitter is the most by which a round's addedDelay is longer or shorter.
	delayJitter time.Duration
}

type modelRound struct {
	// roundSample has no onions if the round was skipped.
	roundSample
	// isThrottled is true if the round had a reduced slot allowance, or refusals by its quota.
	isThrottled bool

	number, stage int
	// stageWork is the time that the round needs at each stage, and remainingWork that at the current one.
	stageWork, remainingWork time.Duration
	workPerTick, jitter      time.Duration
}

// computeDemand returns what members offer to a round under slotAllowance.
func (m chainModel) computeDemand(number int, slotAllowance uint32) demand {
	load, slotLimit := m.baseLoad, float64(modelSchedule.SlotLimit)
	if number < idleRoundCount || number < disturbanceStart && m.isIdleBeforeBurst {
		load = 0
	} else if number >= disturbanceStart && number < disturbanceStart+m.burstRoundCount {
		load = m.burstLoad
	}
	memberLoad := load
	if m.isBoosted {
		memberLoad = max(min(load, m.baseLoad), load/slotLimit)
	}
	boostedLoad, maxRate := (load-memberLoad)/(slotLimit-1), float64(slotAllowance)/directory.AllowanceRounds
	return demand{((memberLoad-boostedLoad)*min(maxRate, 1) + boostedLoad*min(maxRate, slotLimit)) * modelThroughput, memberLoad * modelThroughput}
}

func (m chainModel) simulateRounds() []modelRound {
	g, rounds := newGovernor(modelSchedule, modelInterval, modelTimeout), make([]modelRound, modelRoundCount)
	random := rand.New(rand.NewPCG(uint64(m.stageCount), uint64(m.burstRoundCount)))
	var undecided []*modelRound
	var unreported []roundSample
	slotAllowance := uint32(directory.MaxSlotAllowance)
	var next time.Duration
	for now := time.Duration(0); now < modelRoundCount*modelInterval; now = next {
		next = m.advanceRounds(undecided, now)
		for ; len(undecided) > 0 && undecided[0].delay > 0; undecided = undecided[1:] {
			unreported = append(unreported, undecided[0].roundSample)
		}
		if now%modelInterval == 0 && !m.hasFixedQuota {
			for ; len(unreported) > 0; unreported = unreported[1:] {
				g.observeRound(unreported[0])
			}
		}
		if now%modelInterval != modelOpenDeadline {
			continue
		}
		number := int(now / modelInterval)
		// Members apply an allowance from the next round on, and the governor gets the demand two rounds later.
		round := &rounds[number]
		round.number, round.isThrottled = number, slotAllowance < directory.MaxSlotAllowance
		if m.ignoresAllowance {
			slotAllowance = directory.MaxSlotAllowance
		}
		offered := m.computeDemand(number, slotAllowance).slotCount
		if len(undecided) < directory.MaxUndecidedRounds {
			var quota uint32
			quota, slotAllowance = g.planRound(modelMaxCapacity, m.computeDemand(number-2, directory.MaxSlotAllowance))
			round.onionCount, round.isThrottled = min(offered, float64(quota)), round.isThrottled || offered > float64(quota)
			round.stageWork = time.Duration((0.9 + 0.2*random.Float64()) * round.onionCount / modelThroughput * float64(modelInterval))
			if number >= disturbanceStart {
				round.stageWork += time.Duration(m.addedWork * float64(round.stageWork))
			}
			if m.delayJitter > 0 {
				round.jitter = time.Duration((2*random.Float64() - 1) * float64(m.delayJitter))
			}
			round.remainingWork, undecided = round.stageWork, append(undecided, round)
		} else if !m.hasFixedQuota {
			g.observeSkippedRounds(uint64(number - undecided[len(undecided)-1].number))
		}
	}
	return rounds
}

// advanceRounds sets the delay of each round that has finished or timed out. It then runs the ticks up
// to the next event, whose time it returns.
func (m *chainModel) advanceRounds(undecided []*modelRound, now time.Duration) time.Duration {
	step := modelOpenDeadline - now%modelInterval
	if step <= 0 {
		step = modelInterval - now%modelInterval
	}
	sinceDisturbance := now - disturbanceStart*modelInterval
	isStalled := sinceDisturbance >= 0 && sinceDisturbance < m.stallDuration
	if isStalled {
		step = min(step, m.stallDuration-sinceDisturbance)
	}
	running := make([]*modelRound, 0, directory.MaxUndecidedRounds)
	for _, round := range undecided {
		switch age := now - time.Duration(round.number+1)*modelInterval; {
		case age < 0 || round.delay > 0:
		case age >= modelTimeout || round.stage > m.stageCount:
			round.delay, round.isCommitted = age, age < modelTimeout
		case !isStalled:
			running = append(running, round)
		}
	}
	for _, round := range running {
		if round.workPerTick = m.computeWorkPerTick(round, running); round.workPerTick > 0 {
			step = min(step, max((round.remainingWork+round.workPerTick-1)/round.workPerTick, 1)*modelTick)
		}
	}
	for _, round := range running {
		if round.remainingWork -= step / modelTick * round.workPerTick; round.remainingWork > 0 {
			continue
		}
		if round.stage++; round.stage < m.stageCount {
			round.remainingWork += round.stageWork
		} else if round.remainingWork = 100*time.Millisecond + m.fixedDelay; sinceDisturbance >= 0 {
			round.remainingWork += m.addedDelay + round.jitter
		}
	}
	return now + step
}

// computeWorkPerTick returns round's share of its stage in one modelTick.
func (m *chainModel) computeWorkPerTick(round *modelRound, running []*modelRound) time.Duration {
	if round.stage == m.stageCount {
		return modelTick
	}
	roundCount := 0
	for _, other := range running {
		if other.stage != round.stage {
			continue
		}
		if roundCount++; !m.sharesCores {
			if other != round {
				return 0
			}
			break
		}
	}
	return modelTick / time.Duration(roundCount)
}

// computeGoodput returns a multiple of modelThroughput.
func computeGoodput(rounds []modelRound) (goodput float64) {
	for _, round := range rounds {
		if round.isCommitted {
			goodput += round.onionCount / float64(len(rounds)) / modelThroughput
		}
	}
	return goodput
}

// findPeakLoads returns the highest goodput at any constant load without the governor, and the highest
// at which no round is skipped. A deep pipeline reaches the first only with a delay of several seconds.
func (m chainModel) findPeakLoads() (peak, losslessPeak float64) {
	for m.hasFixedQuota, m.baseLoad = true, 0.1; m.baseLoad < 2; m.baseLoad += 0.01 {
		rounds := m.simulateRounds()[disturbanceStart : modelRoundCount-modelTimeout/modelInterval]
		peak = max(peak, computeGoodput(rounds))
		if !slices.ContainsFunc(rounds, func(round modelRound) bool { return !round.isCommitted }) {
			losslessPeak = m.baseLoad
		}
	}
	return peak, losslessPeak
}

// countRecoveryRounds returns how many rounds from start pass before all are like those before the disturbance.
func countRecoveryRounds(rounds []modelRound, start int) int {
	for index, round := range slices.Backward(rounds[start : modelRoundCount-modelTimeout/modelInterval]) {
		if round.isThrottled || !round.isCommitted || round.delay > rounds[disturbanceStart-10].delay*5/4 {
			return index + 1
		}
	}
	return 0
}
