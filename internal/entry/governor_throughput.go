package entry

import "time"

const (
	// maxGapFactor bounds the effect of a stall, and of rounds that finish together, on the rate.
	maxGapFactor = 2
	// soloRateDecay lets soloRate follow a network that has become slower.
	soloRateDecay = 0.999
)

// throughputMeter measures how fast rounds finish. Its unit of time is the round interval.
type throughputMeter struct {
	// meanSize and meanGap are moving averages of a round's size, and of the time from lastFinish to its finish.
	meanSize, meanGap, lastFinish float64
	// soloRate is the highest recent ratio of a round's size to its delay: the rate without queueing or overlap.
	soloRate float64
}

func (m *throughputMeter) addRound(sample roundSample, roundInterval time.Duration) {
	delay := float64(sample.delay) / float64(roundInterval)
	finish := max(float64(sample.number)+delay, m.lastFinish)
	m.meanGap += sampleWeight * (min(finish-m.lastFinish, maxGapFactor) - m.meanGap)
	m.meanSize += sampleWeight * (sample.onionCount - m.meanSize)
	m.lastFinish = finish
	if sample.onionCount >= minCapacity && delay > 0 {
		m.soloRate = max(soloRateDecay*m.soloRate, sample.onionCount/delay)
	}
}

func (m *throughputMeter) computeRate() float64 {
	return m.meanSize / max(m.meanGap, 1.0/maxGapFactor)
}
