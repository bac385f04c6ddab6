package channel

import (
	"bytes"
	"slices"
	"testing"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hintcode"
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
			matcher.Match(directory.RoundHints{Round: round, Hints: slices.Concat(hints...)}, func(actualKey int, isActualDaily bool) {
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

func TestMatcherFindsShortenedHints(t *testing.T) {
	var matcher Matcher
	matcher.AppendKey(HintKey{1})
	for round := range uint64(200) {
		own := HintKey{1}.ComputeHint(round, int(round%OrdinalCount), true)
		hints, matchCount := [][]byte{own[:]}, 0
		for index := range round {
			foreign := HintKey{2, byte(index)}.ComputeHint(round, 0, true)
			hints = append(hints, foreign[:])
		}
		slices.SortFunc(hints, bytes.Compare)
		shortened, droppedBits, err := hintcode.Decode(nil, hintcode.Encode(slices.Concat(hints...)))
		matcher.Match(directory.RoundHints{Round: round, Hints: shortened, DroppedBits: droppedBits}, func(_ int, isDaily bool) {
			if isDaily {
				matchCount++
			}
		})
		if err != nil || matchCount != 1 {
			t.Fatalf("round %d has %d daily matches and the error %v, expected 1", round, matchCount, err)
		}
	}
}
