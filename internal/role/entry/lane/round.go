package lane

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
)

// maxSampleAge is the most rounds for which a finished round describes the load.
const maxSampleAge = 2 * maxRunningRounds

// round is one round of one lane. Lane.mutex guards it until closed is closed, after which it is immutable.
type round[R any] struct {
	number uint64
	// members is nil once the round admits no more.
	members     map[MemberKey]bool
	submissions []submission[R]

	closed chan struct{}
	// plan is nil unless the round was sealed.
	plan            *hushpb.RoundPlan
	sealTime        time.Time
	onions          [][]byte
	reachedCapacity uint32
}

type submission[R any] struct {
	member    MemberKey
	recipient R
	directory *directory.Directory
	onions    []byte
}

// runRound answers every submission of r.
func (l *Lane[R]) runRound(ctx context.Context, r *round[R]) {
	plan := l.joinRound(ctx, r)
	if plan != nil && l.WaitForWriteSeal != nil {
		l.WaitForWriteSeal(ctx, r.number)
	}
	refusals, answers, charges := l.closeRound(r, plan)
	l.sendAnswers(refusals)
	if plan != nil {
		// An empty lane fetches too, because the other lanes' onions cannot be mixed without it.
		replies, err := l.fetchReplies(ctx, r)
		if err == nil && l.IsFailureFree {
			l.Budgets.ChargeRound(r.number, charges)
		}
		l.mutex.Lock()
		l.health.recordPass(r.number, err == nil)
		l.mutex.Unlock()
		for index := range answers {
			if answer := &answers[index]; err != nil {
				answer.outcome, answer.replies = hushpb.LaneReplies_OUTCOME_FAILED, nil
			} else {
				replies = replies[copy(answer.replies, replies):]
			}
		}
	}
	l.mutex.Lock()
	delete(l.rounds, r.number)
	l.mutex.Unlock()
	if plan != nil {
		partition := uint32(dataflow.FindLane(plan, l.Env.NodeName))
		l.engine.TraceSends(ctx, r.number, dataflow.AnswerStep, partition, len(answers), func() { l.sendAnswers(answers) })
	}
}

// joinRound returns the round's plan, or nil if it has none with this lane.
func (l *Lane[R]) joinRound(ctx context.Context, r *round[R]) *hushpb.RoundPlan {
	// A replica that fails between its join and its Peel task fails the round, so it joins late.
	interval, closeTime := l.Env.Network.RoundInterval, l.Env.Network.CloseTime(r.number)
	if l.Env.Clock.WaitUntil(ctx, closeTime.Add(-interval/4)) != nil {
		return nil
	}
	request, runningCount := l.buildJoinRequest(r)
	if runningCount >= maxRunningRounds {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 2*interval)
	defer cancel()
	replicas := transport.PreferNode(l.Env.Topology().Control, *cmp.Or(l.plannerName.Load(), &l.Env.NodeName))
	plan, err := transport.Hedge(ctx, l.Env.Pool, replicas, nil, func(ctx context.Context, attempt *transport.Attempt) (*hushpb.RoundPlan, error) {
		sent := proto.CloneOf(request)
		sent.SuspectedNodes = l.Env.Pool.ListSuspectedNodes(replicas)
		response, err := hushrpc.NewLanePlansClient(attempt.Connection).JoinRound(ctx, sent)
		if err == nil {
			l.plannerName.Store(&attempt.NodeName)
		}
		return response.GetPlan(), err
	})
	if err != nil || plan.GetRound() != r.number || dataflow.FindLane(plan, l.Env.NodeName) < 0 {
		return nil
	}
	return plan
}

// buildJoinRequest also returns the number of rounds that await their replies.
func (l *Lane[R]) buildJoinRequest(r *round[R]) (_ *hushpb.JoinRoundRequest, runningCount int) {
	request := &hushpb.JoinRoundRequest{TrafficClass: uint32(l.Class), Round: r.number, CommittedRound: l.GetCommittedRound()}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	request.SubmissionCount = uint32(max(len(r.submissions), l.lastSubmissionCount))
	if l.lastSample.GetRound()+maxSampleAge >= r.number {
		request.Sample = l.lastSample
	}
	for _, other := range l.rounds {
		if other.plan != nil {
			runningCount++
			// A round that a later one has overtaken waits for a failed node, and not in a queue.
			if sample := other.buildSample(); other.number > l.lastSample.GetRound() && sample.DurationNs > request.Sample.GetDurationNs() {
				request.Sample, sample.Running = sample, true
			}
		}
	}
	return request, runningCount
}

func (r *round[R]) buildSample() *hushpb.LaneSample {
	return &hushpb.LaneSample{
		Round: r.number, OnionCount: uint32(len(r.onions)), ReachedCapacity: r.reachedCapacity, DurationNs: int64(time.Since(r.sealTime)),
	}
}

