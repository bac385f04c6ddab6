package entry

import (
	"bufio"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/entry/entrystate"
)

// pipeLink writes frames without TLS to a pipe that has no buffer.
type pipeLink struct {
	socket io.Writer
	peer   *bufio.Reader
	// writeCount is guarded by the connection's mutex.
	writeCount int
}

func (l *pipeLink) WriteFrame(messages ...proto.Message) error {
	l.writeCount++
	for _, message := range messages {
		if _, err := protodelim.MarshalTo(l.socket, message); err != nil {
			return err
		}
	}
	return nil
}

func newPipeConnection(t *testing.T) *connection {
	client, server := net.Pipe()
	socket := newMemberSocket(server)
	t.Cleanup(func() { socket.Close() })
	return &connection{socket: socket, link: &pipeLink{socket: socket, peer: bufio.NewReader(client)}}
}

// expectFrames reads from the member's end of conn.
func expectFrames(t *testing.T, conn *connection, expected ...*hushpb.ServerFrame) {
	t.Helper()
	for _, frame := range expected {
		var actual hushpb.ServerFrame
		if err := protodelim.UnmarshalFrom(conn.link.(*pipeLink).peer, &actual); err != nil || !proto.Equal(&actual, frame) {
			t.Errorf("frame is %v with error %v, expected %v", &actual, err, frame)
		}
	}
}

// synctest fails these tests if a sender blocks or the link stays open.
func TestSlowMemberIsDisconnectedWithoutBlockingSenders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frameSize = 1 << 16
		conn, startTime := newPipeConnection(t), time.Now()
		for range 2*maxWriteBacklogSize/frameSize + 1 {
			conn.sendFrames(&hushpb.ServerFrame{Replies: &hushpb.Replies{Data: make([]byte, frameSize)}})
		}
		<-conn.socket.Closed()
		if isOpen := conn.waitUntilDrained(); isOpen || time.Since(startTime) > 0 {
			t.Errorf("isOpen is %t after %v, expected the connection to close at once", isOpen, time.Since(startTime))
		}
	})
}

func TestMovedMemberGetsPendingRepliesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn := newPipeConnection(t)
		causes := []*refusal{conn.startSubmission()}
		conn.closeWhenIdle(errWrongShard)
		if causes = append(causes, conn.startSubmission()); !slices.Equal(causes, []*refusal{nil, errWrongShard}) {
			t.Fatalf("refusals are %v, expected only the second submission to be refused", causes)
		}
		expected := []*hushpb.ServerFrame{errWrongShard.BuildFrame(8), {Replies: &hushpb.Replies{Round: 7}}, errWrongShard.BuildFrame(0)}
		conn.finishSubmission(expected[0])
		conn.finishSubmission(expected[1])
		time.Sleep(2 * closeDelay) // The delay starts only after the last write.
		expectFrames(t, conn, expected...)
		if _, err := conn.link.(*pipeLink).peer.ReadByte(); !errors.Is(err, io.EOF) {
			t.Errorf("the read after the last frame gives error %v, expected io.EOF", err)
		}
	})
}

func TestReplacedConnectionClosesAlthoughItsPeerDoesNotRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, oldest, startTime := memberTable{byKey: map[entrystate.MemberKey][]*connection{}}, newPipeConnection(t), time.Now()
		table.addConnection(oldest)
		for range maxConnectionsPerMember {
			table.addConnection(newPipeConnection(t))
		}
		if <-oldest.socket.Closed(); time.Since(startTime) != closeDelay {
			t.Errorf("the connection closed after %v, expected %v", time.Since(startTime), closeDelay)
		}
	})
}

func TestIndexSharesAWriteOnlyBeforeItsDeadline(t *testing.T) {
	const indexDelay = 300 * time.Millisecond
	index, replies := &hushpb.ServerFrame{Indexes: []*hushpb.Signed{{}}}, &hushpb.ServerFrame{Replies: &hushpb.Replies{Round: 7}}
	synctest.Test(t, func(t *testing.T) {
		early, late, idle, undelayed := newPipeConnection(t), newPipeConnection(t), newPipeConnection(t), newPipeConnection(t)
		connections, flushes := []*connection{early, late, idle, undelayed}, new(flushSchedule)
		for _, conn := range connections {
			if conn != idle {
				_ = conn.startSubmission()
			}
			if conn != undelayed {
				conn.setDeadlines(time.Now().Add(indexDelay), time.Time{})
			}
			flushes.scheduleFlush(conn, conn.sendIndex(index, time.Second))
		}
		expectWriteCounts := func(expected ...int) {
			t.Helper()
			synctest.Wait()
			for position, conn := range connections {
				conn.mutex.Lock()
				if actual := conn.link.(*pipeLink).writeCount; actual != expected[position] {
					t.Errorf("connection %d has %d writes, expected %d", position, actual, expected[position])
				}
				conn.mutex.Unlock()
			}
		}
		time.Sleep(indexDelay - 2*flushInterval)
		expectWriteCounts(0, 0, 1, 1)
		early.finishSubmission(replies)
		time.Sleep(2 * flushInterval)
		expectWriteCounts(1, 1, 1, 1)
		expectFrames(t, early, index, replies)
		expectFrames(t, late, index)
	})
}

