package entry

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/entry/entrystate"
)

// errLateResubmission is the member's delay, and no failure of the network.
var errLateResubmission = errors.New("the resubmission arrived after the reply pass")

// liveRound is one replica's unreplicated state of a round.
type liveRound struct {
	plan *hushpb.RoundPlan

	mutex sync.Mutex
	lanes [dataflow.LaneCount]liveLane
	// firstResultTime is when the first lane got its result.
	firstResultTime time.Time
	// pendingLaneCount is the number of lanes whose reply pass has started and has no result.
	pendingLaneCount int
}

type liveLane struct {
	startOnce sync.Once
	// recipients is empty once result is set.
	recipients []replyRecipient
	result     *laneResult
}

// replyRecipient is a submission that has its receipt.
type replyRecipient struct {
	conn                    *connection
	firstElement, slotCount int
	format                  replyFormat
}

// replyFormat is what a Submission asks the entry to leave out.
type replyFormat struct {
	// shortSize, unless it is 0, is the size to which each reply is cut.
	shortSize     int
	omitsDecision bool
	// isBoost is repeated in each answer.
	isBoost bool
}

// laneResult is immutable.
type laneResult struct {
	round         uint64
	decisionDelay time.Duration
	decisions     []*hushpb.Signed
	// replies has one element for each of the lane's onions, or none.
	replies [][]byte
}

func (r *laneResult) buildFrame(recipient replyRecipient) *hushpb.ServerFrame {
	frame := &hushpb.ServerFrame{Decisions: r.decisions, Replies: &hushpb.Replies{Round: r.round, IsBoost: recipient.format.isBoost}}
	if len(r.replies) == 0 {
		return frame
	}
	if recipient.format.omitsDecision {
		frame.Decisions = nil
	}
	for index, reply := range r.replies[recipient.firstElement:][:recipient.slotCount] {
		if reply = slices.Clip(reply[:cmp.Or(recipient.format.shortSize, len(reply))]); index == 0 {
			frame.Replies.Data = reply // A single reply is not copied.
		} else {
			frame.Replies.Data = append(frame.Replies.Data, reply...)
		}
	}
	return frame
}

// subscribeToReplies finishes a saved submission with its round's decision and its replies. A
// resubmission may be in another replica's lane, which this replica then fetches too.
func (r *roundRunner) subscribeToReplies(ctx context.Context, sub *submission, saved entrystate.Admission) {
	round := r.startRound(ctx, saved.Batch.Plan)
	r.startReplyPass(ctx, round, saved.Batch.Lane)
	recipient := replyRecipient{sub.conn, saved.FirstElement, sub.SlotCount, sub.format}
	round.mutex.Lock()
	defer round.mutex.Unlock()
	if lane := &round.lanes[saved.Batch.Lane]; lane.result == nil {
		lane.recipients = append(lane.recipients, recipient)
	} else {
		sub.conn.finishSubmission(lane.result.buildFrame(recipient))
	}
}

// startReplyPass has an effect once for each lane.
func (r *roundRunner) startReplyPass(ctx context.Context, round *liveRound, laneIndex uint32) {
	round.lanes[laneIndex].startOnce.Do(func() {
		round.mutex.Lock()
		round.pendingLaneCount++
		round.mutex.Unlock()
		r.workers.Go(func() {
			result, err := r.waitForResult(ctx, round, laneIndex)
			if err != nil {
				return
			}
			recipients := round.setResult(laneIndex, result)
			partition, _ := dataflow.FindEntryPartition(round.plan, r.log.number, laneIndex)
			r.env.Dataflow.TraceSends(ctx, result.round, dataflow.AnswerStep, partition, len(recipients), func() {
				sendToEach(recipients, func(recipient replyRecipient) {
					r.flushes.scheduleFlush(recipient.conn, recipient.conn.sendReplies(result.buildFrame(recipient)))
				})
			})
			if laneIndex == r.log.getLane() {
				r.load.finishRound(result.round, result.decisionDelay, r.log.measureAge(result.round))
			}
		})
	})
}

