package entry

import (
	"context"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/directory"
	"hushmarket.example/hush/internal/hushpb"
	"hushmarket.example/hush/internal/memberlink"
)

// Admission rejects cheaply first. A connection's reader checks sizes and the replicated state, one
// goroutine forms batches, and then batches are verified and proposed in parallel.

// maxClockError is how much more than a round interval before its round opens a submission may arrive.
const maxClockError = time.Second

// submission is a Submission on its way to exactly one call of conn.finishSubmission.
type submission struct {
	candidate
	conn *connection
	// slots is nil once the submission has been proposed.
	slots []byte
	// isOnlyCopy is true while no replica can have proposed the submission.
	isOnlyCopy bool
	received   time.Time
}

func (s *Shard) receiveSubmission(ctx context.Context, conn *connection, request *hushpb.Submission) {
	slotCount := len(request.Slots) / s.slotSize
	sub := &submission{
		candidate:  candidate{conn.member, memberlink.HashSubmission(conn.member, request), request.Round, request.DirectorySerial, slotCount},
		conn:       conn,
		slots:      request.Slots,
		isOnlyCopy: request.FirstAttempt,
		received:   time.Now(),
	}
	if cause := conn.startSubmission(); cause != nil {
		s.dropSubmission(ctx, sub, cause)
		return
	}
	if sub.round == 0 || slotCount == 0 || slotCount > directory.MaxSlotsPerRound || len(sub.slots)%s.slotSize != 0 {
		s.refuseInvalid(sub, errInvalidSlots)
		return
	}
	network, now := s.env.Network, s.env.Clock.Now()
	isTimely := network.RoundAt(now) <= sub.round && sub.round <= network.RoundAt(now.Add(maxClockError))+1
	if isTimely && sub.round > conn.lastDemandRound {
		conn.lastDemandRound = sub.round
		s.demand.addDemand(sub.round, min(uint64(slotCount)*uint64(s.slotDivisor.Load()), directory.MaxSlotsPerRound))
	}
	isEarly := isTimely && s.state.viewRound(sub.round).phase == phaseUnknown
	switch {
	case !isEarly && s.answerFromState(ctx, sub):
	case !s.bufferSlots.TryAcquire(int64(slotCount)):
		s.dropSubmission(ctx, sub, errQueueFull)
	case isEarly:
		s.workers.Go(func() {
			s.waitForPhase(ctx, sub.round, phaseOpen, network.CloseTime(sub.round).Sub(now))
			sub.received = time.Now()
			s.queue <- sub
		})
	default:
		s.queue <- sub
	}
}

// answerFromState answers sub and returns true, unless sub can be admitted now.
func (s *Shard) answerFromState(ctx context.Context, sub *submission) bool {
	switch saved, cause := s.state.findOutcome(&sub.candidate); {
	case saved.batch != nil:
		s.sendReceipt(sub, saved)
		s.subscribeToReplies(ctx, sub, saved)
	case cause == errOutcomeUnknown, cause == nil && !s.uptime.coversRound(sub.round):
		s.dropSubmission(ctx, sub, errRoundNotOpen)
	case cause != nil:
		s.refuseSubmission(sub, cause)
	default:
		return false
	}
	return true
}

func (s *Shard) sendReceipt(sub *submission, saved admission) {
	batch := saved.batch
	batch.signOnce.Do(func() {
		batch.receipts = memberlink.SignReceipts(s.env.Network, s.env.IdentityKey, batch.plan.Round, batch.digests)
	})
	sub.conn.sendFrames(&hushpb.ServerFrame{Receipt: batch.receipts[saved.leafIndex]})
	s.metrics.receiptedOnions.Add(float64(sub.slotCount))
	s.metrics.receiptLatency.Observe(time.Since(sub.received).Seconds())
}

// refuseSubmission requires a cause that holds on every replica.
func (s *Shard) refuseSubmission(sub *submission, cause *refusal, decisions ...*hushpb.Signed) {
	s.metrics.refusals[cause.reason].Inc()
	frame := cause.buildFrame(sub.round)
	frame.Decisions = decisions
	sub.conn.finishSubmission(frame)
}

// refuseInvalid also ends the connection, so that each invalid signature costs its sender a handshake.
func (s *Shard) refuseInvalid(sub *submission, cause *refusal) {
	s.refuseSubmission(sub, cause)
	sub.conn.closeWithRefusal(cause)
}

