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
	const lateRound = firstRound + dayRounds + 1
	violations := []string{"second_copy"}
	for name, test := range map[string]struct {
		writes    []eventList
		headRound uint64
		expected  []string
	}{
		"head within a day":           {[]eventList{buildWrite(0, firstRound), buildWrite(1, lateRound-3), buildWrite(0, lateRound-1)}, lateRound - 1, violations},
		"head after a late fragment":  {[]eventList{buildWrite(0, firstRound), buildWrite(1, lateRound), buildWrite(0, lateRound+2)}, lateRound + 2, nil},
		"head of a timely message":    {[]eventList{buildWrite(0, firstRound), buildWrite(1, firstRound+1), buildWrite(0, lateRound+2)}, lateRound + 2, violations},
		"tail of a timely message":    {[]eventList{buildWrite(0, firstRound), buildWrite(1, firstRound+1), buildWrite(1, lateRound+2)}, firstRound, violations},
		"tail before a deferred head": {[]eventList{buildWrite(1, firstRound), buildWrite(1, lateRound), buildWrite(0, lateRound+2)}, lateRound + 2, nil},
	} {
		t.Run(name, func(t *testing.T) {
			requireViolations(t, test.expected, slices.Concat(buildMessage(1, 0, 0)[:2], slices.Concat(test.writes...), eventList{
				{Type: history.TypeState, Member: 1, Message: 1, State: "delivered", Round: test.headRound, Tag: "tag"},
				{Type: history.TypeRead, Member: 2, Message: 1, Round: test.headRound, Tag: "tag"},
				{Type: history.TypeEnd},
			}))
		})
	}
}
