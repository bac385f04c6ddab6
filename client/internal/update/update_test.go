package update_test

import (
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/client/internal/update"
)

func drawReading(t *rapid.T) update.Update {
	rounds := rapid.Uint64Range(0, 4)
	return update.Update{
		Reference: update.Reference{Author: [32]byte{1}, ID: update.ID{2}}, Kind: update.KindName, Sequence: 3, Body: []byte("body"),
		StoredRound: rounds.Draw(t, "StoredRound"), HeadRound: rounds.Draw(t, "HeadRound"), OriginalRound: rounds.Draw(t, "OriginalRound"),
		IsSilent: rapid.Bool().Draw(t, "IsSilent"),
	}
}

func TestMergeIsCommutativeAssociativeAndIdempotent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b, c := drawReading(t), drawReading(t), drawReading(t)
		for property, pair := range map[string][2]update.Update{
			"commutativity": {update.Merge(a, b), update.Merge(b, a)},
			"associativity": {update.Merge(update.Merge(a, b), c), update.Merge(a, update.Merge(b, c))},
			"idempotence":   {update.Merge(a, a), a},
		} {
			if !reflect.DeepEqual(pair[0], pair[1]) {
				t.Fatalf("%s: %+v differs from %+v", property, pair[0], pair[1])
			}
		}
	})
}

func TestUpdateOfAnUnknownKindKeepsItsTargetOnDisk(t *testing.T) {
	expected := update.Update{
		Reference: update.Reference{Author: [32]byte{1}, ID: update.ID{2}}, Kind: 200, Sequence: 3, StoredRound: 4,
		Target: update.Reference{Author: [32]byte{5}, ID: update.ID{6}}, Body: []byte("body"), Extension: []byte("extension"),
	}
	var decoded update.Update
	if err := store.Decode(store.Encode(expected), &decoded); err != nil || !reflect.DeepEqual(decoded, expected) {
		t.Fatalf("the decoded update is %+v with the error %v, expected %+v", decoded, err, expected)
	}
}
