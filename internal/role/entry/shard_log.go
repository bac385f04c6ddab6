package entry

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/entry/entrystate"
)

// shardLog is this replica's access to its shard's Raft group and replicated state.
type shardLog struct {
	env      *role.Environment
	number   uint32
	slotSize int
	group    *replica.Group
	state    *entrystate.Shard
	uptime   *uptime
	// hasRecovered is true once state includes everything committed before this replica started.
	hasRecovered atomic.Bool
	// startUnixMs is the agreed time at which hasRecovered was set, or 0.
	startUnixMs atomic.Uint64
	// confirmationSignal is broadcast when areSuspensionsConfirmed is set.
	areSuspensionsConfirmed atomic.Bool
	confirmationSignal      notify.Signal
	isBehindCheckpoint      atomic.Bool
	suspensions             *suspensionCopy
}

// getLane returns the lane to which this replica admits onions.
func (l *shardLog) getLane() uint32 {
	index := slices.Index(l.env.Topology().FindShard(l.number).GetReplicas(), l.env.NodeName)
	return uint32(max(index, 0)) % dataflow.LaneCount
}

// reachesLeader is false for a follower that cannot connect to its leader. It stays ready while the leader's
// heartbeats arrive, although it neither proposes nor receives commands.
func (l *shardLog) reachesLeader() bool {
	current := l.group.Status()
	return current.Ready && !l.env.Pool.IsIsolatedFrom([]string{current.Leader})
}

// measureAge returns the time since round's close.
func (l *shardLog) measureAge(round uint64) time.Duration {
	return l.env.Clock.Now().Sub(l.env.Network.CloseTime(round))
}

func (l *shardLog) proposeHeader(ctx context.Context, command *hushpb.EntryShardCommand) error {
	return proposeCommand(ctx, l.group, entrystate.EncodeCommand(command))
}

// waitForPhase reports whether round reached phase, or a later one, within timeout.
func (l *shardLog) waitForPhase(ctx context.Context, round uint64, phase entrystate.Phase, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return l.state.WaitUntil(ctx, func() bool { return l.state.ViewRound(round).Phase >= phase }) == nil
}

// waitForSeal returns a sealed round, or an ABORTED error if it was abandoned or released.
func (l *shardLog) waitForSeal(ctx context.Context, round uint64) (view entrystate.RoundView, err error) {
	err = l.state.WaitUntil(ctx, func() bool {
		view = l.state.ViewRound(round)
		return view.Phase >= entrystate.PhaseSealed
	})
	if err == nil && view.Phase != entrystate.PhaseSealed {
		err = status.Errorf(codes.Aborted, "entry shard %d has abandoned or released round %d", l.number, round)
	}
	return view, err
}

// computeSealed returns the output of the Sealed stage. plan has passed through the other operators, so
// it must equal the plan in this shard's log.
func (l *shardLog) computeSealed(ctx context.Context, plan *hushpb.RoundPlan, partition uint32) (dataflow.Output, error) {
	shard, lane := dataflow.SplitEntryPartition(plan, partition)
	if shard != l.number || !l.hasRecovered.Load() {
		return nil, status.Errorf(codes.Unavailable, "node %s has no recovered replica of entry shard %d", l.env.NodeName, shard)
	}
	defer dataflow.StartInputWait(ctx)()
	var appliedIndex uint64
	for progressTime := time.Now(); !l.waitForPhase(ctx, plan.Round, entrystate.PhaseSealed, retryInterval) && ctx.Err() == nil; {
		switch current := l.group.Status(); {
		case !l.reachesLeader():
			return nil, status.Errorf(codes.Unavailable, "node %s reaches no leader of entry shard %d", l.env.NodeName, shard)
		case current.AppliedIndex > appliedIndex || current.AppliedIndex >= current.CommitIndex:
			appliedIndex, progressTime = current.AppliedIndex, time.Now()
		case time.Since(progressTime) > applyTimeout:
			return nil, status.Errorf(codes.Unavailable, "node %s has applied no committed command of entry shard %d for %v", l.env.NodeName, shard, applyTimeout)
		}
	}
	view, err := l.waitForSeal(ctx, plan.Round)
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
