package entry

import (
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/entry/entrystate"
	"hushmarket.example/hush/internal/hushpb"
)

// channelLink blocks each write until frames has capacity or the link closes.
type channelLink struct {
	frames    chan *hushpb.ServerFrame
	closed    chan struct{}
	closeOnce sync.Once
}

func newChannelLink(capacity int) *channelLink {
	return &channelLink{frames: make(chan *hushpb.ServerFrame, capacity), closed: make(chan struct{})}
}

func (l *channelLink) WriteFrame(messages ...proto.Message) error {
	for _, message := range messages {
		select {
		case l.frames <- message.(*hushpb.ServerFrame):
		case <-l.closed:
			return net.ErrClosed
		}
	}
	return nil
}

func (l *channelLink) SetWriteDeadline(time.Time) error { return nil }

func (l *channelLink) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

// synctest fails these tests if a sender blocks or the link stays open.
func TestSlowMemberIsDisconnectedWithoutBlockingSenders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newChannelLink(0)
		conn := newConnection(link)
		for range 2*maxQueuedFrames + 1 {
			conn.sendFrames(&hushpb.ServerFrame{})
		}
		<-link.closed
		if conn.waitUntilDrained() || len(conn.queue) > 0 {
			t.Errorf("connection is open or retains %d frames", len(conn.queue))
		}
	})
}

func TestMovedMemberGetsPendingRepliesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newChannelLink(8)
		conn := newConnection(link)
		causes := []*refusal{conn.startSubmission()}
		conn.closeWhenIdle(errWrongShard)
		if causes = append(causes, conn.startSubmission()); !slices.Equal(causes, []*refusal{nil, errWrongShard}) {
			t.Fatalf("refusals are %v, expected only the second submission to be refused", causes)
		}
		expected := []*hushpb.ServerFrame{errWrongShard.BuildFrame(8), {Replies: &hushpb.Replies{Round: 7}}, errWrongShard.BuildFrame(0)}
		conn.finishSubmission(expected[0])
		conn.finishSubmission(expected[1])
		<-link.closed
		for _, frame := range expected {
			if actual := <-link.frames; !proto.Equal(actual, frame) {
				t.Errorf("frame is %v, expected %v", actual, frame)
			}
		}
	})
}

func TestReplacedConnectionClosesAlthoughItsPeerDoesNotRead(t *testing.T) {
	synctest.Test(t, func(*testing.T) {
		table, oldest := memberTable{byKey: map[entrystate.MemberKey][]*connection{}}, newChannelLink(0)
		table.addConnection(newConnection(oldest))
		for range maxConnectionsPerMember {
			table.addConnection(newConnection(newChannelLink(0)))
		}
		<-oldest.closed
	})
}
