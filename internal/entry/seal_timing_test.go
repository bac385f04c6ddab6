package entry

import (
	"crypto/rand"
	"testing"
	"testing/synctest"
	"time"

	"hushmarket.example/hush/internal/directory"
	"hushmarket.example/hush/internal/entry/entrystate"
	"hushmarket.example/hush/internal/hushpb"
)

const lateAdmissionDelay = 51 * time.Millisecond

// measureSealExtension runs the next round, in which lateCount submissions follow the others by lateAdmissionDelay.
func measureSealExtension(t *testing.T, s *Shard, timelyCount, lateCount int) time.Duration {
	round := s.env.CurrentRound() + 1
	applyCommand := func(command []byte) {
		if _, err := s.state.Apply(round, command); err != nil {
			t.Error(err)
		}
	}
	admitSubmissions := func(count int) {
		submissions := make([]*entrystate.Submission, count)
		for index := range submissions {
			submissions[index] = &entrystate.Submission{Round: round, SlotCount: 1, Slots: make([]byte, s.slotSize)}
			rand.Read(submissions[index].Member[:])
			rand.Read(submissions[index].Digest[:])
		}
		if count > 0 {
			applyCommand(entrystate.EncodeAdmission(submissions, 0, s.slotSize))
		}
	}
	applyCommand(entrystate.EncodeCommand(&hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_Open{Open: &hushpb.RoundPlan{Round: round, ShardQuota: 1 << 20}}}))
	admitSubmissions(timelyCount)
	time.Sleep(sealDelay - s.measureAge(round))
	defer time.AfterFunc(lateAdmissionDelay, func() { admitSubmissions(lateCount) }).Stop()
	start := time.Now()
	s.waitForLateAdmissions(t.Context(), round)
	applyCommand(entrystate.EncodeCommand(&hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_Seal{Seal: round}}))
	applyCommand(entrystate.EncodeCommand(&hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_Release{Release: round}}))
	return time.Since(start)
}

func TestSealWaitsOnlyForManyLateSubmissions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newUnstartedShard(t)
		s.slotAllowance.Store(directory.MaxSlotAllowance)
		for _, step := range []struct {
			name                   string
			timelyCount, lateCount int
			expected               time.Duration
		}{
			{"first round", 1000, 0, 0},
			{"stall", 700, 300, lateAdmissionDelay.Round(sealPollInterval)},
			{"few members are late", 1000 - minToleratedDeficit, minToleratedDeficit, 0},
			{"many members leave", 600, 0, maxSealExtension},
			{"second round without them", 600, 0, maxSealExtension},
			{"third round without them", 600, 0, 0},
			{"small stall after that failure", 590, 10, lateAdmissionDelay.Round(sealPollInterval)},
		} {
			if actual := measureSealExtension(t, s, step.timelyCount, step.lateCount); actual != step.expected {
				t.Errorf("%s: the seal waited %v, expected %v", step.name, actual, step.expected)
			}
		}
	})
}

func TestSealStopsWaitingForRecurringDeficits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newUnstartedShard(t)
		s.slotAllowance.Store(directory.MaxSlotAllowance)
		extendedCount := 0
		for index := range 300 {
			if measureSealExtension(t, s, 200-index%2*40, 0) > 0 {
				extendedCount++
			}
		}
		if extendedCount == 0 || extendedCount > 5 {
			t.Errorf("the seal waited in %d of 300 rounds, expected 1 to 5", extendedCount)
		}
	})
}
