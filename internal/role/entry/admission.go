package entry

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/base/parallel"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/entry/entrystate"
	"hushmarket.example/hush/internal/role/entry/lane"
)

// Admission rejects cheaply first. A connection's reader checks sizes and the replicated state, one
// goroutine forms batches, and then batches are verified and proposed in parallel.

// maxClockError is how much more than a round interval before its round opens a submission may arrive.
const maxClockError = time.Second

// minBacklogDelay exceeds the time for which a replica that keeps up leaves bytes in a socket.
const minBacklogDelay = 100 * time.Millisecond

// submission is a Submission on its way to exactly one call of conn.finishSubmission.
type submission struct {
	// Slots is nil once the submission has been proposed.
	entrystate.Submission
	conn *connection
	// isOnlyCopy is true while no replica can have proposed the submission.
	isOnlyCopy bool
	received   time.Time
	// heldDuration is how long after received the submission waited for its round to open.
	heldDuration time.Duration
	format       replyFormat
	// needsSeparateReceipt is true for a member who saves bytes. separateReceipt may be sent only once the submission is saved.
	needsSeparateReceipt bool
	separateReceipt      *hushpb.Receipt
}

// admitter answers each submission with a receipt or a refusal. runner finishes those with a receipt.
type admitter struct {
	env           *role.Environment
	log           *shardLog
	decisions     *decisionFeed
	timer         *sealTimer
	runner        *roundRunner
	slotAllowance *atomic.Uint32
	load          *loadMeter
	metrics       *shardMetrics
	workers       *sync.WaitGroup

	reads, uploads *lane.Lane[*connection]
	queue          *admissionQueue
	// promptRound is the newest round in which a submission arrived whose receipt is not held for its replies.
	promptRound atomic.Uint64
	lead        leadEstimator
}

func (a *admitter) receiveSubmission(ctx context.Context, conn *connection, request *hushpb.Submission) {
	slotCount := len(request.Slots) / a.log.slotSize
	sub := &submission{
		Submission: entrystate.Submission{
			Member:          conn.member,
			Digest:          memberlink.HashSubmission(conn.member, request),
			Round:           request.Round,
			DirectorySerial: request.DirectorySerial,
			SlotCount:       slotCount,
			Slots:           request.Slots,
		},
		conn:       conn,
		isOnlyCopy: request.FirstAttempt,
		received:   time.Now(),
		format:     replyFormat{omitsDecision: request.OmitsDecision, isBoost: request.IsBoost},

		needsSeparateReceipt: request.AnswerDelayMs > 0,
	}
	if request.ShortReplies {
		sub.format.shortSize = a.env.Network.OnionLayout.ShortReplySize()
	}
	if request.FirstAttempt && !request.IsBoost {
		computeDeadline := func(delayMs uint32, maxRounds time.Duration) time.Time {
			return sub.received.Add(min(time.Duration(delayMs)*time.Millisecond, maxRounds*a.env.Network.RoundInterval))
		}
		conn.setDeadlines(computeDeadline(request.IndexDelayMs, memberlink.MaxIndexDelayRounds), computeDeadline(request.ReplyDelayMs, maxReplyDelayRounds))
	}
	closeCause := conn.startSubmission()
	if sub.Round == 0 || slotCount == 0 || slotCount > a.env.Network.Schedule.SlotLimit || len(sub.Slots)%a.log.slotSize != 0 {
		a.refuseInvalid(sub, errInvalidSlots)
		return
	}
	if closeCause != nil {
		a.dropSubmission(ctx, sub, closeCause)
		return
	}
	network, now := a.env.Network, a.env.Clock.Now()
	currentRound, lastRound := network.RoundAt(now), network.RoundAt(now.Add(maxClockError))+1
	// An overloaded replica reads submissions after their round has been reported.
	if isStale := currentRound > sub.Round+1; sub.Round <= lastRound && sub.Round > conn.lastDemandRound && (request.FirstAttempt || !isStale) {
		conn.lastDemandRound = sub.Round
		if offered := estimateDemand(request, slotCount+int(min(request.BoostSlotCount, directory.MaxSlotsPerRound)), network.Schedule.SlotLimit, a.slotAllowance.Load()); isStale {
			a.load.addStaleDemand(currentRound, offered)
		} else {
			a.load.addDemand(sub.Round, offered)
		}
	}
	if (!request.FirstAttempt || request.AnswerDelayMs == 0) && a.promptRound.Load() != currentRound {
		a.promptRound.Store(currentRound)
	}
	if request.FirstAttempt && conn.lastReadRound != currentRound {
		conn.lastReadRound = currentRound
		a.load.addRead(currentRound, attributeLateness(conn, min(now.Sub(network.CloseTime(min(sub.Round, lastRound))), network.RoundTimeout)))
	}
	isEarly := sub.Round <= lastRound && a.log.state.IsPending(sub.Round) && now.Sub(network.CloseTime(sub.Round)) < a.timer.getMaxLateness()
	switch {
	case !isEarly && a.answerFromState(ctx, sub):
	case !a.queue.slots.TryAcquire(int64(slotCount)):
		a.dropSubmission(ctx, sub, errQueueFull)
	case !isEarly:
		a.queue.ready <- sub
	case a.queue.holdEarly(sub):
		a.workers.Go(func() { a.releaseEarlySubmissions(ctx, request.Round) })
	}
}

