package projection

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/client/internal/update"
)

// MaxTimerChangeCount is the number of a contact's last timer updates that count.
const MaxTimerChangeCount = 32

// TimerInterval means that a member agreed to Seconds from FirstRound to just before EndRound.
type TimerInterval struct {
	Seconds  uint32
	EndRound uint64
	// FirstRound is 0 in a record of an earlier release.
	FirstRound uint64 `cbor:",omitzero"`
}

// FindTimer returns the timer that text carries if its recipient, who has agreed to intervals, did so in the round that
// stored text. Otherwise it returns 0. Both contacts apply this rule, and so reach the same answer.
//
// A text that carries a timer follows the first agreement, whatever the clocks say. So the start of an interval
// counts only if the same timer had ended before.
func FindTimer(text update.Update, intervals []TimerInterval) uint32 {
	round := cmp.Or(text.HeadRound, OpenEndRound-1)
	hadEnded := slices.ContainsFunc(intervals, func(i TimerInterval) bool { return i.Seconds == text.TimerSeconds && i.EndRound <= round })
	for _, interval := range intervals {
		if interval.Seconds == text.TimerSeconds && round < interval.EndRound && (!hadEnded || interval.FirstRound <= round) {
			return text.TimerSeconds
		}
	}
	return 0
}

// FindOwnTimer is FindTimer for this member's text. changes holds the contact's updates of KindTimer.
// A text that precedes all of them keeps the timer that it carries.
func FindOwnTimer(text update.Update, changes []update.Update) uint32 {
	intervals := ListTimerIntervals(changes)
	if len(intervals) == 0 || text.HeadRound != 0 && !slices.ContainsFunc(intervals, func(i TimerInterval) bool {
		return i.FirstRound <= text.HeadRound
	}) {
		return text.TimerSeconds
	}
	return FindTimer(text, intervals)
}

// ListTimerIntervals returns the intervals that one author's updates of KindTimer state, oldest first.
func ListTimerIntervals(changes []update.Update) (intervals []TimerInterval) {
	changes = slices.SortedFunc(slices.Values(changes), update.CompareSequences)
	for _, change := range changes[max(len(changes)-MaxTimerChangeCount, 0):] {
		if last := len(intervals) - 1; last >= 0 && intervals[last].Seconds == change.TimerSeconds {
			continue
		} else if last >= 0 {
			intervals[last].EndRound = change.OriginalRound
		}
		intervals = append(intervals, TimerInterval{Seconds: change.TimerSeconds, FirstRound: change.OriginalRound, EndRound: OpenEndRound})
	}
	return intervals
}

// FindFirstDifference returns the least round for which FindOwnTimer can differ between two results of
// ListTimerIntervals, or OpenEndRound if they are equal.
func FindFirstDifference(a, b []TimerInterval) uint64 {
	for len(a) > 0 && len(b) > 0 && a[0].Seconds == b[0].Seconds && a[0].FirstRound == b[0].FirstRound {
		a, b = a[1:], b[1:]
	}
	round := uint64(OpenEndRound)
	for _, interval := range slices.Concat(a, b) {
		round = min(round, interval.FirstRound)
	}
	return round
}
