package entry

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

// The model has the sizes and times of the alert at full size: a decision after 0.7 s, replies after 1.2 s, and hops
// that are busy for 40% of the time. All classes share each hop, and the write class's forward pass has priority.
const (
	alertWriteCount, alertReadCount, alertCatchUpCount, alertChunkCount = 57_000, 23_000, 3000, 1400

	hopCount          = 5
	forwardWeight     = 3
	hopTailDelay      = 60 * time.Millisecond
	lateOpeningDelay  = 150 * time.Millisecond
	disturbanceTime   = 40 * time.Second
	maxLaneRoundCount = 2 * directory.MaxUndecidedRounds
)

// hopWork is one hop's time for an onion's forward pass, and for its reply, in nanoseconds.
var hopWork = [onion.ClassCount][2]float64{onion.ClassWrite: {1000, 700}, onion.ClassRead: {800, 2100}, onion.ClassUpload: {18_000, 0}}

// disturbance lasts from disturbanceTime for duration. The zero value is none.
type disturbance struct {
	duration time.Duration
	// addedLoad and addedWork are shares of the alert's demand, and of each onion's work.
	addedLoad, addedWork float64
	// rampDuration is the time in which addedLoad is reached.
	rampDuration time.Duration
	// addedDelay is in each forward pass. So is a log-normal delay of the seal with the median sealJitter, and a p99 of 7 times that.
	addedDelay, sealJitter time.Duration
	// isOutage stops one hop. losesState ends it with new controllers, and changesLeader with new ones for the lanes.
	isOutage, losesState, changesLeader bool
	// slowsOneHop applies addedWork to one hop, which then waits for a starved worker.
	slowsOneHop bool
}

// modelPass is one round of one class.
type modelPass struct {
	class                onion.Class
	number               uint64
	onionCount, capacity float64
	// step counts the hops of both directions. The pass works on it from readyTime.
	step                               int
	remainingWork                      float64
	startTime, readyTime, decisionTime time.Duration
}

// networkModel runs every controller of the entry in a closed loop, in virtual time. Members repeat the reads and chunks that fail.
type networkModel struct {
	disturbance
	*modelControllers
	random *rand.Rand
	now    time.Duration

	passes                    []*modelPass
	undecided                 []*modelPass
	lastRound, committedRound uint64
	slotAllowance             uint32
	sealDelays                map[uint64]time.Duration
	// backlogs are the catch-up pages and the chunks that wait.
	backlogs    [onion.ClassCount]float64
	lastSamples [onion.ClassCount]*hushpb.LaneSample
	records     []roundRecord
}

// roundRecord is the result of one round number.
type roundRecord struct {
	demand, offeredCount, admittedCount, storedCount float64
	// delay runs from the close to the decision.
	delay                            time.Duration
	isThrottled, isCapped, isTimeout bool
	// laneCounts are the onions with replies, and capacities the limits, by class.
	laneCounts, capacities [onion.ClassCount]float64
	chunkBacklog           float64
}

func simulateNetwork(scenario disturbance, seed uint64, duration time.Duration) []roundRecord {
	m := &networkModel{
		disturbance: scenario, modelControllers: newModelControllers(), random: rand.New(rand.NewPCG(seed, 0)),
		slotAllowance: directory.MaxSlotAllowance, sealDelays: map[uint64]time.Duration{}, records: make([]roundRecord, (duration+2*modelTimeout)/modelInterval),
	}
	for ; m.now < duration+modelTimeout+modelInterval; m.now += modelTick {
		if m.now == disturbanceTime+m.duration && (m.losesState || m.changesLeader) {
			m.replaceControllers()
		}
		m.advancePasses()
		if m.now%modelInterval == 0 {
			m.closeRound(uint64(m.now / modelInterval))
		}
		m.openRound()
	}
	return m.records[:duration/modelInterval]
}

func (m *networkModel) replaceControllers() {
	fresh := newModelControllers()
	if m.lanes = fresh.lanes; m.losesState {
		m.modelControllers, m.lastSamples = fresh, [onion.ClassCount]*hushpb.LaneSample{}
	}
}

