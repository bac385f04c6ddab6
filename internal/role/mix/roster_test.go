package mix

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/testutil"
)

// checkSlowWorkerIsRanked polls the delays of a real round, and then ranks made-up ones.
func checkSlowWorkerIsRanked(t *testing.T, chain *testChain) {
	monitor := newWorkerMonitor(chain.getEnvironment("hop3-1"))
	// A false suspicion gives workers a second task, and they then report no delay.
	nodetest.WaitUntil(t, "a worker reports its delay", func() bool {
		chain.runRound(1, 10)
		monitor.startPolls(t.Context())
		monitor.polls.Wait()
		return slices.ContainsFunc(slices.Collect(maps.Values(monitor.delays)), func(delays map[uint64]int64) bool { return len(delays) > 0 })
	})
	const roundCount = 2 * directory.MaxUndecidedRounds
	nodetest.WaitUntil(t, "the rounds have begun", func() bool { return monitor.env.CurrentRound() >= roundCount })
	for name, delays := range monitor.delays {
		for _, delay := range delays {
			// The fake entry does not wait for the close, so both stages can precede it.
			if delay < -int64(2*clockTolerance) || delay > int64(time.Minute) {
				t.Errorf("%s reports a delay of %v", name, time.Duration(delay))
			}
		}
		monitor.delays[name] = map[uint64]int64{}
		for round := range uint64(roundCount) {
			monitor.delays[name][round+1] = map[bool]int64{true: int64(time.Second)}[name == "hop3-2"]
		}
	}
	monitor.rankFinishedRounds()
	if slow := monitor.buildRoster().SlowWorkers; !slices.Equal(slow, []string{"hop3-2"}) {
		t.Errorf("the slow workers are %v, expected hop3-2", slow)
	}
}

func TestRosterNamesSlowAndStoppedWorkers(t *testing.T) {
	chain := startChain(t, newLongTimeoutParameters())
	checkSlowWorkerIsRanked(t, chain)
	connection, err := chain.getEnvironment("hop1-1").Pool.Dial("hop3-1")
	testutil.RequireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	stream, err := hushrpc.NewHopRosterClient(connection).WatchRoster(ctx, new(hushpb.WatchRosterRequest))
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

func TestRosterStreamsAreBounded(t *testing.T) {
	chain := startChain(t, directory.NewDefaultParameters())
	client := hushrpc.NewHopRosterClient(testutil.RequireValue(chain.getEnvironment("hop1-1").Pool.Dial("hop3-1")))
	openStream := func(ctx context.Context) error {
		stream, err := client.WatchRoster(ctx, new(hushpb.WatchRosterRequest))
		if err == nil {
			_, err = stream.Recv()
		}
		return err
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	streamCount := 0
	nodetest.WaitUntil(t, "a stream is refused", func() bool {
		err := openStream(ctx)
		if streamCount++; err != nil {
			streamCount = 0 // The connection may have failed.
		} else if streamCount > 2*maxRosterStreamCount {
			t.Fatalf("the replica serves %d roster streams, expected at most %d", streamCount, maxRosterStreamCount)
		}
		return status.Code(err) == codes.ResourceExhausted
	})
	cancel()
	nodetest.WaitUntil(t, "a stream is served", func() bool { return openStream(t.Context()) == nil })
}
