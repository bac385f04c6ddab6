// Package entry implements the two roles that face members at hop 1.
//
// [Control] opens rounds: each number at most once, with at most three undecided, for the shards
// that can seal, and with a quota that follows how fast rounds are decided.
//
// [Shard] serves members. It promises that:
//   - a receipt is sent only after a quorum has synced the submission, and its round then either
//     includes the submission or aborts;
//   - a refusal, other than UNAVAILABLE, means that the submission is not in the round;
//   - a member has at most directory.MaxSlotsPerRound onions in the shard's part of a round;
//   - a slow member delays no other.
//
// The replicated state machines (package entrystate) and the overload controller
// (governor.go) use no clock and do no I/O. docs/entry.md describes the protocol.
package entry

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/directory"
	"hushmarket.example/hush/internal/hushpb"
	"hushmarket.example/hush/internal/notify"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/transport"
)

// proposeCommand returns once command has been applied locally. After an error, it may still commit.
func proposeCommand(ctx context.Context, group *replica.Group, command []byte) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := group.Propose(ctx, command)
	return err
}

// callControl makes a hedged call to any control replica of operator.
func callControl[T any](ctx context.Context, env *role.Environment, operator directory.Operator, call func(context.Context, grpc.ClientConnInterface) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return transport.Call(ctx, env.Pool, transport.RotateNodes(env.Store.Topology(operator).Control, rand.Int()), call)
}

// followStream follows subscription until ctx ends. It retries after a final error too, so that
// another group's refusal does not restart this node.
func followStream[T any](ctx context.Context, env *role.Environment, subscription transport.Subscription[T]) {
	for {
		err := transport.Follow(ctx, env.Pool, subscription)
		if notify.Sleep(ctx, time.Second) != nil {
			return
		}
		env.Logger.Warn("subscription was refused", "error", err)
	}
}

// requestAbort asks the mailbox tier once to abort round. Callers repeat it until the round is decided.
func requestAbort(ctx context.Context, env *role.Environment, round uint64) {
	_, err := callControl(ctx, env, directory.Mailbox, func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.AbortRoundResponse, error) {
		return hushpb.NewMailboxRoundsClient(connection).AbortRound(ctx, &hushpb.AbortRoundRequest{Round: round})
	})
	env.Logger.Info("requested the abort of a round that a shard cannot seal", "round", round, "error", err)
}

// uptime tells which rounds began while this replica was running. A group whose replicas all
// restarted cannot tell whether its disks were rolled back, so a replica opens and seals only those.
type uptime struct {
	env   *role.Environment
	start time.Time

	mutex sync.Mutex
	// startRound is the lowest value that the agreed clock has implied, so a forward jump leaves it unchanged.
	startRound uint64
}

func newUptime(env *role.Environment) *uptime {
	return &uptime{env: env, start: time.Now(), startRound: math.MaxUint64}
}

// coversRound reports whether this replica started before round's open time.
func (u *uptime) coversRound(round uint64) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if round <= u.startRound && u.env.Clock.IsAgreed() {
		elapsed := time.Since(u.start) // Read first, so that a pause here overestimates startRound.
		u.startRound = min(u.startRound, u.env.Network.RoundAt(u.env.Clock.Now().Add(-elapsed)))
	}
	return round > u.startRound
}
