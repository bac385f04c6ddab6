package session

import (
	"cmp"
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/net/netpoll"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
)

var (
	errUnresponsive   = errors.New("the entry replica does not respond")
	errDispatcherFull = errors.New("the queue of Handler calls is full")
	pingFrame         = &hushpb.ClientFrame{Frame: &hushpb.ClientFrame_Ping{Ping: new(hushpb.Ping)}}
)

var serverFramePool = sync.Pool{New: func() any { return new(hushpb.ServerFrame) }}

// Traffic counts a session's bytes on the wire, TLS included.
type Traffic struct{ SentBytes, ReceivedBytes uint64 }

type trafficCounter struct{ sentBytes, receivedBytes atomic.Uint64 }

// socket counts the bytes of a TCP connection, and records when they last arrived.
type socket struct {
	*netpoll.Socket
	traffic *trafficCounter
	// activity is the instant of this socket's last read, and replicaActivity that of any socket of
	// the process to the same address.
	activity        atomic.Int64
	replicaActivity *atomic.Int64
}

func (s *socket) Read(buffer []byte) (int, error) {
	size, err := s.Socket.Read(buffer)
	if size > 0 {
		now := readArrival()
		s.traffic.receivedBytes.Add(uint64(size))
		s.activity.Store(int64(now))
		if now-instant(s.replicaActivity.Load()) > time.Millisecond { // Stores from all cores would contend.
			s.replicaActivity.Store(int64(now))
		}
	}
	return size, err
}

func (s *socket) Write(buffer []byte) (int, error) {
	size, err := s.Socket.Write(buffer)
	s.traffic.sentBytes.Add(uint64(size))
	return size, err
}

// connection is a link to one entry replica, with a failure detector. A killed replica closes the
// socket, but a paused or partitioned one only falls silent. So while an answer is expected, the
// detector pings after a period of silence, and closes the link if the silence continues.
type connection struct {
	address     string
	shardNumber uint32
	link        *memberlink.Conn
	socket      socket

	// These fields are guarded by the session's mutex.
	isStandby bool
	// slotAllowance is the last that the replica sent, or 0.
	slotAllowance uint32
	subscription  *hushpb.IndexRequest
	// subscriptionEpoch is the epoch for which subscription was computed, plus 1. A new directory
	// or mode resets it to 0.
	subscriptionEpoch uint64
	clockSamplesLeft  int
	// minRoundTrip is the shortest of the handshake and the Hello on this link. The clock's estimate may be from another network.
	minRoundTrip time.Duration

	mutex    sync.Mutex
	watchdog *time.Timer
	// probeDelay is 0 while no answer is expected.
	probeDelay, suspicionTimeout time.Duration
	expectedSince                instant
	// pings holds the send instants of the unanswered pings, oldest first.
	pings []instant
	// releaseAt is the earliest instant at which the next frame leaves.
	releaseAt instant
	// failure is the reason for which this side closed the link.
	failure error
}

// sendFrames never blocks. A failure closes the link, and so reaches its reader.
func (c *connection) sendFrames(frames ...proto.Message) {
	if len(frames) == 0 {
		return
	}
	if err := c.link.WriteFrame(frames...); err != nil {
		c.close(err)
	}
}

// holdFrames precedes the frames of a step that was due at dueAt, so that their time does not show how late it ran.
func (c *connection) holdFrames(dueAt instant) {
	if releaseDelay == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.releaseAt = max(c.releaseAt, dueAt+releaseDelay)
	holdSocketWrites(c.socket.Conn, c.releaseAt)
}

func (c *connection) readFrame() (*hushpb.ServerFrame, error) {
	frame := new(hushpb.ServerFrame)
	if err := c.link.ReadFrame(frame); err != nil {
		c.close(err)
		return nil, c.failure
	}
	return frame, nil
}

