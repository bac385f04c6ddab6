package check

import (
	"slices"
	"testing"

	"hushmarket.example/hush/internal/bench/history"
)

func TestFragmentIsStoredAgainOnlyAfterADay(t *testing.T) {
	const firstRound, dayRounds = 10, 172_800
	buildWrite := func(fragmentIndex int, round uint64) eventList {
		return eventList{
			{Type: history.TypeAttempt, Member: 1, Message: 1, Round: round, Fragment: fragmentIndex, FragmentCount: 2},
			{Type: history.TypeReceipt, Member: 1, Round: round},
			{Type: history.TypeOutcome, Member: 1, Round: round, State: "replied"},
			{Type: history.TypeStored, Member: 1, Message: 1, Round: round, Fragment: fragmentIndex, FragmentCount: 2},
		}
	}
	for lastRound, expected := range map[uint64][]string{firstRound + dayRounds - 2: {"second_copy"}, firstRound + dayRounds + 1: nil} {
		requireViolations(t, expected, slices.Concat(buildMessage(1, 0, 0)[:2], buildWrite(0, firstRound), buildWrite(1, lastRound), buildWrite(0, lastRound+2), eventList{
			{Type: history.TypeState, Member: 1, Message: 1, State: "delivered", Round: lastRound + 2, Tag: "tag"},
			{Type: history.TypeRead, Member: 2, Message: 1, Round: lastRound + 2, Tag: "tag"},
			{Type: history.TypeEnd},
		}))
	}
}
