package entry

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/entry/entrystate"
	"hushmarket.example/hush/internal/role/entry/lane"
)

// roundsVersion is the replica.GroupConfig.Version of the rounds group.
const roundsVersion = 1

// Control is one replica of the group that opens rounds.
type Control struct {
	hushrpc.UnimplementedEntryRoundsServer
	hushrpc.UnimplementedEntryControlServer

	env       *role.Environment
	group     *replica.Group
	state     *entrystate.Control
	uptime    *uptime
	decisions *decisionFeed
	reports   reportTable
	metrics   controlMetrics
	planner   *lane.Planner
	// roundOpenedBeforeStart is nil until the mailbox tier has told this process its last opened round.
	roundOpenedBeforeStart atomic.Pointer[uint64]

	// Every replica runs the governor, so a new leader continues with its predecessor's estimates.
	governorMutex                    sync.Mutex
	governor                         *governor
	lastSampledRound, lastTimedRound uint64
	// recentOpenings is indexed by round, modulo its length.
	recentOpenings [meteredRoundCount]roundOpening
}

// roundOpening says how long after its close time a round opened.
type roundOpening struct {
	round    uint64
	lateness time.Duration
}

// NewControl starts this node's replica of role.RoundsGroup and registers its services.
func NewControl(env *role.Environment) (*Control, error) {
	c := &Control{
		env:       env,
		uptime:    newUptime(env),
		decisions: newDecisionFeed(env),
		reports:   reportTable{byNode: map[string]timedReport{}},
		governor:  newGovernor(env.Network.Schedule, env.Network.RoundInterval, env.Network.RoundTimeout),
		metrics:   newControlMetrics(env.Metrics),
		planner:   lane.NewPlanner(env),
	}
	var err error
	c.group, err = env.StartGroup(role.RoundsGroup, roundsVersion, func(string) (replica.StateMachine, error) {
		c.state = entrystate.NewControl()
		return c.state, nil
	})
	if err != nil {
		return nil, err
	}
	hushrpc.RegisterEntryRoundsServer(env.Server.AllowCallers(directory.Entry, directory.Mailbox), c)
	hushrpc.RegisterEntryControlServer(env.Server.AllowCallers(directory.Entry), c)
	return c, nil
}

// Run implements role.Role.
func (c *Control) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { c.decisions.followDecisions(ctx, false, nil) })
	workers.Go(func() { c.env.RetryStep(ctx, "check for a rollback", c.fetchOpenedRound) })
	workers.Go(func() { c.recordOpenings(ctx) })
	workers.Go(func() {
		_ = c.decisions.WaitUntil(ctx, func() bool {
			if !c.group.Status().IsLeader {
				c.planLimits(c.reports.listReports(exclusionTimeout), 0)
			}
			return false
		})
	})
	// Until every running shard has reported, a plan would omit some of them.
	if notify.Sleep(ctx, 2*reportInterval) != nil {
		return nil
	}
	c.group.RunAsLeader(ctx, func(ctx context.Context) {
		workers.Go(func() { c.abortUnsealableRounds(ctx) })
		workers.Go(func() { c.relayReports(ctx) })
		workers.Go(func() {
			c.env.TransferLeadershipIfIsolated(ctx, c.group, directory.Mailbox, (*directory.Topology).GetControl)
		})
		term := &opener{Control: c}
		for _, hop := range directory.Hops {
			workers.Go(func() { term.rosters.followRoster(ctx, c.env, hop) })
		}
		c.planner.SetLeader(term)
		defer c.planner.SetLeader(nil)
		term.openRounds(ctx)
	})
	return nil
}

// recordOpenings runs until ctx ends.
func (c *Control) recordOpenings(ctx context.Context) {
	_ = c.state.WaitUntil(ctx, func() bool {
		c.governorMutex.Lock()
		defer c.governorMutex.Unlock()
		for _, plan := range c.state.GetState().Undecided {
			if opening := &c.recentOpenings[plan.Round%meteredRoundCount]; opening.round != plan.Round {
				lateness := c.env.Clock.Now().Sub(c.env.Network.CloseTime(plan.Round))
				*opening = roundOpening{plan.Round, min(max(lateness, 0), computeMaxHoldTime(c.env.Network, 0))}
			}
		}
		return false
	})
}

// findLateness runs under governorMutex.
func (c *Control) findLateness(round uint64) time.Duration {
	if opening := c.recentOpenings[round%meteredRoundCount]; opening.round == round {
		return opening.lateness
	}
	return 0
}

// measureDelay returns the time since round's close, or its later opening. It runs under governorMutex.
func (c *Control) measureDelay(round uint64) time.Duration {
	return c.env.Clock.Now().Sub(c.env.Network.CloseTime(round)) - c.findLateness(round)
}

