package entry

import (
	"sync"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// meteredRoundCount exceeds the number of rounds from a round's opening to its timeout.
const meteredRoundCount = 64

// loadMeter collects one shard replica's inputs to the governor.
type loadMeter struct {
	mutex  sync.Mutex
	rounds [meteredRoundCount]meteredRound
}

type meteredRound struct {
	number uint64
	demand demand
	// delay is 0 until the round has finished.
	delay time.Duration
}

// demand is what members would offer to one round without a slot allowance.
type demand struct{ slotCount, submissionCount float64 }

func (d *demand) add(other demand) {
	d.slotCount, d.submissionCount = d.slotCount+other.slotCount, d.submissionCount+other.submissionCount
}

// estimateDemand returns the demand that one submission of slotCount slots represents. Under an allowance
// of less than a slot per round, that includes the members who skip the round. The member's statements
// are bounded by slotLimit and by half of publishedAllowance. Slots beyond slotLimit are no demand: they get what is spare.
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

// finishRound allows the reply pass as much time as the forward pass.
func (m *loadMeter) finishRound(number uint64, decisionDelay, replyDelay time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.getRound(number).delay = max(decisionDelay, replyDelay/2)
}

func (m *loadMeter) fillReport(report *hushpb.ShardReport, lastClosedRound uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	offered := m.getRound(lastClosedRound).demand
	report.SlotDemand, report.SubmissionDemand, report.DelaysNs = uint64(offered.slotCount), uint64(offered.submissionCount), map[uint64]int64{}
	for number := range report.SealedSizes {
		if round := m.rounds[number%meteredRoundCount]; round.number == number && round.delay != 0 {
			report.DelaysNs[number] = int64(round.delay)
		}
	}
}
