package load

import (
	"slices"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/bench/history"
	"hushmarket.example/hush/internal/bench/workload"
	"hushmarket.example/hush/onion"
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
	// offerTimes and answerTimes are those of each round's latest live row.
	offerTimes, answerTimes roundTimes
	// liveMessages holds the texts that a live record completed, in order, until their events are published.
	liveMessages []*client.Message
}

func (t *stageTracker) addReadStages(message *client.Message, now time.Duration, read history.Event) history.Event {
	if read.IsLive = len(t.liveMessages) > 0 && t.liveMessages[0] == message; read.IsLive {
		t.liveMessages = slices.Delete(t.liveMessages, 0, 1)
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

func (m *member) handleRecord(_ uint64, isLive bool, events []client.Event) {
	for _, event := range events {
		if isLive && event.Kind == client.EventMessageReceived && isTextOrPoll(event.Message) {
			m.stages.liveMessages = append(m.stages.liveMessages, event.Message)
		}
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
	m.recordOutcome(onion.ClassWrite, round, kind)
}

func (m *member) handlePages(round uint64, kind string) {
	m.stages.lastOutcomeRound = round
	m.recordOutcome(onion.ClassRead, round, kind)
}
