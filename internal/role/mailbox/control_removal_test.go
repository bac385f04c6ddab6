package mailbox

import (
	"testing"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/mailbox/controlstate"
)

func TestControlThatLostItsStateReleasesNoUnknownShard(t *testing.T) {
	for name, test := range map[string]struct {
		lossRound, firstRound uint64
		expected              bool
	}{"never used": {0, 0, false}, "unknown after a loss": {9, 0, true}, "before a loss": {9, 9, true}, "after a loss": {9, 10, false}, "expired": {2, 1, false}} {
		head := &controlstate.Head{
			PartitionMap: &hushpb.PartitionMap{Owners: []uint32{1}}, AcceptedLossRound: test.lossRound, FirstCommittedRounds: map[uint32]uint64{2: test.firstRound},
			LastDecision: &hushpb.Decision{Round: 20},
		}
		if actual := mayHoldRecords(head, 2, 15); actual != test.expected {
			t.Errorf("%s: mayHoldRecords = %t, expected %t", name, actual, test.expected)
		}
	}
}
