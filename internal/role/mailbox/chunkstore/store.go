// Package chunkstore runs a mailbox shard's store of file chunks.
//
// The store is a Raft group on the shard's replicas, with its own log and database. It is isolated, so no failure of it
// restarts the node, and no round of the write class waits for it. A chunk goes to the shard that owns its address when
// it is uploaded. It moves only if that shard is drained (handover.go), so a lookup that misses asks the other shards (lookup.go).
// The control group records what each store holds, and announces its losses (holdings.go).
//
// The replicated logic is in chunkstate. docs/attachments.md describes the store.
package chunkstore

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/base/steptrace"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/replica/pebblestate"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/mailbox/chunkstate"
	"hushmarket.example/hush/internal/role/mailbox/partitionmap"
)

// Local tuning choices. None is part of the protocol.
const (
	// checkInterval separates the runs of each background step, and the starts of a replica that fails.
	checkInterval = time.Second
	// eraseInterval keeps the range tombstones few.
	eraseInterval = time.Minute
	// callTimeout bounds a background step's call or proposal.
	callTimeout = 10 * time.Second
	// commandChunkCount keeps a command below 1 MiB, the largest batch whose buffer Pebble reuses.
	commandChunkCount = 64
	// maxConcurrentCommands bounds the commands that one round has in flight.
	maxConcurrentCommands = 8
)

var errNotReady = status.Error(codes.Unavailable, "the chunk store's replica is recovering or has no leader")

// Config connects a Store to its shard.
type Config struct {
	Env   *role.Environment
	Shard uint32
	// GetCommittedRound returns the newest committed write round that the shard has applied, or 0. Age is measured from it.
	GetCommittedRound func() uint64
	// GetOwners returns the current owners of the address partitions.
	GetOwners func() partitionmap.Owners
	// ComputeRecordReserve returns the free bytes below which the shard would refuse messages on a disk.
	ComputeRecordReserve func(vfs.DiskUsage) uint64
}

// Store is one replica of a shard's chunk store. It is safe for concurrent use.
type Store struct {
	Config
	group     role.Group
	directory string
	rules     chunkstate.Config
	metrics   metrics
	health    health
	// silentShards maps a silenceKey to the time.Time until which lookups skip those calls.
	silentShards sync.Map
	// current is nil while the replica does not run.
	current atomic.Pointer[instance]
	// isCreating is set while an empty replica asks its peers whether the group exists.
	isCreating atomic.Bool
}

// instance is one start of the replica.
type instance struct {
	*replica.Group
	state *pebblestate.State
	// head is the head after the last applied command, and is immutable.
	head atomic.Pointer[chunkstate.Head]
	// holdings is the store's record at control as of the last call, or nil. It is immutable.
	holdings atomic.Pointer[hushpb.HoldingsRecord]
	// isChecked is set once the replica has compared the store with that record.
	isChecked atomic.Bool
}

// New registers the store's services and metrics. Run starts the replica.
func New(config Config) *Store {
	env, group := config.Env, role.ChunkGroup(config.Shard)
	s := &Store{
		Config: config, group: group, directory: filepath.Join(env.DataDirectory, group.Name),
		rules: chunkstate.Config{LifetimeRounds: env.Network.CountRounds(directory.ChunkLifetime)},
	}
	s.metrics = newMetrics(s)
	hushrpc.RegisterChunkStoreServer(env.Server.AllowCallers(directory.Mailbox), service{Store: s})
	hushrpc.RegisterReportCopiesServer(env.Server.AllowCallers(directory.Moderation), reportCopyService{Store: s})
	return s
}

// Run keeps the replica running until ctx ends. After a failure, it starts it again from its disk.
func (s *Store) Run(ctx context.Context) {
	var monitor sync.WaitGroup
	defer monitor.Wait()
	monitor.Go(func() { s.repeatStep(ctx, "check the chunk store's health", s.checkHealth) })
	s.repeatStep(ctx, "run the chunk store's replica", func(ctx context.Context) error {
		err := s.runReplica(ctx)
		s.health.recordFailure(err)
		return err
	})
}

