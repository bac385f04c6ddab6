// Package front implements the entry's side of live reads, on each shard replica or on dedicated nodes.
//
// A front fetches each round's segments (fetch.go, relay.go), and orders them into windows (feed.go). For each
// new view of the windows (view.go) it requests the later hops' shares (throttle.go, requests.go, dispatcher.go), and sends an offer
// (publisher.go) to every session (session.go). It answers the queries in batches (exchange.go).
//
// A front is a cache: it writes nothing to disk, and no round waits for it. docs/live-reads.md has the protocol.
package front

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/net/netpoll"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/share"
)

// Front serves one node's live connections.
type Front struct {
	env         *role.Environment
	checkMember func(member [32]byte) *memberlink.Refusal
	rowSize     int
	metrics     *metrics
	shares      *share.Client
	relay       *relay
	feed        *feed
	outcomes    outcomeLog
	sessions    *sessionTable
	poller      netpoll.Poller
	// slotAllowance is that of the newest plan.
	slotAllowance atomic.Uint32
	// cores bounds the goroutines that multiply and write. It leaves one core in four to other roles, if there are any.
	cores chan struct{}
	// changed is broadcast when Run may have work.
	changed notify.Signal
	workers sync.WaitGroup
}

// New registers the relay service. checkMember returns the reason to refuse a member's session now, or nil.
// It is called for every session in every round, and must not block.
func New(env *role.Environment, checkMember func(member [32]byte) *memberlink.Refusal) *Front {
	coreCount := runtime.GOMAXPROCS(0)
	sessionLimit := maxSessionsPerCore * coreCount
	if env.Topology().CarriesRounds(env.NodeName) {
		coreCount, sessionLimit = (3*coreCount+3)/4, sessionLimit/2
	}
	f := &Front{
		env:         env,
		checkMember: checkMember,
		rowSize:     live.GetRowSize(env.Network.OnionLayout),
		metrics:     newMetrics(env.Metrics),
		shares:      share.NewClient(env),
		relay:       newRelay(env),
		sessions:    newSessionTable(min(sessionLimit, maxSessionCount)),
		cores:       make(chan struct{}, coreCount),
	}
	f.feed = &feed{outcomes: &f.outcomes}
	return f
}

// AddPlan tells the front of an opened round, and its WatchPlansResponse.SlotAllowance. It does not block.
func (f *Front) AddPlan(plan *hushpb.RoundPlan, slotAllowance uint32) {
	f.slotAllowance.Store(slotAllowance)
	f.feed.addPlan(plan)
	f.changed.Broadcast()
}

// AddDecision tells the relay of a verified decision, and the unverified key that came with it. It does not block.
func (f *Front) AddDecision(decision *hushpb.Decision, roundKey []byte) {
	f.relay.addDecision(decision, roundKey)
}

// Run serves sessions until ctx ends. While there are none, it fetches nothing and sets no timer.
func (f *Front) Run(ctx context.Context) {
	defer f.workers.Wait()
	for f.changed.WaitUntil(ctx, func() bool { return f.sessions.countSessions() > 0 }) == nil && ctx.Err() == nil {
		(&publisher{Front: f, view: new(view)}).publishViews(ctx)
		f.feed.resetFetches()
	}
}

// sendToSessions calls send in parallel for each session that may continue, and refuses the others.
func (f *Front) sendToSessions(sessions []*session, send func(*session)) {
	var senders sync.WaitGroup
	for group := range slices.Chunk(sessions, sessionsPerTask) {
		f.cores <- struct{}{}
		senders.Go(func() {
			defer func() { <-f.cores }()
			for _, session := range group {
				if refusal := f.checkMember(session.member); refusal != nil {
					session.closeWithRefusal(refusal)
				} else {
					send(session)
				}
			}
		})
	}
	senders.Wait()
}

func (f *Front) hasFailedNeighbour() bool {
	return slices.ContainsFunc(live.NewRing(f.env.Topology()).ListNeighbours(f.env.NodeName), func(nodeName string) bool {
		return f.env.Pool.IsIsolatedFrom([]string{nodeName})
	})
}
