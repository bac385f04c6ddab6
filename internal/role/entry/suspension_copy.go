package entry

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/protocol/suspensionlist"
	"hushmarket.example/hush/internal/role"
)

// maxSuspensionListAge is the age from which the status reports a stale list. It exceeds a failover of moderation.
const maxSuspensionListAge = 10 * time.Second

// storeDeltaFunc stores a verified delta, which turns the held list into next.
type storeDeltaFunc func(ctx context.Context, delta *hushpb.SuspensionDelta, next *suspensionlist.List) error

// suspensionCopy keeps the suspension list of a shard or of a dedicated front current.
type suspensionCopy struct {
	env        *role.Environment
	getHeld    func() *suspensionlist.List
	storeDelta storeDeltaFunc
	// currentTime is when the list was last known to be moderation's newest, or else when this process started.
	currentTime atomic.Pointer[time.Time]
}

func newSuspensionCopy(env *role.Environment, getHeld func() *suspensionlist.List, storeDelta storeDeltaFunc) *suspensionCopy {
	c := &suspensionCopy{env: env, getHeld: getHeld, storeDelta: storeDelta}
	c.currentTime.Store(new(time.Now()))
	promauto.With(env.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "hush_entry_suspension_list_age_seconds",
		Help: "Time since moderation last confirmed this node's suspension list, or since the node's start. Later sanctions are not enforced.",
	}, func() float64 { return c.measureAge().Seconds() })
	return c
}

func (c *suspensionCopy) measureAge() time.Duration { return time.Since(*c.currentTime.Load()) }

// describeProblem is role.ProblemReporter.DescribeProblem.
func (c *suspensionCopy) describeProblem() string {
	age := c.measureAge()
	if age < maxSuspensionListAge {
		return ""
	}
	return fmt.Sprintf("has a stale suspension list on %s: moderation has not confirmed it for %v, and later sanctions are not enforced",
		c.env.NodeName, age.Truncate(time.Second))
}

// applyDelta verifies delta, and stores what supersedes the held list. It returns the outcome of a repetition, which changes nothing.
func (c *suspensionCopy) applyDelta(ctx context.Context, delta *hushpb.SuspensionDelta) (suspensionlist.Outcome, error) {
	if err := suspensionlist.VerifyDelta(c.env.Network, delta); err != nil {
		return suspensionlist.Outcome{}, err
	}
	for {
		held := c.getHeld()
		outcome, err := held.ApplyDelta(delta)
		if err != nil || outcome.List == held {
			return outcome, err
		}
		if err := c.storeDelta(ctx, delta, outcome.List); err != nil {
			return outcome, err
		}
	}
}

// followModeration applies moderation's deltas until ctx ends. It calls confirmList whenever the held list is moderation's newest.
// After a conflict it opens another stream, in which moderation first merges the held pages.
func (c *suspensionCopy) followModeration(ctx context.Context, confirmList func()) {
	var conflicts []*hushpb.Signed
	var wasUnpaged bool
	role.FollowStream(ctx, c.env, "suspensions", resubscribeDelay, transport.Subscription[hushpb.WatchSuspensionsResponse]{
		ListNodes:   func() []string { return c.env.Store.Topology(directory.Moderation).Control },
		IdleTimeout: suspensionIdleTimeout,
		Open: func(ctx context.Context, connection grpc.ClientConnInterface) (grpc.ServerStreamingClient[hushpb.WatchSuspensionsResponse], error) {
			held := c.getHeld()
			wasUnpaged = held.IsUnpaged()
			request := &hushpb.WatchSuspensionsRequest{HeldList: held.Signed, PageVersions: held.ListPageVersions(), ConflictingPages: conflicts}
			return hushrpc.NewModerationMembersClient(connection).WatchSuspensions(ctx, request)
		},
		Handle: func(response *hushpb.WatchSuspensionsResponse) error {
			outcome, err := c.applyDelta(ctx, &hushpb.SuspensionDelta{List: response.List, Pages: response.Pages})
			if conflicts = outcome.Conflicts; err == nil && len(conflicts) > 0 {
				err = errConflictingPages
			}
			if err == nil && !response.IsPartial {
				c.currentTime.Store(new(time.Now()))
				if confirmList(); wasUnpaged && !outcome.List.IsUnpaged() {
					// The request counts against the entry's request memory at moderation for as long as its stream is open.
					return errors.New("the stream's request holds an unpaged list")
				}
			}
			return err
		},
	})
}

// copyFromShard applies the list of the first of replicas that answers. It fails unless that list is confirmed and now covered.
func (c *suspensionCopy) copyFromShard(ctx context.Context, replicas []string) error {
	var isIncomplete bool
	response, err := c.env.FetchHeldSuspensions(ctx, replicas, c.getHeld().ListPageVersions(), func(pages []*hushpb.Signed) error {
		outcome, err := c.applyDelta(ctx, &hushpb.SuspensionDelta{Pages: pages})
		isIncomplete = isIncomplete || outcome.IsIncomplete
		return err
	})
	if err != nil {
		return err
	}
	if isIncomplete {
		return errConflictingPages
	}
	if _, err := c.applyDelta(ctx, &hushpb.SuspensionDelta{List: response.List}); err != nil {
		return err
	}
	if response.List == nil || response.IsUnconfirmed {
		return errors.New("the entry shard holds no confirmed suspension list")
	}
	return nil
}
