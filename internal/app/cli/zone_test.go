package cli

import (
	"encoding/json"
	"reflect"
	"testing"
	"time"
	_ "time/tzdata"

	"hushmarket.example/hush/internal/testutil"
)

func TestZoneMatchesItsLocationAcrossOffsetChanges(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	buildValue := func(instant time.Time) any {
		return map[string]any{"time": instant, "nil": nil, "rows": []*struct{ Set, Zero time.Time }{{Set: instant}, nil}}
	}
	for _, name := range []string{"UTC", "America/New_York", "Asia/Kathmandu", "Australia/Lord_Howe"} {
		location := testutil.RequireValue(time.LoadLocation(name))
		zone := NewZone(now.In(location))
		for instant := now.AddDate(-1, 0, 0); instant.Before(now.AddDate(1, 0, 0)); instant = instant.Add(7 * time.Hour) {
			actual := testutil.RequireValue(json.Marshal(zone.convertTimes(reflect.ValueOf(buildValue(instant))).Interface()))
			if expected := testutil.RequireValue(json.Marshal(buildValue(instant.In(location)))); string(actual) != string(expected) {
				t.Fatalf("%s: encoded %s, expected %s", name, actual, expected)
			}
		}
	}
}