// setResult returns the recipients that were waiting for result.
func (r *liveRound) setResult(laneIndex uint32, result *laneResult) (recipients []replyRecipient) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.firstResultTime.IsZero() {
		r.firstResultTime = time.Now()
	}
	r.pendingLaneCount--
	lane := &r.lanes[laneIndex]
	recipients, lane.recipients, lane.result = lane.recipients, nil, result
	return recipients
}

func (r *liveRound) hasReplyPassEnded() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return !r.firstResultTime.IsZero() && time.Since(r.firstResultTime) > lateFetchWindow
}

// isReplyPassActive reports whether this replica waits for replies, or got the first within dataflow.ReleaseDelay.
func (r *liveRound) isReplyPassActive() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.pendingLaneCount > 0 || time.Since(r.firstResultTime) <= dataflow.ReleaseDelay
}

// serveSealed is the handler of the Sealed stage. It serves a decided round only for its reply pass: hop nodes that did
// not run the round, or have restarted, would otherwise mix it again for any late request of the mailbox tier.
// The refusal is not final until the shard releases the round, because another replica may wait for replies.
func (r *roundRunner) serveSealed(ctx context.Context, plan *hushpb.RoundPlan, partition uint32) (dataflow.Output, error) {
	output, err := r.log.computeSealed(ctx, plan, partition)
	if err != nil || !r.decisions.isSettled(plan.Round) {
		return output, err
	}
	r.mutex.Lock()
	round := r.rounds[plan.Round]
	r.mutex.Unlock()
	if round == nil || !round.isReplyPassActive() {
		return nil, status.Errorf(codes.Unavailable, "round %d is decided, and node %s waits for none of its replies", plan.Round, r.env.NodeName)
	}
	return output, nil
}

// waitForResult fails only when ctx ends. It asks for the replies before the decision, so that the
// request has already reached the mailbox tier when the round commits.
func (r *roundRunner) waitForResult(ctx context.Context, round *liveRound, lane uint32) (*laneResult, error) {
	fetchContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var replies [][]byte
	fetched := make(chan error, 1)
	r.workers.Go(func() {
		var err error
		replies, err = r.fetchReplies(fetchContext, round, lane)
		fetched <- err
	})
	settled, err := r.decisions.waitForDecision(ctx, round.plan.Round)
	if err != nil {
		return nil, err
	}
	result := &laneResult{round: round.plan.Round, decisionDelay: r.log.measureAge(round.plan.Round), decisions: []*hushpb.Signed{settled.signed}}
	if settled.commitsRound(result.round) {
		defer time.AfterFunc(replyTimeout, cancel).Stop()
		if err := <-fetched; err != nil && !errors.Is(err, errLateResubmission) && ctx.Err() == nil {
			r.metrics.lostLanes.Inc()
			r.env.Logger.Warn("committed round has no replies", "round", result.round, "lane", lane, "error", err)
		}
		result.replies = replies
	}
	return result, ctx.Err()
}

func (r *roundRunner) fetchReplies(ctx context.Context, round *liveRound, lane uint32) ([][]byte, error) {
	view, err := r.log.waitForSeal(ctx, round.plan.Round)
	if err != nil {
		return nil, err
	}
	if round.hasReplyPassEnded() {
		return nil, errLateResubmission
	}
	order := computeSealedOrder(view.Lanes[lane])
	partition, _ := dataflow.FindEntryPartition(round.plan, r.log.number, lane)
	task := dataflow.Task{Operator: directory.Entry, Stage: dataflow.Wrap, Partition: partition}
	part, err := r.env.Dataflow.Fetch(ctx, round.plan, task, &hushpb.Selector{})
	if err != nil {
		return nil, err
	}
	if len(part.Elements) != len(view.Lanes[lane]) {
		return nil, fmt.Errorf("received %d replies, expected %d", len(part.Elements), len(view.Lanes[lane]))
	}
	replies := make([][]byte, len(order))
	for index, laneIndex := range order {
		replies[laneIndex] = part.Elements[index]
	}
	return replies, nil
}
