package front_test

import (
	"testing"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
)

// The reader verifies every answer, including those to extra queries.
func TestSessionGetsExtraQueriesAfterSkippedRounds(t *testing.T) {
	n := startNetwork(t, 1)
	r, _ := n.startConversation(t, 0)
	r.waitForRows(12) // A new session's extra queries have ended.
	countExtraQueries := func() float64 { return n.SumMetric(directory.Entry, "hush_live_extra_queries_total", "") }
	initialCount, exitNodes := countExtraQueries(), n.ListNodes(directory.Exit)
	for _, nodeName := range exitNodes {
		n.StopNode(nodeName)
	}
	stopRound := n.GetNode("hop1-1").GetStatus().Round
	nodetest.WaitUntil(t, "rounds have been skipped", func() bool { return n.GetNode("hop1-1").GetStatus().Round > stopRound+3*directory.MaxUndecidedRounds })
	for _, nodeName := range exitNodes {
		n.StartNode(nodeName)
	}
	r.waitForRows(8)
	if count := countExtraQueries() - initialCount; count < directory.MaxUndecidedRounds {
		t.Errorf("the session has had %v extra queries, expected at least %d", count, directory.MaxUndecidedRounds)
	}
}
