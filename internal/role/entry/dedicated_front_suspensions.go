package entry

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/protocol/suspensionlist"
	"hushmarket.example/hush/internal/role"
)

// offerTimeout is how long a front waits for its shard to store a change before it enforces that change nonetheless.
const offerTimeout = time.Second

// frontSuspensions is a dedicated front's suspension list. It is in memory only, and a shard's copy outlives an outage of
// moderation. So the front starts from that copy, and offers the shard each change, lest a restart lift a suspension.
type frontSuspensions struct {
	*suspensionCopy
	// changed is broadcast after received or offered is replaced.
	changed notify.Signal
	// Each is an earlier or the same state of the one before it. offered is what the shard is known to hold.
	received, enforced, offered atomic.Pointer[suspensionlist.List]
	// offerDeadline is when the wait for the oldest change that the shard lacks ends. Later changes share it.
	offerDeadline time.Time
}

func newFrontSuspensions(env *role.Environment) *frontSuspensions {
	f := new(frontSuspensions)
	f.received.Store(new(suspensionlist.List))
	f.suspensionCopy = newSuspensionCopy(env, f.received.Load, f.storeList)
	return f
}

// selectShard returns the replicas of the shard that this node's name is assigned to, or of the offset-th after it.
func (f *frontSuspensions) selectShard(offset int) []string {
	topology := f.env.Topology()
	firstIndex := slices.Index(topology.Shards, topology.AssignShard([]byte(f.env.NodeName)))
	return topology.Shards[(firstIndex+offset)%len(topology.Shards)].Replicas
}

// loadList asks the shards in turn, until one has a confirmed list or ctx ends. It precedes followModeration and offerChanges.
func (f *frontSuspensions) loadList(ctx context.Context) error {
	for attemptCount := 0; f.copyFromShard(ctx, f.selectShard(attemptCount)) != nil; attemptCount++ {
		if err := notify.Sleep(ctx, resubscribeDelay); err != nil {
			return err
		}
	}
	f.offered.Store(f.received.Load())
	return nil
}

func (f *frontSuspensions) storeList(ctx context.Context, _ *hushpb.SuspensionDelta, next *suspensionlist.List) error {
	if f.offered.Load() == f.received.Swap(next) {
		f.offerDeadline = time.Now().Add(offerTimeout)
	}
	f.changed.Broadcast()
	ctx, cancel := context.WithDeadline(ctx, f.offerDeadline)
	defer cancel()
	_ = f.changed.WaitUntil(ctx, func() bool { return f.offered.Load() == next })
	f.enforced.Store(next)
	return nil
}

// offerChanges runs until ctx ends.
func (f *frontSuspensions) offerChanges(ctx context.Context) {
	for f.changed.WaitUntil(ctx, func() bool { return f.offered.Load() != f.received.Load() }) == nil {
		if list := f.received.Load(); f.offerList(ctx, list) == nil {
			f.offered.Store(list)
			f.changed.Broadcast()
		} else if notify.Sleep(ctx, retryInterval) != nil {
			return
		}
	}
}

// offerList sends the rows that have changed since the last offer. It sends no paged head, because the shard may lack earlier pages.
func (f *frontSuspensions) offerList(ctx context.Context, list *suspensionlist.List) error {
	if list.HasSameRows(f.offered.Load()) {
		return nil
	}
	replicas, versions := f.selectShard(0), f.offered.Load().ListPageVersions()
	for nextPage := uint32(0); ; {
		delta := new(hushpb.SuspensionDelta)
		if delta.Pages, nextPage = list.SelectPages(versions, nextPage); nextPage == 0 && list.IsUnpaged() {
			delta.List = list.Signed
		}
		if err := f.offerDelta(ctx, replicas, delta); err != nil || nextPage == 0 {
			return err
		}
	}
}

func (f *frontSuspensions) offerDelta(ctx context.Context, replicas []string, delta *hushpb.SuspensionDelta) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := transport.Call(ctx, f.env.Pool, replicas,
		func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.OfferSuspensionsResponse, error) {
			return hushrpc.NewEntrySuspensionsClient(connection).OfferSuspensions(ctx, delta)
		})
	return err
}
