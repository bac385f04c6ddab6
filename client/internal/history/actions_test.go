package history_test

import (
	"maps"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/projection/projectiontest"
	"hushmarket.example/hush/client/internal/update"
)

func TestAnnotationsEqualTheProjectionAfterEachCall(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		log, self, stored := newLog(), projectiontest.Authors[0], map[update.Reference]update.Update{}
		var annotations projection.Annotations
		for index, action := range projectiontest.DrawSchedule(t, projectiontest.DrawActions(t)) {
			if action.IsVoid = action.IsVoid && index%2 == 0; rapid.IntRange(0, 4).Draw(t, "operation") == 0 {
				log.DeleteAction(action, &annotations, self)
				delete(stored, action.Reference)
			} else {
				log.PutAction(action, &annotations, self)
				stored[action.Reference] = action
			}
			expected := projection.Annotate(slices.Collect(maps.Values(stored)), self)
			for _, actual := range []projection.Annotations{annotations, log.Annotate(projectiontest.Target, self)} {
				if !reflect.DeepEqual(actual, expected) {
					t.Fatalf("after call %d, the annotations are %+v, expected %+v", index, actual, expected)
				}
			}
		}
	})
}
