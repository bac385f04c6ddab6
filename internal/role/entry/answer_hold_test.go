package entry

import (
	"testing"
	"testing/synctest"
	"time"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

func TestHeldAnswersShareOneWrite(t *testing.T) {
	const round, holdDuration, step = 7, time.Second, 100 * time.Millisecond
	replies, pages := &hushpb.ServerFrame{Replies: &hushpb.Replies{Round: round}}, &hushpb.ServerFrame{Pages: &hushpb.LaneReplies{Round: round}}
	refused := errRoundNotOpen.BuildFrame(round)
	buildReceipt := func(age time.Duration) *hushpb.ServerFrame {
		return &hushpb.ServerFrame{Receipt: &hushpb.Receipt{Round: round}, SubmissionAgeMs: uint32(age.Milliseconds())}
	}
	for name, test := range map[string]struct {
		// The frames become ready one step apart. A receipt's age is the one that the member must see.
		frames             []*hushpb.ServerFrame
		expectedWriteCount int
		expectedDuration   time.Duration
	}{
		"pages last":    {[]*hushpb.ServerFrame{buildReceipt(2 * step), replies, pages}, 1, 3 * step},
		"replies last":  {[]*hushpb.ServerFrame{pages, buildReceipt(step), replies}, 1, 3 * step},
		"no pages":      {[]*hushpb.ServerFrame{buildReceipt(holdDuration - step), replies}, 1, holdDuration},
		"refused write": {[]*hushpb.ServerFrame{refused, pages}, 2, 2 * step},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				conn, flushes, start := newPipeConnection(t), new(flushSchedule), time.Now()
				conn.holdAnswers(answerHold{round: round, deadline: start.Add(holdDuration), awaitsPages: true})
				_ = conn.startSubmission() // A new connection refuses nothing.
				for _, frame := range test.frames {
					switch time.Sleep(step); {
					case frame.Receipt != nil:
						flushes.scheduleFlush(conn, conn.sendReceipt(frame.Receipt, 0, 0, time.Time{}))
					case frame.Replies != nil:
						flushes.scheduleFlush(conn, conn.sendReplies(frame))
					case frame.Pages != nil:
						flushes.scheduleFlush(conn, conn.sendPages(frame.Pages))
					default:
						conn.finishSubmission(frame)
					}
				}
				expectFrames(t, conn, test.frames...)
				synctest.Wait()
				if count := conn.link.(*pipeLink).writeCount; count != test.expectedWriteCount || time.Since(start) != test.expectedDuration {
					t.Errorf("%d writes ended after %v, expected %d after %v", count, time.Since(start), test.expectedWriteCount, test.expectedDuration)
				}
			})
		})
	}
}

func TestPagesOfAWaveDoNotWaitForTheReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, start, pages := newPipeConnection(t), time.Now(), &hushpb.LaneReplies{Round: 7}
		conn.holdAnswers(answerHold{round: pages.Round, deadline: start.Add(time.Second)})
		new(flushSchedule).scheduleFlush(conn, conn.sendPages(pages))
		if expectFrames(t, conn, &hushpb.ServerFrame{Pages: pages}); time.Since(start) != 0 {
			t.Errorf("the pages left after %v, expected at once", time.Since(start))
		}
	})
}
