package account

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/client/internal/store"
)

// testRounds has rounds of one second.
type testRounds struct{}

func (testRounds) OpenTime(round uint64) time.Time { return time.Unix(1_700_000_000+int64(round), 0) }

func getRoundTimestamp(round uint64) Timestamp { return NewTimestamp(testRounds{}.OpenTime(round)) }

func expectEqual[T any](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func mergeRegisters(registers ...Register) *State {
	state := new(State)
	for _, register := range registers {
		state.Merge(Record{Register: register, LoggedRound: 1})
	}
	return state
}

var testIDs = []ID{{1}, {2}, {3}}

// generateRegister draws from few keys, values and timestamps, so that conflicts and ties are common.
func generateRegister(random *rand.Rand) Register {
	id, timestamp := testIDs[random.IntN(len(testIDs))], getRoundTimestamp(random.Uint64N(4))
	if random.IntN(4) == 0 {
		timestamp = NewSnapshotTimestamp(random.Uint64N(2), random.IntN(2) == 0)
	}
	list, _ := NewBlockList([]string{string(id[:])})
	register := []Register{
		NewRegister(Key{Kind: KindName}, fmt.Sprint("name ", random.IntN(3)), timestamp),
		NewRegister(NewKey(KindNickname, id[:]), []string{"", "steward", "Steward", "lawyer"}[random.IntN(4)], timestamp),
		NewRegister(NewKey(KindBlock, id[:]).WithChangeID(random.Uint64N(4)), random.IntN(2) == 0, timestamp),
		NewRegister(Key{Kind: KindBlockList}, list, timestamp),
		NewRegister(NewKey(KindTimer, id[:]).WithChangeID(random.Uint64N(4)), TimerChange{Seconds: random.Uint32N(3)}, timestamp),
		NewRegister(NewKey(KindReadMark, id[:]).WithChangeID(random.Uint64N(2)), Mark{Sequence: random.Uint64N(9)}, timestamp),
		NewRegister(NewKey(KindChatDeletion, id[:]), ChatDeletion{ThroughRound: random.Uint64N(9)}, timestamp),
	}[random.IntN(7)]
	if random.IntN(6) == 0 {
		register.Value = nil
	}
	return register
}

// describeState returns the registers, and everything that is computed from them.
func describeState(state *State) (description []any) {
	for _, record := range state.ListRecords() {
		description = append(description, record.Register)
	}
	for _, id := range testIDs {
		mark, _ := state.FindMark(NewKey(KindReadMark, id[:]), false)
		description = append(description, state.ListBlocks(string(id[:])), state.ListTimerChanges(id), mark, state.IsTextDeleted(id, ID{}, 4))
	}
	return append(description, state.ResolveNicknames(func(ID) bool { return true }, strings.EqualFold))
}

func TestAnyPermutationAndRepetitionGivesOneState(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var registers []Register
		for range 1 + random.IntN(40) {
			registers = append(registers, generateRegister(random))
		}
		expected := describeState(mergeRegisters(registers...))
		for range random.IntN(40) {
			registers = append(registers, registers[random.IntN(len(registers))])
		}
		random.Shuffle(len(registers), func(i, j int) { registers[i], registers[j] = registers[j], registers[i] })
		expectEqual(t, fmt.Sprint("the state of seed ", seed), describeState(mergeRegisters(registers...)), expected)

		// A copy that has merged a part logs only its own state.
		splitIndex := random.IntN(len(registers))
		state := mergeRegisters(registers[:splitIndex]...)
		for _, record := range mergeRegisters(registers[splitIndex:]...).ListRecords() {
			state.Merge(*record)
		}
		expectEqual(t, fmt.Sprint("the merged state of seed ", seed), describeState(state), expected)
	}
}

func TestStoredRecordsGiveTheSameState(t *testing.T) {
	random, state, stored := rand.New(rand.NewPCG(1, 0)), new(State), map[Key][]byte{}
	for range 500 {
		switch register := generateRegister(random); random.IntN(4) {
		case 0:
			state.Evict(register.Key)
		case 1:
			state.MarkLost(0, random.Uint64N(3))
		default:
			state.Merge(Record{Register: register, LoggedRound: random.Uint64N(4)})
		}
		state.TakeChanges(func(key Key, record *Record) {
			if delete(stored, key); record != nil {
				stored[key] = store.Encode(record)
			}
		})
		loaded := new(State)
		for _, encoded := range stored {
			record := new(Record)
			expectEqual(t, "the decoding error", store.Decode(encoded, record), nil)
			loaded.Load(record)
		}
		expectEqual(t, "the loaded records", loaded.ListRecords(), state.ListRecords())
		expectEqual(t, "the unlogged records", loaded.ListUnlogged(), state.ListUnlogged())
	}
}

