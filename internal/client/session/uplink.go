package session

import (
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/base/health"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// uplink sends on the session's primary connection, and times its failure detector. Its callers hold the session's mutex.
type uplink struct {
	member      *member
	status      *statusTracker
	clock       *entryClock
	schedule    *schedule
	timing      *timing
	submissions *submissionTable
	feed        *roundFeed

	// connection is nil until a Welcome, and again after a failure.
	connection *connection
	// suspicionTimeout is at least minSuspicionTimeout.
	suspicionTimeout delayEstimate
}

// sendSubmissions also sends a Ping and an IndexRequest if those are due. Without a connection it does
// nothing, because attachPrimary sends every pending submission.
func (u *uplink) sendSubmissions(submissions ...*submission) {
	connection := u.connection
	if connection == nil {
		return
	}
	var frames []proto.Message
	if connection.clockSamplesLeft > 0 || readMonotonic()-u.clock.sampledAt > clockSampleInterval {
		connection.clockSamplesLeft = max(connection.clockSamplesLeft-1, 0)
		frames = append(frames, connection.startPing())
	}
	for _, sent := range submissions {
		sent.message.FirstAttempt, sent.shardNumber = sent.shardNumber == 0, connection.shardNumber
		if !sent.isRefused {
			frames = append(frames, sent.buildFrame())
		}
		if frame := sent.buildBoostFrame(); frame != nil {
			frames = append(frames, frame)
		}
	}
	if request := u.feed.updateSubscription(connection); request != nil {
		frames = append(frames, &hushpb.ClientFrame{Frame: &hushpb.ClientFrame_IndexRequest{IndexRequest: request}})
	}
	u.updateFailureDetector(connection)
	connection.sendFrames(frames...)
}

// attachPrimary makes connection the session's, and resubmits the same bytes for every round that
// has no outcome. The shard returns the same receipts, and the replies.
func (u *uplink) attachPrimary(connection *connection) {
	u.connection, connection.clockSamplesLeft = connection, initialClockSampleCount
	u.submissions.expireSubmissions()
	u.submissions.recordFailover(connection.shardNumber)
	u.sendSubmissions(u.submissions.pending...)
}

// detachPrimary reports whether there was a connection.
func (u *uplink) detachPrimary(cause error) (wasAttached bool) {
	if errors.Is(cause, errUnresponsive) {
		u.suspicionTimeout.Value = min(2*u.suspicionTimeout.Value, ioTimeout)
	}
	u.submissions.expireSubmissions()
	wasAttached, u.connection = u.connection != nil, nil
	return wasAttached
}

// requestClockSample makes the next send include a Ping.
func (u *uplink) requestClockSample() {
	if u.connection != nil {
		u.connection.clockSamplesLeft = max(u.connection.clockSamplesLeft, 1)
	}
}

// applySlotAllowance ignores the standby's allowance, which may be older, until its promotion.
func (u *uplink) applySlotAllowance() {
	if u.connection != nil && u.connection.slotAllowance != 0 {
		u.schedule.allowance = u.connection.slotAllowance
		u.status.updateStatus(func(status *Status) { status.IsOverloaded = u.schedule.allowance < directory.MaxSlotAllowance })
	}
}

// updateFailureDetector tells connection which answers are outstanding.
func (u *uplink) updateFailureDetector(connection *connection) {
	var probeDelay time.Duration
	if newest := u.submissions.findNewest(); newest != nil && newest.hasReceipt {
		probeDelay = receiptProbeDelay + u.member.network.RoundInterval
	} else if newest != nil {
		// A ping costs the replica as much I/O as a submission, so pings back off while receipts are slow.
		lateness := max(u.timing.answerDelay.Value, readMonotonic()-newest.sentAt)
		probeDelay = min(max(lateness+min(lateness, receiptProbeDelay), receiptProbeDelay), maxReceiptProbeDelay) + 2*u.clock.estimateRoundTrip()
	}
	connection.expectAnswer(probeDelay, u.computeSuspicionTimeout(connection))
}

// recordReceipt lets a suspicion timeout that has grown decay.
func (u *uplink) recordReceipt() {
	u.suspicionTimeout.AddSample(minSuspicionTimeout, health.Peak(decaySampleCount))
}

func (u *uplink) computeSuspicionTimeout(connection *connection) time.Duration {
	return u.suspicionTimeout.Value + 2*max(u.clock.estimateRoundTrip(), connection.minRoundTrip)
}
