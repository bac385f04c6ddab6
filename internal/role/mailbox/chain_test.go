package mailbox_test

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/mailbox"
	"hushmarket.example/hush/internal/role/mailbox/mailboxtest"
	"hushmarket.example/hush/internal/testutil"
)

// fakeChain stands in for the entry's plans and the exit's output.
type fakeChain struct {
	hushrpc.UnimplementedEntryRoundsServer
	changed notify.Signal

	mutex               sync.Mutex
	environments        map[directory.Operator]*role.Environment
	gatherers           []prometheus.Gatherer // of the mailbox nodes
	mailboxEnvironments []*role.Environment
	// peelEnvironments holds the exit node that last ran each Peel partition, or nil.
	peelEnvironments [mailboxtest.ExitPartitionCount]*role.Environment
	// plan is the undecided round, if any.
	plan         *hushpb.RoundPlan
	lastDecision *hushpb.Signed
	peel         dataflow.Handler
	// storeDecision runs under mutex. Without it, the entry is of a release that has no StoreDecision.
	storeDecision func(offered *hushpb.Signed) (held *hushpb.Signed, err error)
}

func (c *fakeChain) StoreDecision(ctx context.Context, offered *hushpb.Signed) (*hushpb.Signed, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.storeDecision == nil {
		return c.UnimplementedEntryRoundsServer.StoreDecision(ctx, offered)
	}
	return c.storeDecision(offered)
}

func (c *fakeChain) updateState(update func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update()
	c.changed.Broadcast()
}

func (c *fakeChain) getEnvironment(operator directory.Operator) *role.Environment {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.environments[operator]
}

// getWrapEngine returns the engine that fetches a partition's results. As in a real exit, it also ran the Peel task.
func (c *fakeChain) getWrapEngine(partition uint32) *dataflow.Engine {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return cmp.Or(c.peelEnvironments[partition], c.environments[directory.Exit]).Dataflow
}

func (c *fakeChain) buildRoles(env *role.Environment) ([]role.Role, error) {
	c.updateState(func() { c.environments[env.Operator] = env })
	switch env.Operator {
	case directory.Entry:
		hushrpc.RegisterEntryRoundsServer(env.Server.AllowCallers(directory.Mailbox), c)
	case directory.Exit:
		env.Dataflow.RegisterStage(dataflow.Peel, func(ctx context.Context, plan *hushpb.RoundPlan, partition uint32) (dataflow.Output, error) {
			c.mutex.Lock()
			peel := c.peel
			c.peelEnvironments[partition] = env
			c.mutex.Unlock()
			return peel(ctx, plan, partition)
		})
	case directory.Mailbox:
		c.updateState(func() {
			c.gatherers, c.mailboxEnvironments = append(c.gatherers, env.Metrics.(prometheus.Gatherer)), append(c.mailboxEnvironments, env)
		})
		return buildMailboxRoles(env)
	}
	return nil, nil
}

func buildMailboxRoles(env *role.Environment) (roles []role.Role, err error) {
	for _, group := range role.ListGroups(env.Topology(), env.NodeName) {
		var built role.Role
		switch {
		case group.IsChunkStore():
			continue
		case group == role.ControlGroup:
			built, err = mailbox.NewControl(env)
		default:
			built, err = mailbox.NewShard(env, group.Shard)
		}
		if err != nil {
			return nil, err
		}
		roles = append(roles, built)
	}
	return roles, nil
}

func (c *fakeChain) WatchPlans(request *hushpb.WatchPlansRequest, stream grpc.ServerStreamingServer[hushpb.WatchPlansResponse]) error {
	response, isFirst := new(hushpb.WatchPlansResponse), true
	for afterRound := request.AfterRound; ; afterRound, isFirst = max(afterRound, response.Plan.GetRound()), false {
		if err := c.changed.WaitUntil(stream.Context(), func() bool {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			if response = (&hushpb.WatchPlansResponse{LastDecision: c.lastDecision, ServesDigests: true}); !isFirst {
				response.Plan = c.plan
			}
			return isFirst || response.Plan.GetRound() > afterRound
		}); err != nil {
			return err
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

type outputFunc func(*hushpb.Selector) dataflow.Part

func (f outputFunc) SelectPart(selector *hushpb.Selector) (dataflow.Part, error) {
	return f(selector), nil
}

// publishDirectory publishes the directory for now, with keys that nothing uses.
func (h *harness) publishDirectory(now time.Time) {
	key, epoch := make([]byte, 32), h.Network.EpochOf(h.Network.RoundAt(now))
	document := &hushpb.Directory{Serial: epoch + 1, Epoch: epoch, ModerationKey: key}
	for _, hop := range directory.Hops {
		keys := &hushpb.HopKeys{Epoch: epoch, MaxBucketBits: h.bucketBits, FrankingKey: key, OnionKeys: slices.Repeat([][]byte{key}, h.Network.OnionKeyCount())}
		document.HopKeys = append(document.HopKeys, h.Network.Sign(h.IdentityKeys[hop], keys))
	}
	documents := &hushpb.PublicState{Directories: []*hushpb.Signed{h.Network.Sign(h.IdentityKeys[directory.Moderation], document)}}
	testutil.RequireNoError(h.tb, h.Store.Merge(documents))
	for _, operator := range directory.Operators {
		for _, name := range h.Store.Topology(operator).Control {
			testutil.RequireNoError(h.tb, h.GetNodeStore(name).Merge(documents))
		}
	}
}