// repeatStep calls step once in each checkInterval, until ctx ends.
func (s *Store) repeatStep(ctx context.Context, description string, step func(context.Context) error) {
	s.Env.RepeatStep(ctx, description, func(ctx context.Context) error {
		err := step(ctx)
		_ = notify.WaitForTick(ctx, checkInterval) // RepeatStep checks ctx.
		return err
	})
}

func (s *Store) listMembers() []string { return s.group.ListMembers(s.Env.Topology()) }

// runReplica returns when the replica has failed and is closed, or when ctx ends. The node then closes it with its others.
func (s *Store) runReplica(ctx context.Context) (err error) {
	if err := s.bootstrapIfNew(ctx); err != nil {
		return err
	}
	running := new(instance)
	if running.Group, err = s.Env.StartGroup(s.group, chunkstate.Version, func(directory string) (replica.StateMachine, error) {
		return running.openState(directory, s)
	}); err != nil {
		return err
	}
	if err = s.runSteps(ctx, running); err != nil {
		s.health.recordFailure(err) // Closing waits for a disk that cannot be written.
		err = errors.Join(err, s.Env.Replicas.StopGroup(running.Group))
	}
	return err
}

// runSteps serves with running until it fails or ctx ends.
func (s *Store) runSteps(ctx context.Context, running *instance) error {
	s.current.Store(running)
	defer s.current.Store(nil)
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	workers.Go(func() {
		s.repeatStep(ctx, "report the chunk store's holdings", func(ctx context.Context) error { return s.reportHoldings(ctx, running) })
	})
	workers.Go(func() { s.repeatStep(ctx, "check the chunk store's free disk space", s.checkDisk) })
	workers.Go(func() {
		running.RunAsLeader(ctx, func(ctx context.Context) {
			var steps sync.WaitGroup
			steps.Go(func() { s.repeatStep(ctx, "erase expired chunks", s.eraseExpired) })
			steps.Go(func() { s.repeatStep(ctx, "hand over the chunks of a draining shard", s.handOverChunks) })
			steps.Go(func() { s.repeatStep(ctx, "probe the chunk store's disks", running.probeDisks) })
			steps.Wait()
		})
	})
	select {
	case err := <-running.Failed():
		return err
	case <-ctx.Done():
		return nil
	}
}

func (i *instance) openState(directory string, s *Store) (_ replica.StateMachine, err error) {
	publishHead := func(source pebble.Reader) error {
		var head *chunkstate.Head
		err := kv.Read(source, func(reader *kv.Reader) { head = chunkstate.LoadHead(reader) })
		if err == nil {
			i.head.Store(head)
		}
		return err
	}
	i.state, err = pebblestate.Open(directory, pebblestate.Config{
		Apply: s.rules.Apply, ConfigureOptions: s.rules.ConfigureOptions, Logger: s.Env.Logger, AfterLoad: publishHead,
		AfterCommit: func(uint64) { _ = i.state.View(publishHead) }, // The next Apply reports a broken database.
	})
	return i.state, err
}

// readState calls read with one consistent view. After an error, discard what read computed.
func (i *instance) readState(read func(*kv.Reader)) error {
	return i.state.View(func(source pebble.Reader) error { return kv.Read(source, read) })
}

func (i *instance) proposeCommand(ctx context.Context, command *chunkstate.Command) (result string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	command.Version = chunkstate.Version
	encoded, err := i.Propose(ctx, hushpb.Marshal(command))
	return string(encoded), err
}

// getReadyInstance fails with an error that sends a caller to another replica (invariant I8).
func (s *Store) getReadyInstance() (*instance, error) {
	if running := s.current.Load(); running != nil {
		if status := running.Status(); status.Ready && !status.IsStalled {
			return running, nil
		}
	}
	return nil, errNotReady
}

