package projection

import (
	"slices"

	"hushmarket.example/hush/client/internal/update"
)

// TimerEffect is what one member's update of KindTimer did to the agreement of two contacts.
type TimerEffect struct {
	Change update.Update
	// At most one of these is set.
	BeginsAgreement, EndsAgreement bool
}

// ListTimerEffects takes the updates of KindTimer of this member and of its contact. It returns the effect of each, ordered by
// OriginalRound. Each author's updates keep the order of their sequence numbers, and this member's comes first within a round.
func ListTimerEffects(own, peer []update.Update) (effects []TimerEffect) {
	var queues [2][]update.Update
	var seconds [2]uint32
	for side, changes := range [][]update.Update{own, peer} {
		queues[side] = slices.SortedFunc(slices.Values(changes), update.CompareSequences)
	}
	for len(queues[0])+len(queues[1]) > 0 {
		side := 0
		if len(queues[0]) == 0 || len(queues[1]) > 0 && queues[1][0].OriginalRound < queues[0][0].OriginalRound {
			side = 1
		}
		change, other := queues[side][0], seconds[1-side]
		wasAgreed, isAgreed := other != 0 && seconds[side] == other, other != 0 && change.TimerSeconds == other
		effects = append(effects, TimerEffect{Change: change, BeginsAgreement: isAgreed && !wasAgreed, EndsAgreement: wasAgreed && !isAgreed})
		queues[side], seconds[side] = queues[side][1:], change.TimerSeconds
	}
	return effects
}
