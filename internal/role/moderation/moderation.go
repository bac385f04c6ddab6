// Package moderation is the role that issues directories, certifies members, decides reports and
// serves the moderator console.
//
// Every replica serves every call. The leader alone follows the mailbox shards, writes answers and
// expires old state; each of those steps is idempotent, so a new leader repeats them safely. A
// replica that lacks a key or a directory answers unavailable or waits, and never guesses.
// docs/reports.md describes the behavior.
//
// # Missing directories
//
// A rollback can lose a directory, and the hops then publish other keys for its epoch. So a chain that is valid under no
// held directory is rejected only in these cases, and is otherwise unavailable:
//
//   - Moderation holds the keys that the reporter names in keys_id, of any epoch.
//   - The report names none, and moderation holds a directory of its epoch that was issued before the message's round, or
//     is of epoch 0.
//   - The message's round is over an hour in the future, or the report names no keys and was stored before that round.
//
// An exported file of version 1 names no keys and holds no directory, so its invalid chain is unavailable. The verdict
// entry_fault requires the envelope keys of every directory of the epoch.
//
// # Revocations after a restart
//
// A starting replica refuses moderators' credentials until one entry shard has returned its copy of the signed list. If
// that shard is behind, a revoked credential works until another shard connects. The administrator's credential always
// works.
package moderation

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/base/parallel"
	"hushmarket.example/hush/internal/crypto/ratelimit"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/protocol/suspensionlist"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/replica/pebblestate"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/moderation/keyring"
	"hushmarket.example/hush/internal/role/moderation/state"
)

const (
	// stepTimeout bounds one step of background work, which is then retried after retryDelay.
	stepTimeout = 30 * time.Second
	retryDelay  = 250 * time.Millisecond
	// chunkSize is the number of joins or reports in one task. It fills the lanes of the curve kernels.
	chunkSize = 32
)

// Moderation is one replica of the role.
type Moderation struct {
	env      *role.Environment
	group    *replica.Group
	database *pebblestate.State
	listener net.Listener
	metrics  metrics
	// issuer derives from the identity key, so priority credentials outlive the loss of every disk.
	issuer *ratelimit.Issuer
	// applied is broadcast after each change of the state.
	applied notify.Signal
	// recovered is closed once the clock is agreed, the store holds the directories that a rollback
	// may have lost, and the state has a ratchet. Nothing is served before that.
	recovered chan struct{}
	// revocationsRecovered is closed once the state includes the revocations that an entry shard holds.
	revocationsRecovered chan struct{}
	keys                 atomic.Pointer[loadedKeys]
	unusedShards         atomic.Pointer[unusedShards]
	outages              atomic.Pointer[hushpb.ListOutagesResponse]
	merger               listMerger
	checkpointKey        []byte
	checkpoints          checkpointQueue
	fileSearches         *semaphore.Weighted
}

// New starts the replica and registers its services.
func New(env *role.Environment) (*Moderation, error) {
	m := &Moderation{env: env, issuer: ratelimit.NewIssuer(env.IdentityKey.Seed()), recovered: make(chan struct{}), revocationsRecovered: make(chan struct{})}
	m.merger.slot, m.checkpointKey = semaphore.NewWeighted(1), suspensionlist.DeriveCheckpointKey(env.IdentityKey.Seed())
	m.fileSearches = semaphore.NewWeighted(maxConcurrentSearches)
	m.keys.Store(&loadedKeys{cache: keyring.NewCache(nil)})
	var err error
	m.group, err = env.StartGroup(role.ControlGroup, state.Version, func(stateDirectory string) (_ replica.StateMachine, err error) {
		m.database, err = pebblestate.Open(stateDirectory, pebblestate.Config{
			Apply:       state.Machine{Sign: m.signDocument}.Apply,
			AfterCommit: func(uint64) { m.applied.Broadcast() },
			AfterLoad:   func(pebble.Reader) error { m.applied.Broadcast(); return nil },
			Logger:      env.Logger,
		})
		return m.database, err
	})
	if err != nil {
		return nil, err
	}
	if m.listener, err = env.ListenPublic(); err != nil {
		return nil, err
	}
	m.registerMetrics()
	hushrpc.RegisterModerationDirectoryServer(env.Server.AllowCallers(directory.Hops...), &directoryService{Moderation: m})
	hushrpc.RegisterModerationMembersServer(env.Server.AllowCallers(directory.Entry), &memberService{Moderation: m})
	hushrpc.RegisterModerationAppealsServer(env.Server.AllowCallers(directory.Entry), appealService{Moderation: m})
	return m, nil
}

// Run implements role.Role.
func (m *Moderation) Run(parent context.Context) error {
	tasks, ctx := errgroup.WithContext(parent)
	tasks.Go(func() error { return m.serveConsole(ctx) })
	tasks.Go(func() error { return m.followState(ctx) })
	tasks.Go(func() error { return m.eraseOldKeys(ctx) })
	tasks.Go(func() error {
		if err := m.recoverState(ctx); err != nil {
			return err
		}
		close(m.recovered)
		tasks.Go(func() error { return m.recoverRevocations(ctx) })
		tasks.Go(func() error { return m.pollUnusedShards(ctx) })
		tasks.Go(func() error { m.publishCheckpoints(ctx); return nil })
		m.group.RunAsLeader(ctx, m.runLeaderTasks)
		return nil
	})
	if err := tasks.Wait(); parent.Err() == nil {
		return err
	}
	return nil
}

