// Package mix implements a hop: its control group, which holds the keys and binds each round to
// one input, and its stateless workers, which run the hop's stages.
//
// Forward, a worker peels, commits and masks an input partition (peel.go). Hops 1 to 4 then exchange
// the onions by a secret PRF, and sort them by it (shuffle.go); the exit hands the operations to the
// mailbox shards instead (exit.go). Replies retrace those steps (reply.go). Within a stage, chunks
// are processed on all cores as they arrive.
//
// A stage releases nothing until its input is bound (invariant I4), and its output is a pure
// function of the hop's keys and that input (invariant I5). Workers write nothing to disk.
//
// An onion's sort key is the AES-256 CBC-MAC of its layer's enc, under a key that HKDF-SHA256 derives from the onion key
// and the round's class and number. Its top 64 bits select the output partition. Sort keys never leave the operator.
// The exit commits to every input, cover included, or a sender's leaf indexes would count the other writes.
package mix

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/base/steptrace"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/mix/hopstate"
	"hushmarket.example/hush/onion"
)

// Worker runs one hop's stages on one node.
type Worker struct {
	*keyCache
	env *role.Environment
	// controlLeader is the leader that the last BindResponse named, or nil.
	controlLeader atomic.Pointer[string]
	memory        spareMemory
}

// pipeline runs the stages of one traffic class.
type pipeline struct {
	*Worker
	class        onion.Class
	engine       *dataflow.Engine
	onionCount   prometheus.Counter
	droppedCount *prometheus.CounterVec
}

// NewWorker registers the hop's stages of every class.
func NewWorker(env *role.Environment) *Worker {
	w := &Worker{keyCache: &keyCache{env: env}, env: env}
	hushrpc.RegisterWorkerDelaysServer(env.Server.AllowCallers(env.Operator), delayService{env: env, memory: &w.memory})
	for class := range onion.Class(onion.ClassCount) {
		w.registerPipeline(class)
	}
	return w
}

func (w *Worker) registerPipeline(class onion.Class) {
	p := &pipeline{
		Worker: w, class: class, engine: w.env.Dataflow.GetClassEngine(class),
		onionCount: promauto.With(w.env.Metrics).NewCounter(prometheus.CounterOpts{
			Name: dataflow.FormatMetricName(class, "mix_onions_total"), Help: "Onions that this node has peeled.",
		}),
		droppedCount: promauto.With(w.env.Metrics).NewCounterVec(prometheus.CounterOpts{
			Name: dataflow.FormatMetricName(class, "mix_dropped_onions_total"), Help: "Onions that this node has dropped.",
		}, []string{"reason"}),
	}
	p.engine.RegisterStage(dataflow.Peel, w.memory.wrapHandler(p.runPeel))
	if w.env.Operator == directory.Exit {
		p.engine.RegisterStage(dataflow.Wrap, p.runExitWrap)
		return
	}
	p.engine.RegisterStage(dataflow.Shuffle, w.memory.wrapHandler(p.runShuffle))
	p.engine.RegisterStage(dataflow.Unshuffle, p.runUnshuffle)
	p.engine.RegisterStage(dataflow.Wrap, p.runWrap)
}

// bindInput returns nil only once the control group has committed this input, and no other.
func (w *Worker) bindInput(ctx context.Context, plan *hushpb.RoundPlan, isReplyPass bool, partition uint32, inputDigest []byte) error {
	defer steptrace.StartActivity(ctx, steptrace.Commit)()
	planDigest := dataflow.HashPlan(plan)
	return w.requestBinding(ctx, &hushpb.Binding{
		Round:      hopstate.EncodeRound(dataflow.GetClass(plan), plan.Round),
		PlanDigest: planDigest[:], ReplyPass: isReplyPass, Partition: partition, InputDigest: inputDigest,
	})
}

// listControlReplicas begins with the last known leader, even in another site. A follower would forward the binding,
// and answer only after its own sync, so a stage would wait for the slowest replica instead of a quorum.
func (w *Worker) listControlReplicas() []string {
	replicas := w.env.Pool.PreferOwnSite(transport.PreferNode(w.env.Topology().Control, w.env.NodeName))
	if leader := w.controlLeader.Load(); leader != nil {
		if index := slices.Index(replicas, *leader); index > 0 {
			return slices.Concat([]string{*leader}, replicas[:index], replicas[index+1:])
		}
	}
	return replicas
}

// requestBinding fails with a final error once every control replica has started too late to add
// binding, so that the round aborts before its timeout.
func (w *Worker) requestBinding(ctx context.Context, binding *hushpb.Binding) error {
	var mutex sync.Mutex
	lateReplicas := map[grpc.ClientConnInterface]bool{}
	replicas := w.listControlReplicas()
	response, err := transport.CallInOrder(ctx, w.env.Pool, replicas, func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.BindResponse, error) {
		response, err := hushrpc.NewHopControlClient(connection).Bind(ctx, binding)
		if status.Code(err) == codeStartedAfterRound {
			mutex.Lock()
			defer mutex.Unlock()
			if lateReplicas[connection] = true; len(lateReplicas) >= len(replicas) {
				err = status.Errorf(codes.Aborted, "round %d closed before any control replica of this hop started", hopstate.GetRound(binding))
			}
		}
		return response, err
	})
	if err == nil {
		w.controlLeader.Store(&response.Leader)
	}
	return err
}