// serveFrames calls handleFrame for each frame, until that or the link fails, and returns the cause. While calls
// is full, it waits outside poller, which also reads the connections of other sessions.
// handleFrame may retain the fields of a frame, but not the frame.
func (c *connection) serveFrames(ctx context.Context, poller *netpoll.Poller, calls *dispatcher, handleFrame func(*hushpb.ServerFrame) error) (err error) {
	readFrames := func() (err error) {
		frame := serverFramePool.Get().(*hushpb.ServerFrame)
		defer serverFramePool.Put(frame)
		for err == nil && calls.hasCapacity() {
			if err = c.link.ReadFrame(frame); err == nil {
				err = handleFrame(frame)
			}
		}
		return cmp.Or(err, errDispatcherFull)
	}
	for err == nil {
		if err = poller.Serve(c.socket.Socket, readFrames); errors.Is(err, errDispatcherFull) {
			err = calls.waitForCapacity(ctx)
		}
	}
	c.close(err)
	return c.failure
}

// close keeps the cause of its first call.
func (c *connection) close(cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.failure == nil {
		c.failure = cause
		c.watchdog.Stop()
		c.link.Close()
	}
}

// closeWithContext closes the link when ctx ends, or when the returned function is called.
func (c *connection) closeWithContext(ctx context.Context) func() {
	stop := context.AfterFunc(ctx, func() { c.close(ctx.Err()) })
	return func() {
		stop()
		c.close(net.ErrClosed)
	}
}

// startPing returns a Ping frame, which the caller must send next.
func (c *connection) startPing() proto.Message {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pings = append(c.pings, max(readMonotonic(), c.releaseAt))
	c.armWatchdog()
	return pingFrame
}

// finishPing returns when the ping that a Pong answers was sent.
func (c *connection) finishPing() (instant, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.pings) == 0 {
		return 0, errors.New("the entry sent a Pong without a Ping")
	}
	sent := c.pings[0]
	c.pings = c.pings[1:]
	c.armWatchdog()
	return sent, nil
}

// expectAnswer sets the failure detector's timeouts. A probeDelay of 0 means that nothing is expected.
func (c *connection) expectAnswer(probeDelay, suspicionTimeout time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// Silence counts from the oldest request since the replica last sent anything.
	if c.probeDelay == 0 || instant(c.socket.activity.Load()) > c.expectedSince {
		c.expectedSince = max(readMonotonic(), c.releaseAt)
	}
	// With the same probeDelay, the watchdog is already armed, for no later than its new deadline.
	if c.suspicionTimeout = suspicionTimeout; c.probeDelay != probeDelay {
		c.probeDelay = probeDelay
		c.armWatchdog()
	}
}

// computeDeadline returns when to close the link, if a ping is unanswered, and otherwise when to ping.
func (c *connection) computeDeadline() (deadline instant, isArmed bool) {
	since, timeout := c.expectedSince, c.probeDelay
	if len(c.pings) > 0 {
		since, timeout = c.pings[0], c.suspicionTimeout
	}
	// A replica that answers other sessions of this process is slow, not paused, and a ping or a failover
	// would only add to its load. With one session, both activities are equal.
	activity, replicaActivity := instant(c.socket.activity.Load()), instant(c.socket.replicaActivity.Load())
	return min(max(replicaActivity, since)+timeout, max(activity, since)+max(timeout, ioTimeout/2)), timeout > 0 && c.failure == nil
}

func (c *connection) armWatchdog() {
	if deadline, isArmed := c.computeDeadline(); isArmed {
		c.watchdog.Reset(deadline - readMonotonic())
	}
}

// checkSilence is the watchdog's function.
func (c *connection) checkSilence() {
	c.mutex.Lock()
	deadline, isArmed := c.computeDeadline()
	isDue, isPinging := isArmed && readMonotonic() >= deadline, len(c.pings) > 0
	if !isDue {
		c.armWatchdog()
	}
	c.mutex.Unlock()
	switch {
	case isDue && isPinging:
		c.close(errUnresponsive)
	case isDue:
		c.holdFrames(deadline)
		c.sendFrames(c.startPing())
	}
}
