package load

import (
	"time"

	"hushmarket.example/hush/internal/bench/history"
	"hushmarket.example/hush/internal/bench/workload"
)

const trackedRoundCount = 64

// roundTimes holds when a step happened in each of the most recent rounds.
type roundTimes [trackedRoundCount]struct {
	round uint64
	at    time.Duration
}

func (t *roundTimes) setTime(round uint64, at time.Duration) {
	t[round%trackedRoundCount].round, t[round%trackedRoundCount].at = round, at
}

// computeAge returns 0 if the time of round is not held.
func (t *roundTimes) computeAge(round uint64, now time.Duration) time.Duration {
	if held := t[round%trackedRoundCount]; held.round == round {
		return now - held.at
	}
	return 0
}

// stageTracker remembers a member's indexes and fills, which are too many to record as events.
type stageTracker struct {
	lastIndexRound, lastOutcomeRound uint64
	// timelyRounds holds the recent rounds that were filled after the previous round's index.
	timelyRounds          [8]uint64
	indexTimes, fillTimes roundTimes
	// offerTimes and answerTimes are those of each round's latest live row. A round is in liveTimes if its latest record came live.
	offerTimes, answerTimes, liveTimes roundTimes
}

func (t *stageTracker) addReadStages(now time.Duration, read history.Event) history.Event {
	if read.IsLive = t.liveTimes.computeAge(read.Round, now+1) > 0; read.IsLive {
		read.OfferAge, read.Latency = t.offerTimes.computeAge(read.Round, now), t.answerTimes.computeAge(read.Round, now)
	} else {
		read.IndexAge, read.Latency = t.indexTimes.computeAge(read.Round, now), t.fillTimes.computeAge(t.lastOutcomeRound, now)
	}
	return read
}

func (m *member) handleLiveRow(round uint64, offerTime, answerTime time.Time) {
	now := m.generator.History.ReadClock()
	m.stages.offerTimes.setTime(round, now-time.Since(offerTime))
	m.stages.answerTimes.setTime(round, now-time.Since(answerTime))
}

func (m *member) handleRecord(round uint64, isLive bool) {
	if isLive {
		m.stages.liveTimes.setTime(round, m.generator.History.ReadClock())
	} else {
		m.stages.liveTimes[round%trackedRoundCount].round = 0
	}
}

func (t *stageTracker) findTimelyRound(round uint64) *uint64 {
	return &t.timelyRounds[round%uint64(len(t.timelyRounds))]
}

func (m *member) handleIndex(lastRound uint64) {
	for round := lastRound; round > m.stages.lastIndexRound && lastRound-round < trackedRoundCount; round-- {
		m.stages.indexTimes.setTime(round, m.generator.History.ReadClock())
	}
	m.stages.lastIndexRound = max(m.stages.lastIndexRound, lastRound)
	m.generator.recordIndex(lastRound)
}

func (m *member) handleFill(round uint64) {
	m.stages.fillTimes.setTime(round, m.generator.History.ReadClock())
	if m.stages.lastIndexRound+1 >= round {
		*m.stages.findTimelyRound(round) = round
	}
}

func (m *member) handleReceipt(round uint64, slotCount int, latency time.Duration) {
	m.recordReceipt(round, slotCount, latency, m.presence == workload.PresenceForeground && *m.stages.findTimelyRound(round) != round)
}

func (m *member) handleOutcome(round uint64, kind string) {
	m.stages.lastOutcomeRound = round
	m.recordOutcome(round, kind)
}
