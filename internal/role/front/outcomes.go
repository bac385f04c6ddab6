package front

import (
	"slices"
	"sync"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// outcomeLog holds the latest outcomes, in the order in which the front learned them. A reader keeps a count as its position.
type outcomeLog struct {
	mutex      sync.RWMutex
	recent     []*hushpb.LiveOutcome
	totalCount int
}

// addOutcome ignores a round that has an outcome.
func (l *outcomeLog) addOutcome(round uint64, roundKey []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.findOutcomeLocked(round) == nil {
		l.recent = append(l.recent[max(len(l.recent)+1-maxTrackedRoundCount, 0):], &hushpb.LiveOutcome{Round: round, RoundKey: roundKey})
		l.totalCount++
	}
}

func (l *outcomeLog) hasRound(round uint64) bool { return l.findOutcome(round) != nil }

func (l *outcomeLog) findOutcome(round uint64) *hushpb.LiveOutcome {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.findOutcomeLocked(round)
}

func (l *outcomeLog) findOutcomeLocked(round uint64) *hushpb.LiveOutcome {
	for _, outcome := range l.recent {
		if outcome.Round == round {
			return outcome
		}
	}
	return nil
}

// listSince returns a copy of the retained outcomes after the first count, and the reader's next position.
func (l *outcomeLog) listSince(count int) ([]*hushpb.LiveOutcome, int) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return slices.Clone(l.recent[max(len(l.recent)-(l.totalCount-count), 0):]), l.totalCount
}