func (m *networkModel) isDisturbed() bool {
	return m.now >= disturbanceTime && m.now < disturbanceTime+m.duration
}

// computeLoad returns a multiple of the alert, which is reached after the first 20 s.
func (m *networkModel) computeLoad() float64 {
	if m.isDisturbed() {
		return 1 + m.addedLoad*min(float64(m.now-disturbanceTime+1)/float64(m.rampDuration+1), 1)
	}
	return min(float64(m.now+modelInterval)/float64(disturbanceTime/2), 1)
}

func getCloseTime(round uint64) time.Duration { return time.Duration(round+1) * modelInterval }

// closeRound runs the lanes of the round before current, and takes the members' submissions to current.
func (m *networkModel) closeRound(current uint64) {
	load, record := m.computeLoad(), &m.records[current]
	record.demand, record.isThrottled = load*alertWriteCount, m.slotAllowance < directory.MaxSlotAllowance
	share := min(float64(m.slotAllowance)/directory.AllowanceRounds, 1)
	record.offeredCount = share * record.demand
	m.backlogs[onion.ClassRead] += load * alertCatchUpCount
	m.backlogs[onion.ClassUpload] += load * alertChunkCount
	if current > 0 {
		m.runLane(onion.ClassRead, current-1, share*load*alertReadCount, min(m.backlogs[onion.ClassRead], alertReadCount))
		m.runLane(onion.ClassUpload, current-1, 0, m.backlogs[onion.ClassUpload])
	}
	record.chunkBacklog = m.backlogs[onion.ClassUpload]
}

// runLane offers one onion for each of submissionCount, and backlogCount more.
func (m *networkModel) runLane(class onion.Class, round uint64, submissionCount, backlogCount float64) {
	sample, runningCount := m.lastSamples[class], 0
	if sample.GetRound()+2*maxLaneRoundCount < round {
		sample = nil
	}
	for _, pass := range m.passes {
		if pass.class != class {
			continue
		}
		if runningCount++; pass.number > m.lastSamples[class].GetRound() && int64(m.now-pass.startTime) > sample.GetDurationNs() {
			sample = m.buildSample(pass)
			sample.Running = true
		}
	}
	if runningCount >= maxLaneRoundCount || time.Duration(round-m.committedRound)*modelInterval > modelTimeout {
		return
	}
	var undecidedDelay time.Duration
	if len(m.undecided) > 0 {
		undecidedDelay = m.now - m.undecided[0].startTime
	}
	capacity := m.planLane(class, round, sample, submissionCount, undecidedDelay)
	pass := &modelPass{class: class, number: round, onionCount: min(submissionCount+backlogCount, capacity), capacity: capacity}
	m.records[round].capacities[class], m.backlogs[class] = capacity, m.backlogs[class]-max(pass.onionCount-submissionCount, 0)
	m.startPass(pass, m.now)
}

func (m *networkModel) buildSample(pass *modelPass) *hushpb.LaneSample {
	sample := &hushpb.LaneSample{Round: pass.number, OnionCount: uint32(pass.onionCount), DurationNs: int64(m.now - pass.startTime)}
	if pass.onionCount == pass.capacity {
		sample.ReachedCapacity = uint32(pass.capacity)
	}
	return sample
}

func (m *networkModel) openRound() {
	round := m.selectRound(m.now, m.lastRound, m.slotAllowance)
	if round <= m.lastRound || len(m.undecided) >= directory.MaxUndecidedRounds {
		return
	}
	current, record := uint64(m.now/modelInterval), &m.records[round]
	reported := m.records[max(current, 2)-2].demand
	var quota uint32
	quota, m.slotAllowance = m.planWrites(current-m.lastRound-1, demand{reported, reported})
	record.admittedCount, record.isCapped = min(record.offeredCount, float64(quota)), record.offeredCount > float64(quota)
	pass := &modelPass{number: round, onionCount: record.admittedCount}
	m.lastRound, m.undecided = round, append(m.undecided, pass)
	m.startPass(pass, max(getCloseTime(round), m.now))
	pass.readyTime += max(m.now+lateOpeningDelay-pass.startTime, 0)
}

