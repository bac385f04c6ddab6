package gossip

import (
	"testing"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

func TestOnlyAMajorityReplacesATopologyThatMayHaveOne(t *testing.T) {
	newVotes := func(payload string, holderCount, unansweredCount int) topologyVotes {
		topology := &directory.Topology{Topology: &hushpb.Topology{Control: make([]string, 3)}, Signed: &hushpb.Signed{Payload: []byte(payload)}}
		return topologyVotes{topology, holderCount, unansweredCount}
	}
	for name, test := range map[string]struct {
		other, held topologyVotes
		expected    bool
	}{
		"majority against minority":          {newVotes("b", 2, 0), newVotes("a", 1, 1), true},
		"minority against majority":          {newVotes("a", 1, 0), newVotes("b", 2, 0), false},
		"minority against possible majority": {newVotes("a", 1, 1), newVotes("b", 1, 1), false},
		"two majorities, lesser payload":     {newVotes("a", 2, 0), newVotes("b", 2, 0), true},
		"two majorities, greater payload":    {newVotes("b", 2, 0), newVotes("a", 2, 0), false},
		"no holder":                          {newVotes("a", 0, 0), newVotes("b", 0, 0), false},
	} {
		if actual := test.other.prevailsOver(test.held); actual != test.expected {
			t.Errorf("%s: prevailsOver = %t, expected %t", name, actual, test.expected)
		}
	}
}
