package entry

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/net/netpoll"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/entry/entrystate"
	"hushmarket.example/hush/internal/role/front"
)

// shardVersion is the replica.GroupConfig.Version of an entry shard. Version 1 admits no slots beyond Schedule.SlotLimit.
const shardVersion = 2

// Shard is one replica of an entry shard. A submission passes through listener.go, admission.go,
// seal_timing.go, round.go and replies.go. Members also receive frames from index.go, members.go and suspensions.go.
type Shard struct {
	env      *role.Environment
	number   uint32
	slotSize int
	group    *replica.Group
	state    *entrystate.Shard
	uptime   *uptime
	metrics  shardMetrics
	// workers counts the goroutines that Run waits for.
	workers sync.WaitGroup

	decisions *decisionFeed
	indexes   *indexCache
	joins     *joinForwarder
	queue     *admissionQueue
	port      memberPort
	members   memberTable
	flushes   flushSchedule
	poller    netpoll.Poller
	// hasRecovered is true once the state includes everything committed before this replica started.
	hasRecovered atomic.Bool
	// isServing is true while this replica accepts members.
	isServing     atomic.Bool
	slotAllowance atomic.Uint32
	// commitDelay is the time.Duration that the last admission took to commit.
	commitDelay atomic.Int64
	tolerance   deficitTolerance
	load        loadMeter
	// sealSignal is broadcast when a round has been sealed.
	sealSignal notify.Signal

	roundsMutex sync.Mutex
	rounds      map[uint64]*liveRound
}

// NewShard starts this node's replica of the numbered shard and registers the Sealed stage.
func NewShard(env *role.Environment, number uint32) (*Shard, error) {
	s := &Shard{
		env:       env,
		number:    number,
		slotSize:  memberlink.GetSlotSize(env.Network),
		uptime:    newUptime(env),
		metrics:   newShardMetrics(env.Metrics),
		decisions: newDecisionFeed(env),
		indexes:   newIndexCache(env),
		joins:     newJoinForwarder(env),
		members:   memberTable{byKey: map[entrystate.MemberKey][]*connection{}},
		queue:     newAdmissionQueue(maxBufferedSlots),
		rounds:    map[uint64]*liveRound{},
	}
	s.slotAllowance.Store(directory.MaxSlotAllowance)
	s.port = memberPort{env: env, front: front.New(env, s.checkLiveMember), serveMember: s.serveMember}
	var err error
	s.group, err = env.StartGroup(role.ShardGroup(number), shardVersion, func(string) (replica.StateMachine, error) {
		s.state = entrystate.NewShard(s.slotSize, env.Network.Schedule)
		return s.state, nil
	})
	if err != nil {
		return nil, err
	}
	hushpb.RegisterEntrySuspensionsServer(env.Server.AllowCallers(directory.Moderation, directory.Entry), suspensionService{Shard: s})
	env.Dataflow.RegisterStage(dataflow.Sealed, s.computeSealed)
	return s, nil
}

// Run implements role.Role.
func (s *Shard) Run(ctx context.Context) error {
	listener, err := s.env.ListenPublic()
	if err != nil {
		return err
	}
	defer s.workers.Wait()
	s.workers.Go(func() { s.port.serveConnections(ctx, listener) })
	s.workers.Go(func() { s.decisions.followDecisions(ctx, true, s.publishDecision) })
	s.workers.Go(func() { s.joins.serveQueue(ctx) })
	// The node reports a failure of the group, and then ends ctx.
	if s.group.WaitReady(ctx) != nil || s.env.Clock.WaitUntil(ctx, s.env.Network.OpenTime(0)) != nil {
		return nil
	}
	s.hasRecovered.Store(true)
	for _, run := range []func(context.Context){
		s.followPlans, s.followSuspensions, s.batchSubmissions, s.startRounds,
		s.sendReports, s.monitorHealth, s.publishPublicState, s.enforceSuspensions,
	} {
		s.workers.Go(func() { run(ctx) })
	}
	return nil
}

// getLane returns the lane to which this replica admits onions.
func (s *Shard) getLane() uint32 {
	index := slices.Index(s.env.Topology().FindShard(s.number).GetReplicas(), s.env.NodeName)
	return uint32(max(index, 0)) % dataflow.LaneCount
}

func (s *Shard) proposeHeader(ctx context.Context, command *hushpb.EntryShardCommand) error {
	return proposeCommand(ctx, s.group, entrystate.EncodeCommand(command))
}

// followPlans copies this shard's plans into its log. Every replica does so, and any one suffices.
func (s *Shard) followPlans(ctx context.Context) {
	followPlans(ctx, s.env, func(response *hushpb.WatchPlansResponse) error {
		plan := response.Plan
		s.port.front.AddPlan(plan)
		s.publishSlotAllowance(response.SlotAllowance)
		if slices.Contains(plan.EntryShards, s.number) && s.state.ViewRound(plan.Round).Phase == entrystate.PhaseUnknown {
			return s.proposeHeader(ctx, &hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_Open{Open: plan}})
		}
		return nil
	})
}

// followPlans passes each response that has a plan to handle, until ctx ends. After an error, it passes that plan again.
func followPlans(ctx context.Context, env *role.Environment, handle func(*hushpb.WatchPlansResponse) error) {
	var afterRound uint64
	role.FollowStream(ctx, env, "plans", resubscribeDelay, transport.Subscription[hushpb.WatchPlansResponse]{
		ListNodes:   func() []string { return env.Topology().Control },
		IdleTimeout: env.Network.RoundInterval + streamIdleMargin,
		Open: func(ctx context.Context, connection grpc.ClientConnInterface) (grpc.ServerStreamingClient[hushpb.WatchPlansResponse], error) {
			return hushpb.NewEntryRoundsClient(connection).WatchPlans(ctx, &hushpb.WatchPlansRequest{AfterRound: afterRound})
		},
		Handle: func(response *hushpb.WatchPlansResponse) error {
			if response.Plan == nil {
				return nil
			}
			err := handle(response)
			if err == nil {
				afterRound = response.Plan.Round
			}
			return err
		},
	})
}
