package entry

import (
	"crypto/rand"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/entry/entrystate"
	"hushmarket.example/hush/internal/testutil"
)

func applyHeader(s *Shard, command *hushpb.EntryShardCommand) {
	testutil.RequireValue(s.log.state.Apply(1, entrystate.EncodeCommand(command)))
}

func admitMembers(s *Shard, round uint64, memberCount int) {
	submissions := make([]*entrystate.Submission, memberCount)
	for index := range submissions {
		submissions[index] = &entrystate.Submission{Round: round, SlotCount: 1, Slots: make([]byte, s.log.slotSize)}
		rand.Read(submissions[index].Digest[:])
		submissions[index].Member = submissions[index].Digest
	}
	testutil.RequireValue(s.log.state.Apply(1, entrystate.EncodeAdmission(submissions, 0, s.log.slotSize)))
}

// Three rounds open together, and the queue admits a tenth of a round in each batchDelay.
func TestSealsOfLateRoundsFollowTheAdmissionQueue(t *testing.T) {
	const memberCount, batchDelay, roundCount = 1000, 31 * time.Millisecond, 3
	for _, test := range []struct {
		name       string
		batchCount int
		// maxLastWait bounds the time to the last seal.
		maxLastWait time.Duration
	}{{"all members submitted", 10, 950 * time.Millisecond}, {"half of them left", 5, 800 * time.Millisecond}} {
		synctest.Test(t, func(t *testing.T) {
			s := newUnstartedShard(t)
			measureSealExtension(t, s, roundLoad{timelyCount: memberCount})
			firstRound := s.env.CurrentRound() + 1
			time.Sleep(-s.log.measureAge(firstRound + roundCount))
			var seals sync.WaitGroup
			for round := firstRound; round < firstRound+roundCount; round++ {
				plan := &hushpb.RoundPlan{Round: round, PreviousRound: round - 1, ShardQuota: 1 << 20}
				applyHeader(s, &hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_Open{Open: plan}})
				seals.Go(func() {
					s.timer.waitForHeldAdmissions(t.Context(), plan, s.log.measureAge(round))
					applyHeader(s, &hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_Seal{Seal: round}})
				})
			}
			start := time.Now()
			for round := firstRound; round < firstRound+roundCount; round++ {
				for range test.batchCount {
					time.Sleep(batchDelay)
					if s.log.state.ViewRound(round).Phase != entrystate.PhaseOpen || !s.timer.isDraining() {
						t.Fatalf("%s: after %v, round %d admits no more, expected it to wait for the queue", test.name, time.Since(start), round-firstRound)
					}
					admitMembers(s, round, memberCount/10)
				}
			}
			if seals.Wait(); time.Since(start) > test.maxLastWait || s.timer.isDraining() {
				t.Errorf("%s: the last seal followed after %v, expected at most %v", test.name, time.Since(start), test.maxLastWait)
			}
		})
	}
}

func TestSlowCommitsShortenTheHold(t *testing.T) {
	s := newUnstartedShard(t)
	before := s.timer.getMaxLateness()
	if observeSlowCommits(&s.timer.openings, 2); s.timer.getMaxLateness() > before/2 {
		t.Errorf("slow commits changed the longest hold from %v to %v, expected at most half", before, s.timer.getMaxLateness())
	}
}

func TestRoundsOpenLateAfterAStallAndNotDuringALastingDelay(t *testing.T) {
	g := newSteadyGovernor(500 * time.Millisecond)
	for index, step := range []struct {
		milliseconds time.Duration
		expectsHold  bool
	}{{3000, true}, {2500, true}, {2000, true}, {700, true}, {2200, true}, {2200, true}, {2200, true}, {2200, false}, {700, true}} {
		g.observeDecision(step.milliseconds*time.Millisecond, modelInterval)
		if maxLateness := g.computeMaxLateness(modelInterval); (maxLateness > 0) != step.expectsHold {
			t.Errorf("after decision %d, %+v, maxLateness is %v", index, step, maxLateness)
		}
	}
}
