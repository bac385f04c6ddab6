package entry

import (
	"cmp"
	"crypto/rand"
	"testing"
	"testing/synctest"
	"time"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/entry/entrystate"
	"hushmarket.example/hush/internal/testutil"
)

const lateAdmissionDelay = 51 * time.Millisecond

// roundLoad describes the submissions of one round.
type roundLoad struct {
	timelyCount, lateCount int
	// shardCount is that of the round's plan.
	shardCount int
	// lateness follows sealDelay. Its default is lateAdmissionDelay.
	lateness time.Duration
	// openLateness is how long after its close time the round opened.
	openLateness time.Duration
	// Each of splittingMembers sends its slot limit, as one submission for each slot.
	splittingMembers []entrystate.MemberKey
}

// measureSealExtension runs the next round.
func measureSealExtension(t *testing.T, s *Shard, load roundLoad) time.Duration {
	round := s.env.CurrentRound() + 1
	applyCommand := func(command []byte) {
		if _, err := s.log.state.Apply(round, command); err != nil {
			t.Error(err)
		}
	}
	admitSubmissions := func(count int, member entrystate.MemberKey) {
		submissions := make([]*entrystate.Submission, count)
		for index := range submissions {
			submissions[index] = &entrystate.Submission{Round: round, SlotCount: 1, Slots: make([]byte, s.log.slotSize)}
			rand.Read(submissions[index].Digest[:])
			submissions[index].Member = cmp.Or(member, submissions[index].Digest)
		}
		if count > 0 {
			applyCommand(entrystate.EncodeAdmission(submissions, 0, s.log.slotSize))
		}
	}
	applyCommand(entrystate.EncodeCommand(&hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_Open{Open: &hushpb.RoundPlan{
		Round: round, ShardQuota: 1 << 20, EntryShards: make([]uint32, load.shardCount),
	}}}))
	var distinctMembers entrystate.MemberKey
	admitSubmissions(load.timelyCount, distinctMembers)
	for _, member := range load.splittingMembers {
		admitSubmissions(s.env.Network.Schedule.SlotLimit, member)
	}
	time.Sleep(load.openLateness + sealDelay - s.log.measureAge(round))
	defer time.AfterFunc(cmp.Or(load.lateness, lateAdmissionDelay), func() { admitSubmissions(load.lateCount, distinctMembers) }).Stop()
	start := time.Now()
	s.timer.waitForLateAdmissions(t.Context(), round, load.openLateness)
	applyCommand(entrystate.EncodeCommand(&hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_Seal{Seal: round}}))
	applyCommand(entrystate.EncodeCommand(&hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_Release{Release: round}}))
	return time.Since(start)
}

func TestSealWaitsOnlyForManyLateSubmissions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newUnstartedShard(t)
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
			if actual := measureSealExtension(t, s, roundLoad{timelyCount: step.timelyCount, lateCount: step.lateCount}); actual != step.expected {
				t.Errorf("%s: the seal waited %v, expected %v", step.name, actual, step.expected)
			}
		}
	})
}

func TestSealOfALargeNetworkDoesNotWaitForLostPackets(t *testing.T) {
	waited := lateAdmissionDelay.Round(sealPollInterval)
	for _, test := range []struct {
		shardCount, lateCount int
		expected              time.Duration
	}{{1, 30, waited}, {8, 30, 0}, {8, 100, waited}, {40, 100, waited}} {
		synctest.Test(t, func(t *testing.T) {
			s := newUnstartedShard(t)
			measureSealExtension(t, s, roundLoad{timelyCount: 2000})
			load := roundLoad{timelyCount: 2000 - test.lateCount, lateCount: test.lateCount, shardCount: test.shardCount}
			if actual := measureSealExtension(t, s, load); actual != test.expected {
				t.Errorf("%+v: the seal waited %v", test, actual)
			}
		})
	}
}

func TestSealStopsWaitingForRecurringDeficits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newUnstartedShard(t)
		extendedCount := 0
		for index := range 300 {
			if measureSealExtension(t, s, roundLoad{timelyCount: 200 - index%2*40}) > 0 {
				extendedCount++
			}
		}
		if extendedCount == 0 || extendedCount > 5 {
			t.Errorf("the seal waited in %d of 300 rounds, expected 1 to 5", extendedCount)
		}
	})
}

