package lane

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/onion"
)

// joinDelay is the least time from a round's close, and from its first join, to its plan.
const joinDelay = 15 * time.Millisecond

// Leader is the leader of the rounds group, for one term.
type Leader interface {
	// DraftPlan returns a plan that has round's directory and workers, and the newest committed write round as as_of.
	// It returns nil if round has no directory.
	DraftPlan(round uint64) *hushpb.RoundPlan
	GetLoadSignal() LoadSignal
}

// Planner plans each round of a class once, for the lanes that have joined it by its close. It stores nothing:
// if two leaders plan one round, hop 1's control group binds only the first plan.
type Planner struct {
	hushrpc.UnimplementedLanePlansServer
	env *role.Environment

	mutex sync.Mutex
	// leader is nil unless this replica leads.
	leader  Leader
	classes map[uint32]*classPlanner
}

// classPlanner is the Planner's state of one class.
type classPlanner struct {
	// rounds holds the rounds that may still be joined.
	rounds        map[uint64]*joinedRound
	controller    *CapacityController
	asOf          uint64
	capacityGauge prometheus.Gauge
}

type joinedRound struct {
	// joins is keyed by node name. It is nil once the round is planned.
	joins map[string]join
	// planTime is by the agreed clock.
	planTime time.Time
	// plan stays nil if the round is skipped.
	plan *hushpb.RoundPlan
}

type join struct {
	*hushpb.JoinRoundRequest
	// callContext ends when the lane's process or connection does.
	callContext context.Context
}

// NewPlanner registers the LanePlans service.
func NewPlanner(env *role.Environment) *Planner {
	p := &Planner{env: env, classes: map[uint32]*classPlanner{}}
	for class := onion.ClassWrite + 1; class < onion.ClassCount; class++ {
		p.classes[uint32(class)] = &classPlanner{
			rounds:     map[uint64]*joinedRound{},
			controller: NewCapacityController(class, max(4*env.Network.RoundInterval, env.Network.RoundTimeout/5)),
			capacityGauge: promauto.With(env.Metrics).NewGauge(prometheus.GaugeOpts{
				Name: dataflow.FormatMetricName(class, "round_capacity"), Help: "Onion limit of the last round that this replica planned.",
			}),
		}
	}
	hushrpc.RegisterLanePlansServer(env.Server.AllowCallers(env.Operator), p)
	return p
}

// SetLeader starts a term, or ends it if leader is nil.
func (p *Planner) SetLeader(leader Leader) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.leader = leader
}

// JoinRound implements hushrpc.LanePlansServer.
func (p *Planner) JoinRound(ctx context.Context, request *hushpb.JoinRoundRequest) (*hushpb.JoinRoundResponse, error) {
	_, nodeName := transport.GetCaller(ctx)
	nodeName = cmp.Or(request.LaneNodeName, nodeName)
	round, err := p.addJoin(nodeName, join{request, ctx})
	if err != nil {
		return p.relayJoin(ctx, nodeName, request, err)
	}
	if err := p.env.Clock.WaitUntil(ctx, round.planTime); err != nil {
		return nil, err
	}
	plan := p.getPlan(request, round)
	if dataflow.FindLane(plan, nodeName) < 0 {
		return nil, status.Errorf(codes.FailedPrecondition, "round %d was skipped, or planned without node %s", request.Round, nodeName)
	}
	return &hushpb.JoinRoundResponse{Plan: plan}, nil
}

func (p *Planner) addJoin(nodeName string, added join) (*joinedRound, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	class, currentRound := p.classes[added.TrafficClass], p.env.CurrentRound()
	switch {
	case p.leader == nil || class == nil:
		return nil, status.Errorf(codes.Unavailable, "node %s does not plan the rounds of class %d", p.env.NodeName, added.TrafficClass)
	case added.Round+1 < currentRound || added.Round > currentRound+1:
		return nil, status.Errorf(codes.FailedPrecondition, "round %d cannot be joined during round %d", added.Round, currentRound)
	}
	maps.DeleteFunc(class.rounds, func(number uint64, _ *joinedRound) bool { return number+1 < currentRound || number > currentRound+1 })
	round := class.rounds[added.Round]
	if round == nil {
		now := p.env.Clock.Now()
		round = &joinedRound{joins: map[string]join{}, planTime: now.Add(max(p.env.Network.CloseTime(added.Round).Sub(now), 0) + joinDelay)}
		class.rounds[added.Round] = round
	}
	if round.joins != nil && len(round.joins) < dataflow.MaxLaneCount {
		round.joins[nodeName] = added
	}
	return round, nil
}

// getPlan plans round in the first call.
func (p *Planner) getPlan(request *hushpb.JoinRoundRequest, round *joinedRound) *hushpb.RoundPlan {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	maps.DeleteFunc(round.joins, func(_ string, joined join) bool { return joined.callContext.Err() != nil })
	if len(round.joins) > 0 && p.leader != nil {
		round.plan = p.buildPlan(request.TrafficClass, request.Round, round.joins)
	}
	round.joins = nil
	return round.plan
}

// buildPlan returns nil without a directory or a recent committed write round. Hops erase their bindings only while rounds are decided.
func (p *Planner) buildPlan(classNumber uint32, round uint64, joins map[string]join) *hushpb.RoundPlan {
	plan := p.leader.DraftPlan(round)
	if plan == nil {
		return nil
	}
	class, network, nodeNames := p.classes[classNumber], p.env.Network, slices.Sorted(maps.Keys(joins))
	class.asOf = max(class.asOf, plan.AsOf)
	load := RoundLoad{Round: round, Signal: p.leader.GetLoadSignal()}
	var submissionCounts []uint32
	for _, name := range nodeNames {
		class.asOf = max(class.asOf, joins[name].CommittedRound)
		load.Samples, submissionCounts = append(load.Samples, joins[name].Sample), append(submissionCounts, joins[name].SubmissionCount)
		load.SubmissionCount += uint64(joins[name].SubmissionCount)
	}
	if class.asOf == 0 || class.asOf > round || round-class.asOf > network.CountRounds(network.RoundTimeout) {
		return nil
	}
	limit := min(cmp.Or(p.env.Topology().RoundCapacity, network.Parameters.MaxRoundSize), network.Parameters.MaxRoundSize)
	load.AreReadsSaturated = p.classes[uint32(onion.ClassRead)].controller.IsSaturated(round)
	capacity := class.controller.PlanCapacity(load, limit)
	class.capacityGauge.Set(float64(capacity))
	plan.TrafficClass, plan.AsOf = classNumber, class.asOf
	for index, quota := range divideCapacity(capacity, submissionCounts) {
		plan.Lanes = append(plan.Lanes, &hushpb.RoundPlan_Lane{NodeName: nodeNames[index], Quota: quota})
	}
	return plan
}
