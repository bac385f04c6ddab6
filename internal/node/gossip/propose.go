package gossip

// A proposal passes through its operator's control replicas in the order of their names. For each version that a
// proposer holds, a replica keeps the first successor that it receives, and that one is passed on. So at most one
// successor is held by a majority. A replica forgets it at a restart, and adopts only the winner, through gossip.

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

const (
	// majorityTimeout spans a restart of the replicas' roles, which the previous edit can cause.
	majorityTimeout    = 10 * time.Second
	majorityRetryDelay = 100 * time.Millisecond
)

// ErrNoMajority means that the other replicas could accept another topology, so the proposed one was not adopted.
var ErrNoMajority = errors.New("no majority of the control replicas")

// heldProposal is the first successor of baseVersion that a replica has received.
type heldProposal struct {
	mutex       sync.Mutex
	baseVersion uint64
	topology    *directory.Topology
}

// holdProposal returns the successor of the caller's version that this node holds, which may be the proposed one.
func (g *Gossip) holdProposal(request *hushpb.SyncRequest) (*directory.Topology, error) {
	received := directory.NewStore(g.env.Network)
	if err := received.Merge(request.Proposed); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	var versions [directory.Moderation]uint64
	copy(versions[:], request.TopologyVersions)
	baseVersion, proposed, held := versions[g.env.Operator-directory.Entry], received.Topology(g.env.Operator), &g.proposal
	held.mutex.Lock()
	defer held.mutex.Unlock()
	switch adopted := g.env.Topology(); {
	case adopted.Version > baseVersion:
		return adopted, nil
	case proposed.Version <= baseVersion || held.baseVersion > baseVersion:
		return nil, status.Errorf(codes.FailedPrecondition, "version %d cannot succeed version %d", proposed.Version, baseVersion)
	case held.baseVersion < baseVersion:
		held.baseVersion, held.topology = baseVersion, proposed
	}
	return held.topology, nil
}

// RefreshFromMajority updates store from a majority of voters, or returns ErrNoMajority.
func RefreshFromMajority(ctx context.Context, store *directory.Store, certificate tls.Certificate, voters []string) error {
	pool := transport.NewPool(store, certificate)
	pool.Dialer = transport.GetDialer(ctx)
	defer pool.Close()
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, majorityTimeout)
	defer cancel()
	answers := make(chan struct{}, len(voters))
	for _, name := range voters {
		calls.Go(func() {
			for syncStore(ctx, pool, name, store.Summarize(), store) != nil {
				if notify.Sleep(ctx, majorityRetryDelay) != nil {
					return
				}
			}
			answers <- struct{}{}
		})
	}
	for range len(voters)/2 + 1 {
		select {
		case <-answers:
		case <-ctx.Done():
			return fmt.Errorf("%w %v answers", ErrNoMajority, voters)
		}
	}
	return nil
}

// ProposeTopology adds to store the successor of its topology that a majority of voters holds, which need not be proposed.
// Without voters, it adds the last answering replica's. A replica that does not answer within syncTimeout is skipped.
func ProposeTopology(ctx context.Context, store *directory.Store, certificate tls.Certificate, proposed *directory.Topology, voters []string) error {
	// The replicas keep their current addresses until they have the proposal.
	current := directory.NewStore(store.Network)
	if err := current.Merge(store.Export(nil)); err != nil || current.Topology(proposed.Operator).Version >= proposed.Version {
		return err
	}
	if len(voters) > 0 { // A minority must not hold the proposal, where it could later win.
		if err := RefreshFromMajority(ctx, store, certificate, voters); err != nil {
			return err
		}
	}
	base, request := current.Topology(proposed.Operator), current.Summarize()
	pool := transport.NewPool(current, certificate)
	pool.Dialer = transport.GetDialer(ctx)
	defer pool.Close()
	votes := map[string]*directory.Topology{}
	for startTime := time.Now(); store.Topology(base.Operator).Version == base.Version; {
		for _, name := range slices.Sorted(slices.Values(base.Control)) {
			held := directory.NewStore(store.Network)
			request.Proposed = wrapTopology(proposed)
			callContext, cancel := context.WithTimeout(ctx, syncTimeout)
			if syncStore(callContext, pool, name, request, held) == nil {
				if answer := held.Topology(base.Operator); answer.Version > base.Version { // An earlier release returns none.
					proposed = answer
				}
				votes[name] = proposed
			}
			cancel()
		}
		if len(voters) == 0 {
			return store.Merge(wrapTopology(proposed))
		}
		if winner := findWinner(votes, voters); winner != nil {
			return store.Merge(wrapTopology(winner))
		}
		if time.Since(startTime) > majorityTimeout || notify.Sleep(ctx, majorityRetryDelay) != nil {
			return fmt.Errorf("%w %v has accepted the edit, which can still take effect at the next publication", ErrNoMajority, voters)
		}
	}
	return nil
}

// findWinner returns the topology that a majority of voters holds, or nil.
func findWinner(votes map[string]*directory.Topology, voters []string) *directory.Topology {
	for _, candidate := range votes {
		count := 0
		for _, name := range voters {
			if vote := votes[name]; vote != nil && bytes.Equal(vote.Signed.Payload, candidate.Signed.Payload) {
				count++
			}
		}
		if 2*count > len(voters) {
			return candidate
		}
	}
	return nil
}

func wrapTopology(topology *directory.Topology) *hushpb.PublicState {
	return &hushpb.PublicState{Topologies: []*hushpb.Signed{topology.Signed}}
}