func TestNicknameHasAtMostOneHolder(t *testing.T) {
	resolve := func(firstRound, secondRound uint64) map[ID]string {
		return mergeRegisters(
			NewRegister(NewKey(KindNickname, testIDs[0][:]), "steward", getRoundTimestamp(firstRound)),
			NewRegister(NewKey(KindNickname, testIDs[1][:]), "Steward", getRoundTimestamp(secondRound)),
		).ResolveNicknames(func(ID) bool { return true }, strings.EqualFold)
	}
	expectEqual(t, "the nicknames", resolve(1, 2), map[ID]string{testIDs[1]: "Steward"})
	expectEqual(t, "the nicknames after a tie", resolve(2, 2), map[ID]string{})
}

func TestBlockListEndsOnlyTheBlocksOfOlderSnapshots(t *testing.T) {
	list := NewRegister(Key{Kind: KindBlockList}, BlockList{}, NewSnapshotTimestamp(5, false))
	for timestamp, expectedCount := range map[Timestamp]int{
		NewSnapshotTimestamp(4, false): 0, NewSnapshotTimestamp(5, true): 0,
		NewSnapshotTimestamp(5, false): 1, NewSnapshotTimestamp(6, true): 1, getRoundTimestamp(1): 1,
	} {
		state := mergeRegisters(list, NewRegister(Key{Kind: KindBlock, Subject: "member"}, true, timestamp))
		expectEqual(t, fmt.Sprint("the count of blocks of timestamp ", timestamp), len(state.ListBlocks("member")), expectedCount)
	}
}

func TestExpiryChangesNoLiveAnswer(t *testing.T) {
	key := Key{Kind: KindBlock, Subject: "member"}
	state := mergeRegisters(NewRegister(NewKey(KindRequest, testIDs[0][:]), true, getRoundTimestamp(1)))
	for index, round := range []uint64{10, 20, 30, 60} {
		state.Merge(Record{Register: NewRegister(key.WithChangeID(round), index%2 == 0, getRoundTimestamp(round)), LoggedRound: round})
	}
	for index := range MaxPermanentDeletionCount + 10 {
		register := NewRegister(NewKey(KindTextDeletion, fmt.Append(nil, index)), true, getRoundTimestamp(1)+Timestamp(index))
		state.Merge(Record{Register: register, LoggedRound: 1})
	}
	state.EvictExpired(getRoundTimestamp(50), true)
	expectEqual(t, "the blocks", state.ListBlocks("member"), []Interval{{getRoundTimestamp(30), getRoundTimestamp(60)}})
	expectEqual(t, "the request count", len(state.ListKind(KindRequest)), 0)
	expectEqual(t, "the oldest deletion", state.ListKind(KindTextDeletion)[0].Key.Subject, "10")
	expectEqual(t, "the refresh count", len(state.ListRefreshes(2)), MaxPermanentDeletionCount+2)
	expectEqual(t, "the refresh count while none is due", len(state.ListRefreshes(1)), 0)
}

func TestRedatedWritesKeepTheirOrder(t *testing.T) {
	key := Key{Kind: KindBlock, Subject: "member"}
	state := mergeRegisters(NewRegister(key, true, getRoundTimestamp(100)))
	for changeID := range uint64(3) {
		state.Merge(Record{Register: NewRegister(key.WithChangeID(9-changeID), changeID%2 == 1, state.NextTimestamp(getRoundTimestamp(5000)))})
	}
	expectEqual(t, "the count of redated writes", len(state.Redate(func(Timestamp) Timestamp { return getRoundTimestamp(50) })), 3)
	first := getRoundTimestamp(100)
	expectEqual(t, "the blocks", state.ListBlocks("member"), []Interval{{first, first + 1}, {first + 2, first + 3}})
	expectEqual(t, "the next timestamp", state.NextTimestamp(0), first+4)
}

func buildLegacyEntry() legacyEntry {
	changedMs, id := testRounds{}.OpenTime(40).UnixMilli(), string(testIDs[0][:])
	contact := []any{[32]byte{1}, [32]byte{2}, 3, "active", "steward", 60, 30, true, false}
	start := struct {
		AuthorSeed        [32]byte
		Name, DisplayName string
		Round             uint64
	}{[32]byte{4}, "union", "Rent strike", 7}
	return legacyEntry{Settings: []legacySetting{
		{Key: "\x01", Value: store.Encode("Alias"), ChangedMs: math.MaxInt32 * 1000},
		{Key: "\x02member", Value: store.Encode([]LegacyInterval{{10, 20}, {20, math.MaxUint64}}), ChangedMs: changedMs},
		{Key: "\x03" + id, Value: store.Encode(contact), ChangedMs: changedMs},
		{Key: "\x04" + string(testIDs[1][:]) + id + "suffix", Value: store.Encode(start), ChangedMs: changedMs},
		{Key: "\x05" + id, IsDeleted: true, ChangedMs: changedMs},
	}}
}

