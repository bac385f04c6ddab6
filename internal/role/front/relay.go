package front

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/dataflow/segments"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/role"
)

// relay distributes broadcast segments and round keys within the entry. If each front got its own, the mailbox tier could
// withhold a group's row or key from one range of buckets, and learn from the mix reads whether the group has readers there.
// So only a few relays take them from the mailbox tier, and every front asks a random relay in each round.
//
// RelayService answers a RoundPlan with a LiveSegment. OutcomeService completes a LiveOutcome that has only its round.
type relay struct {
	env *role.Environment
	// decided holds the outcomes of this node's decision stream. They reach sessions only through a random choice of relay.
	decided       outcomeLog
	decidedSignal notify.Signal

	mutex  sync.Mutex
	recent []*relayedSegment
}

type relayedSegment struct {
	plan *hushpb.RoundPlan
	// done is closed once encoded or err is set.
	done    chan struct{}
	encoded []byte
	err     error
}

// maxRelayedCount covers a backfill and the undecided rounds.
const maxRelayedCount = 2 * backfillRoundCount

func newRelay(env *role.Environment) *relay {
	r := &relay{env: env}
	env.Server.RegisterBulkService(transport.RelayService, r.serveRequest, directory.Entry)
	env.Server.RegisterBulkService(transport.OutcomeService, r.serveOutcome, directory.Entry)
	return r
}

// listRelays returns the square root of the number of fronts, in random order. They are consecutive, and so include
// all replicas of a shard, and the last, which are least likely to be control replicas.
func listRelays(ring live.Ring) []string {
	relays := slices.Clone(ring[len(ring)-int(math.Ceil(math.Sqrt(float64(len(ring))))):])
	rand.Shuffle(len(relays), func(a, b int) { relays[a], relays[b] = relays[b], relays[a] }) // Its generator is ChaCha8, seeded by the system.
	return relays
}

// fetchBroadcast returns the broadcast segment of a round, from any relay.
func (r *relay) fetchBroadcast(ctx context.Context, plan *hushpb.RoundPlan) (*hushpb.LiveSegment, error) {
	return callRelay[hushpb.LiveSegment](ctx, r.env, transport.RelayService, plan)
}

// fetchOutcome waits until any relay has the outcome of round.
func (r *relay) fetchOutcome(ctx context.Context, round uint64) (*hushpb.LiveOutcome, error) {
	return callRelay[hushpb.LiveOutcome](ctx, r.env, transport.OutcomeService, &hushpb.LiveOutcome{Round: round})
}

func callRelay[T any, P interface {
	*T
	proto.Message
}](ctx context.Context, env *role.Environment, service transport.BulkService, message proto.Message) (*T, error) {
	request, err := service.EncodeRequest(message)
	if err != nil {
		return nil, err
	}
	return transport.Hedge(ctx, env.Pool, listRelays(live.NewRing(env.Topology())), nil, func(ctx context.Context, attempt *transport.Attempt) (*T, error) {
		var encoded []byte
		err := attempt.CallBulk(ctx, request, func(response *transport.BulkConn) (err error) {
			encoded, err = response.ReadFrame(func(size int) []byte { return make([]byte, size) })
			return err
		})
		if err != nil && status.Code(err) != codes.Aborted {
			err = errors.New(err.Error()) // No other refusal is final: it may come from a node of an older version.
		}
		if err != nil {
			return nil, err
		}
		return hushpb.Unmarshal[T, P](encoded)
	})
}

// addDecision ignores a commit without a key, which must not pass for an abort.
func (r *relay) addDecision(decision *hushpb.Decision, roundKey []byte) {
	if !decision.Committed {
		r.decided.addOutcome(decision.Round, nil)
	} else if len(roundKey) == len(live.RoundKey{}) {
		r.decided.addOutcome(decision.Round, roundKey)
	}
	r.decidedSignal.Broadcast()
}

var errMailboxUnreachable = errors.New("the relay reaches no mailbox control replica")

// limitWait returns a context that ends after getFetchTimeout, or with the cause errMailboxUnreachable.
func (r *relay) limitWait(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, getFetchTimeout(r.env))
	ctx, cancelWithCause := context.WithCancelCause(ctx)
	go func() {
		defer cancelWithCause(errMailboxUnreachable)
		for notify.Sleep(ctx, heartbeatInterval) == nil {
			if r.env.Pool.IsIsolatedFrom(r.env.Store.Topology(directory.Mailbox).GetControl()) {
				return
			}
		}
	}()
	return ctx, cancel
}

// selectFailureCode takes a context of limitWait. A failure is final unless another relay may reach the mailbox tier.
func selectFailureCode(ctx context.Context) codes.Code {
	if errors.Is(context.Cause(ctx), errMailboxUnreachable) {
		return codes.Unavailable
	}
	return codes.Aborted
}

func (r *relay) serveOutcome(ctx context.Context, request []byte, response *transport.BulkConn) error {
	requested, err := hushpb.Unmarshal[hushpb.LiveOutcome](request)
	if err != nil {
		return status.Error(codes.InvalidArgument, "expected a LiveOutcome")
	}
	ctx, cancel := r.limitWait(ctx)
	defer cancel()
	var outcome *hushpb.LiveOutcome
	if err := r.decidedSignal.WaitUntil(ctx, func() bool {
		outcome = r.decided.findOutcome(requested.Round)
		return outcome != nil
	}); err != nil {
		return status.Errorf(selectFailureCode(ctx), "this relay has no outcome of round %d", requested.Round)
	}
	return response.WriteFrame(hushpb.Marshal(outcome))
}

func (r *relay) serveRequest(ctx context.Context, request []byte, response *transport.BulkConn) error {
	plan, err := hushpb.Unmarshal[hushpb.RoundPlan](request)
	if err != nil {
		return status.Error(codes.InvalidArgument, "expected a RoundPlan")
	}
	relayed, isNew := r.findSegment(plan)
	if isNew {
		ctx, cancel := r.limitWait(ctx)
		defer cancel()
		if fetched, err := segments.FetchBroadcast(ctx, r.env.Dataflow, plan); err != nil {
			if relayed.err = status.Error(selectFailureCode(ctx), err.Error()); status.Code(relayed.err) != codes.Aborted {
				r.removeSegment(relayed)
			}
		} else {
			relayed.encoded = hushpb.Marshal(fetched)
		}
		close(relayed.done)
	}
	if <-relayed.done; relayed.err != nil {
		return relayed.err
	}
	return response.WriteFrame(relayed.encoded)
}

// findSegment adds an entry if plan has none. The caller must then complete it.
func (r *relay) findSegment(plan *hushpb.RoundPlan) (_ *relayedSegment, isNew bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, relayed := range r.recent {
		if relayed.plan.Round == plan.Round && proto.Equal(relayed.plan, plan) {
			return relayed, false
		}
	}
	added := &relayedSegment{plan: plan, done: make(chan struct{})}
	r.recent = append(r.recent[max(len(r.recent)+1-maxRelayedCount, 0):], added)
	return added, true
}

func (r *relay) removeSegment(relayed *relayedSegment) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.recent = slices.DeleteFunc(r.recent, func(other *relayedSegment) bool { return other == relayed })
}