// attributeLateness returns the part of a submission's lateness that it may have spent in this replica's socket. Members
// who send late would otherwise look like a backlog, and lower everybody's slot allowance.
func attributeLateness(conn *connection, lateness time.Duration) time.Duration {
	if lateness <= 0 {
		return 0
	}
	if readDelay := conn.socket.BoundReadDelay(lateness + minBacklogDelay); readDelay >= minBacklogDelay {
		return min(lateness, readDelay)
	}
	return 0
}

// releaseEarlySubmissions returns once round has opened, or can no longer open.
func (a *admitter) releaseEarlySubmissions(ctx context.Context, round uint64) {
	for isDue := false; !isDue; a.queue.releaseEarly(round, isDue) {
		remaining := a.timer.getMaxLateness() - a.log.measureAge(round)
		isDue = a.log.waitForPhase(ctx, round, entrystate.PhaseOpen, min(remaining, retryInterval)) ||
			remaining <= retryInterval || !a.log.state.IsPending(round) || ctx.Err() != nil
	}
}

// answerFromState answers sub and returns true, unless sub can be admitted now.
func (a *admitter) answerFromState(ctx context.Context, sub *submission) bool {
	switch saved, cause := a.log.state.FindOutcome(&sub.Submission); {
	case saved.Batch != nil:
		a.sendReceipt(sub, saved)
		a.runner.subscribeToReplies(ctx, sub, saved)
	case cause == entrystate.ErrOutcomeUnknown, cause == nil && !a.log.uptime.coversRound(sub.Round):
		a.dropSubmission(ctx, sub, errRoundNotOpen)
	case cause != nil:
		a.refuseSubmission(sub, cause)
	default:
		return false
	}
	return true
}

func (a *admitter) sendReceipt(sub *submission, saved entrystate.Admission) {
	receipt, now := a.signReceipt(sub, saved), time.Now()
	if sub.format.isBoost { // The original is shared.
		receipt = &hushpb.Receipt{Round: receipt.Round, Root: receipt.Root, LeafIndex: receipt.LeafIndex, Path: receipt.Path, IsBoost: true}
	}
	deadline := sub.conn.sendReceipt(receipt, now.Sub(sub.received), a.lead.getLead(), now.Add(a.env.Network.RoundInterval))
	a.runner.flushes.scheduleFlush(sub.conn, deadline)
	a.metrics.receiptedOnions.Add(float64(sub.SlotCount))
	a.metrics.receiptLatency.Observe((now.Sub(sub.received) - sub.heldDuration).Seconds())
}

func (a *admitter) signReceipt(sub *submission, saved entrystate.Admission) *hushpb.Receipt {
	if !sub.needsSeparateReceipt {
		return saved.SignReceipt(a.env.Network, a.env.IdentityKey)
	}
	a.signSeparateReceipts(sub)
	return sub.separateReceipt
}

// signSeparateReceipts sets each separateReceipt that is needed and missing. The submissions are of one round.
func (a *admitter) signSeparateReceipts(batch ...*submission) {
	var unsigned []*submission
	var digests []memberlink.Digest
	for _, sub := range batch {
		if sub.needsSeparateReceipt && sub.separateReceipt == nil {
			unsigned, digests = append(unsigned, sub), append(digests, sub.Digest)
		}
	}
	if len(unsigned) > 0 {
		for index, receipt := range memberlink.SignSeparateReceipts(a.env.Network, a.env.IdentityKey, unsigned[0].Round, digests) {
			unsigned[index].separateReceipt = receipt
		}
	}
}

