package session

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

const handlerStartLine = "the handler has started"

// occupyThread has no preemption point for over a minute. It then exits, so that no orphan keeps a core.
func occupyThread() {
	fmt.Println(handlerStartLine)
	for count := uint64(1 << 39); count > 0; {
		count--
	}
	os.Exit(1)
}

// answerRealRowsUntil offers a real row in each round and answers its query, on any number of connections.
func (e *fakeEntry) answerRealRowsUntil(description string, condition func() bool) {
	front := e.acceptFront()
	nodetest.WaitUntil(e.t, description, func() bool {
		_ = front.WriteFrame(front.buildOffer(e.network.RoundAt(time.Now())-1, true)) // The read detects a closed connection.
		if frame := new(hushpb.LiveClientFrame); front.ReadFrame(frame) != nil {
			front = e.acceptFront()
		} else if frame.Query != nil {
			_ = front.WriteFrame(&hushpb.LiveServerFrame{Answer: front.computeAnswer(frame.Query)})
		}
		time.Sleep(e.network.RoundInterval)
		return condition()
	})
}

// The member's process has no asynchronous preemption, which turns a delay of 10 to 20 ms into a permanent one.
func TestBusyHandlerDoesNotHoldTheOnlyThread(t *testing.T) {
	t.Parallel()
	entry := startFakeEntry(t)
	config := entry.configureMember(nil, 0)
	arguments := memberProcess{Membership: config.Membership, MemberKey: config.MemberKey, IsLive: true, IsHandlerStuck: true}.listArguments()
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "GODEBUG=asyncpreemptoff=1", "GOGC=off", "TMPDIR="+t.TempDir())
	testutil.RequireValue(command.StdinPipe())
	output := bufio.NewScanner(testutil.RequireValue(command.StdoutPipe()))
	testutil.RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the context kills it.
	var isHandling atomic.Bool
	go func() {
		for !isHandling.Load() && output.Scan() {
			isHandling.Store(strings.Contains(output.Text(), handlerStartLine))
		}
	}()
	entry.answerRealRowsUntil("the handler has a record", isHandling.Load)
	minRound := entry.network.RoundAt(time.Now()) + 3
	for round := uint64(0); round < minRound; {
		round = testutil.ReceiveValue(t, entry.submissions).message.Round
	}
}

// On one core, the send then waits for the operating system to preempt the handler.
func TestFrontCannotStartHandlingWhileASubmissionIsDue(t *testing.T) {
	t.Parallel()
	entry, shared := startFakeEntry(t), NewShared()
	var isDue atomic.Bool
	released := make(chan struct{})
	defer close(released)
	shared.sends.runStep = func(drafts []*draft) {
		isDue.Store(true)
		<-released
		sendDrafts(drafts)
	}
	_, records := entry.startLiveMember(shared, testChannel{})
	nodetest.WaitUntil(t, "a submission is due", isDue.Load)
	var checkErr error
	deadline := time.Now().Add(testTimeout / 2)
	entry.answerRealRowsUntil("a record is handled, or the deadline passes", func() bool {
		select {
		case <-records:
			checkErr = errors.New("a record was handled while a submission was due, expected after its send")
		default:
		}
		return checkErr != nil || time.Now().After(deadline)
	})
	testutil.ExpectFailure(t, "on one core, the time of a send can show whether an answer held a record", checkErr)
}
