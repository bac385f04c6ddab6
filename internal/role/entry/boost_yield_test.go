package entry

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
)

// The same size has been fast before, and the rounds then take 2 s.
func TestBoostsYieldToSkippedRoundsAtAnUnchangedDemand(t *testing.T) {
	for submissionCount, expectsAllowance := range map[float64]bool{9000: false, 5000: true} {
		g := newSteadyGovernor(100 * time.Millisecond)
		var allowance uint32
		for range 3 * failoverRoundCount {
			g.observeRound(roundSample{10_000, 2 * time.Second, true})
			_, allowance = g.planRound(modelMaxCapacity, demand{10_000, submissionCount})
		}
		if (allowance < directory.MaxSlotAllowance) != expectsAllowance || allowance < directory.AllowanceRounds {
			t.Errorf("with %v submissions, the allowance is %d, expected a limit on boosts: %t", submissionCount, allowance, expectsAllowance)
		}
	}
}
