package reportwire

import "testing"

func TestTokenIsValidOnlyOnItsDay(t *testing.T) {
	scope, dayRounds := TokenScope{Day: 5, Category: CategoryHarassment}, testNetwork.CountRounds(priorityPeriod)
	expiryRound := 6*dayRounds + testNetwork.CountRounds(tokenGrace)
	for round, expected := range map[uint64]uint32{5*dayRounds - 1: 0, 5 * dayRounds: PriorityRanks, expiryRound - 1: PriorityRanks, expiryRound: 0} {
		if priority := scope.ComputePriority(testNetwork, round); priority != expected {
			t.Errorf("priority in round %d is %d, expected %d", round, priority, expected)
		}
	}
	if priority := (TokenScope{Category: CategorySpam}).ComputePriority(testNetwork, 1); priority != 0 {
		t.Errorf("priority of spam is %d, expected 0", priority)
	}
}

// A client tracks the fragments of an attempt in a 64-bit mask.
func TestLargestFilingHasAtMost64Fragments(t *testing.T) {
	if count := ComputeFragmentCount(testNetwork.OnionLayout.RecordBodySize, maxPayloadSize); count > 64 {
		t.Errorf("fragment count is %d, expected at most 64", count)
	}
}
