package mailbox

import (
	"context"
	"crypto/rand"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/replica/pebblestate"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/mailbox/controlstate"
	"hushmarket.example/hush/onion"
)

// Control is a replica of the mailbox control group.
type Control struct {
	env   *role.Environment
	group *group[controlstate.Head]
	// hasCheckedPeers is set once this process has compared the state with the entry's.
	hasCheckedPeers atomic.Bool
	// hasCheckedShards is set once this process has compared the state with that of every shard that owns a partition.
	hasCheckedShards atomic.Bool
	// releasedRound is the newest decided round that the entry is known to hold. group.changed is broadcast after it increases.
	releasedRound   atomic.Uint64
	releaseDuration prometheus.Histogram
	indexes         roundCache[[]*hushpb.Signed]
	roundIndexes    roundCache[*hushpb.RoundIndexSet]
	disks           diskReports
	// indexLookupSlots leaves half of the cores to rounds when many members return at once.
	indexLookupSlots *semaphore.Weighted
	futurePlanCount  prometheus.Counter
}

// NewControl starts the replica and registers its services.
func NewControl(env *role.Environment) (*Control, error) {
	config := controlstate.NewConfig(env.Network)
	group, err := startGroup[controlstate.Head](env, role.ControlGroup, pebblestate.Config{Apply: config.Apply})
	if err != nil {
		return nil, err
	}
	lookupSlots := semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/2, 1)))
	c := &Control{env: env, group: group, indexLookupSlots: lookupSlots, futurePlanCount: promauto.With(env.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "hush_mailbox_future_plans_total",
		Help: "Refusals of a plan whose round is in the future by this operator's clock.",
	})}
	c.releaseDuration = promauto.With(env.Metrics).NewHistogram(prometheus.HistogramOpts{
		Name:    "hush_mailbox_release_duration_seconds",
		Help:    "Time for which a decision waits until the entry has committed it.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
	})
	service := controlService{Control: c}
	hushrpc.RegisterMailboxDecisionsServer(env.Server.AllowCallers(directory.Operators...), service)
	hushrpc.RegisterMailboxRoundsServer(env.Server.AllowCallers(directory.Entry), service)
	hushrpc.RegisterMailboxDigestsServer(env.Server.AllowCallers(directory.Entry), newDigestService(c, config))
	hushrpc.RegisterMailboxAnswersServer(env.Server.AllowCallers(directory.Moderation), service)
	hushrpc.RegisterMailboxControlServer(env.Server.AllowCallers(directory.Mailbox), service)
	hushrpc.RegisterChunkHoldingsServer(env.Server.AllowCallers(directory.Mailbox), service)

	group.registerGauge(env, "hush_mailbox_decided_round", "The last decided round.",
		func(head *controlstate.Head) uint64 { return head.LastDecision.GetRound() })
	group.registerGauge(env, "hush_mailbox_control_lost_round", "While the control group is halted, a round whose decision it lost. Otherwise 0.",
		func(head *controlstate.Head) uint64 { return head.LostDecision.GetRound() })
	group.registerGauge(env, "hush_mailbox_migration_id", "While partitions move between shards, the ID of that migration. Otherwise 0.",
		func(head *controlstate.Head) uint64 { return head.PartitionMap.GetMigration().GetId() })
	group.registerGauge(env, "hush_mailbox_queued_answer_bytes", "Size of moderation's answers that wait for a committed round.",
		(*controlstate.Head).GetQueuedAnswerBytes)
	return c, env.Metrics.Register(partitionCollector{c})
}

// Run implements role.Role.
func (c *Control) Run(ctx context.Context) error {
	// The replica can be elected before checkPeers has reached the entry.
	var monitor sync.WaitGroup
	defer monitor.Wait()
	monitor.Go(func() {
		c.group.RunAsLeader(ctx, func(ctx context.Context) {
			c.env.TransferLeadershipIfIsolated(ctx, c.group.Group, directory.Entry, (*directory.Topology).GetControl)
		})
	})
	c.env.RetryStep(ctx, "check for a rollback", c.checkPeers)
	monitor.Go(func() { c.env.RepeatStep(ctx, "store a decision at the entry", c.releaseDecisions) })
	var checker sync.WaitGroup
	defer checker.Wait()
	checkContext, cancel := context.WithCancel(ctx)
	defer cancel()
	checker.Go(func() { c.runShardCheck(checkContext) })
	c.group.RunAsLeader(ctx, func(ctx context.Context) {
		var workers sync.WaitGroup
		workers.Go(func() { c.env.RepeatStep(ctx, "follow the entry's plans", c.followPlans) })
		workers.Go(func() { c.env.RepeatStep(ctx, "time out a round", c.abortOnTimeout) })
		workers.Go(func() { c.env.RepeatStep(ctx, "resume after a loss", c.resumeAfterLoss) })
		workers.Wait()
	})
	return nil
}