// dropSubmission refuses sub for a cause that is local to this replica. If a copy may be in the
// round nonetheless, it reports an unknown outcome instead, with the round's decision if there is one.
func (s *Shard) dropSubmission(ctx context.Context, sub *submission, cause *refusal) {
	sub.slots = nil
	switch {
	case sub.isOnlyCopy:
		s.refuseSubmission(sub, cause)
	case !s.decisions.isSettled(sub.round):
		s.refuseSubmission(sub, errOutcomeUnknown)
	default:
		s.workers.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			if settled, err := s.decisions.findDecision(ctx, sub.round); err == nil {
				s.refuseSubmission(sub, errOutcomeUnknown, settled.signed)
			} else {
				s.refuseSubmission(sub, errOutcomeUnknown)
			}
		})
	}
}

// batchSubmissions groups the queue by round. While every core verifies, the queue grows, and so do batches.
func (s *Shard) batchSubmissions(ctx context.Context) {
	cores := semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)))
	for {
		batches, slotCount := map[uint64][]*submission{}, 0
		for slotCount == 0 || slotCount < maxBatchSlots && len(s.queue) > 0 {
			select {
			case sub := <-s.queue:
				batches[sub.round], slotCount = append(batches[sub.round], sub), slotCount+sub.slotCount
			case <-ctx.Done():
				return
			}
		}
		for _, batch := range batches {
			if cores.Acquire(ctx, 1) != nil {
				return
			}
			s.workers.Go(func() {
				defer s.bufferSlots.Release(int64(countSlots(batch)))
				// The round may have filled or closed while the batch was queued.
				batch = slices.DeleteFunc(batch, func(sub *submission) bool { return s.answerFromState(ctx, sub) })
				batch = s.verifyBatch(batch)
				cores.Release(1)
				s.commitBatch(ctx, batch)
			})
		}
		if slotCount < maxBatchSlots {
			time.Sleep(batchInterval)
		}
	}
}

func countSlots(batch []*submission) (slotCount int) {
	for _, sub := range batch {
		slotCount += sub.slotCount
	}
	return slotCount
}

// verifyBatch refuses the submissions that have an invalid tag signature, and returns the others.
func (s *Shard) verifyBatch(batch []*submission) []*submission {
	tags := make([]franking.SignedTag, 0, countSlots(batch))
	for _, sub := range batch {
		for slot := range slices.Chunk(sub.slots, s.slotSize) {
			tags = append(tags, franking.SignedTag{
				MemberKey: sub.member,
				Round:     sub.round,
				Tag:       [franking.TagSize]byte(slot),
				Signature: [franking.SignatureSize]byte(slot[franking.TagSize:]),
			})
		}
	}
	valid := make([]bool, len(tags))
	franking.VerifyTags(s.env.Network.ID, tags, valid)
	verified := batch[:0]
	for _, sub := range batch {
		if slices.Contains(valid[:sub.slotCount], false) {
			s.refuseInvalid(sub, errInvalidTag)
		} else {
			verified = append(verified, sub)
		}
		valid = valid[sub.slotCount:]
	}
	return verified
}

// commitBatch proposes verified submissions of one round, and answers each from the resulting state.
func (s *Shard) commitBatch(ctx context.Context, batch []*submission) {
	if len(batch) == 0 {
		return
	}
	command := encodeAdmission(batch, s.getLane(), s.slotSize)
	for _, sub := range batch {
		sub.slots, sub.isOnlyCopy = nil, false
	}
	_ = proposeCommand(ctx, s.group, command) // After an error, the state has no answer.
	for _, sub := range batch {
		if !s.answerFromState(ctx, sub) {
			s.refuseSubmission(sub, errOutcomeUnknown)
		}
	}
}

// encodeAdmission lays out the body as elements of the Sealed stage, so that no replica copies them again.
func encodeAdmission(batch []*submission, lane uint32, slotSize int) []byte {
	header := &hushpb.EntryAdmission{Round: batch[0].round, Lane: lane, Digests: make([]byte, 0, len(batch)*digestSize)}
	for _, sub := range batch {
		header.Digests = append(header.Digests, sub.digest[:]...)
		header.SlotCounts = append(header.SlotCounts, uint32(sub.slotCount))
	}
	bodySize := countSlots(batch) * (memberKeySize + slotSize)
	command := encodeRecord(&hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_Admit{Admit: header}}, bodySize)
	for _, sub := range batch {
		for slot := range slices.Chunk(sub.slots, slotSize) {
			command = append(append(command, sub.member[:]...), slot...)
		}
	}
	return command
}
