package projection_test

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/projection/projectiontest"
	"hushmarket.example/hush/client/internal/update"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
)

func TestOrderAndRepetitionChangeNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		readings := projectiontest.DrawReadings(t)
		policy := projectiontest.DrawPolicy(t, readings)
		expected, actual := projection.Project(readings, policy), projection.Project(projectiontest.DrawSchedule(t, readings), policy)
		if !reflect.DeepEqual(actual, expected) {
			t.Fatalf("the history is %+v, expected %+v", actual, expected)
		}
	})
}

func TestEachAuthorsTextsAreInSequenceAndNoneIsLaterThanItsRound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		readings, sequences := projectiontest.DrawReadings(t), map[[32]byte]uint64{}
		messages := projection.Project(readings, projection.Policy{}).Messages
		for _, message := range messages {
			if author := message.Reference.Author; message.Position.Sequence < sequences[author] {
				t.Fatalf("%+v follows the sequence number %d", message, sequences[author])
			}
			sequences[message.Reference.Author] = message.Position.Sequence
		}
		for _, u := range readings {
			index := slices.IndexFunc(messages, func(message projection.Message) bool { return message.Reference == u.Reference })
			if (index >= 0) != (u.Kind == update.KindText) || index >= 0 && messages[index].Position.Round > u.StoredRound {
				t.Fatalf("%+v has index %d in %+v", u, index, messages)
			}
		}
	})
}

// newUpdate returns a dated update whose ID is its text.
func newUpdate(kind update.Kind, author byte, writtenRound, round uint64, text string) update.Update {
	body, _ := franking.Content{Kind: franking.KindText, Text: text}.Encode()
	u := update.Update{
		Kind: kind, Sequence: writtenRound * directory.MaxSlotsPerRound, StoredRound: round, HeadRound: round, OriginalRound: round,
		Body: body, IsDated: true,
	}
	u.Reference.Author[0] = author
	copy(u.Reference.ID[:], text)
	return u
}

func expectEqual[T comparable](t *testing.T, description string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s is %v, expected %v", description, actual, expected)
	}
}

func describeMessages(updates ...update.Update) string {
	var lines []string
	for _, message := range projection.Project(updates, projection.Policy{}).Messages {
		lines = append(lines, message.AuthorName+":"+strings.TrimRight(string(message.Reference.ID[:]), "\x00"))
	}
	return strings.Join(lines, " ")
}

func TestLateTextPrecedesTheTextThatOvertookIt(t *testing.T) {
	first, second := newUpdate(update.KindText, 1, 1, 14, "first"), newUpdate(update.KindText, 1, 2, 10, "second")
	expectEqual(t, "history", describeMessages(first, second, newUpdate(update.KindText, 2, 3, 12, "other")), ":first :second :other")
}

func TestTextHasTheNameOfItsRoundUnlessALossPrecedesIt(t *testing.T) {
	old, renamed := newUpdate(update.KindName, 1, 1, 1, "Old"), newUpdate(update.KindName, 1, 12, 12, "New")
	text := newUpdate(update.KindText, 1, 10, 30, "text")
	expectEqual(t, "history without a loss", describeMessages(old, renamed, text), "New:text")
	text.OriginalRound = projection.FindOriginalRound(10, 30, []projection.Interval{{FirstRound: 8, EndRound: 20}})
	expectEqual(t, "history after a loss", describeMessages(old, renamed, text), "Old:text")
	expectEqual(t, "round after an earlier loss",
		projection.FindOriginalRound(10, 30, []projection.Interval{{FirstRound: 2, EndRound: 9}}), 30)
}

func TestGroupHasTheLastStoredOfEachAdminsLastRenames(t *testing.T) {
	names := []update.Update{newUpdate(update.KindGroupName, 1, 1, 12, "X"), newUpdate(update.KindGroupName, 1, 2, 10, "Y")}
	expectEqual(t, "name after a retry", projection.GetName(projection.FindGroupName(names)), "Y")
	names = append(names, newUpdate(update.KindGroupName, 2, 3, 11, "Z"), newUpdate(update.KindRepeatedGroupName, 1, 20, 11, "Y"))
	expectEqual(t, "name after another admin's rename", projection.GetName(projection.FindGroupName(names)), "Z")
}

func TestOwnTextHasATimerOnlyWhileItsRecipientAgreed(t *testing.T) {
	var changes []update.Update
	for round, seconds := range map[uint64]uint32{10: 60, 20: 0, 25: 0, 30: 60} {
		changes = append(changes, newUpdate(update.KindTimer, 2, round, round, ""))
		changes[len(changes)-1].TimerSeconds = seconds
	}
	for round, expected := range map[uint64]uint32{5: 60, 19: 60, 20: 0, 29: 0, 30: 60, 0: 60} {
		text := update.Update{HeadRound: round, TimerSeconds: 60}
		expectEqual(t, fmt.Sprint("timer in round ", round), projection.FindOwnTimer(text, changes), expected)
	}
}

func TestVisibilityAroundABlock(t *testing.T) {
	for _, test := range []struct {
		kind                update.Kind
		writtenRound, round uint64
		isDated, isActive   bool
		expected            projection.Visibility
	}{
		{update.KindText, 5, 6, true, false, projection.Shown},
		{update.KindText, 5, 6, true, true, projection.Deferred},
		{update.KindText, 5, 15, true, true, projection.Discarded},
		{update.KindText, 5, 25, true, false, projection.Shown},
		{update.KindText, 15, 25, true, false, projection.Discarded},
		{update.KindText, 5, 25, false, false, projection.Collapsed},
		{update.KindText, 5, 6, false, false, projection.Shown},
		{update.KindText, 20, 25, false, false, projection.Shown},
		{update.KindUnknown, 15, 15, true, false, projection.Discarded},
		{update.KindName, 15, 15, false, true, projection.Deferred},
		{update.KindName, 15, 15, false, false, projection.Shown},
	} {
		u := newUpdate(test.kind, 1, test.writtenRound, test.round, "text")
		u.IsDated = test.isDated
		blocks := projection.Blocks{Intervals: []projection.Interval{{FirstRound: 10, EndRound: 20}}, IsActive: test.isActive}
		expectEqual(t, fmt.Sprintf("visibility of %+v", test), projection.FindVisibility(u, blocks), test.expected)
	}
}
