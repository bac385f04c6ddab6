package entrystate

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/testutil"
)

const (
	testSlotSize   = 2
	testQuota      = 40
	testRoundCount = 3
)

// shardLog is a random log in which any command may be repeated later. Command i has index 2*(i+1).
type shardLog struct {
	commands    [][]byte
	submissions []*Submission
}

func encodeOpen(round uint64) []byte {
	plan := &hushpb.RoundPlan{Round: round, ShardQuota: testQuota}
	return encodeRecord(&hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_Open{Open: plan}}, 0)
}

func newTestSubmission(id, member byte, round uint64, slotCount int) *Submission {
	sub := &Submission{Member: MemberKey{member}, Digest: memberlink.Digest{id}, Round: round, SlotCount: slotCount}
	for slot := range slotCount {
		sub.Slots = append(sub.Slots, id, byte(slot))
	}
	return sub
}

func drawShardLog(t *rapid.T) (log shardLog) {
	byRound := map[uint64][]*Submission{}
	for id := range byte(10 * testRoundCount) {
		round := uint64(id%testRoundCount + 1)
		sub := newTestSubmission(id, rapid.ByteMax(4).Draw(t, "member"), round, rapid.IntRange(1, directory.MaxSlotsPerRound).Draw(t, "slotCount"))
		log.submissions, byRound[round] = append(log.submissions, sub), append(byRound[round], sub)
	}
	for range 80 {
		round := rapid.Uint64Range(1, testRoundCount).Draw(t, "round")
		var header hushpb.EntryShardCommand
		var command []byte
		switch kind := rapid.IntRange(0, 23).Draw(t, "kind"); {
		case kind < 2 || len(log.commands) == 0:
			command = encodeOpen(round)
		case kind < 16:
			batch := rapid.SliceOfN(rapid.SampledFrom(byRound[round]), 1, 4).Draw(t, "batch")
			command = EncodeAdmission(batch, rapid.Uint32Max(dataflow.LaneCount-1).Draw(t, "lane"), testSlotSize)
		case kind == 16:
			header.Command = &hushpb.EntryShardCommand_Seal{Seal: round}
		case kind == 17:
			header.Command = &hushpb.EntryShardCommand_Abandon{Abandon: round}
		case kind == 18:
			header.Command = &hushpb.EntryShardCommand_Release{Release: round}
		case kind == 19:
			list := &hushpb.SuspensionList{Version: round, Standings: []*hushpb.MemberStanding{{MemberKey: []byte{byte(round)}}}}
			header.Command = &hushpb.EntryShardCommand_Suspensions{Suspensions: &hushpb.Signed{Payload: hushpb.Marshal(list)}}
		default:
			command = rapid.SampledFrom(log.commands).Draw(t, "repeated")
		}
		if command == nil {
			command = encodeRecord(&header, 0)
		}
		log.commands = append(log.commands, command)
	}
	return log
}

func applyCommand(t rapid.TB, state replica.StateMachine, position int, command []byte) {
	_, err := state.Apply(2*uint64(position+1), command)
	testutil.RequireNoError(t, err)
}

// copySnapshot restores a snapshot of source into target, and returns its index.
func copySnapshot(t rapid.TB, source, target replica.StateMachine) uint64 {
	snapshot, err := source.Snapshot()
	testutil.RequireNoError(t, err)
	var content bytes.Buffer
	_, err = snapshot.WriteTo(&content)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, target.Restore(snapshot.Index(), &content))
	return snapshot.Index()
}

func TestReceiptsAndRefusalsAreFinal(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		log, state := drawShardLog(t), NewShard(testSlotSize, testSchedule)
		admitted, refused := map[*Submission]Admission{}, map[*Submission]bool{}
		for position, command := range log.commands {
			applyCommand(t, state, position, command)
			for _, sub := range log.submissions {
				saved, cause := state.FindOutcome(sub)
				if previous := admitted[sub]; previous.Batch != nil && saved != previous && sub.Round > state.GetReleasedRound() {
					t.Fatalf("admission changed from %v to %v", previous, saved)
				}
				if saved.Batch != nil {
					admitted[sub] = saved
				}
				refused[sub] = refused[sub] || cause != nil && cause != ErrOutcomeUnknown
				if refused[sub] && admitted[sub].Batch != nil {
					t.Fatalf("submission %d was both admitted and refused", sub.Digest[0])
				}
			}
		}
	})
}