func TestEntryOfTheThirdReleaseIsConverted(t *testing.T) {
	key := LogKey{Key: [32]byte{1}}
	entry, ok := key.OpenEntry(key.AdvanceTo(2).seal(legacyVersion, store.Encode(buildLegacyEntry())), testRounds{}, 50, 2)
	expectEqual(t, "ok", ok, true)
	state := mergeRegisters(entry.Registers...)
	expectEqual(t, "the timestamp from a fast clock", state.Find(Key{Kind: KindName}).Timestamp, getRoundTimestamp(50+clockToleranceRounds))
	expectEqual(t, "the blocks", state.ListBlocks("member"),
		[]Interval{{getRoundTimestamp(10), getRoundTimestamp(20) + 1}, {getRoundTimestamp(20) + 2, OpenEnd}})
	expectEqual(t, "the nicknames", state.ResolveNicknames(func(ID) bool { return true }, strings.EqualFold),
		map[ID]string{testIDs[0]: "steward", testIDs[1]: "union"})
	expectEqual(t, "the timers", state.ListTimerChanges(testIDs[0]), []TimerChange{{Seconds: 60, Round: 30, FirstRound: 30}})
	contact, _ := Decode[Contact](state.Find(NewKey(KindContact, testIDs[0][:])))
	expectEqual(t, "the contact", contact, Contact{MemberKey: [32]byte{1}, IdentityKey: [32]byte{2}, BucketValue: 3, State: ContactActive})
	isAnswered, _ := Decode[bool](state.Find(NewKey(KindRequest, testIDs[0][:])))
	expectEqual(t, "the answer", isAnswered, true)

	membershipID := DeriveMembershipID(testIDs[1], testIDs[0], []byte("suffix"))
	membership, _ := Decode[Membership](state.Find(NewKey(KindMembership, membershipID[:])))
	expectEqual(t, "the membership", membership, Membership{GroupID: testIDs[1], Round: 7})
	start, _ := Decode[struct{ Name, DisplayName, KeySuffix string }](state.Find(NewKey(KindMembershipStart, membershipID[:])))
	expectEqual(t, "the names and the suffix of the start", start.Name+start.DisplayName+start.KeySuffix, "suffix")
}

func TestEntryOpensOnlyWithAnEarlierKey(t *testing.T) {
	key := LogKey{Key: [32]byte{1}}
	envelope := key.AdvanceTo(2).SealEntry(Entry{RunID: ID{1}})
	for day, expected := range []bool{true, true, true, false} {
		_, ok := key.AdvanceTo(uint64(day)).OpenEntry(envelope, testRounds{}, 1, 5)
		expectEqual(t, fmt.Sprint("ok with the key of day ", day), ok, expected)
	}
	_, ok := key.OpenEntry(envelope, testRounds{}, 1, 1)
	expectEqual(t, "ok for an entry that names a later day than its round's", ok, false)
}

// FuzzEntry opens arbitrary envelopes and plaintexts of both versions. What opens must survive its own encoding.
func FuzzEntry(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 0))
	f.Add(byte(entryVersion), store.Encode(Entry{Registers: []Register{generateRegister(random), generateRegister(random)}}))
	f.Add(byte(legacyVersion), store.Encode(buildLegacyEntry()))
	f.Fuzz(func(t *testing.T, version byte, data []byte) {
		var key LogKey
		key.OpenEntry(data, testRounds{}, 50, 3)
		entry, ok := key.OpenEntry(key.seal(version, data), testRounds{}, 50, 0)
		if !ok {
			return
		}
		reopened, ok := key.OpenEntry(key.SealEntry(entry), testRounds{}, 50, 0)
		if !ok || !slices.EqualFunc(reopened.Registers, entry.Registers, Register.isEqual) {
			t.Fatalf("the reopened registers are %v, expected %v", reopened.Registers, entry.Registers)
		}
		state := mergeRegisters(entry.Registers...)
		describeState(state)
		state.EvictExpired(getRoundTimestamp(50), true)
		state.ListRefreshes(50)
	})
}