func TestFewMembersCannotDelayTheSeal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newUnstartedShard(t)
		members := make([]entrystate.MemberKey, minToleratedDeficit)
		for index := range members {
			rand.Read(members[index][:])
		}
		measureSealExtension(t, s, roundLoad{timelyCount: 1000, splittingMembers: members})
		if extension := measureSealExtension(t, s, roundLoad{timelyCount: 1000}); extension != 0 {
			t.Errorf("the seal waited %v for %d members, expected 0", extension, len(members))
		}
	})
}

func TestSealStopsWaitingForMembersWhoAreAlwaysLate(t *testing.T) {
	for _, test := range []struct{ lateCount, minExtendedCount, maxExtendedCount int }{
		{minToleratedDeficit + 1, 1, 30},
		{minFailureDeficit + 2, 100, 100},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newUnstartedShard(t)
			measureSealExtension(t, s, roundLoad{timelyCount: 100 + test.lateCount})
			extendedCount := 0
			for range 100 {
				if measureSealExtension(t, s, roundLoad{timelyCount: 100, lateCount: test.lateCount, lateness: maxSealExtension - 9*time.Millisecond}) > 0 {
					extendedCount++
				}
			}
			if extendedCount < test.minExtendedCount || extendedCount > test.maxExtendedCount {
				t.Errorf("%+v: the seal waited in %d of 100 rounds", test, extendedCount)
			}
		})
	}
}

func TestClockStepDoesNotLengthenTheSealExtension(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newUnstartedShard(t)
		measureSealExtension(t, s, roundLoad{timelyCount: 1000})
		time.AfterFunc(sealDelay+maxSealExtension/2-s.log.measureAge(s.env.CurrentRound()+1), func() {
			s.env.Clock.AddSample([]string{"hop1-1"}, "hop1-1", time.Now().Add(-time.Minute), time.Now())
		})
		if extension := measureSealExtension(t, s, roundLoad{timelyCount: 500}); extension != maxSealExtension {
			t.Errorf("the seal waited %v, expected %v", extension, maxSealExtension)
		}
	})
}

func TestSealDoesNotWaitForAdmissionsToCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newUnstartedShard(t)
		measureSealExtension(t, s, roundLoad{timelyCount: 100})
		for _, test := range []struct {
			distinctCount int
			expected      time.Duration
		}{{50, 0}, {1, maxSealExtension}} {
			submissions := make([]*entrystate.Submission, 50)
			for index := range submissions {
				member := entrystate.MemberKey{byte(index % test.distinctCount)}
				submissions[index] = &entrystate.Submission{Member: member, Round: s.env.CurrentRound() + 1, SlotCount: 1, Slots: make([]byte, s.log.slotSize)}
			}
			command := entrystate.EncodeAdmission(submissions, 0, s.log.slotSize)
			s.timer.listUnappliedCommands = func() [][]byte { return [][]byte{command} }
			if actual := measureSealExtension(t, s, roundLoad{timelyCount: 50}); actual != test.expected {
				t.Errorf("with %d distinct members in the log, the seal waited %v, expected %v", test.distinctCount, actual, test.expected)
			}
		}
	})
}

func TestDeficitIsMeasuredAgainstTheSameMembers(t *testing.T) {
	s := newUnstartedShard(t)
	for index, step := range []struct{ memberCount, expectedDeficit int }{{100, -100}, {60, 40}, {100, 0}, {60, 0}, {90, 10}} {
		round := uint64(10 + index)
		submissions := make([]*entrystate.Submission, step.memberCount)
		for member := range submissions {
			submissions[member] = &entrystate.Submission{Round: round, SlotCount: 1, Slots: make([]byte, s.log.slotSize)}
			submissions[member].Member[0], submissions[member].Digest[0] = byte(member), byte(member)
		}
		open := &hushpb.EntryShardCommand_Open{Open: &hushpb.RoundPlan{Round: round, ShardQuota: 1 << 20}}
		testutil.RequireValue(s.log.state.Apply(round, entrystate.EncodeCommand(&hushpb.EntryShardCommand{Command: open})))
		testutil.RequireValue(s.log.state.Apply(round, entrystate.EncodeAdmission(submissions, 0, s.log.slotSize)))
		if deficit, _ := s.timer.countDeficit(round); deficit != step.expectedDeficit {
			t.Errorf("round %d has a deficit of %d, expected %d", round, deficit, step.expectedDeficit)
		}
		testutil.RequireValue(s.log.state.Apply(round, entrystate.EncodeCommand(&hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_Seal{Seal: round}})))
	}
}