func (m *networkModel) startPass(pass *modelPass, startTime time.Duration) {
	sealDelay, isDrawn := m.sealDelays[pass.number]
	if !isDrawn && m.isDisturbed() {
		sealDelay = m.addedDelay + time.Duration(float64(m.sealJitter)*math.Exp(0.85*m.random.NormFloat64()))
	}
	m.sealDelays[pass.number] = sealDelay
	pass.startTime, pass.readyTime, pass.step = startTime, startTime+sealDelay, -1
	m.finishStep(pass)
	m.passes = append(m.passes, pass)
}

func (m *networkModel) finishStep(pass *modelPass) {
	pass.readyTime = max(pass.readyTime, m.now) + time.Duration((0.5+m.random.Float64())*float64(hopTailDelay))
	if pass.step++; pass.step < 2*hopCount {
		pass.remainingWork = pass.onionCount * hopWork[pass.class][pass.step/hopCount]
	}
}

// findHop returns -1 for a pass that waits.
func (m *networkModel) findHop(pass *modelPass) (hop int, weight float64) {
	switch hop = min(pass.step, 2*hopCount-1-pass.step); {
	case pass.readyTime > m.now, hop == hopCount/2 && m.isOutage && m.isDisturbed(), pass.class == onion.ClassWrite && pass.step == hopCount && pass.decisionTime == 0:
		return -1, 0
	case pass.class == onion.ClassWrite && pass.step < hopCount:
		return hop, forwardWeight
	}
	return hop, 1
}

func (m *networkModel) advancePasses() {
	var totalWeights [hopCount]float64
	for _, pass := range m.passes {
		if hop, weight := m.findHop(pass); hop >= 0 {
			totalWeights[hop] += weight
		}
	}
	for _, pass := range m.passes {
		if hop, weight := m.findHop(pass); hop >= 0 {
			work := float64(modelTick)
			if m.isDisturbed() && (!m.slowsOneHop || hop == hopCount/2) {
				work /= 1 + m.addedWork
			}
			if pass.remainingWork -= work * weight / totalWeights[hop]; pass.remainingWork <= 0 {
				m.finishStep(pass)
			}
		}
	}
	if len(m.undecided) > 0 {
		m.decideRound(m.undecided[0])
	}
	m.passes = slices.DeleteFunc(m.passes, m.finishPass)
}

func (m *networkModel) decideRound(pass *modelPass) {
	record := &m.records[pass.number]
	if record.isTimeout = m.now >= getCloseTime(pass.number)+modelTimeout; !record.isTimeout && (pass.step < hopCount || pass.readyTime > m.now) {
		return
	}
	pass.decisionTime, record.delay, m.undecided = m.now, m.now-getCloseTime(pass.number), m.undecided[1:]
	m.governor.observeDecision(m.now-pass.startTime, modelInterval)
	if !record.isTimeout {
		record.storedCount, m.committedRound = pass.onionCount, pass.number
	}
}

// finishPass reports whether pass has ended.
func (m *networkModel) finishPass(pass *modelPass) bool {
	record, hasReplies := &m.records[pass.number], pass.step == 2*hopCount
	switch {
	case pass.class == onion.ClassWrite:
		if pass.decisionTime == 0 || !hasReplies && !record.isTimeout && m.now < pass.decisionTime+retentionDelay/2 {
			return false
		}
		closeTime := getCloseTime(pass.number)
		m.observeWrites(pass.number, roundSample{pass.onionCount, max(record.delay, (m.now-closeTime)/2), !record.isTimeout}, pass.startTime-closeTime)
	case hasReplies:
		record.laneCounts[pass.class], m.lastSamples[pass.class] = pass.onionCount, m.buildSample(pass)
	case m.now < pass.startTime+modelTimeout/2:
		return false
	case pass.class == onion.ClassUpload:
		m.backlogs[pass.class] += pass.onionCount
	default:
		m.backlogs[pass.class] += pass.onionCount / 5 // The others were cover.
	}
	return true
}
