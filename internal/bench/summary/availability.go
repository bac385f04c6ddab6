package summary

import (
	"cmp"
	"slices"
	"time"

	"hushmarket.example/hush/internal/bench/history"
)

const stateRefused = "refused"

func (s *sliceState) addOutcome(event history.Event) {
	s.Outcomes[event.State]++
	if s.isMeasured(event.Time) {
		if s.outcomeCount++; event.State == stateRefused {
			s.refusedCount++
		}
	}
}

func (s *sliceState) addDecision(event history.Event) {
	if s.decisions[event.Round] = event; event.IsCommitted {
		s.addSample(CloseToDecision, s.network.CloseTime(event.Round).Sub(s.origin)-s.start, cmp.Or(s.indexTimes[event.Round], event.Time))
	}
}

// findLongestGap returns the longest part of the phases without a read.
func (s *sliceState) findLongestGap() (longest time.Duration) {
	times := []time.Duration{s.from, s.duration}
	for _, message := range s.messages {
		for _, readAt := range message.readAt {
			times = append(times, min(max(readAt, s.from), s.duration))
		}
	}
	slices.Sort(times)
	for index, end := range times[1:] {
		longest = max(longest, end-times[index])
	}
	return longest
}