func TestLanesHoldExactlyTheAdmittedSlots(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		log, state := drawShardLog(t), NewShard(testSlotSize, testSchedule)
		closed := map[uint64]RoundView{}
		for position, command := range log.commands {
			applyCommand(t, state, position, command)
			for _, plan := range state.ListPlans() {
				view, onionCount, slotCounts := state.ViewRound(plan.Round), 0, map[MemberKey]int{}
				for _, sub := range log.submissions {
					saved, _ := state.FindOutcome(sub)
					if sub.Round != plan.Round || saved.Batch == nil {
						continue
					}
					onionCount += sub.SlotCount
					if slotCounts[sub.Member] += sub.SlotCount; slotCounts[sub.Member] > directory.MaxSlotsPerRound {
						t.Fatalf("a member has %d slots", slotCounts[sub.Member])
					}
					for slot := range sub.SlotCount {
						actual, expected := view.Lanes[saved.Batch.Lane][saved.FirstElement+slot], append(sub.Member[:], sub.Digest[0], byte(slot))
						if !bytes.Equal(actual, expected) || saved.Batch.digests[saved.leafIndex] != sub.Digest {
							t.Fatalf("element is %x, expected %x, or its leaf is wrong", actual, expected)
						}
					}
				}
				if elementCount := len(slices.Concat(view.Lanes[:]...)); elementCount != onionCount || onionCount > testQuota {
					t.Fatalf("lanes hold %d elements, expected %d, within the quota of %d", elementCount, onionCount, testQuota)
				}
				if previous, found := closed[plan.Round]; found && !reflect.DeepEqual(previous, view) {
					t.Fatalf("round %d changed after it closed", plan.Round)
				}
				if view.Phase > PhaseOpen {
					closed[plan.Round] = view
				}
			}
		}
	})
}

func TestShardSnapshotAndReplayReproduceTheState(t *testing.T) {
	describeState := func(state *Shard, log shardLog) []any {
		description := []any{state.GetSuspensions().Version, state.appliedIndex, state.ledger}
		for _, sub := range log.submissions {
			saved, cause := state.FindOutcome(sub)
			view := state.ViewRound(sub.Round)
			description = append(description, cause, saved.leafIndex, saved.FirstElement, view.Phase, view.Lanes)
			if saved.Batch != nil {
				description = append(description, saved.Batch.digests, state.rounds[sub.Round].baseIndex)
			}
		}
		return description
	}
	rapid.Check(t, func(t *rapid.T) {
		log, state := drawShardLog(t), NewShard(testSlotSize, testSchedule)
		restored := NewShard(testSlotSize, testSchedule)
		var previousIndex uint64
		for position, command := range log.commands {
			applyCommand(t, state, position, command)
			index := copySnapshot(t, state, restored)
			if index < previousIndex || len(state.ListPlans()) == 0 && index != state.appliedIndex {
				t.Fatalf("snapshot index went from %d to %d at applied index %d", previousIndex, index, state.appliedIndex)
			}
			previousIndex = index
			for replayed := int(index / 2); replayed <= position; replayed++ {
				applyCommand(t, restored, replayed, log.commands[replayed])
			}
			if !reflect.DeepEqual(describeState(state, log), describeState(restored, log)) {
				t.Fatalf("replay from index %d differs after command %d", index, position)
			}
		}
	})
}

func TestAdmissionRules(t *testing.T) {
	state := NewShard(testSlotSize, testSchedule)
	applyCommand(t, state, 0, encodeOpen(1))
	for index, step := range []struct {
		member    byte
		slotCount int
		expected  *memberlink.Refusal
	}{{1, 10, nil}, {1, 7, ErrSlotLimit}, {1, 6, nil}, {2, 16, nil}, {3, 9, ErrQuotaReached}, {3, 8, nil}, {4, 1, ErrQuotaReached}} {
		sub := newTestSubmission(byte(index), step.member, 1, step.slotCount)
		applyCommand(t, state, index+1, EncodeAdmission([]*Submission{sub}, uint32(index%dataflow.LaneCount), testSlotSize))
		if saved, cause := state.FindOutcome(sub); cause != step.expected || (saved.Batch != nil) != (step.expected == nil) {
			t.Errorf("step %d: refusal is %v with admission %v, expected refusal %v", index, cause, saved, step.expected)
		}
	}
}

// FuzzApplyRecord checks that no record panics, and that one which a shard accepts is idempotent.
func FuzzApplyRecord(f *testing.F) {
	f.Add(encodeOpen(2))
	f.Add(EncodeAdmission([]*Submission{newTestSubmission(1, 1, 1, 2)}, 0, testSlotSize))
	f.Fuzz(func(t *testing.T, record []byte) {
		_, _ = NewControl().Apply(1, record)
		_ = NewControl().Restore(1, bytes.NewReader(record))
		_ = NewShard(1, testSchedule).Restore(1, bytes.NewReader(record))
		state := NewShard(testSlotSize, testSchedule)
		applyCommand(t, state, 0, encodeOpen(1))
		if _, err := state.Apply(3, record); err != nil {
			return
		}
		expected := state.ViewRound(1)
		applyCommand(t, state, 1, record)
		if !reflect.DeepEqual(state.ViewRound(1), expected) {
			t.Fatal("a repeated command changed the round")
		}
	})
}
