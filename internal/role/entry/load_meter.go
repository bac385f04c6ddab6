package entry

import (
	"cmp"
	"sync"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// meteredRoundCount exceeds the number of rounds from a round's opening to its timeout.
const meteredRoundCount = 64

// minLateCount keeps a few members with slow links from counting as an overload.
const minLateCount = 16

// backlogRoundCount covers several of a starved replica's passes over its sockets.
const backlogRoundCount = 16

// A replica is behind if minLateRoundCount of those rounds had late reads. Those after an outage of the members' path take fewer.
const minLateRoundCount = failoverRoundCount + 1

// slowStartFactor doubles an allowance in 12 rounds, which is longer than the governor takes to respond.
const slowStartFactor = 1 + 1.0/16

// fastStartFactor applies instead while no recent round has had late reads. The first such round ends it.
const fastStartFactor = 1.25

// loadMeter collects one shard replica's inputs to the governor.
type loadMeter struct {
	mutex  sync.Mutex
	rounds [meteredRoundCount]meteredRound
	// allowanceLimit is 0 except during the slow start of limitAllowance.
	allowanceLimit float64
}

type meteredRound struct {
	number uint64
	// staleDemand was read during the round, for rounds that had been reported. It counts only while the replica is behind.
	demand, staleDemand demand
	// delay is 0 until the round has finished.
	delay time.Duration
	// readCount connections had a submission read while the round was open, and lateCount of them
	// after that submission's round had closed, by totalLateness together.
	readCount, lateCount int
	totalLateness        time.Duration
}

// computeReadDelay returns how far the replica is behind its sockets, or 0 unless most connections show that.
func (r *meteredRound) computeReadDelay() time.Duration {
	if r.lateCount < minLateCount || 2*r.lateCount <= r.readCount {
		return 0
	}
	return r.totalLateness / time.Duration(r.lateCount)
}

// demand is what members would offer to one round without a slot allowance.
type demand struct{ slotCount, submissionCount float64 }

func (d *demand) add(other demand) {
	d.slotCount, d.submissionCount = d.slotCount+other.slotCount, d.submissionCount+other.submissionCount
}

// estimateDemand returns the demand that one submission of slotCount slots represents. Under an allowance
// of less than a slot per round, that includes the members who skip the round. The member's statements
// are bounded by slotLimit and by half of publishedAllowance.
func estimateDemand(request *hushpb.Submission, slotCount, slotLimit int, publishedAllowance uint32) demand {
	if request.SlotAllowance == 0 {
		return demand{float64(min(slotCount, slotLimit)), 1}
	}
	submissionCount := max(directory.AllowanceRounds/float64(max(request.SlotAllowance, publishedAllowance/2)), 1)
	return demand{submissionCount * min(max(float64(request.ScheduledSlotCount), float64(slotCount)), float64(slotLimit)), submissionCount}
}

// getRound runs under mutex.
func (m *loadMeter) getRound(number uint64) *meteredRound {
	round := &m.rounds[number%meteredRoundCount]
	if round.number != number {
		*round = meteredRound{number: number}
	}
	return round
}

func (m *loadMeter) addDemand(number uint64, added demand) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.getRound(number).demand.add(added)
}

func (m *loadMeter) addStaleDemand(number uint64, added demand) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.getRound(number).staleDemand.add(added)
}

// addRead takes one submission of each connection in round number. lateness is the time since the close of the submission's round.
func (m *loadMeter) addRead(number uint64, lateness time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	round := m.getRound(number)
	if round.readCount++; lateness > 0 {
		round.lateCount, round.totalLateness = round.lateCount+1, round.totalLateness+lateness
	}
}

// finishRound allows the reply pass as much time as the forward pass. It adds the time that submissions waited in
// their sockets, because a round that they all missed is empty, and so finishes quickly. Only the first call counts.
func (m *loadMeter) finishRound(number uint64, decisionDelay, replyDelay time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if round := m.getRound(number); round.delay == 0 {
		round.delay = max(decisionDelay, replyDelay/2)
		if _, wasBehind := m.sumRecentRounds(number); wasBehind {
			round.delay += round.computeReadDelay()
		}
	}
}

// sumRecentRounds runs under mutex, and covers backlogRoundCount rounds up to lastRound.
func (m *loadMeter) sumRecentRounds(lastRound uint64) (total demand, wasBehind bool) {
	lateRoundCount := 0
	for _, round := range m.rounds {
		if round.number <= lastRound && lastRound-round.number < backlogRoundCount {
			total.add(round.demand)
			total.add(round.staleDemand)
			if round.computeReadDelay() > 0 {
				lateRoundCount++
			}
		}
	}
	return total, lateRoundCount >= minLateRoundCount
}

// isKeepingUp reports whether the replica read submissions in the backlogRoundCount rounds up to lastRound, and was behind in none.
// It runs under mutex.
func (m *loadMeter) isKeepingUp(lastRound uint64) bool {
	readCount := 0
	for _, round := range m.rounds {
		if round.number <= lastRound && lastRound-round.number < backlogRoundCount {
			if readCount += round.readCount; round.computeReadDelay() > 0 {
				return false
			}
		}
	}
	return readCount > 0
}

// limitAllowance takes each plan's slot allowance, and returns the one to publish. If that was reduced while the replica was
// behind, it rises gradually. The governor leaves a burst to the quota, which saves no reads.
func (m *loadMeter) limitAllowance(round uint64, planned uint32) uint32 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if _, wasBehind := m.sumRecentRounds(round); !wasBehind && m.allowanceLimit == 0 {
		return planned
	}
	factor := slowStartFactor
	if m.isKeepingUp(round) {
		factor = fastStartFactor
	}
	limit := min(cmp.Or(factor*m.allowanceLimit, directory.MaxSlotAllowance), float64(planned))
	if m.allowanceLimit = limit; limit == directory.MaxSlotAllowance {
		m.allowanceLimit = 0
	}
	return uint32(limit)
}

// computeDemand runs under mutex. A replica that is behind reads in bursts, and one round without reads would lift the
// slot allowance. So the demand is then at least the mean of the last backlogRoundCount rounds.
func (m *loadMeter) computeDemand(lastClosedRound uint64) demand {
	total, wasBehind := m.sumRecentRounds(lastClosedRound)
	if last := m.getRound(lastClosedRound).demand; !wasBehind || last.slotCount*backlogRoundCount >= total.slotCount {
		return last
	}
	return demand{total.slotCount / backlogRoundCount, total.submissionCount / backlogRoundCount}
}

func (m *loadMeter) fillReport(report *hushpb.ShardReport, lastClosedRound uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	offered := m.computeDemand(lastClosedRound)
	report.SlotDemand, report.SubmissionDemand, report.DelaysNs = uint64(offered.slotCount), uint64(offered.submissionCount), map[uint64]int64{}
	for number := range report.SealedSizes {
		if round := m.rounds[number%meteredRoundCount]; round.number == number && round.delay != 0 {
			report.DelaysNs[number] = int64(round.delay)
		}
	}
}
