package front

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"hushmarket.example/hush/internal/role/share"
)

func TestSlowlyArrivingQueriesSharePassesOverTheTable(t *testing.T) {
	const queryCount, queryInterval = share.ChunkSessionCount, 5 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		s, e, _, frames := newTestSession()
		e.queries = slices.Repeat([]query{{session: s}}, queryCount)
		e.settleChunk(0, share.AcquireChunk(queryCount, e.table.AnswerSize()))
		e.releaseAnswers()
		passCount, answerCount := 0, 0
		for index := range queryCount + queryCount/gatherSpreadDivisor {
			if index < queryCount {
				e.addQuery(index, make([]byte, e.table.QuerySize()), time.Now())
			}
			time.Sleep(queryInterval)
			if synctest.Wait(); len(frames) > answerCount {
				passCount, answerCount = passCount+1, len(frames)
			}
		}
		if answerCount != queryCount || passCount > queryCount/2 {
			t.Errorf("%d queries got %d answers in %d passes, expected at most %d passes", queryCount, answerCount, passCount, queryCount/2)
		}
	})
}
