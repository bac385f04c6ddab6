package mix

import (
	"context"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestRosterNamesAStoppedWorkerUntilItReturns(t *testing.T) {
	chain := startChain(t, nil)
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
