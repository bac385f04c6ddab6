package mailbox

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/replica/pebblestate"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/mailbox/statehead"
)

// groupVersion is the replica.GroupConfig.Version of the control group and the shards. Version 1 stores other
// dummy hints, and neither records accepted losses nor defers imported ones. Version 2 announces only the
// committed rounds that a shard has skipped. Version 3 has no digests, and its shards report no tokens. Version 4 does not
// record the holdings of the chunk stores.
const groupVersion = 5

var (
	errNotReady = status.Error(codes.Unavailable, "the mailbox replica is recovering or has no leader")
	errHalted   = status.Error(codes.Unavailable, "the mailbox group is halted because it lost committed state")
)

// group is the local replica of a mailbox Raft group whose head has type H.
type group[H any] struct {
	*replica.Group
	state    *pebblestate.State
	loadHead func(*kv.Reader) *H
	// head is the head after the last applied command, and is immutable. changed is broadcast after it is set.
	head    atomic.Pointer[H]
	changed notify.Signal
}

func startGroup[H any, P statehead.Pointer[H]](env *role.Environment, name role.Group, config pebblestate.Config) (_ *group[H], err error) {
	g := &group[H]{loadHead: statehead.Load[H, P]}
	publishHead := func(source pebble.Reader) error {
		var head *H
		err := kv.Read(source, func(reader *kv.Reader) { head = g.loadHead(reader) })
		if err == nil {
			g.head.Store(head)
			g.changed.Broadcast()
		}
		return err
	}
	config.Logger, config.AfterLoad = env.Logger, publishHead
	config.AfterCommit = func(uint64) { _ = g.state.View(publishHead) } // The next Apply reports a broken database.
	g.Group, err = env.StartGroup(name, groupVersion, func(directory string) (_ replica.StateMachine, err error) {
		g.state, err = pebblestate.Open(directory, config)
		return g.state, err
	})
	return g, err
}

// readState calls read with one consistent view. After an error, discard what read computed.
func (g *group[H]) readState(read func(*kv.Reader, *H)) error {
	return g.state.View(func(source pebble.Reader) error {
		return kv.Read(source, func(reader *kv.Reader) { read(reader, g.loadHead(reader)) })
	})
}

func (g *group[H]) proposeCommand(ctx context.Context, command proto.Message) error {
	_, err := g.Propose(ctx, hushpb.Marshal(command))
	return err
}

// waitForHead returns the first head that satisfies condition.
func (g *group[H]) waitForHead(ctx context.Context, condition func(*H) bool) (head *H, err error) {
	err = g.changed.WaitUntil(ctx, func() bool {
		head = g.head.Load()
		return condition(head)
	})
	return head, err
}

// waitWhileReady is waitForHead for a handler. On a replica that cannot make progress, it fails, so
// that the caller moves to another.
func (g *group[H]) waitWhileReady(ctx context.Context, condition func(*H) bool) error {
	for {
		changed := g.changed.Changed()
		if condition(g.head.Load()) {
			return nil
		}
		if !g.Status().Ready {
			return errNotReady
		}
		select {
		case <-changed:
		case <-time.After(readinessInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// runUntil calls run, and cancels its context once the head satisfies isObsolete.
func (g *group[H]) runUntil(ctx context.Context, isObsolete func(*H) bool, run func(context.Context)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		_, _ = g.waitForHead(ctx, isObsolete) // An error means that ctx has already ended.
	}()
	run(ctx)
}

func (g *group[H]) registerGauge(env *role.Environment, name, help string, read func(*H) uint64) {
	promauto.With(env.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(read(g.head.Load())) })
}
