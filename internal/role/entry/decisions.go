package entry

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
)

// decision is a verified decision of the mailbox tier. The zero value means none.
type decision struct {
	*hushpb.Decision
	signed *hushpb.Signed
}

// settlesRound reports whether d decides round, or shows that round will never be decided.
func (d decision) settlesRound(round uint64) bool {
	return d.GetPreviousRound() < round && round <= d.GetRound()
}

func (d decision) commitsRound(round uint64) bool {
	return d.GetRound() == round && d.GetCommitted()
}

// decisionFeed follows the mailbox tier's decisions.
type decisionFeed struct {
	// Signal is broadcast after each new decision.
	notify.Signal
	env         *role.Environment
	lookupSlots *semaphore.Weighted

	mutex  sync.Mutex
	recent []decision // ascending, at most recentDecisionCount
	// relayed is the newest decision that came with a plan, at relayedTime. It has no index and no round key.
	relayed     *hushpb.Decision
	relayedTime time.Time
	// firstRelayedRound is the round of the first relayed decision, which may be of any age.
	firstRelayedRound uint64
}

func newDecisionFeed(env *role.Environment) *decisionFeed {
	return &decisionFeed{env: env, lookupSlots: semaphore.NewWeighted(maxConcurrentLookups)}
}

// followDecisions runs until ctx ends. publish, if not nil, receives each new decision.
func (f *decisionFeed) followDecisions(ctx context.Context, withIndexes bool, publish func(context.Context, decision, *hushpb.WatchDecisionsResponse)) {
	f.env.FollowDecisions(ctx, role.DecisionSubscription{
		IdleTimeout: f.env.Network.RoundInterval + streamIdleMargin,
		RetryDelay:  resubscribeDelay,
		BuildRequest: func() *hushpb.WatchDecisionsRequest {
			return &hushpb.WatchDecisionsRequest{AfterRound: f.getNewest().GetRound(), WithRoundIndexes: withIndexes}
		},
		Handle: func(verified *hushpb.Decision, response *hushpb.WatchDecisionsResponse) error {
			next := decision{verified, response.Decision}
			if next.Round <= f.getNewest().GetRound() {
				return nil
			}
			f.mutex.Lock()
			f.recent = append(f.recent[max(len(f.recent)+1-recentDecisionCount, 0):], next)
			f.mutex.Unlock()
			f.Broadcast()
			if publish != nil {
				publish(ctx, next, response)
			}
			return nil
		},
	})
}

// listRecent returns the retained decisions, which are never modified.
func (f *decisionFeed) listRecent() []decision {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.recent
}

func (f *decisionFeed) getNewest() decision {
	if recent := f.listRecent(); len(recent) > 0 {
		return recent[len(recent)-1]
	}
	return decision{}
}

func (f *decisionFeed) isSettled(round uint64) bool { return round <= f.getNewest().GetRound() }

// observeRelayedDecision takes the last decision that the control group knows, which may be nil.
func (f *decisionFeed) observeRelayedDecision(signed *hushpb.Signed) {
	relayed, _ := hushpb.Unmarshal[hushpb.Decision](signed.GetPayload()) // The control group has verified it.
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if relayed.GetRound() > f.relayed.GetRound() {
		f.relayed, f.relayedTime, f.firstRelayedRound = relayed, time.Now(), cmp.Or(f.firstRelayedRound, relayed.Round)
	}
}

// isPartitioned reports whether this node reaches no mailbox control replica, while the control group still receives decisions.
func (f *decisionFeed) isPartitioned() bool {
	return f.isMissingDecisions() && f.env.Pool.IsIsolatedFrom(f.env.Store.Topology(directory.Mailbox).GetControl())
}

// isMissingDecisions reports whether the control group has two recent decisions that this node lacks. When the mailbox tier
// itself fails, any node can miss its last decision, and a node that starts during the outage misses all of them.
func (f *decisionFeed) isMissingDecisions() bool {
	f.mutex.Lock()
	previousRound, firstRound, age := f.relayed.GetPreviousRound(), f.firstRelayedRound, time.Since(f.relayedTime)
	f.mutex.Unlock()
	return age < f.env.Network.RoundInterval+evictionTimeout && previousRound > firstRound && !f.isSettled(previousRound)
}

// waitForDecision returns the decision that settles round. It fails only when ctx ends.
func (f *decisionFeed) waitForDecision(ctx context.Context, round uint64) (decision, error) {
	if err := f.WaitUntil(ctx, func() bool { return f.isSettled(round) }); err != nil {
		return decision{}, err
	}
	for {
		if found, err := f.findDecision(ctx, round); err == nil {
			return found, nil
		}
		if err := notify.Sleep(ctx, retryInterval); err != nil {
			return decision{}, err
		}
	}
}

// findDecision returns the decision of a settled round. For a round that is past the mailbox tier's
// retention, it returns a later decision.
func (f *decisionFeed) findDecision(ctx context.Context, round uint64) (decision, error) {
	for _, recent := range slices.Backward(f.listRecent()) {
		if recent.settlesRound(round) {
			return recent, nil
		}
	}
	if err := f.lookupSlots.Acquire(ctx, 1); err != nil {
		return decision{}, err
	}
	defer f.lookupSlots.Release(1)
	return callControl(ctx, f.env, directory.Mailbox, func(ctx context.Context, connection grpc.ClientConnInterface) (decision, error) {
		verified, signed, err := f.env.FetchDecision(ctx, connection, round-1, func(*hushpb.Decision) bool { return true })
		return decision{verified, signed}, err
	})
}