func (m *Moderation) runLeaderTasks(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { m.followShards(ctx) })
	tasks.Go(func() { m.transferLeadershipIfIsolated(ctx) })
	tasks.Go(func() { m.env.RepeatStep(ctx, "deliver resolutions", pollWork(deliveryInterval, m.deliverResolutions)) })
	tasks.Go(func() { m.env.RepeatStep(ctx, "run timers", pollWork(timerInterval, m.runTimers)) })
	tasks.Go(func() { m.env.RepeatStep(ctx, "expire old state", pollWork(expiryInterval, m.expireState)) })
	tasks.Go(func() { m.env.RepeatStep(ctx, "open sealed keys", pollWork(expiryInterval, m.importSealedKeys)) })
	tasks.Go(func() { m.env.RepeatStep(ctx, "retain overdue files", m.retainOverdueFiles) })
	tasks.Wait()
}

// pollWork makes work a step that blocks for interval if there was nothing to do.
func pollWork(interval time.Duration, work func(context.Context) (madeProgress bool, err error)) func(context.Context) error {
	return func(ctx context.Context) error {
		workContext, cancel := context.WithTimeout(ctx, stepTimeout)
		defer cancel()
		if madeProgress, err := work(workContext); madeProgress || err != nil {
			return err
		}
		return notify.Sleep(ctx, interval)
	}
}

// waitUntilCurrent blocks until the replica has recovered and has applied all that was committed before the call.
func (m *Moderation) waitUntilCurrent(ctx context.Context) error {
	select {
	case <-m.recovered:
		return m.group.ReadBarrier(ctx)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// readState calls read with a consistent view of the local state.
func (m *Moderation) readState(read func(*state.View)) error {
	return m.database.View(func(reader pebble.Reader) error { return state.Read(reader, read) })
}

// proposeCommand commits command. It returns the state machine's refusal, if any, as a gRPC status.
func (m *Moderation) proposeCommand(ctx context.Context, command *hushpb.ModerationCommand) error {
	_, err := m.proposeForOutput(ctx, command)
	return err
}

func (m *Moderation) proposeForOutput(ctx context.Context, command *hushpb.ModerationCommand) (output []byte, err error) {
	command.Version, command.UnixMs = state.Version, m.getNowUnixMs()
	if command.GetTakeAction() != nil || command.GetConfirmDeliveries() != nil {
		if err := m.readState(func(view *state.View) {
			command.IntakeUnixMs = convertRoundToUnixMs(m.env.Network, m.findIntakeRound(view))
		}); err != nil {
			return nil, err
		}
	}
	if command.GetTakeAction().GetDurationSeconds() != 0 && state.IsAhead(command.UnixMs, command.IntakeUnixMs) {
		// Without a majority of the hops, the suspension still takes effect, and counts from this operator's time.
		if times := m.fetchHopTimes(ctx); len(times) > len(directory.Hops)/2 {
			command.HopUnixMs = times[len(times)/2]
		}
	}
	if command.GetCreateInvite() != nil {
		if err := m.addReferenceTimes(ctx, command); err != nil {
			return nil, err
		}
	}
	if command.GetCertify() != nil || command.GetRunTimers() != nil {
		if err := m.readState(func(view *state.View) { command.IntakeUnixMs = m.findNewestCursorUnixMs(view) }); err != nil {
			return nil, err
		}
	}
	result, err := m.group.Propose(ctx, hushpb.Marshal(command))
	if err != nil {
		return nil, err
	}
	if output, err = state.ParseResult(result); err == nil && command.GetTakeAction() != nil {
		err = m.confirmAction(ctx, command.GetTakeAction().Action)
	}
	return output, err
}

// findNewestCursorUnixMs returns a lower bound on the true time, or 0 if no shard's cursor has advanced.
func (m *Moderation) findNewestCursorUnixMs(view *state.View) (unixMs uint64) {
	for _, shard := range m.env.Store.Topology(directory.Mailbox).Shards {
		if round := view.GetCursor(shard.Number).Round; round > 0 {
			unixMs = max(unixMs, convertRoundToUnixMs(m.env.Network, round))
		}
	}
	return unixMs
}

func (m *Moderation) signDocument(document proto.Message) *hushpb.Signed {
	return m.env.Network.Sign(m.env.IdentityKey, document)
}

func (m *Moderation) getNowUnixMs() uint64 { return uint64(m.env.Clock.Now().UnixMilli()) }

func convertRoundToUnixMs(network *directory.Network, round uint64) uint64 {
	return uint64(network.OpenTime(round).UnixMilli())
}

// mapChunks calls convert on chunks of inputs, on all cores, and concatenates the results in order.
func mapChunks[Input, Output any](inputs []Input, convert func([]Input) []Output) []Output {
	chunks := slices.Collect(slices.Chunk(inputs, chunkSize))
	outputs := make([][]Output, len(chunks))
	parallel.RunTasks(len(chunks), func(index int) { outputs[index] = convert(chunks[index]) })
	return slices.Concat(outputs...)
}
