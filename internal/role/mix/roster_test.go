package mix

import (
	"context"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// checkSlowWorkerIsRanked polls the delays of a real round, and then ranks made-up ones.
func checkSlowWorkerIsRanked(t *testing.T, chain *testChain) {
	chain.runRound(3, 10)
	monitor := newWorkerMonitor(chain.getEnvironment("hop3-1"))
	monitor.startPolls(t.Context())
	monitor.polls.Wait()
	const roundCount = 2 * directory.MaxUndecidedRounds
	nodetest.WaitUntil(t, "the rounds have begun", func() bool { return monitor.env.CurrentRound() >= roundCount })
	reportCount := 0
	for name, delays := range monitor.delays {
		// A false suspicion can move a task, so only some workers need to have a delay.
		for _, delay := range delays {
			// The fake entry does not wait for the close, so both stages can precede it.
			if reportCount++; delay < -int64(2*clockTolerance) || delay > int64(time.Minute) {
				t.Errorf("%s reports a delay of %v", name, time.Duration(delay))
			}
		}
		monitor.delays[name] = map[uint64]int64{}
		for round := range uint64(roundCount) {
			monitor.delays[name][round+1] = map[bool]int64{true: int64(time.Second)}[name == "hop3-2"]
		}
	}
	monitor.rankFinishedRounds()
	if slow := monitor.buildRoster().SlowWorkers; reportCount == 0 || !slices.Equal(slow, []string{"hop3-2"}) {
		t.Errorf("%d workers report the round, and the slow ones are %v, expected hop3-2", reportCount, slow)
	}
}

func TestRosterNamesSlowAndStoppedWorkers(t *testing.T) {
	chain := startChain(t, newLongTimeoutParameters())
	checkSlowWorkerIsRanked(t, chain)
	connection, err := chain.getEnvironment("hop1-1").Pool.Dial("hop3-1")
	testutil.RequireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	stream, err := hushpb.NewHopRosterClient(connection).WatchRoster(ctx, new(hushpb.WatchRosterRequest))
	testutil.RequireNoError(t, err)
	waitForRoster := func(expected ...string) {
		t.Helper()
		for {
			roster, err := stream.Recv()
			if err != nil {
				t.Fatalf("no roster had the unavailable workers %v: %v", expected, err)
			}
			if slices.Equal(roster.UnavailableWorkers, expected) {
				return
			}
		}
	}
	chain.StopNode("hop3-2")
	waitForRoster("hop3-2")
	chain.StartNode("hop3-2")
	waitForRoster()
}