// refuseSubmission requires a cause that holds on every replica.
func (a *admitter) refuseSubmission(sub *submission, cause *refusal, decisions ...*hushpb.Signed) {
	a.metrics.refusals[cause.Reason].Inc()
	frame := cause.BuildFrame(sub.Round)
	frame.Refusal.IsBoost = sub.format.isBoost
	frame.Decisions, frame.SlotBudget = decisions, uint64(a.log.state.GetBudget(sub.Member))
	if sub.heldDuration > 0 { // Sending earlier would not have helped.
		frame.SubmissionAgeMs = uint32(time.Since(sub.received).Milliseconds())
	}
	sub.conn.finishSubmission(frame)
}

// refuseInvalid also ends the connection, so that each invalid signature costs its sender a handshake.
func (a *admitter) refuseInvalid(sub *submission, cause *refusal) {
	a.refuseSubmission(sub, cause)
	sub.conn.closeWithRefusal(cause)
}

// dropSubmission refuses sub for a cause that is local to this replica. If a copy may be in the
// round nonetheless, it reports an unknown outcome instead, with the round's decision if there is one.
func (a *admitter) dropSubmission(ctx context.Context, sub *submission, cause *refusal) {
	sub.Slots = nil
	switch {
	case sub.isOnlyCopy:
		a.refuseSubmission(sub, cause)
	case !a.decisions.isSettled(sub.Round):
		a.refuseSubmission(sub, entrystate.ErrOutcomeUnknown)
	default:
		a.workers.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			if settled, err := a.decisions.findDecision(ctx, sub.Round); err == nil {
				a.refuseSubmission(sub, entrystate.ErrOutcomeUnknown, settled.signed)
			} else {
				a.refuseSubmission(sub, entrystate.ErrOutcomeUnknown)
			}
		})
	}
}

// batchSubmissions groups the queue by round. While every core verifies, the queue grows, and so do batches.
func (a *admitter) batchSubmissions(ctx context.Context) {
	cores := parallel.NewCoreLimiter() // With that of dataflow, receipts would wait for the previous round's chunks.
	window := semaphore.NewWeighted(maxUncommittedSlotsPerCore)
	for {
		batches, slotCount := a.queue.takeBatches(ctx)
		if slotCount == 0 {
			return
		}
		for _, batch := range batches {
			batchSlotCount := int64(countSlots(batch))
			// GOMAXPROCS follows changes of the process's CPU limit. With one core's window, only one
			// full batch would be in flight.
			slotsPerCore := 1 + (batchSlotCount-1)/int64(max(runtime.GOMAXPROCS(0), 2))
			if window.Acquire(ctx, slotsPerCore) != nil {
				return
			}
			releaseCore := cores.AcquireCore()
			a.workers.Go(func() {
				defer a.queue.slots.Release(batchSlotCount)
				defer window.Release(slotsPerCore)
				boostCount := 0
				// The round may have filled or closed while the batch was queued.
				batch = slices.DeleteFunc(batch, func(sub *submission) bool {
					return a.answerFromState(ctx, sub) || a.refuseIfLate(sub) || a.dropIfOverBudget(ctx, sub) || a.dropIfNoSpareQuota(ctx, sub, &boostCount)
				})
				batch = a.verifyBatch(batch)
				releaseCore()
				a.commitBatch(ctx, batch)
			})
		}
		if slotCount < maxBatchSlots {
			time.Sleep(a.computeBatchDelay())
		}
	}
}

// computeBatchDelay returns the time to the next batch. All replicas form theirs at the same times, so
// that they share syncs and packets. A round's last follows its close by readDelay.
func (a *admitter) computeBatchDelay() time.Duration {
	network, now := a.env.Network, a.env.Clock.Now().Add(-readDelay)
	untilLastBatch := network.CloseTime(network.RoundAt(now)).Sub(now)
	areReceiptsHeld := a.promptRound.Load()+1 < network.RoundAt(now)
	return selectBatchDelay(untilLastBatch, network.RoundInterval, time.Duration(a.timer.commitDelay.Load()), areReceiptsHeld)
}

