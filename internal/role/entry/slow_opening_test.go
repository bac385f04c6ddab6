package entry

import (
	"testing"
	"testing/synctest"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/entry/entrystate"
	"hushmarket.example/hush/internal/testutil"
)

const slowCommitDelay = 200 * time.Millisecond

func observeSlowCommits(meter *openingMeter, count int) {
	for range count {
		meter.observeCommit(time.Now().Add(-slowCommitDelay))
	}
}

func applyOpening(s *Shard, round uint64) {
	open := &hushpb.EntryShardCommand_Open{Open: &hushpb.RoundPlan{Round: round, ShardQuota: minCapacity}}
	testutil.RequireValue(s.log.state.Apply(round, entrystate.EncodeCommand(&hushpb.EntryShardCommand{Command: open})))
}

func TestSlowControlGroupOpensNoRoundAfterItsClose(t *testing.T) {
	network, state := newUnstartedShard(t).env.Network, &hushpb.EntryControlState{LastRound: 9, SlotAllowance: directory.MaxSlotAllowance}
	for slowCount, expected := range []uint64{10, 10, 11} {
		var meter openingMeter
		observeSlowCommits(&meter, slowCount)
		if actual := selectRound(network, state, network.CloseTime(10), meter.computeExcessDelay(network)); actual != expected {
			t.Errorf("after %d slow commits, selected round %d, expected %d", slowCount, actual, expected)
		}
	}
}

func TestSubmissionWaitsForASlowOpening(t *testing.T) {
	const round = 1
	for _, slotAllowance := range []uint32{directory.MaxSlotAllowance, 1} {
		for _, openedRound := range []uint64{round, round + 1} {
			synctest.Test(t, func(t *testing.T) {
				s, conn := newUnstartedShard(t), newPipeConnection(t)
				s.registry.slotAllowance.Store(slotAllowance)
				observeSlowCommits(&s.timer.openings, 2)
				time.Sleep(-s.log.measureAge(round))
				s.admitter.receiveSubmission(t.Context(), conn, &hushpb.Submission{Round: round, FirstAttempt: true, Slots: make([]byte, s.log.slotSize)})
				time.Sleep(550 * time.Millisecond)
				if synctest.Wait(); len(s.admitter.queue.early[round]) != 1 {
					t.Fatalf("with allowance %d, the submission is not held 550ms after the close", slotAllowance)
				}
				applyOpening(s, openedRound)
				sub := <-s.admitter.queue.ready
				if sub.heldDuration > 600*time.Millisecond {
					t.Errorf("round %d opened after 550ms, and the submission was held for %v", openedRound, sub.heldDuration)
				}
				s.admitter.refuseSubmission(sub, errRoundNotOpen)
				expected := errRoundNotOpen.BuildFrame(round)
				expected.SubmissionAgeMs = uint32(sub.heldDuration.Milliseconds())
				expectFrames(t, conn, expected)
			})
		}
	}
}

// One member is below minToleratedDeficit.
func TestSealOfALateRoundWaitsForEachActiveLane(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ms, never = time.Millisecond, time.Hour
		s := newUnstartedShard(t)
		observeSlowCommits(&s.timer.openings, 2)
		for _, step := range []struct {
			name                                string
			openedAge, admissionDelay, expected time.Duration
		}{
			{"the lane has never had an admission", 0, 301 * ms, 0},
			{"its last admission followed the seal", 0, 301 * ms, 302 * ms},
			{"the round opened long before its close", -time.Second, never, 0},
			{"its replica has failed", 0, never, admissionCommitCount * slowCommitDelay},
			{"it has missed a wait", 0, 301 * ms, 0},
			{"it has returned", 0, 301 * ms, 302 * ms},
		} {
			round := s.env.CurrentRound() + 1
			applyOpening(s, round)
			time.Sleep(sealDelay - s.log.measureAge(round))
			command := entrystate.EncodeAdmission([]*entrystate.Submission{{Round: round, SlotCount: 1, Slots: make([]byte, s.log.slotSize)}}, 1, s.log.slotSize)
			start, admission := time.Now(), time.AfterFunc(step.admissionDelay, func() { testutil.RequireValue(s.log.state.Apply(round, command)) })
			if s.timer.waitForEmptyLanes(t.Context(), round, step.openedAge); time.Since(start) != step.expected {
				t.Errorf("%s: the seal waited %v, expected %v", step.name, time.Since(start), step.expected)
			}
			testutil.RequireValue(s.log.state.Apply(round, entrystate.EncodeCommand(&hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_Seal{Seal: round}})))
			time.Sleep(time.Second)
			admission.Stop()
		}
	})
}