func TestIndexesOfSkippedRoundsShareOneWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, flushes := newPipeConnection(t), new(flushSchedule)
		conn.setDeadlines(time.Now().Add(2500*time.Millisecond), time.Time{})
		var expected []*hushpb.ServerFrame
		for round := range byte(3) {
			expected = append(expected, &hushpb.ServerFrame{Indexes: []*hushpb.Signed{{Payload: []byte{round}}}})
			flushes.scheduleFlush(conn, conn.sendIndex(expected[round], time.Second))
			time.Sleep(time.Second)
		}
		expectFrames(t, conn, expected...)
		if writeCount := conn.link.(*pipeLink).writeCount; writeCount != 1 {
			t.Errorf("3 indexes took %d writes, expected 1", writeCount)
		}
	})
}

func TestRepliesWaitOnlyForAnImminentReceipt(t *testing.T) {
	replies := &hushpb.ServerFrame{Replies: &hushpb.Replies{Round: 7}}
	for name, test := range map[string]struct {
		receiptRound        uint64
		untilNextReceipt    time.Duration
		hasIndex, isDelayed bool
	}{
		"imminent receipt": {receiptRound: 7, untilNextReceipt: maxReplyDelay / 2, isDelayed: true},
		"distant receipt":  {receiptRound: 7, untilNextReceipt: maxReplyDelay},
		"overdue receipt":  {receiptRound: 7, untilNextReceipt: -receiptJitter},
		"late replies":     {receiptRound: 8, untilNextReceipt: maxReplyDelay / 2},
		"delayed index":    {receiptRound: 7, untilNextReceipt: maxReplyDelay / 2, hasIndex: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			conn, expected := newPipeConnection(t), []*hushpb.ServerFrame{{Receipt: &hushpb.Receipt{Round: test.receiptRound}}}
			_ = conn.startSubmission()
			conn.sendReceipt(expected[0].Receipt, 0, 0, time.Now().Add(test.untilNextReceipt))
			if test.hasIndex {
				expected = append(expected, &hushpb.ServerFrame{Indexes: []*hushpb.Signed{{}}})
				conn.setDeadlines(time.Now().Add(time.Second), time.Time{})
				conn.sendIndex(expected[1], time.Second)
			}
			deadline := conn.sendReplies(replies)
			next := &hushpb.ServerFrame{Receipt: &hushpb.Receipt{Round: test.receiptRound + 1}}
			conn.sendReceipt(next.Receipt, 0, 0, time.Time{})
			expectedWriteCount := 3
			if test.isDelayed {
				expectedWriteCount = 2
			}
			if writeCount := conn.link.(*pipeLink).writeCount; writeCount != expectedWriteCount || deadline.IsZero() == test.isDelayed {
				t.Errorf("%s: %d writes and deadline %v, expected %d writes", name, writeCount, deadline, expectedWriteCount)
			}
			expectFrames(t, conn, append(expected, replies, next)...)
		})
	}
}

func TestDelayedIndexAndRepliesShareTheNextReceiptsWrite(t *testing.T) {
	const interval, allowedDelay = 500 * time.Millisecond, 750 * time.Millisecond
	index, replies := &hushpb.ServerFrame{Indexes: []*hushpb.Signed{{}}}, &hushpb.ServerFrame{Replies: &hushpb.Replies{Round: 7}}
	for name, hasNextReceipt := range map[string]bool{"next receipt": true, "no next receipt": false} {
		synctest.Test(t, func(t *testing.T) {
			conn, flushes, startTime := newPipeConnection(t), new(flushSchedule), time.Now()
			_ = conn.startSubmission()
			conn.receiptRound = 10 // The replies are three rounds late.
			conn.setDeadlines(startTime.Add(allowedDelay), startTime.Add(allowedDelay))
			flushes.scheduleFlush(conn, conn.sendReplies(replies))
			flushes.scheduleFlush(conn, conn.sendIndex(index, time.Second))
			time.Sleep(interval)
			expected, expectedDelay := []*hushpb.ServerFrame{replies, index}, allowedDelay.Truncate(flushInterval)
			if hasNextReceipt {
				expected, expectedDelay = append(expected, &hushpb.ServerFrame{Receipt: &hushpb.Receipt{Round: 11}, SubmissionAgeMs: 15}), interval
				conn.sendReceipt(expected[2].Receipt, 15*time.Millisecond, 0, time.Time{})
			}
			expectFrames(t, conn, expected...)
			if delay, writeCount := time.Since(startTime), conn.link.(*pipeLink).writeCount; delay != expectedDelay || writeCount != 1 {
				t.Errorf("%s: %d writes after %v, expected 1 after %v", name, writeCount, delay, expectedDelay)
			}
		})
	}
}

func TestOnlyAnUrgentAllowanceTakesAWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, pong := newPipeConnection(t), &hushpb.ServerFrame{Pong: new(hushpb.Pong)}
		allowances := []*hushpb.ServerFrame{{SlotAllowance: 1}, {SlotAllowance: 2}, {SlotAllowance: 3}}
		conn.sendAllowance(allowances[0], true) // The connection may be a standby.
		conn.setDeadlines(time.Now(), time.Time{})
		conn.sendAllowance(allowances[1], false)
		conn.sendFrames(pong)
		conn.sendAllowance(allowances[2], true)
		expectFrames(t, conn, allowances[1], pong, allowances[2])
		if writeCount := conn.link.(*pipeLink).writeCount; writeCount != 2 {
			t.Errorf("%d writes, expected 2", writeCount)
		}
	})
}
