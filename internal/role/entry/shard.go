package entry

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/entry/entrystate"
	"hushmarket.example/hush/internal/role/front"
	"hushmarket.example/hush/onion"
)

// shardVersion is the replica.GroupConfig.Version of an entry shard. Version 2 admits slots beyond Schedule.SlotLimit,
// and holds the suspension list as one document.
const shardVersion = 3

// Shard is one replica of an entry shard. It only assembles its parts, each of which owns its state and
// refers only to parts that are declared above it. A submission passes through port, server, admitter and runner.
type Shard struct {
	env *role.Environment
	// workers counts the goroutines that Run waits for.
	workers sync.WaitGroup

	log       *shardLog
	decisions *decisionFeed
	registry  *memberRegistry
	timer     *sealTimer
	runner    *roundRunner
	admitter  *admitter
	indexes   *indexPublisher
	server    *memberServer
	port      memberPort
}

// NewShard starts this node's replica of the numbered shard and registers the Sealed stage.
func NewShard(env *role.Environment, number uint32) (*Shard, error) {
	log := &shardLog{env: env, number: number, slotSize: memberlink.GetSlotSize(env.Network), uptime: newUptime(env)}
	var err error
	log.group, err = env.StartGroup(role.ShardGroup(number), shardVersion, func(string) (replica.StateMachine, error) {
		log.state = entrystate.NewShard(log.slotSize, env.Network.Schedule)
		return log.state, nil
	})
	if err != nil {
		return nil, err
	}
	log.suspensions = log.copySuspensions()
	s := assembleShard(env, log)
	s.admitter.reads = newReadLane(s)
	s.admitter.uploads = newUploadLane(s)
	s.port.front = front.New(env, s.registry.checkLiveMember)
	hushrpc.RegisterEntrySuspensionsServer(env.Server.AllowCallers(directory.Moderation, directory.Entry), suspensionService{log: log})
	env.Dataflow.RegisterStage(dataflow.Sealed, s.runner.serveSealed)
	return s, nil
}

// assembleShard returns a Shard that has no front and no read lane.
func assembleShard(env *role.Environment, log *shardLog) *Shard {
	s := &Shard{env: env, log: log, decisions: newDecisionFeed(env)}
	metrics, flushes, load := new(newShardMetrics(env.Metrics)), new(flushSchedule), new(loadMeter)
	s.registry = &memberRegistry{
		env: env, log: log, decisions: s.decisions, metrics: metrics, budget: &s.port.connections,
		members: memberTable{byKey: map[entrystate.MemberKey][]*connection{}},
	}
	s.registry.slotAllowance.Store(directory.MaxSlotAllowance)
	s.timer = &sealTimer{env: env, log: log, slotAllowance: &s.registry.slotAllowance, listUnappliedCommands: log.group.ListUnappliedCommands}
	s.runner = &roundRunner{
		env: env, log: log, decisions: s.decisions, timer: s.timer, flushes: flushes, load: load, metrics: metrics, workers: &s.workers,
		rounds: map[uint64]*liveRound{},
	}
	s.admitter = &admitter{
		env: env, log: log, decisions: s.decisions, timer: s.timer, runner: s.runner, slotAllowance: &s.registry.slotAllowance,
		load: load, metrics: metrics, workers: &s.workers, queue: newAdmissionQueue(maxBufferedSlots),
	}
	s.indexes = newIndexPublisher(env, s.decisions, &s.registry.members, flushes, &s.workers)
	s.server = &memberServer{env: env, registry: s.registry, admitter: s.admitter, indexes: s.indexes, sendWelcome: s.registry.sendWelcome, joins: newJoinForwarder(env)}
	s.port = memberPort{env: env, serveMember: s.server.serveMember}
	return s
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
	s.workers.Go(func() { s.indexes.followIssues(ctx) })
	s.workers.Go(func() { s.server.joins.serveQueue(ctx) })
	// The node reports a failure of the group, and then ends ctx.
	if s.log.group.WaitReady(ctx) != nil || s.env.Clock.WaitUntil(ctx, s.env.Network.OpenTime(0)) != nil {
		return nil
	}
	s.log.hasRecovered.Store(true)
	s.log.startUnixMs.Store(uint64(s.env.Clock.Now().UnixMilli()))
	for _, run := range []func(context.Context){
		s.log.followSuspensions, s.log.copyPeerSuspensions, s.log.confirmSuspensionsByWitnesses, s.admitter.batchSubmissions,
		s.runner.startRounds, s.registry.monitorHealth, s.registry.publishPublicState, s.registry.enforceSuspensions,
		s.registry.announceStalls, s.admitter.reads.MaintainBudgets, s.admitter.uploads.MaintainBudgets, s.admitter.uploads.GrantPermits,
	} {
		s.workers.Go(func() { run(ctx) })
	}
	if s.log.confirmationSignal.WaitUntil(ctx, s.log.hasSuspensions) == nil {
		s.workers.Go(func() { s.followPlans(ctx) })
		s.workers.Go(func() { s.runner.sendReports(ctx) })
	}
	return nil
}

