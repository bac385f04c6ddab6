package history_test

import (
	"maps"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/history"
	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/projection/projectiontest"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/client/internal/update"
)

func newLog() history.Log {
	db := new(database.DB)
	db.Init(store.NewMemory(), nil)
	return history.Log{DB: db, Prefix: []byte{1}}
}

// rows is a cache that only the changes update, as the client's is.
type rows struct {
	log     history.Log
	texts   map[projection.Position]update.Update
	renames map[projection.Position]projection.Rename
}

func (r rows) applyChanges(changes []history.Change) {
	for _, change := range changes {
		previous := change.GetPosition()
		switch previous.Round = change.PreviousRound; change.Kind {
		case update.KindText:
			delete(r.texts, previous)
			r.texts[change.GetPosition()] = change.Update
		case update.KindName:
			delete(r.renames, previous)
			if rename, isShown := r.log.FindRename(change.Entry); isShown {
				r.renames[rename.Position] = rename
			}
		}
	}
}

func (r rows) buildHistory(policy projection.Policy, cache history.Cache) projection.History {
	result := projection.History{Names: map[[32]byte]string{}, GroupName: r.log.FindGroupName()}
	r.log.Cache = cache
	for _, position := range slices.SortedFunc(maps.Keys(r.texts), projection.Position.Compare) {
		text := r.texts[position]
		author, seconds := text.Reference.Author, projection.FindTimer(text, policy.OwnTimers)
		if author == policy.Self {
			seconds = projection.FindOwnTimer(text, r.log.List(update.KindTimer, projectiontest.Authors[1]))
		}
		name := r.log.FindAuthorName(author, text.OriginalRound, text.Sequence)
		result.Messages = append(result.Messages, projection.Message{
			Reference: text.Reference, Position: position, AuthorName: name, TimerSeconds: seconds,
		})
	}
	for _, position := range slices.SortedFunc(maps.Keys(r.renames), projection.Position.Compare) {
		result.Renames = append(result.Renames, r.renames[position])
	}
	for _, author := range projectiontest.Authors {
		if last := r.log.FindLast(update.KindName, author); last != nil {
			result.Names[author] = projection.GetName(last.Update)
		}
	}
	return result
}

func TestRowsEqualTheProjectionAfterEachCall(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := rows{newLog(), map[projection.Position]update.Update{}, map[projection.Position]projection.Rename{}}
		schedule := projectiontest.DrawSchedule(t, projectiontest.DrawReadings(t))
		policy := projectiontest.DrawPolicy(t, nil)
		for index, u := range schedule {
			if !policy.Erased[u.Reference] && projection.FindVisibility(u, policy.Blocks[u.Reference.Author]) == projection.Shown {
				r.applyChanges(r.log.Merge(u, nil))
			}
			if erased := schedule[rapid.IntRange(0, index).Draw(t, "erased index")]; erased.Kind == update.KindText && index%6 == 5 {
				policy.Erased[erased.Reference] = true
				maps.DeleteFunc(r.texts, func(_ projection.Position, text update.Update) bool { return text.Reference == erased.Reference })
				r.applyChanges(r.log.DeleteText(erased))
			}
			expected := projection.Project(schedule[:index+1], policy)
			for _, cache := range []history.Cache{nil, {}} {
				if actual := r.buildHistory(policy, cache); !reflect.DeepEqual(actual, expected) {
					t.Fatalf("after reading %d, the rows are\n%+v, expected\n%+v", index, actual, expected)
				}
			}
		}
	})
}

func TestReadingInEitherOrderOfStorageMovesNoRow(t *testing.T) {
	for _, isNewestFirst := range []bool{false, true} {
		log := newLog()
		for index := range uint64(100) {
			if isNewestFirst {
				index = 99 - index
			}
			if changes := log.Merge(update.Update{Kind: update.KindText, Sequence: index, StoredRound: index / 3}, nil); len(changes) != 1 {
				t.Fatalf("isNewestFirst=%t: text %d causes %d changes, expected 1", isNewestFirst, index, len(changes))
			}
		}
	}
}

func TestUpdateIsFoundByATargetThatHasNotArrived(t *testing.T) {
	log, target := newLog(), update.Reference{Author: [32]byte{1}, ID: update.ID{2}}
	expected := update.Update{Reference: update.Reference{Author: [32]byte{3}}, Kind: 200, Target: target, Body: []byte("body")}
	log.Merge(expected, nil)
	if related := log.ListActions(target, 200); !reflect.DeepEqual(related, []update.Update{expected}) {
		t.Errorf("the related updates are %+v, expected %+v", related, expected)
	}
	if related := log.ListActions(update.Reference{Author: [32]byte{4}, ID: target.ID}, 200); related != nil {
		t.Errorf("another author's text with the same ID has the related updates %+v, expected none", related)
	}
}

func TestInvisibleUpdatesAreBounded(t *testing.T) {
	maxCounts := map[update.Kind]int{update.KindTimer: projection.MaxTimerChangeCount, update.KindUnknown: history.MaxUnknownCount}
	for kind, maxCount := range maxCounts {
		log := newLog()
		for sequence := range maxCount + 3 {
			log.Merge(update.Update{Kind: kind, Sequence: uint64(sequence)}, nil)
		}
		if stored := log.List(kind, [32]byte{}); len(stored) != maxCount || stored[maxCount-1].Sequence != 3 {
			t.Errorf("kind %d has %d updates, expected the last %d", kind, len(stored), maxCount)
		}
	}
}

func TestMemberIsRemovedFromTheNextRoundUntilItsAddition(t *testing.T) {
	log, member := newLog(), [32]byte{1}
	log.RecordMembership(member, 20, false)
	log.RecordMembership(member, 10, true)
	for round, expected := range map[uint64]bool{10: false, 11: true, 20: true, 21: false} {
		if wasRemoved := log.WasRemoved(member, round); wasRemoved != expected {
			t.Errorf("WasRemoved in round %d is %t, expected %t", round, wasRemoved, expected)
		}
	}
}

func TestCachedMembershipIsCorrectInAnyOrderOfRounds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		log, member, rounds := newLog(), projectiontest.Authors[0], rapid.SliceOf(rapid.Uint64Range(0, 20))
		for _, round := range rounds.Draw(t, "rounds of the changes") {
			log.RecordMembership(member, round, rapid.Bool().Draw(t, "isRemoved"))
		}
		cached := log
		cached.Cache = history.Cache{}
		for _, round := range rounds.Draw(t, "rounds of the posts") {
			if actual, expected := cached.WasRemoved(member, round), log.WasRemoved(member, round); actual != expected {
				t.Fatalf("WasRemoved(%d) = %t with a cache, expected %t", round, actual, expected)
			}
		}
	})
}
