package mailbox

import (
	"context"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/replica/pebblestate"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/mailbox/chunkstore"
	"hushmarket.example/hush/internal/role/mailbox/shardstate"
	"hushmarket.example/hush/onion"
)

// Shard is a replica of one mailbox shard.
type Shard struct {
	env    *role.Environment
	config shardstate.Config
	group  *group[shardstate.Head]
	// inputs spares the leader further fetches. It is asked first for the rows and the results of a round that it stages.
	inputs       inputCache
	stepDuration *prometheus.HistogramVec
	chunks       *chunkstore.Store
}

// NewShard starts the replica of the numbered shard, and registers its services and dataflow stages.
func NewShard(env *role.Environment, number uint32) (*Shard, error) {
	config := shardstate.Config{
		Shard:          number,
		Layout:         env.Network.OnionLayout,
		LifetimeRounds: env.Network.CountRounds(directory.MessageLifetime),
		ReportRounds:   env.Network.CountRounds(directory.ReportWindow),
		AddressRounds:  env.Network.CountRounds(addressLifetime),
		BatchBytes:     batchBytes,
		BatchKeys:      batchKeys,
	}
	stateConfig := pebblestate.Config{Apply: config.Apply, ConfigureOptions: config.ConfigureOptions}
	group, err := startGroup[shardstate.Head](env, role.ShardGroup(number), stateConfig)
	if err != nil {
		return nil, err
	}
	s := &Shard{env: env, config: config, group: group, stepDuration: promauto.With(env.Metrics).NewHistogramVec(prometheus.HistogramOpts{
		Name:    "hush_mailbox_step_duration_seconds",
		Help:    "Time that a shard's leader takes to stage a round's writes, or to apply a decision.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
	}, []string{"step"})}
	s.chunks = newChunkStore(s)
	env.Dataflow.RegisterStage(dataflow.Results, s.computeResults)
	env.Dataflow.GetClassEngine(onion.ClassRead).RegisterStage(dataflow.Results, s.computePages)
	env.Dataflow.RegisterStage(dataflow.Rows, s.computeRows)
	env.Dataflow.RegisterStage(dataflow.Segments, s.computeSegments)
	hushrpc.RegisterMailboxIntakeServer(env.Server.AllowCallers(directory.Moderation), shardService{Shard: s})
	hushrpc.RegisterMailboxShardServer(env.Server.AllowCallers(directory.Mailbox), shardService{Shard: s})

	group.registerGauge(env, "hush_mailbox_applied_round", "The last round whose decision the shard has applied.",
		func(head *shardstate.Head) uint64 { return head.LastDecision.GetRound() })
	group.registerGauge(env, "hush_mailbox_shard_lost_round", "While the shard is halted, a committed round that it lacks. Otherwise 0.",
		(*shardstate.Head).GetLostRound)
	return s, nil
}

// Run implements role.Role.
func (s *Shard) Run(ctx context.Context) error {
	var monitor sync.WaitGroup
	defer monitor.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	monitor.Go(func() { s.monitorDisk(ctx) })
	monitor.Go(func() { s.chunks.Run(ctx) })
	s.group.RunAsLeader(ctx, func(ctx context.Context) {
		var workers sync.WaitGroup
		workers.Go(func() { s.env.RepeatStep(ctx, "follow the control group", s.followControl) })
		workers.Go(func() {
			s.env.TransferLeadershipIfIsolated(ctx, s.group.Group, directory.Mailbox, (*directory.Topology).GetControl)
		})
		workers.Go(func() {
			s.env.TransferLeadershipIfIsolated(ctx, s.group.Group, directory.Exit, (*directory.Topology).GetWorkers)
		})
		workers.Go(func() { s.env.RepeatStep(ctx, "import partitions", s.runMigration) })
		workers.Go(func() { s.env.RepeatStep(ctx, "erase expired records", s.eraseExpired) })
		workers.Wait()
	})
	return nil
}

// followControl applies decisions and partition maps in order, and stages rounds concurrently.
func (s *Shard) followControl(ctx context.Context) error {
	var stagers sync.WaitGroup
	var stagingRounds sync.Map // A reopened stream repeats its assignments.
	defer stagers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return followControlStream(ctx, s.env, directory.Mailbox,
		func(ctx context.Context, connection grpc.ClientConnInterface) (grpc.ServerStreamingClient[hushpb.WatchShardRoundsResponse], error) {
			request := &hushpb.WatchShardRoundsRequest{Shard: s.config.Shard, LastDecision: s.group.head.Load().LastDecision}
			return hushrpc.NewMailboxControlClient(connection).WatchShardRounds(ctx, request)
		},
		func(response *hushpb.WatchShardRoundsResponse) error {
			if len(response.Decisions) > 0 {
				return s.applyDecisions(ctx, response)
			}
			if response.PartitionMap.GetVersion() > s.group.head.Load().PartitionMap.GetVersion() {
				return s.proposeCommand(ctx, &shardstate.Command{Command: &hushpb.MailboxShardCommand_PartitionMap{PartitionMap: response.PartitionMap}})
			}
			if assignment := response.Assignment; assignment != nil {
				if _, isStaging := stagingRounds.LoadOrStore(assignment.Plan.Round, nil); !isStaging {
					stagers.Go(func() {
						defer stagingRounds.Delete(assignment.Plan.Round)
						s.stageRound(ctx, assignment)
					})
				}
			}
			return nil
		})
}

func (s *Shard) proposeCommand(ctx context.Context, command *shardstate.Command) error {
	command.Version = shardstate.Version
	return s.group.proposeCommand(ctx, command)
}

func (s *Shard) applyDecisions(ctx context.Context, response *hushpb.WatchShardRoundsResponse) error {
	for {
		timer := prometheus.NewTimer(s.stepDuration.WithLabelValues("apply"))
		decide := &hushpb.MailboxShardCommand_Decide{
			Decisions: response.Decisions, AcceptedLossRound: s.env.Topology().AcceptedLossRound, ControlLossRound: response.ControlLossRound,
		}
		if err := s.proposeCommand(ctx, &shardstate.Command{Command: &hushpb.MailboxShardCommand_Decide_{Decide: decide}}); err != nil {
			return err
		}
		timer.ObserveDuration()
		lostRound := s.group.head.Load().LostRound
		if lostRound == 0 {
			return nil
		}
		if err := waitForAcceptedLoss(ctx, s.env, "mailbox shard is halted: it lacks a committed round", lostRound); err != nil {
			return err
		}
	}
}

// eraseExpired proposes one command between two rounds. Its lookups go to the disk, and later commands wait for it.
func (s *Shard) eraseExpired(ctx context.Context) error {
	head, err := s.group.waitForHead(ctx, s.config.IsEraseDue)
	if err != nil {
		return err
	}
	interval := s.env.Network.RoundInterval
	if err := notify.Sleep(ctx, interval/4); err != nil { // The decided round's results go first.
		return err
	}
	erase := &hushpb.MailboxShardCommand_Erase_{Erase: &hushpb.MailboxShardCommand_Erase{}}
	if err := s.proposeCommand(ctx, &shardstate.Command{Command: erase}); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*interval) // Expiry also continues while no round is decided.
	defer cancel()
	_, _ = s.group.waitForHead(ctx, func(next *shardstate.Head) bool { return next.LastDecision.GetRound() > head.LastDecision.GetRound() })
	return nil
}