// closeRound seals r under plan, or refuses every submission if plan is nil.
// The elements of answers are in the order of r.onions, and each has room for its replies.
func (l *Lane[R]) closeRound(r *round[R], plan *hushpb.RoundPlan) (refusals, answers []Answer[R], charges []Charge) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	defer close(r.closed)
	submissions := r.submissions
	r.members, r.submissions, r.plan, r.sealTime = nil, nil, plan, time.Now()
	l.sealedRound, l.lastSubmissionCount = max(l.sealedRound, plan.GetRound()), len(submissions)

	slotCounts, outcomes, offeredCount := make([]int, len(submissions)), make([]outcome, len(submissions)), 0
	for index, next := range submissions {
		l.bufferedSize -= len(next.onions)
		class := next.directory.GetClass(l.Class)
		permittedCount, _ := l.Budgets.PermitSlots(next.member, class, r.number, len(next.onions)/class.Layout.OnionSize(int(directory.Entry)), 0)
		switch {
		case plan == nil:
			outcomes[index] = hushpb.LaneReplies_OUTCOME_ROUND_CLOSED
		case next.directory.Serial != plan.DirectorySerial:
			outcomes[index] = hushpb.LaneReplies_OUTCOME_STALE_DIRECTORY
		case permittedCount <= 0:
			outcomes[index] = hushpb.LaneReplies_OUTCOME_OVER_BUDGET
		case l.IsFailureFree && l.health.isFailing(): // The submission was admitted before the failures. The empty round is a probe.
			outcomes[index] = hushpb.LaneReplies_OUTCOME_FAILED
		default:
			slotCounts[index], offeredCount = permittedCount, offeredCount+permittedCount
		}
	}
	quota := 0
	if plan != nil {
		quota = int(plan.Lanes[dataflow.FindLane(plan, l.Env.NodeName)].Quota)
	}
	l.health.closedRound, l.health.quota = r.number, quota
	// Permits keep the offered slots near the quota, and the requests that wait show the further demand.
	if plan != nil && (capEqually(slotCounts, quota) || 2*offeredCount > quota && l.permits.hasRequests()) {
		for _, planned := range plan.Lanes {
			r.reachedCapacity += planned.Quota
		}
	}
	charges = make([]Charge, 0, len(submissions))
	for index, next := range submissions {
		answer, slotCount := Answer[R]{Recipient: next.recipient, round: r.number}, slotCounts[index]
		class := next.directory.GetClass(l.Class)
		onionSize := class.Layout.OnionSize(int(directory.Entry))
		if outcomes[index] != hushpb.LaneReplies_OUTCOME_OVER_BUDGET {
			answer.offeredCount = len(next.onions) / onionSize
		}
		if slotCount == 0 {
			answer.outcome = cmp.Or(outcomes[index], hushpb.LaneReplies_OUTCOME_OVERLOADED)
			refusals = append(refusals, answer)
			continue
		}
		charges = append(charges, Charge{next.member, class, slotCount})
		r.onions = slices.AppendSeq(r.onions, slices.Chunk(next.onions[:slotCount*onionSize], onionSize))
		answer.replies = make([][]byte, slotCount)
		answers = append(answers, answer)
	}
	if !l.IsFailureFree {
		l.Budgets.ChargeRound(r.number, charges)
	}
	l.metrics.sealedOnions.Add(float64(len(r.onions)))
	l.metrics.excludedOnions.Add(float64(offeredCount - len(r.onions)))
	return refusals, answers, charges
}

// fetchReplies returns one reply for each of r.onions.
func (l *Lane[R]) fetchReplies(ctx context.Context, r *round[R]) ([][]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, dataflow.GetLaneTimeout(l.Env.Network))
	defer cancel()
	task := dataflow.Task{Operator: directory.Entry, Stage: dataflow.Wrap, Partition: uint32(dataflow.FindLane(r.plan, l.Env.NodeName))}
	part, err := l.engine.Fetch(ctx, r.plan, task, &hushpb.Selector{})
	if err == nil && len(part.Elements) != len(r.onions) {
		err = fmt.Errorf("received %d replies, expected %d", len(part.Elements), len(r.onions))
	}
	if err == nil {
		l.metrics.passDuration.Observe(l.Env.Clock.Now().Sub(l.Env.Network.CloseTime(r.number)).Seconds())
		l.mutex.Lock()
		l.lastSample = r.buildSample()
		l.mutex.Unlock()
	} else if !errors.Is(ctx.Err(), context.Canceled) {
		l.metrics.failedRounds.Inc()
		l.Env.Logger.Warn("round has no replies", "class", l.Class, "round", r.number, "error", err)
	}
	return part.Elements, err
}

// serveSealed is the handler of the Sealed stage. plan may have passed through the other operators.
func (l *Lane[R]) serveSealed(ctx context.Context, plan *hushpb.RoundPlan, partition uint32) (dataflow.Output, error) {
	l.mutex.Lock()
	r := l.rounds[plan.Round]
	l.mutex.Unlock()
	if r == nil || plan.Lanes[partition].NodeName != l.Env.NodeName {
		return nil, status.Errorf(codes.Aborted, "node %s holds no lane %d of %v round %d", l.Env.NodeName, partition, l.Class, plan.Round)
	}
	defer dataflow.StartInputWait(ctx)()
	select {
	case <-r.closed:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if !proto.Equal(plan, r.plan) || dataflow.FindLane(plan, l.Env.NodeName) != int(partition) {
		return nil, status.Errorf(codes.FailedPrecondition, "%v round %d was not sealed under this plan", l.Class, plan.Round)
	}
	return dataflow.Parts{{Elements: r.onions}}, nil
}
