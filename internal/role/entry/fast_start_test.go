package entry

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
)

func TestAllowanceReturnsQuicklyOnlyWhileTheReplicaKeepsUp(t *testing.T) {
	const backlogEnd, maxRoundCount = 10, 34
	for _, relapseRound := range []uint64{0, backlogEnd + 20} {
		var meter loadMeter
		addLateReads(&meter, backlogEnd)
		allowance := meter.limitAllowance(backlogEnd, 8)
		for round := uint64(backlogEnd + 1); round <= backlogEnd+maxRoundCount; round++ {
			var lateness time.Duration
			if round == relapseRound {
				lateness = time.Second
			}
			for range minLateCount {
				meter.addRead(round, lateness)
			}
			allowance = meter.limitAllowance(round, directory.MaxSlotAllowance)
		}
		if isLifted := allowance == directory.MaxSlotAllowance; isLifted != (relapseRound == 0) {
			t.Errorf("with late reads in round %d, the allowance is %d after %d rounds", relapseRound, allowance, maxRoundCount)
		}
	}
}
