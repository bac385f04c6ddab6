// Package projectiontest draws the inputs of the property tests of packages projection and history.
package projectiontest

import (
	"slices"

	"pgregory.net/rapid"

	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/update"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
)

// Authors holds the members of a drawn conversation. The first is Policy.Self, and only the second states timers.
var Authors = [][32]byte{{1}, {2}, {3}}

// The ranges are small, so that rounds, sequence numbers and names often collide.
var (
	rounds = rapid.Uint64Range(1, 12)
	timers = rapid.SampledFrom([]uint32{0, 30, 60})
	kinds  = rapid.SampledFrom([]update.Kind{
		update.KindText, update.KindText, update.KindText, update.KindName, update.KindName, update.KindGroupName,
		update.KindRepeatedGroupName, update.KindTimer, update.KindInert, update.KindUnknown, 200,
	})
)

// DrawReadings returns readings of some updates. Those of one update differ in their rounds.
func DrawReadings(t *rapid.T) (readings []update.Update) {
	for index := range rapid.IntRange(0, 40).Draw(t, "update count") {
		body, _ := franking.Content{Kind: franking.KindDisplayName, Text: rapid.SampledFrom([]string{"A", "B", "C"}).Draw(t, "name")}.Encode()
		u := update.Update{
			Reference: update.Reference{Author: rapid.SampledFrom(Authors).Draw(t, "author"), ID: update.ID{byte(index * 37), 1}},
			Kind:      kinds.Draw(t, "kind"), Sequence: rounds.Draw(t, "written round") * directory.MaxSlotsPerRound, Body: body,
			TimerSeconds: timers.Draw(t, "timer"), IsDated: rapid.Bool().Draw(t, "IsDated"), IsSilent: index%5 == 0,
		}
		switch u.Kind {
		case update.KindTimer:
			u.Reference.Author = Authors[1]
		case 200: // The target may be absent.
			u.Target = update.Reference{Author: Authors[0], ID: update.ID{byte(index), 1}}
		}
		for range rapid.IntRange(1, 2).Draw(t, "transmission count") {
			u.HeadRound = rounds.Draw(t, "HeadRound")
			u.StoredRound, u.OriginalRound = u.HeadRound+uint64(index%2), min(u.HeadRound, rounds.Draw(t, "OriginalRound")+4)
			readings = append(readings, u)
		}
	}
	return readings
}

// DrawSchedule returns readings in another order, with some of them repeated.
func DrawSchedule(t *rapid.T, readings []update.Update) []update.Update {
	if len(readings) > 0 {
		readings = slices.Concat(readings, rapid.SliceOfN(rapid.SampledFrom(readings), 0, 20).Draw(t, "repetitions"))
	}
	return rapid.Permutation(readings).Draw(t, "schedule")
}

// DrawPolicy returns blocks, timers and erasures for readings.
func DrawPolicy(t *rapid.T, readings []update.Update) projection.Policy {
	policy := projection.Policy{Self: Authors[0], Blocks: map[[32]byte]projection.Blocks{}, Erased: map[update.Reference]bool{}}
	if firstRound := rounds.Draw(t, "first blocked round"); rapid.Bool().Draw(t, "has a block") {
		block := projection.Interval{FirstRound: firstRound, EndRound: firstRound + 4}
		policy.Blocks[Authors[2]] = projection.Blocks{Intervals: []projection.Interval{block}, IsActive: firstRound%4 == 0}
	}
	changeRound := rounds.Draw(t, "round of the timer's change")
	policy.OwnTimers = []projection.TimerInterval{
		{Seconds: timers.Draw(t, "first timer"), EndRound: changeRound},
		{Seconds: timers.Draw(t, "second timer"), FirstRound: changeRound, EndRound: projection.OpenEndRound},
	}
	for _, u := range readings {
		if u.Kind == update.KindText && rapid.IntRange(0, 7).Draw(t, "erasure") == 7 {
			policy.Erased[u.Reference] = true
		}
	}
	return policy
}