// GetLoadSignal implements lane.Leader.
func (c *Control) GetLoadSignal() lane.LoadSignal {
	c.governorMutex.Lock()
	defer c.governorMutex.Unlock()
	var undecidedDelay time.Duration
	for _, plan := range c.state.GetState().Undecided {
		if !c.decisions.isSettled(plan.Round) {
			undecidedDelay = max(undecidedDelay, c.measureDelay(plan.Round))
		}
	}
	return c.governor.getLoadSignal(undecidedDelay)
}

// computeMaxLateness first gives the governor the new decisions. The leader calls it as soon as one arrives.
func (c *Control) computeMaxLateness() time.Duration {
	c.governorMutex.Lock()
	defer c.governorMutex.Unlock()
	recent := c.decisions.listRecent()
	for _, decided := range recent[max(len(recent)-directory.MaxUndecidedRounds, 0):] {
		if decided.Round > c.lastTimedRound {
			c.lastTimedRound = decided.Round
			c.governor.observeDecision(c.measureDelay(decided.Round), c.env.Network.RoundInterval)
		}
	}
	return c.governor.computeMaxLateness(c.env.Network.RoundInterval)
}

// planLimits gives the governor the rounds that have finished, and returns its limits for the next one.
func (c *Control) planLimits(reports shardReports, skippedCount uint64) (quota, slotAllowance uint32, needsAllSites bool) {
	c.governorMutex.Lock()
	defer c.governorMutex.Unlock()
	if skippedCount > 0 {
		c.governor.observeSkippedRounds(skippedCount)
	}
	for _, decided := range c.decisions.listRecent() {
		if decided.Round <= c.lastSampledRound {
			continue
		}
		if sample, isFinished := reports.sampleRound(decided.Decision); isFinished {
			c.governor.observeRound(sample.excludeLateness(c.findLateness(decided.Round)))
			c.lastSampledRound = decided.Round
		}
	}
	maxRoundSize := c.env.Network.Parameters.MaxRoundSize
	quota, slotAllowance = c.governor.planRound(min(cmp.Or(c.env.Topology().RoundCapacity, maxRoundSize), maxRoundSize), reports.sumDemand())
	return quota, slotAllowance, c.governor.needsAllSites()
}

// ReportShard implements hushrpc.EntryControlServer.
func (c *Control) ReportShard(ctx context.Context, report *hushpb.ShardReport) (*hushpb.ReportShardResponse, error) {
	_, nodeName := transport.GetCaller(ctx)
	c.reports.addReport(nodeName, report)
	return &hushpb.ReportShardResponse{}, nil
}

// WatchPlans implements hushrpc.EntryRoundsServer.
func (c *Control) WatchPlans(request *hushpb.WatchPlansRequest, stream grpc.ServerStreamingServer[hushpb.WatchPlansResponse]) error {
	ctx := stream.Context()
	// The mailbox tier detects its own rollback from the first response, so that must be current.
	if err := c.group.ReadBarrier(ctx); err != nil {
		return err
	}
	afterRound := request.AfterRound
	for unsent := []*hushpb.RoundPlan{nil}; ; unsent = nil {
		changed := c.state.Changed()
		state := c.state.GetState()
		for _, plan := range state.Undecided {
			if plan.Round > afterRound {
				unsent, afterRound = append(unsent, plan), plan.Round
			}
		}
		for _, plan := range unsent {
			response := &hushpb.WatchPlansResponse{Plan: plan, LastDecision: state.LastDecision, SlotAllowance: state.SlotAllowance}
			response.ServesDigests = true
			if err := stream.Send(response); err != nil {
				return err
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// abortUnsealableRounds runs for one leadership term.
func (c *Control) abortUnsealableRounds(ctx context.Context) {
	// This replica may have missed reports before its term, so silence counts from now.
	for delay := abortTimeout; notify.Sleep(ctx, delay) == nil; delay = retryInterval {
		for _, plan := range c.state.GetState().Undecided {
			// The barrier stops a deposed leader that finds every report stale after a pause.
			if c.isUnsealable(plan) && c.group.ReadBarrier(ctx) == nil && c.isUnsealable(plan) {
				c.metrics.abortRequests.Inc()
				requestAbort(ctx, c.env, plan.Round)
			}
		}
	}
}

// isUnsealable reports whether an undecided round names a shard that went silent before sealing it.
func (c *Control) isUnsealable(plan *hushpb.RoundPlan) bool {
	if c.decisions.isSettled(plan.Round) {
		return false
	}
	recent, older := c.reports.listReports(abortTimeout), c.reports.listReports(abortTimeout+c.env.Network.RoundTimeout)
	for _, shard := range plan.EntryShards {
		if _, isSealed := older.findSealedSize(shard, plan.Round); !isSealed && len(recent[shard]) == 0 {
			return true
		}
	}
	return false
}
