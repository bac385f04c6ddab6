package entry

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/net/netpoll"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/entry/entrystate"
)

// frameWriter is the sending half of a memberlink.Conn.
type frameWriter interface {
	WriteFrame(messages ...proto.Message) error
}

// connection sends frames to one member. No sender waits for the network: socket buffers what the
// kernel does not accept, and closes if the member falls too far behind.
type connection struct {
	socket *netpoll.Socket
	// link writes to socket.
	link frameWriter
	// member is set once, by Hello.
	member       entrystate.MemberKey
	subscription indexSubscription
	// isStandby is true from a Hello with standby until a frame other than Ping. The reader owns it.
	isStandby bool
	// lastDemandRound is the last round in whose demand the connection was counted. The reader owns it.
	lastDemandRound uint64
	// lastReadRound is the last round in which the connection counted for loadMeter.addRead. The reader owns it.
	lastReadRound uint64
	// missingDirectoryCount is the number of directories that the member may still send. The reader owns it.
	missingDirectoryCount int
	// chunkFragments holds the leading bytes of the next submission of chunks. The reader owns it.
	chunkFragments []byte
	// hasUnansweredChunks means that a chunk has got no reply since the last request for a permit.
	hasUnansweredChunks atomic.Bool

	mutex sync.Mutex
	// unsent holds the frames of the next write. If there are any, it is due at flushDeadline.
	unsent        []proto.Message
	flushDeadline time.Time
	// indexDeadline and replyDeadline are the times until which the member lets an index and replies stay in unsent.
	indexDeadline, replyDeadline time.Time
	// The member's next receipt is expected at nextReceiptTime, one round after that for receiptRound.
	receiptRound    uint64
	nextReceiptTime time.Time
	hold            answerHold
	// heldReceipt, unless it is nil, has been in unsent since heldReceiptTime.
	heldReceipt     *hushpb.ServerFrame
	heldReceiptTime time.Time
	// unsentAllowance, unless it is nil, goes with the next write, whenever that is.
	unsentAllowance *hushpb.ServerFrame
	// While isCorked, answers stay in unsent, and set needsFlush.
	isCorked, needsFlush bool
	// isClosed means that no more frames are sent.
	isClosed bool
	// pendingCount is the number of submissions that await a refusal or replies.
	pendingCount int
	// closeCause, if not nil, refuses new submissions and ends the connection when pendingCount is 0.
	closeCause *refusal
}

// sendToEach calls send for each recipient, in parallel. It leaves one core in four to admission and Raft.
func sendToEach[T any](recipients []T, send func(T)) {
	sendChunk := func(chunk []T) error {
		for _, recipient := range chunk {
			send(recipient)
		}
		return nil
	}
	if len(recipients) <= recipientsPerTask {
		_ = sendChunk(recipients)
		return
	}
	var workers errgroup.Group
	workers.SetLimit((3*runtime.GOMAXPROCS(0) + 3) / 4)
	for chunk := range slices.Chunk(recipients, recipientsPerTask) {
		workers.Go(func() error { return sendChunk(chunk) })
	}
	_ = workers.Wait()
}

// sendFrames writes frames together, after any delayed ones. Connections may share a frame.
func (c *connection) sendFrames(frames ...*hushpb.ServerFrame) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writeLocked(frames...)
}

func (c *connection) setDeadlines(indexDeadline, replyDeadline time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.indexDeadline, c.replyDeadline = indexDeadline, replyDeadline
}

// sendIndex leaves frame to the next write, if the member allows the delay and either an answer or the next
// index, after roundInterval, is expected by then. The caller must then call flushDueFrames at deadline, which is otherwise zero.
func (c *connection) sendIndex(frame *hushpb.ServerFrame, roundInterval time.Duration) (deadline time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if delay := time.Until(c.indexDeadline); delay < flushInterval || c.pendingCount+len(c.unsent) == 0 && delay < roundInterval {
		c.writeLocked(frame)
		return time.Time{}
	}
	return c.delayLocked(frame, c.indexDeadline)
}

// sendReceipt writes receipt after any delayed frames, and at once unless its round is held. Its submission
// arrived submissionAge ago. The deadline is as for sendIndex.
func (c *connection) sendReceipt(receipt *hushpb.Receipt, submissionAge, sendLead time.Duration, nextReceiptTime time.Time) (deadline time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.receiptRound, c.nextReceiptTime = receipt.Round, nextReceiptTime
	frame := &hushpb.ServerFrame{Receipt: receipt, SubmissionAgeMs: uint32(submissionAge.Milliseconds()), SendLeadMs: uint32(sendLead.Milliseconds())}
	if c.hold.coversRound(receipt.Round) && c.heldReceipt == nil {
		c.heldReceipt, c.heldReceiptTime = frame, time.Now()
		return c.delayLocked(frame, c.hold.deadline)
	}
	c.writeLocked(frame)
	return time.Time{}
}

