package entry

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"hushmarket.example/hush/internal/base/health"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/net/netpoll"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/internal/role"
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
	// suspensions is loaded before isServing is set.
	suspensions *frontSuspensions
	isServing   atomic.Bool
	planCount   atomic.Uint64
}

// NewDedicatedFront registers the front's services.
func NewDedicatedFront(env *role.Environment) *DedicatedFront {
	d := &DedicatedFront{env: env, decisions: newDecisionFeed(env), suspensions: newFrontSuspensions(env)}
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
	if d.suspensions.loadList(ctx) != nil {
		return nil
	}
	workers.Go(func() { d.suspensions.followModeration(ctx, func() {}) })
	workers.Go(func() { d.suspensions.offerChanges(ctx) })
	d.monitorHealth(ctx)
	return nil
}

// DescribeProblem implements role.ProblemReporter.
func (d *DedicatedFront) DescribeProblem() string { return d.suspensions.describeProblem() }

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
	return d.suspensions.enforced.Load().FindRefusal(member)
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
