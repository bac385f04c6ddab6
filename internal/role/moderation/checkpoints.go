package moderation

// An entry shard's disks cannot tell a rollback from a restart. So each replica tells the other five operators which version of
// the suspension list the entry must hold, after each moderator's action and at random times, which hide those actions.

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/protocol/suspensionlist"
	"hushmarket.example/hush/internal/role/moderation/state"
)

const (
	meanCheckpointInterval = 10 * time.Second
	// checkpointTimeout bounds one attempt to store a checkpoint, and is the delay before the next after a failure.
	checkpointTimeout = time.Second
	// confirmationTimeout is how long a moderator waits for a witness. It outlasts one failed attempt.
	confirmationTimeout = 3 * checkpointTimeout
)

var errUnconfirmedSanction = status.Error(codes.Aborted, "the action is recorded but not confirmed, because moderation reaches no later hop "+
	"and no mailbox node. Until it does, an entry that starts from old disks can miss the action. Do not repeat it, and tell the operator")

// checkpointQueue counts the actions that a checkpoint must follow. storedCount <= attemptedCount <= requestedCount.
type checkpointQueue struct {
	// Signal is broadcast after requestedCount or attemptedCount has increased.
	notify.Signal
	requestedCount, attemptedCount, storedCount atomic.Uint64
	// lacksWitness means that the last attempt failed.
	lacksWitness atomic.Bool
}

// confirmAction returns nil once another operator holds a checkpoint of all that this replica has applied.
// A dismissal or an escalation changes no standing and does not wait. It still causes a checkpoint, which hides the kind of action.
func (m *Moderation) confirmAction(ctx context.Context, action hushpb.Action) error {
	count := m.checkpoints.requestedCount.Add(1)
	m.checkpoints.Broadcast()
	if action == hushpb.Action_ACTION_DISMISS || action == hushpb.Action_ACTION_ESCALATE {
		return nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, confirmationTimeout, errUnconfirmedSanction)
	defer cancel()
	if m.checkpoints.WaitUntil(ctx, func() bool { return m.checkpoints.storedCount.Load() >= count }) != nil {
		return context.Cause(ctx)
	}
	return nil
}

// publishCheckpoints runs until ctx ends.
func (m *Moderation) publishCheckpoints(ctx context.Context) {
	queue, processID := &m.checkpoints, rand.Uint64()
	for sequence := uint64(1); ctx.Err() == nil; sequence++ {
		count, delay := queue.requestedCount.Load(), checkpointTimeout
		callContext, cancelCalls := context.WithTimeout(ctx, checkpointTimeout)
		isStored := m.storeCheckpoint(callContext, &hushpb.SuspensionCheckpoint{ProcessId: processID, Sequence: sequence})
		if queue.lacksWitness.Store(!isStored); isStored {
			queue.storedCount.Store(count)
			delay = time.Duration(rand.ExpFloat64() * float64(meanCheckpointInterval))
		}
		queue.attemptedCount.Store(count)
		queue.Broadcast()
		waitContext, cancelWait := context.WithTimeout(ctx, delay)
		_ = queue.WaitUntil(waitContext, func() bool { return queue.requestedCount.Load() > count })
		cancelWait()
		cancelCalls()
	}
}

// storeCheckpoint completes checkpoint, and reports whether a majority of one operator's control replicas has stored it.
func (m *Moderation) storeCheckpoint(ctx context.Context, checkpoint *hushpb.SuspensionCheckpoint) bool {
	if m.waitUntilCurrent(ctx) != nil || m.readState(func(view *state.View) {
		checkpoint.SealedVersion = suspensionlist.SealVersion(m.checkpointKey, view.Totals.PageChangeVersion)
	}) != nil {
		return false
	}
	return m.env.CallWitnesses(ctx, 1, func(connection grpc.ClientConnInterface) error {
		_, err := hushrpc.NewSuspensionWitnessClient(connection).StoreCheckpoint(ctx, checkpoint)
		return err
	})
}

func (q *checkpointQueue) describeProblem() string {
	if attemptedCount := q.attemptedCount.Load(); q.storedCount.Load() >= attemptedCount {
		return ""
	}
	return "has reached no later hop and no mailbox node since a moderator's last action: until it does, " +
		"an entry that starts from old disks while moderation is down can miss that sanction"
}
