package entry

import (
	"testing"
	"testing/synctest"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/entry/entrystate"
)

func TestRoundOpensShortlyAfterItsCloseUnlessThrottled(t *testing.T) {
	network := newUnstartedShard(t).env.Network
	for _, test := range []struct {
		lastRound     uint64
		slotAllowance uint32
		lateness      time.Duration
		expected      uint64
	}{
		{9, directory.MaxSlotAllowance, 300 * time.Millisecond, 10},
		{5, directory.MaxSlotAllowance, 300 * time.Millisecond, 10},
		{10, directory.MaxSlotAllowance, 300 * time.Millisecond, 11},
		{9, directory.MaxSlotAllowance, 400 * time.Millisecond, 11},
		{9, directory.MaxSlotAllowance / 2, 300 * time.Millisecond, 11},
	} {
		state := &hushpb.EntryControlState{LastRound: test.lastRound, SlotAllowance: test.slotAllowance}
		if actual := selectRound(network, state, network.CloseTime(10).Add(test.lateness), 0); actual != test.expected {
			t.Errorf("%+v: selected round %d", test, actual)
		}
	}
}

func TestHeldRoundsOpenInOrderIfTheyCanCatchUp(t *testing.T) {
	network := newUnstartedShard(t).env.Network
	for _, test := range []struct {
		lastRound     uint64
		slotAllowance uint32
		maxLateness   time.Duration
		expected      uint64
	}{
		{10, directory.MaxSlotAllowance, time.Minute, 11},
		{5, directory.MaxSlotAllowance, time.Minute, 6},
		{4, directory.MaxSlotAllowance, time.Minute, 10},
		{5, directory.MaxSlotAllowance, 2 * time.Second, 10},
		{5, directory.MaxSlotAllowance / 2, time.Minute, 11},
	} {
		state := &hushpb.EntryControlState{LastRound: test.lastRound, SlotAllowance: test.slotAllowance}
		if actual := selectHeldRound(network, state, network.CloseTime(10).Add(300*time.Millisecond), 0, test.maxLateness); actual != test.expected {
			t.Errorf("%+v: selected round %d", test, actual)
		}
	}
}

func TestHeldSubmissionEntersARoundThatOpensLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const round, lateness = 1, 2400 * time.Millisecond
		s, sent := newUnstartedShard(t), time.Now()
		s.admitter.receiveSubmission(t.Context(), newPipeConnection(t), &hushpb.Submission{Round: round, FirstAttempt: true, Slots: make([]byte, s.log.slotSize)})
		time.Sleep(lateness - s.log.measureAge(round))
		if synctest.Wait(); len(s.admitter.queue.ready) != 0 {
			t.Fatalf("the submission stopped waiting within %v of the close", lateness)
		}
		open := &hushpb.EntryShardCommand_Open{Open: &hushpb.RoundPlan{Round: round, ShardQuota: 1}}
		if _, err := s.log.state.Apply(1, entrystate.EncodeCommand(&hushpb.EntryShardCommand{Command: open})); err != nil {
			t.Fatal(err)
		}
		sub := <-s.admitter.queue.ready
		if s.admitter.refuseIfLate(sub) {
			t.Error("the submission was refused as late")
		}
		// The member would take the wait for its own delay, and send every submission that much earlier.
		if !sub.received.Equal(sent) {
			t.Errorf("the submission's age omits %v of its wait", sub.received.Sub(sent))
		}
	})
}

func TestSealOfALateRoundWaitsForItsSubmissions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newUnstartedShard(t)
		measureSealExtension(t, s, roundLoad{timelyCount: 1000})
		expected := lateAdmissionDelay.Round(sealPollInterval)
		if actual := measureSealExtension(t, s, roundLoad{lateCount: 1000, openLateness: 400 * time.Millisecond}); actual != expected {
			t.Errorf("the seal waited %v, expected %v", actual, expected)
		}
	})
}
