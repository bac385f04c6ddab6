package session

import (
	"context"
	"sync"
	"testing"
	"time"

	"hushmarket.example/hush/internal/directory"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/testutil"
)

// If the slots were counted at fillAt, an entry could locate that instant by timing changes of the
// divisor, and so learn whether the Handler has been returning real slots.
func TestSlotsAreCountedIndependentlyOfTheFill(t *testing.T) {
	entry := startFakeEntry(t)
	store := directory.NewStore(entry.network)
	testutil.RequireNoError(t, store.Merge(entry.documents))
	session := &Session{
		store: store, network: entry.network, status: Status{State: StateOnline},
		schedule: newSchedule(directory.Schedule{ForegroundSlots: 2}, false), timing: newTiming(entry.network.RoundInterval),
	}
	session.clock.addSample(time.Now().UnixNano(), readMonotonic(), readMonotonic())

	var idle, busy plan
	nodetest.WaitUntil(t, "two plans of one future round are made", func() bool {
		session.lastScheduledRound = entry.network.RoundAt(time.Now()) + directory.MaxUndecidedRounds
		session.timing.fillDuration = 0
		idle, _ = session.planRound()
		session.timing.fillDuration = delayEstimate(50 * time.Millisecond)
		busy, _ = session.planRound()
		return idle.startAt > readMonotonic()
	})
	if busy.fillAt >= idle.fillAt || busy.startAt != idle.startAt || busy.buildAt != idle.buildAt {
		t.Fatalf("the plans are %+v and %+v, expected only fillAt to differ", idle, busy)
	}

	var building sync.WaitGroup
	defer building.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	busy.fillAt, busy.buildAt = busy.fillAt+time.Hour, busy.buildAt+time.Hour
	building.Go(func() { session.buildSubmission(ctx, busy) })
	nodetest.WaitUntil(t, "the slots are counted before fillAt", func() bool {
		session.mutex.Lock()
		defer session.mutex.Unlock()
		return session.lastScheduledRound == busy.round
	})
}
