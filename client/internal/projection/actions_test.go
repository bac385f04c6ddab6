package projection_test

import (
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/projection/projectiontest"
	"hushmarket.example/hush/client/internal/update"
	"hushmarket.example/hush/franking"
)

func TestAnnotationsIgnoreOrderAndRepetition(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		actions, self := projectiontest.DrawActions(t), projectiontest.Authors[0]
		expected := projection.Annotate(actions, self)
		if actual := projection.Annotate(projectiontest.DrawSchedule(t, actions), self); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("the annotations are %+v, expected %+v", actual, expected)
		}
	})
}

func TestOnlyEachAuthorsLastActionCounts(t *testing.T) {
	self, author, admin := projectiontest.Authors[0], projectiontest.Authors[1], projectiontest.Authors[2]
	var actions []update.Update
	addAction := func(member [32]byte, kind update.Kind, emoji string, option uint8) *update.Update {
		body, _ := franking.Content{Kind: franking.KindReaction, Text: emoji}.Encode()
		actions = append(actions, update.Update{
			Reference: update.Reference{Author: member, ID: update.ID{byte(len(actions) + 1)}}, Kind: kind, Sequence: uint64(len(actions)),
			Target: projectiontest.Target, Body: body, Option: option,
		})
		return &actions[len(actions)-1]
	}
	addAction(author, update.KindEdit, "", 0)
	editID := addAction(author, update.KindEdit, "", 0).Reference.ID
	addAction(admin, update.KindEdit, "", 0)
	for _, member := range projectiontest.Authors {
		addAction(member, update.KindVote, "", 1)
		addAction(member, update.KindReaction, "👍", 0)
	}
	addAction(admin, update.KindVote, "", 2)
	addAction(author, update.KindVote, "", 0)
	addAction(self, update.KindVote, "", 2).IsVoid = true
	addAction(self, update.KindReaction, "🔥", 0)
	addAction(admin, update.KindReaction, "", 0)
	addAction(author, update.KindDeletion, "", 0)
	addAction(self, update.KindDeletion, "", 0)
	expected := projection.Annotations{
		EditID: editID, DeleterKey: author, ReactionCounts: map[string]int{"👍": 1, "🔥": 1}, VoteCounts: map[uint8]int{1: 1, 2: 1},
		OwnReaction: "🔥", OwnVote: 1,
	}
	if actual := projection.Annotate(actions, self); !reflect.DeepEqual(actual, expected) {
		t.Fatalf("the annotations are %+v, expected %+v", actual, expected)
	}
}
