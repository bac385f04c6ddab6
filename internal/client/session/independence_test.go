package session

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

// If the slots were counted at fillAt, an entry could locate that instant by timing changes of the
// allowance, and so learn whether the Handler has been returning real slots.
func TestSlotsAreCountedIndependentlyOfTheFill(t *testing.T) {
	entry := startFakeEntry(t)
	shared, disabled := NewShared(), newBatcher(sendTick, func([]*draft) {})
	shared.preparations, shared.fills, shared.sends = disabled, disabled, disabled
	config := entry.configureMember(shared, 0)
	config.Handler = newRecordingHandler(nil)
	session := testutil.RequireValue(New(config))
	testutil.RequireNoError(t, shared.mergeDocuments(proto.CloneOf(entry.documents)))
	session.status.current.State, session.schedule = StateOnline, newSchedule(directory.Schedule{ForegroundSlots: 2}, entry.network.RoundInterval, false)
	session.clock.addSample(time.Now().UnixNano(), readMonotonic(), readMonotonic())
	scheduleAfter := func(round uint64, fillDuration time.Duration) *draft {
		session.drafter.lastScheduledRound, session.timing.fillDuration = round, delayEstimate{Value: fillDuration}
		session.drafter.scheduleRound(nil)
		return session.drafter.draft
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
