package channel

import (
	"bytes"
	"slices"
	"testing"
)

func TestMatcherFindsEveryHintInEitherWindow(t *testing.T) {
	var matcher Matcher
	keys := []HintKey{{1}, {2}, {3}}
	for _, key := range keys {
		matcher.AppendKey(key)
	}
	round := uint64(1)
	for _, roundCount := range []int{5, 700, 40, longWindowRounds} {
		matcher.PrepareIndex(roundCount)
		for index := range roundCount {
			round++
			expectedKey, isDaily := index%len(keys), index%2 == 0
			own, foreign := keys[expectedKey].ComputeHint(round, index%OrdinalCount, isDaily), HintKey{4}.ComputeHint(round, 0, false)
			hints, matchCount := [][]byte{own[:], foreign[:]}, 0
			slices.SortFunc(hints, bytes.Compare)
			matcher.Match(round, slices.Concat(hints...), func(actualKey int, isActualDaily bool) {
				if matchCount++; actualKey != expectedKey || isActualDaily != isDaily {
					t.Errorf("round %d matched key %d with isDaily %v, expected %d with %v", round, actualKey, isActualDaily, expectedKey, isDaily)
				}
			})
			if matchCount != 1 {
				t.Fatalf("round %d has %d matches, expected 1", round, matchCount)
			}
		}
	}
}
