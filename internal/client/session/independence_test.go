package session

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

// If the slots were counted at fillAt, an entry could locate that instant by timing changes of the
// allowance, and so learn whether the Handler has been returning real slots.
func TestSlotsAreCountedIndependentlyOfTheFill(t *testing.T) {
	entry := startFakeEntry(t)
	store := directory.NewStore(entry.network)
	testutil.RequireNoError(t, store.Merge(entry.documents))
	disabled := newBatcher(sendTick, func([]*draft) {})
	shared := &Shared{preparations: disabled, fills: disabled, sends: disabled}
	session := &Session{
		config: Config{Shared: shared}, store: store, network: entry.network, status: Status{State: StateOnline},
		schedule: newSchedule(directory.Schedule{ForegroundSlots: 2}, false), timing: newTiming(entry.network.RoundInterval, &shared.fillDuration),
	}
	session.clock.addSample(time.Now().UnixNano(), readMonotonic(), readMonotonic())
	scheduleAfter := func(round uint64, fillDuration time.Duration) *draft {
		session.lastScheduledRound, session.timing.fillDuration = round, delayEstimate{Value: fillDuration}
		session.scheduleRound(nil)
		return session.draft
	}

	var idle, busy *draft
	nodetest.WaitUntil(t, "two drafts of one future round are made", func() bool {
		round := entry.network.RoundAt(time.Now()) + directory.MaxUndecidedRounds
		idle, busy = scheduleAfter(round, 0), scheduleAfter(round, 50*time.Millisecond)
		return idle.round == busy.round && busy.fillAt > readMonotonic()
	})
	if busy.fillAt >= idle.fillAt || busy.sendAt != idle.sendAt {
		t.Errorf("the plans are %+v and %+v, expected an earlier fillAt and the same sendAt", idle.plan, busy.plan)
	}
	if len(idle.slots) != 2 || len(busy.slots) != 2 {
		t.Errorf("the drafts have %d and %d slots before any fill, expected 2", len(idle.slots), len(busy.slots))
	}
}