// DescribeWait implements role.Waiter.
func (s *Shard) DescribeWait() string { return s.log.describeSuspensionWait() }

// DescribeProblem implements role.ProblemReporter.
func (s *Shard) DescribeProblem() string { return s.log.suspensions.describeProblem() }

// publishDecision serves the front first, because its answers wait for the round key.
func (s *Shard) publishDecision(ctx context.Context, next decision, response *hushpb.WatchDecisionsResponse) {
	s.port.front.AddDecision(next.Decision, response.RoundKey)
	s.indexes.publishIndexes(ctx, next, response)
}

// followPlans copies this shard's plans into its log. Every replica does so, and any one suffices.
func (s *Shard) followPlans(ctx context.Context) {
	followPlans(ctx, s.env, s.decisions, func(response *hushpb.WatchPlansResponse) error {
		plan := response.Plan
		slotAllowance := s.runner.load.limitAllowance(plan.Round, response.SlotAllowance)
		s.port.front.AddPlan(plan, slotAllowance)
		s.registry.publishSlotAllowance(slotAllowance)
		if !slices.Contains(plan.EntryShards, s.log.number) {
			s.timer.openings.discardSamples()
		} else if s.log.state.ViewRound(plan.Round).Phase == entrystate.PhaseUnknown {
			defer s.timer.openings.observeCommit(time.Now())
			return s.log.proposeHeader(ctx, &hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_Open{Open: plan}})
		}
		return nil
	})
}

// followPlans passes each response that has a plan to handle, until ctx ends. After an error, it passes that plan again.
func followPlans(ctx context.Context, env *role.Environment, decisions *decisionFeed, handle func(*hushpb.WatchPlansResponse) error) {
	var afterRound uint64
	role.FollowStream(ctx, env, "plans", resubscribeDelay, transport.Subscription[hushpb.WatchPlansResponse]{
		ListNodes:   func() []string { return env.Topology().Control },
		IdleTimeout: env.Network.RoundInterval + streamIdleMargin,
		Open: func(ctx context.Context, connection grpc.ClientConnInterface) (grpc.ServerStreamingClient[hushpb.WatchPlansResponse], error) {
			return hushrpc.NewEntryRoundsClient(connection).WatchPlans(ctx, &hushpb.WatchPlansRequest{AfterRound: afterRound})
		},
		Handle: func(response *hushpb.WatchPlansResponse) error {
			decisions.observeRelayedDecision(response.LastDecision)
			if response.Plan == nil {
				return nil
			}
			if err := dataflow.CheckPlan(response.Plan, onion.ClassWrite); err != nil {
				return err
			}
			err := handle(response)
			if err == nil {
				afterRound = response.Plan.Round
			}
			return err
		},
	})
}
