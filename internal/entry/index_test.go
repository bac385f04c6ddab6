package entry

import "testing"

func TestIndexRangeStartIsAligned(t *testing.T) {
	const epochRounds = 86_400
	for name, test := range map[string]struct{ firstRound, lastRound, expected uint64 }{
		"one round":        {5001, 5001, 5001},
		"background range": {5024, 5055, 5024},
		"short absence":    {5001, 5200, 4864},
		"long absence":     {5001, 900_000, 4096},
		"start of epoch":   {86_500, 900_000, 86_400},
		"start of network": {7, 900_000, 1},
	} {
		aligned := indexRange{3, test.firstRound, test.lastRound}.alignStart(epochRounds)
		if expected := (indexRange{3, test.expected, test.lastRound}); aligned != expected {
			t.Errorf("%s: the range is %+v, expected %+v", name, aligned, expected)
		}
	}
}
