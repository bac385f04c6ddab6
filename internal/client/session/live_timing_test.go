package session

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// An answer or an outcome may complete a record. The wait must not depend on whether it does, so every row here is a dummy.
func TestQueryWaitsAfterEveryAnswerAndOutcome(t *testing.T) {
	t.Parallel()
	entry := startFakeEntry(t)
	entry.startLiveMember(NewShared(), testChannel{})
	front, round := entry.acceptFront(), entry.getPastRound()
	var heldAnswer *hushpb.LiveAnswer
	for offset := range uint64(6) {
		time.Sleep(entry.network.RoundInterval / maxQueriesPerRound) // The rate limit then adds no delay.
		frame := front.buildOffer(round+offset, false)
		if offset%2 == 1 {
			frame.Answer, frame.Outcomes = heldAnswer, nil
		}
		startTime := time.Now()
		testutil.RequireNoError(t, front.WriteFrame(frame))
		query := front.readQuery()
		if elapsed, expected := time.Since(startTime), recordHandlingDelay-queryTick; query == nil || elapsed < expected {
			t.Fatalf("offer %d got query %v after %v, expected one after at least %v", offset, query, elapsed, expected)
		}
		heldAnswer = front.computeAnswer(query)
	}
}
