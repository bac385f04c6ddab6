package session

import (
	"testing"
	"testing/synctest"
	"time"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

func TestFailbackWaitsForThePendingAnswer(t *testing.T) {
	const interval = 500 * time.Millisecond
	for _, answerDelay := range []time.Duration{0, interval / 2, 10 * interval} {
		synctest.Test(t, func(t *testing.T) {
			front, start := &frontConnection{queries: []*pendingQuery{{round: 1, isSent: true}}}, time.Now()
			defer time.AfterFunc(answerDelay, func() { front.takeQuery(&hushpb.LiveAnswer{Round: 1}) }).Stop()
			front.waitForAnswers(interval)
			if earliest := min(answerDelay+recordHandlingDelay, 2*interval); time.Since(start) < earliest || time.Since(start) > earliest+interval/8 {
				t.Errorf("with an answer after %v, the wait took %v, expected about %v", answerDelay, time.Since(start), earliest)
			}
		})
	}
}