// getHead returns nil while the replica does not run.
func (s *Store) getHead() *chunkstate.Head {
	if running := s.current.Load(); running != nil {
		return running.head.Load()
	}
	return nil
}

// StoreRound returns once a quorum has synced the shard's chunks of an upload round, and control has recorded that. For each, it returns
// the round that first stored it, or 0 if the store is full or the address holds other data.
// Any replica gives the same result for the same arguments.
// It commits a round without chunks too, so that a round's outcome does not depend on the shards to which its slots went.
func (s *Store) StoreRound(ctx context.Context, round uint64, chunks []*chunkstate.Chunk) (storedRounds []uint64, err error) {
	storedRounds = make([]uint64, len(chunks))
	running, err := s.getReadyInstance()
	if err != nil {
		return nil, err
	}
	startTime := time.Now()
	var isRefused bool
	endCommit := steptrace.StartActivity(ctx, steptrace.Commit)
	err = s.addChunks(ctx, running, func() (err error) {
		isRefused, err = s.proposeRound(ctx, running, round, chunks)
		return err
	})
	endCommit()
	if err == nil && !isRefused {
		err = running.readState(func(reader *kv.Reader) {
			for index, chunk := range chunks {
				storedRounds[index] = chunkstate.FindStoredRound(reader, chunk)
			}
		})
	}
	if err != nil {
		return nil, status.Errorf(codes.Unavailable, "store the chunks of round %d: %v", round, err)
	}
	s.metrics.recordRound(chunks, storedRounds, time.Since(startTime))
	return storedRounds, nil
}

func (s *Store) proposeRound(ctx context.Context, running *instance, round uint64, chunks []*chunkstate.Chunk) (isRefused bool, err error) {
	var hasRefusal atomic.Bool
	proposeStore := func(ctx context.Context, store *hushpb.ChunkCommand_Store) error {
		verdict, err := running.proposeCommand(ctx, &chunkstate.Command{Command: &hushpb.ChunkCommand_Store_{Store: store}})
		if verdict == chunkstate.Refused {
			hasRefusal.Store(true)
		}
		return err
	}
	// Another replica may have accepted the round, and this one must then complete it.
	if isFull := len(s.listFullNodes()) > 0; isFull || len(chunks) == 0 {
		err = proposeStore(ctx, &hushpb.ChunkCommand_Store{Round: round, IsRefused: isFull})
	}
	if err == nil && !hasRefusal.Load() {
		proposers, ctx := errgroup.WithContext(ctx)
		proposers.SetLimit(maxConcurrentCommands)
		for batch := range slices.Chunk(chunks, commandChunkCount) {
			proposers.Go(func() error { return proposeStore(ctx, &hushpb.ChunkCommand_Store{Round: round, Chunks: batch}) })
		}
		err = proposers.Wait()
	}
	return hasRefusal.Load(), err
}

// eraseExpired proposes one command in each round. Its lookups go to the disk, and later commands wait for it.
func (s *Store) eraseExpired(ctx context.Context) error {
	// A read round names one of the last committed rounds, so its answer outlasts it.
	retainedRounds := s.rules.LifetimeRounds + s.Env.Network.CountRounds(4*s.Env.Network.RoundTimeout)
	round := max(s.GetCommittedRound(), retainedRounds) - retainedRounds
	round -= round % s.Env.Network.CountRoundsCeil(eraseInterval)
	running, isDue := s.current.Load(), false
	for {
		if err := running.readState(func(reader *kv.Reader) { isDue = chunkstate.HasRoundsBefore(reader, round) }); err != nil || !isDue {
			return err
		}
		erase := &hushpb.ChunkCommand_EraseBeforeRound{EraseBeforeRound: round}
		if _, err := running.proposeCommand(ctx, &chunkstate.Command{Command: erase}); err != nil {
			return fmt.Errorf("erase the chunks before round %d: %w", round, err)
		}
		if err := notify.WaitForTick(ctx, s.Env.Network.RoundInterval); err != nil {
			return err
		}
	}
}