// sendReplies is finishSubmission, but leaves frame to the next write if the member allows the delay, or if the next
// round's receipt is expected within maxReplyDelay and no index shares the write. The deadline is as for sendIndex.
func (c *connection) sendReplies(frame *hushpb.ServerFrame) (deadline time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer c.finishLocked()
	if c.hold.coversRound(frame.Replies.Round) {
		c.hold.awaitsReplies = false
		return c.sendHeldLocked(frame)
	}
	if time.Until(c.replyDeadline) >= flushInterval {
		return c.delayLocked(frame, c.replyDeadline)
	}
	deadline = c.nextReceiptTime.Add(receiptJitter)
	if delay := time.Until(deadline); len(c.unsent) > 0 || c.receiptRound != frame.Replies.Round || delay < flushInterval || delay > maxReplyDelay {
		c.writeLocked(frame)
		return time.Time{}
	}
	return c.delayLocked(frame, deadline)
}

// sendAllowance leaves frame to the next write, unless it isUrgent and the connection has carried a submission.
func (c *connection) sendAllowance(frame *hushpb.ServerFrame, isUrgent bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.unsentAllowance = frame; isUrgent && !c.indexDeadline.IsZero() {
		c.writeLocked()
	}
}

// delayLocked returns deadline, or zero if an earlier one applies.
func (c *connection) delayLocked(frame *hushpb.ServerFrame, deadline time.Time) time.Time {
	if c.unsent = append(c.unsent, frame); len(c.unsent) > 1 && !deadline.Before(c.flushDeadline) {
		return time.Time{}
	}
	c.flushDeadline = deadline
	return deadline
}

// flushDueFrames writes the delayed frames if their deadline precedes limit.
func (c *connection) flushDueFrames(limit time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.unsent) > 0 && c.flushDeadline.Before(limit) {
		c.writeLocked()
	}
}

// setCorked makes refusals and Pongs share one write, until the call that clears isCorked.
func (c *connection) setCorked(isCorked bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isCorked = isCorked; c.needsFlush {
		c.needsFlush = false
		c.writeLocked()
	}
}

// sendAnswer is sendFrames, unless the connection is corked.
func (c *connection) sendAnswer(frame *hushpb.ServerFrame) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sendAnswerLocked(frame)
}

func (c *connection) sendAnswerLocked(frame *hushpb.ServerFrame) {
	if c.isCorked {
		c.unsent, c.needsFlush = append(c.unsent, frame), true
	} else {
		c.writeLocked(frame)
	}
}

func (c *connection) writeLocked(frames ...*hushpb.ServerFrame) {
	if c.heldReceipt != nil {
		c.heldReceipt.SubmissionAgeMs += uint32(time.Since(c.heldReceiptTime).Milliseconds())
		c.heldReceipt = nil
	}
	if c.unsentAllowance != nil {
		c.unsent, c.unsentAllowance = append(c.unsent, c.unsentAllowance), nil
	}
	for _, frame := range frames {
		c.unsent = append(c.unsent, frame)
	}
	if len(c.unsent) > 0 && !c.isClosed && c.link.WriteFrame(c.unsent...) != nil {
		c.abortLocked()
	}
	c.unsent = slices.Delete(c.unsent, 0, len(c.unsent))
}

func (c *connection) abortLocked() {
	c.isClosed = true
	c.socket.Close()
}

func (c *connection) isOpen() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.isClosed
}

// waitUntilDrained blocks until the kernel has accepted the sent frames, and reports whether the connection is open.
func (c *connection) waitUntilDrained() bool {
	c.socket.WaitUntilDrained()
	return c.isOpen()
}

// closeWithRefusal ends the connection after the sent frames and cause have been written.
func (c *connection) closeWithRefusal(cause *refusal) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeLocked(cause)
}

func (c *connection) closeLocked(cause *refusal) {
	if c.writeLocked(cause.BuildFrame(0)); !c.isClosed {
		go func() {
			c.socket.WaitUntilDrained()
			time.AfterFunc(closeDelay, c.closeImmediately)
		}()
	}
	c.isClosed, c.closeCause = true, cause
}

// closeImmediately discards the frames that socket has buffered.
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
	if c.hold.round == cmp.Or(frame.Refusal.GetRound(), frame.Replies.GetRound()) {
		c.hold = answerHold{}
	}
	c.sendAnswerLocked(frame)
	c.finishLocked()
}

func (c *connection) finishLocked() {
	if c.pendingCount--; c.pendingCount == 0 && c.closeCause != nil {
		c.closeLocked(c.closeCause)
	}
}