func (c *Control) followPlans(ctx context.Context) error {
	if _, err := c.group.waitForHead(ctx, func(head *controlstate.Head) bool { return head.LostDecision == nil }); err != nil {
		return err
	}
	if err := c.env.Clock.WaitUntilAgreed(ctx); err != nil {
		return err
	}
	return followControlStream(ctx, c.env, directory.Entry,
		func(ctx context.Context, connection grpc.ClientConnInterface) (grpc.ServerStreamingClient[hushpb.WatchPlansResponse], error) {
			return hushrpc.NewEntryRoundsClient(connection).WatchPlans(ctx, &hushpb.WatchPlansRequest{AfterRound: controlstate.GetLastOpenedRound(c.group.head.Load())})
		},
		func(response *hushpb.WatchPlansResponse) error {
			if err := c.checkSignedEvidence(ctx, response.LastDecision); err != nil || response.Plan == nil {
				return err
			}
			return c.openRound(ctx, response.Plan, response.ServesDigests)
		})
}

func (c *Control) openRound(ctx context.Context, plan *hushpb.RoundPlan, hasDigests bool) error {
	if err := dataflow.CheckPlan(plan, onion.ClassWrite); err != nil {
		return fmt.Errorf("the entry's plan of round %d: %w", plan.Round, err)
	}
	// Each pending round is in the head, and each is decided by its deadline.
	hasCapacity := func(head *controlstate.Head) bool { return len(head.PendingRounds) < maxPendingRoundCount }
	if _, err := c.group.waitForHead(ctx, hasCapacity); err != nil {
		return err
	}
	if plan.Round > c.env.Network.RoundAt(c.env.Clock.Now().Add(maxClockSkew)) {
		c.futurePlanCount.Inc()
		return fmt.Errorf("the entry opened round %d, which is in the future: check both operators' clocks", plan.Round)
	}
	topology := c.env.Topology()
	open := &hushpb.MailboxControlCommand_Open{
		Plan:            plan,
		HasDigests:      hasDigests,
		NoiseSeed:       make([]byte, controlstate.NoiseSeedSize),
		TopologyVersion: topology.Version,
		ActiveShards:    topology.ListActiveShards(),
		WriteLimits:     spreadWriteLimit(c.disks.collectWriteLimits(), c.group.head.Load().PartitionMap, topology.ListActiveShards()),
		MinOutageRounds: c.env.Network.CountRounds(controlstate.MinOutage),
		AnswerLimit:     controlstate.DeriveAnswerLimit(c.env.Network.RoundInterval),
		Invalid:         lacksChunkHolder(c.group.head.Load(), topology),
	}
	rand.Read(open.NoiseSeed)
	if roundDirectory := c.waitForDirectory(ctx, plan); roundDirectory != nil {
		open.BucketBits, open.DirectoryDigest = roundDirectory.BucketBits, roundDirectory.Digest[:]
		open.PaddingLevel = uint32(controlstate.DerivePadding(c.env.Network.RoundInterval).ComputeLevel(c.group.head.Load().GetLoad(), 1<<open.BucketBits))
	} else {
		open.Invalid = true
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	return c.executeCommand(ctx, &controlstate.Command{Command: &hushpb.MailboxControlCommand_Open_{Open: open}})
}

// waitForDirectory returns the plan's directory, or nil if gossip has not brought it by the round's deadline.
func (c *Control) waitForDirectory(ctx context.Context, plan *hushpb.RoundPlan) *directory.Directory {
	ctx, cancel := context.WithTimeout(ctx, c.getDeadline(plan.Round).Sub(c.env.Clock.Now()))
	defer cancel()
	found, _ := c.env.Store.WaitForDirectory(ctx, plan.DirectorySerial)
	return found
}

func (c *Control) getDeadline(round uint64) time.Time {
	return c.env.Network.CloseTime(round).Add(c.env.Network.RoundTimeout)
}

// abortOnTimeout returns once the oldest pending round is decided, and aborts it at its deadline.
func (c *Control) abortOnTimeout(ctx context.Context) error {
	head, err := c.group.waitForHead(ctx, func(head *controlstate.Head) bool { return len(head.PendingRounds) > 0 && head.LostDecision == nil })
	if err != nil {
		return err
	}
	round := head.PendingRounds[0].Open.Plan.Round
	c.group.runUntil(ctx, func(head *controlstate.Head) bool { return head.LastDecision.GetRound() >= round }, func(roundContext context.Context) {
		if c.env.Clock.WaitUntil(roundContext, c.getDeadline(round)) == nil {
			if err = c.abortRound(ctx, round); err == nil {
				c.env.Logger.Warn("aborting a round that exceeded round_timeout", "round", round)
			}
		}
	})
	return err
}

func (c *Control) abortRound(ctx context.Context, round uint64) error {
	return c.executeCommand(ctx, &controlstate.Command{Command: &hushpb.MailboxControlCommand_AbortRound{AbortRound: round}})
}
