package entry

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"hushmarket.example/hush/internal/base/health"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/net/netpoll"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/entry/entrystate"
	"hushmarket.example/hush/internal/role/front"
)

// DedicatedFront runs a front on a node without a shard replica. It follows the plans, decisions and
// suspensions as a Shard does, and holds them in memory only.
type DedicatedFront struct {
	env  *role.Environment
	port memberPort
	// server only authenticates members and forwards joins.
	server    memberServer
	decisions *decisionFeed
	// suspensions is set before isServing is.
	suspensions atomic.Pointer[entrystate.SuspensionList]
	isServing   atomic.Bool
	planCount   atomic.Uint64
}

// NewDedicatedFront registers the front's services.
func NewDedicatedFront(env *role.Environment) *DedicatedFront {
	d := &DedicatedFront{env: env, decisions: newDecisionFeed(env)}
	d.server = memberServer{env: env, sendWelcome: d.sendWelcome, joins: newJoinForwarder(env)}
	d.port = memberPort{env: env, front: front.New(env, d.checkMember), serveMember: d.refuseMember}
	return d
}

// Run implements role.Role.
func (d *DedicatedFront) Run(ctx context.Context) error {
	listener, err := d.env.ListenPublic()
	if err != nil {
		return err
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { d.port.serveConnections(ctx, listener) })
	workers.Go(func() { d.server.joins.serveQueue(ctx) })
	workers.Go(func() {
		d.decisions.followDecisions(ctx, false, func(_ context.Context, next decision, response *hushpb.WatchDecisionsResponse) {
			d.port.front.AddDecision(next.Decision, response.RoundKey)
		})
	})
	workers.Go(func() {
		followPlans(ctx, d.env, d.decisions, func(response *hushpb.WatchPlansResponse) error {
			d.port.front.AddPlan(response.Plan, response.SlotAllowance)
			d.planCount.Add(1)
			return nil
		})
	})
	// A shard's copy outlives an outage of moderation, during which a restart must not lift a suspension.
	for attemptCount := 0; d.loadSuspensions(ctx, attemptCount, nil) != nil; attemptCount++ {
		if notify.Sleep(ctx, resubscribeDelay) != nil {
			return nil
		}
	}
	workers.Go(func() {
		followSuspensions(ctx, d.env, d.suspensions.Load, func(signed *hushpb.Signed, list *hushpb.SuspensionList) error {
			// The shard may not have this list yet. It is enforced even if the shard is unreachable.
			_ = d.loadSuspensions(ctx, 0, signed)
			return d.storeSuspensions(signed, list)
		}, func() {})
	})
	d.monitorHealth(ctx)
	return nil
}

// loadSuspensions asks the shards in turn, starting with the one that this node's name is assigned to.
func (d *DedicatedFront) loadSuspensions(ctx context.Context, attemptCount int, offeredList *hushpb.Signed) error {
	topology := d.env.Topology()
	firstIndex := slices.Index(topology.Shards, topology.AssignShard([]byte(d.env.NodeName)))
	response, list, err := fetchHeldSuspensions(ctx, d.env, topology.Shards[(firstIndex+attemptCount)%len(topology.Shards)].Replicas, offeredList)
	if err != nil {
		return err
	}
	if response.IsUnconfirmed {
		return errors.New("the entry shard's suspension list is unconfirmed")
	}
	return d.storeSuspensions(response.List, list)
}

func (d *DedicatedFront) storeSuspensions(signed *hushpb.Signed, list *hushpb.SuspensionList) error {
	if held := d.suspensions.Load(); held == nil || held.Version < list.Version {
		d.suspensions.Store(entrystate.NewSuspensionList(signed, list))
	}
	return nil
}

// monitorHealth sends members to other fronts while this one is cut off from the plans or the decisions, or is much slower than its peers.
func (d *DedicatedFront) monitorHealth(ctx context.Context) {
	var planCount uint64
	for lastPlanTime := time.Now(); ; {
		if count := d.planCount.Load(); count != planCount {
			planCount, lastPlanTime = count, time.Now()
		}
		isIsolated := time.Since(lastPlanTime) > d.env.Network.RoundInterval+retryInterval && d.env.Pool.IsIsolatedFrom(d.env.Topology().Control)
		d.isServing.Store(!isIsolated && !d.decisions.isPartitioned() && d.env.Outlier.GetLevel() != health.LevelEjected)
		if notify.Sleep(ctx, retryInterval) != nil {
			return
		}
	}
}

func (d *DedicatedFront) checkMember(member [32]byte) *refusal {
	if !d.isServing.Load() {
		return errNotServing
	}
	return d.suspensions.Load().FindRefusal(member)
}

// refuseMember is the memberPort.serveMember of a node without a shard replica. The node may have had one, and
// offline members and earlier invites may know no other address. So it serves joins, and sends the topology.
func (d *DedicatedFront) refuseMember(ctx context.Context, socket *netpoll.Socket, link *memberlink.Conn, _, onClosed func()) {
	conn := &connection{socket: socket, link: link}
	_, err := d.server.authenticateMember(ctx, link, conn, socket.RemoteAddr())
	if err == nil {
		conn.sendFrames(&hushpb.ServerFrame{PublicState: &hushpb.PublicState{Topologies: []*hushpb.Signed{d.env.Topology().Signed}}})
		err = errWrongShard
	}
	closeConnection(conn, err)
	onClosed()
}

// sendWelcome implements memberServer.sendWelcome. This node has no slot allowance.
func (d *DedicatedFront) sendWelcome(conn *connection, genesis []byte, held *hushpb.SyncRequest) uint32 {
	conn.sendFrames(buildWelcomeFrames(d.env, d.decisions, genesis, held)...)
	return 0
}
