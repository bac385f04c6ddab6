package entry

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

func TestManyLateMembersDelayOnlySomeSeals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundCount, lateCount = 100, minFailureDeficit + 2
		s := newUnstartedShard(t)
		measureSealExtension(t, s, roundLoad{timelyCount: 100 + lateCount})
		extendedCount := 0
		for range roundCount {
			if measureSealExtension(t, s, roundLoad{timelyCount: 100, lateCount: lateCount, lateness: maxSealExtension - 9*time.Millisecond}) > 0 {
				extendedCount++
			}
		}
		var err error
		if extendedCount > roundCount/2 {
			err = fmt.Errorf("%d late members delayed %d of %d seals", lateCount, extendedCount, roundCount)
		}
		testutil.ExpectFailure(t, "members who submit late delay every round", err)
	})
}
