package entry

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/internal/role/entry/entrystate"
)

// startRounds runs each round that the replicated state holds. Every replica runs every round, so
// that no step waits for an election to assign it.
func (s *Shard) startRounds(ctx context.Context) {
	_ = s.state.WaitUntil(ctx, func() bool {
		for _, plan := range s.state.ListPlans() {
			s.startRound(ctx, plan)
		}
		return false
	})
}

// startRound returns the local state of a round, and runs the round unless it is running.
func (s *Shard) startRound(ctx context.Context, plan *hushpb.RoundPlan) *liveRound {
	s.roundsMutex.Lock()
	defer s.roundsMutex.Unlock()
	if round := s.rounds[plan.Round]; round != nil {
		return round
	}
	round := &liveRound{plan: plan}
	s.rounds[plan.Round] = round
	s.workers.Go(func() {
		s.closeRound(ctx, round)
		s.releaseRound(ctx, plan.Round)
		s.roundsMutex.Lock()
		defer s.roundsMutex.Unlock()
		delete(s.rounds, plan.Round)
	})
	return round
}

// closeRound returns once the round is sealed, decided or released.
func (s *Shard) closeRound(ctx context.Context, round *liveRound) {
	number := round.plan.Round
	closeTime := s.env.Network.CloseTime(number)
	if s.env.Clock.WaitUntil(ctx, closeTime.Add(sealDelay)) != nil {
		return
	}
	s.waitForLateAdmissions(ctx, number)
	for ctx.Err() == nil {
		switch phase := s.state.ViewRound(number).Phase; {
		case phase == entrystate.PhaseSealed:
			s.sealSignal.Broadcast()
			// The reply pass lets the hops release the round, so it runs for an empty lane too,
			// unless this replica is catching up.
			if s.env.Clock.Now().Sub(closeTime) < lateFetchWindow {
				s.startReplyPass(ctx, round, s.getLane())
			}
			return
		case phase == entrystate.PhaseOpen:
			if s.proposeClose(ctx, number) == nil {
				continue
			}
		case phase == entrystate.PhaseAbandoned && !s.decisions.isSettled(number):
			requestAbort(ctx, s.env, number)
		case phase != entrystate.PhaseUnknown: // A round is unknown here only during the replay after a snapshot.
			return
		}
		_ = notify.Sleep(ctx, retryInterval)
	}
}

// proposeClose seals a round if this replica has run since before it opened, which shows that the
// group has lost none of its admissions. If no replica can show that, the round is abandoned.
func (s *Shard) proposeClose(ctx context.Context, round uint64) error {
	command := &hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_Seal{Seal: round}}
	var delay time.Duration
	if !s.uptime.coversRound(round) {
		if err := s.group.ReadBarrier(ctx); err != nil {
			return err
		}
		command.Command, delay = &hushpb.EntryShardCommand_Abandon{Abandon: round}, abandonDelay
	} else if !s.group.Status().IsLeader {
		delay = followerSealDelay
	}
	if s.waitForPhase(ctx, round, entrystate.PhaseSealed, delay) {
		return nil
	}
	return s.proposeHeader(ctx, command)
}

// releaseRound drops a round retentionDelay after its decision.
func (s *Shard) releaseRound(ctx context.Context, round uint64) {
	// A peer may release the round although this replica has not received the decision.
	for !s.decisions.isSettled(round) {
		if s.waitForPhase(ctx, round, entrystate.PhaseReleased, retryInterval) || ctx.Err() != nil {
			return
		}
	}
	for delay := retentionDelay; !s.waitForPhase(ctx, round, entrystate.PhaseReleased, delay) && ctx.Err() == nil; delay = retryInterval {
		_ = s.proposeHeader(ctx, &hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_Release{Release: round}})
	}
}

// waitForPhase reports whether round reached phase, or a later one, within timeout.
func (s *Shard) waitForPhase(ctx context.Context, round uint64, phase entrystate.Phase, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return s.state.WaitUntil(ctx, func() bool { return s.state.ViewRound(round).Phase >= phase }) == nil
}

// waitForSeal returns a sealed round, or an ABORTED error if it was abandoned or released.
func (s *Shard) waitForSeal(ctx context.Context, round uint64) (view entrystate.RoundView, err error) {
	err = s.state.WaitUntil(ctx, func() bool {
		view = s.state.ViewRound(round)
		return view.Phase >= entrystate.PhaseSealed
	})
	if err == nil && view.Phase != entrystate.PhaseSealed {
		err = status.Errorf(codes.Aborted, "entry shard %d has abandoned or released round %d", s.number, round)
	}
	return view, err
}

// computeSealed is the handler of the Sealed stage. plan has passed through the other operators, so
// it must equal the plan in this shard's log.
func (s *Shard) computeSealed(ctx context.Context, plan *hushpb.RoundPlan, partition uint32) (dataflow.Output, error) {
	shard, lane := dataflow.SplitEntryPartition(plan, partition)
	if shard != s.number || !s.hasRecovered.Load() {
		return nil, status.Errorf(codes.Unavailable, "node %s has no recovered replica of entry shard %d", s.env.NodeName, shard)
	}
	defer dataflow.StartInputWait(ctx)()
	for !s.waitForPhase(ctx, plan.Round, entrystate.PhaseSealed, retryInterval) && ctx.Err() == nil {
		if !s.group.Status().Ready {
			return nil, status.Errorf(codes.Unavailable, "node %s has no leader for entry shard %d", s.env.NodeName, shard)
		}
	}
	view, err := s.waitForSeal(ctx, plan.Round)
	if err != nil {
		return nil, err
	}
	if !proto.Equal(plan, view.Plan) {
		return nil, status.Errorf(codes.FailedPrecondition, "round %d was opened under another plan", plan.Round)
	}
	elements := make([][]byte, len(view.Lanes[lane]))
	for index, laneIndex := range computeSealedOrder(view.Lanes[lane]) {
		elements[index] = view.Lanes[lane][laneIndex]
	}
	return dataflow.Parts{{Elements: elements}, dataflow.ArrivalOrderPart: {Elements: view.Lanes[lane]}}, nil
}

// computeSealedOrder returns the indexes of a lane's elements, sorted by the start of the outer enc,
// which is random and which only the member and the entry see. In log order a member's slots are
// adjacent, so recipients could link them by the tree and leaf index of the entry's commitment.
func computeSealedOrder(lane [][]byte) []uint64 {
	const encOffset = ed25519.PublicKeySize + memberlink.SlotHeaderSize
	order := make([]uint64, len(lane))
	for index, element := range lane {
		order[index] = uint64(binary.BigEndian.Uint32(element[encOffset:]))<<32 | uint64(index)
	}
	slices.Sort(order)
	for index, key := range order {
		order[index] = uint64(uint32(key))
	}
	return order
}
