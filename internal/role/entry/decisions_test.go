package entry

import (
	"testing"
	"testing/synctest"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

func TestReplicaThatStartsDuringAMailboxOutageIsNotPartitioned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed := newDecisionFeed(newUnstartedShard(t).env)
		for _, step := range []struct {
			relayedRound      uint64
			expectedIsMissing bool
		}{{20, false}, {20, false}, {21, false}, {22, true}} {
			relayed := &hushpb.Decision{Round: step.relayedRound, PreviousRound: step.relayedRound - 1}
			feed.observeRelayedDecision(&hushpb.Signed{Payload: hushpb.Marshal(relayed)})
			if isMissing := feed.isMissingDecisions(); isMissing != step.expectedIsMissing {
				t.Errorf("after the decision of round %d, isMissingDecisions is %t, expected %t", step.relayedRound, isMissing, step.expectedIsMissing)
			}
		}
	})
}
