package entry

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/entry/entrystate"
	"hushmarket.example/hush/internal/hushpb"
)

// frameWriter is the sending half of a memberlink.Conn.
type frameWriter interface {
	WriteFrame(messages ...proto.Message) error
	SetWriteDeadline(deadline time.Time) error
	Close() error
}

// connection queues the frames for one member. No sender waits for the network: a goroutine exists
// only while there is something to write, and a member who falls too far behind is disconnected.
type connection struct {
	link frameWriter
	// linkContext ends when link closes.
	linkContext       context.Context
	cancelLinkContext context.CancelFunc
	// member is set once, by Hello.
	member       entrystate.MemberKey
	subscription indexSubscription
	// lastDemandRound is the last round in whose demand the connection was counted. The reader owns it.
	lastDemandRound uint64

	mutex sync.Mutex
	// drained is signaled when isWriting becomes false.
	drained   sync.Cond
	queue     []proto.Message // at most maxQueuedFrames
	isWriting bool
	// isClosed means that no more frames are queued, and that link closes once the queue is empty.
	isClosed bool
	// pendingCount is the number of submissions that await a refusal or replies.
	pendingCount int
	// closeCause, if not nil, refuses new submissions and ends the connection when pendingCount is 0.
	closeCause *refusal
}

func newConnection(link frameWriter) *connection {
	c := &connection{link: link}
	c.linkContext, c.cancelLinkContext = context.WithCancel(context.Background())
	c.drained.L = &c.mutex
	return c
}

// sendFrames queues frames, which must not change afterwards. Connections may share a frame.
func (c *connection) sendFrames(frames ...*hushpb.ServerFrame) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, frame := range frames {
		c.enqueueLocked(frame)
	}
}

func (c *connection) enqueueLocked(frame *hushpb.ServerFrame) {
	if len(c.queue) == maxQueuedFrames {
		c.abortLocked()
	}
	if c.isClosed {
		return
	}
	c.queue = append(c.queue, frame)
	if !c.isWriting {
		c.isWriting = true
		go c.writeQueue()
	}
}

func (c *connection) writeQueue() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.queue) > 0 {
		frames := c.queue
		c.queue = nil
		c.mutex.Unlock()
		_ = c.link.SetWriteDeadline(time.Now().Add(writeTimeout)) // It fails only if the write does.
		err := c.link.WriteFrame(frames...)
		c.mutex.Lock()
		if err != nil {
			c.abortLocked()
		} else if c.isClosed && len(c.queue) == 0 {
			time.AfterFunc(closeDelay, c.closeImmediately)
		}
	}
	c.isWriting = false
	c.drained.Broadcast()
}

func (c *connection) abortLocked() {
	c.isClosed, c.queue = true, nil
	c.link.Close()
	c.cancelLinkContext()
}

// waitUntilDrained blocks until the queued frames are written, and reports whether the connection is open.
func (c *connection) waitUntilDrained() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.isWriting {
		c.drained.Wait()
	}
	return !c.isClosed
}

// closeWithRefusal ends the connection after the queued frames and cause have been written.
func (c *connection) closeWithRefusal(cause *refusal) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeLocked(cause)
}

func (c *connection) closeLocked(cause *refusal) {
	c.enqueueLocked(cause.BuildFrame(0))
	c.isClosed, c.closeCause = true, cause
}

// closeImmediately discards the queued frames.
func (c *connection) closeImmediately() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.abortLocked()
}

// closeWhenIdle refuses new submissions, and ends the connection after the pending ones.
func (c *connection) closeWhenIdle(cause *refusal) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeCause = cause
	if c.pendingCount == 0 {
		c.closeLocked(cause)
	}
}

// startSubmission counts a submission until finishSubmission, and returns the reason to refuse it, if any.
func (c *connection) startSubmission() *refusal {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pendingCount++; c.pendingCount > maxPendingSubmissions {
		c.closeLocked(errFrameRate)
	}
	return c.closeCause
}

// finishSubmission sends the last frame about a submission.
func (c *connection) finishSubmission(frame *hushpb.ServerFrame) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.enqueueLocked(frame)
	if c.pendingCount--; c.pendingCount == 0 && c.closeCause != nil {
		c.closeLocked(c.closeCause)
	}
}