// selectBatchDelay makes fewer batches, and so fewer Raft messages, while commits are slow or no member waits for its receipt.
// Those around the round's close stay small and frequent, because the seal follows them.
func selectBatchDelay(untilLastBatch, roundInterval, commitDelay time.Duration, areReceiptsHeld bool) time.Duration {
	if untilLastBatch <= maxBatchInterval || untilLastBatch > roundInterval*3/4 {
		return untilLastBatch % batchInterval
	}
	interval := min(max((commitDelay*2/3).Truncate(batchInterval), usualBatchInterval), maxBatchInterval)
	if areReceiptsHeld {
		interval = heldBatchInterval
	}
	return (untilLastBatch - usualBatchInterval) % interval
}

// refuseIfLate refuses a submission that would follow the seal in the log, and reports whether it did.
func (a *admitter) refuseIfLate(sub *submission) bool {
	age := a.log.measureAge(sub.Round)
	if sub.heldDuration > 0 {
		age = min(age, time.Since(sub.received)-sub.heldDuration) // The round may have opened after its close time.
	}
	isLate := sub.isOnlyCopy && age > a.timer.computeAdmissionLimit() && !a.timer.isDraining()
	if isLate {
		a.refuseSubmission(sub, errRoundNotOpen)
	}
	return isLate
}

// dropIfOverBudget drops a submission that its member's slot budget does not cover, and reports whether it did.
func (a *admitter) dropIfOverBudget(ctx context.Context, sub *submission) bool {
	isOverBudget := a.log.state.ExceedsBudget(&sub.Submission)
	if isOverBudget {
		a.dropSubmission(ctx, sub, errSlotBudget)
	}
	return isOverBudget
}

// dropIfNoSpareQuota drops a boost whose slots other members may need, and reports whether it did. *boostCount
// is the number of slots in the batch's earlier boosts.
func (a *admitter) dropIfNoSpareQuota(ctx context.Context, sub *submission, boostCount *int) bool {
	if !sub.format.isBoost {
		return false
	}
	if *boostCount+sub.SlotCount > a.log.state.CountSpareSlots(sub.Round) {
		a.dropSubmission(ctx, sub, errNoSpareQuota)
		return true
	}
	*boostCount += sub.SlotCount
	return false
}

var errNoSpareQuota = memberlink.NewRefusal(hushpb.Refusal_REASON_OVERLOADED, "the round has no spare capacity for a boost")

func countSlots(batch []*submission) (slotCount int) {
	for _, sub := range batch {
		slotCount += sub.SlotCount
	}
	return slotCount
}

// verifyBatch refuses the submissions that have an invalid tag signature, and returns the others.
func (a *admitter) verifyBatch(batch []*submission) []*submission {
	tags := make([]franking.SignedTag, 0, countSlots(batch))
	for _, sub := range batch {
		for slot := range slices.Chunk(sub.Slots, a.log.slotSize) {
			tags = append(tags, franking.SignedTag{
				MemberKey: sub.Member,
				Round:     sub.Round,
				Tag:       [franking.TagSize]byte(slot),
				Signature: [franking.SignatureSize]byte(slot[franking.TagSize:]),
			})
		}
	}
	valid := make([]bool, len(tags))
	franking.VerifyTags(a.env.Network.ID, tags, valid)
	verified := batch[:0]
	for _, sub := range batch {
		if slices.Contains(valid[:sub.SlotCount], false) {
			a.refuseInvalid(sub, errInvalidTag)
		} else {
			verified = append(verified, sub)
		}
		valid = valid[sub.SlotCount:]
	}
	return verified
}

// commitBatch proposes verified submissions of one round, and answers each from the resulting state.
func (a *admitter) commitBatch(ctx context.Context, batch []*submission) {
	if len(batch) == 0 {
		return
	}
	submissions := make([]*entrystate.Submission, len(batch))
	for index, sub := range batch {
		submissions[index] = &sub.Submission
	}
	command := entrystate.EncodeAdmission(submissions, a.log.getLane(), a.log.slotSize)
	for _, sub := range batch {
		sub.Slots, sub.isOnlyCopy = nil, false
	}
	var signing sync.WaitGroup
	signing.Go(func() { a.signSeparateReceipts(batch...) })
	start := time.Now()
	_ = proposeCommand(ctx, a.log.group, command) // After an error, the state has no answer.
	a.timer.commitDelay.Store(int64(time.Since(start)))
	a.observeBatch(batch, time.Since(start))
	signing.Wait()
	sendToEach(batch, func(sub *submission) {
		if !a.answerFromState(ctx, sub) {
			a.refuseSubmission(sub, entrystate.ErrOutcomeUnknown)
		}
	})
}
