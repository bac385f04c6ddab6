package gossip

// A forced publication, or a bundle, bypasses the proposal, so two topologies can have one version. A node that meets
// the other one asks the control replicas of each which they hold. An order by content alone would let one outdated
// bundle revert a published edit.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"sync"
	"sync/atomic"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// summarizeWithSignatures returns a request whose answer lists the conflicting topologies.
func summarizeWithSignatures(store *directory.Store) *hushpb.SyncRequest {
	request := store.Summarize()
	for _, operator := range directory.Operators {
		request.TopologySignatures = append(request.TopologySignatures, store.Topology(operator).Signed.GetSignature())
	}
	return request
}

func listConflictingTopologies(store *directory.Store, request *hushpb.SyncRequest) (conflicting []*hushpb.Signed) {
	for index := range min(len(directory.Operators), len(request.TopologyVersions), len(request.TopologySignatures)) {
		held := store.Topology(directory.Operators[index])
		if held.Signed != nil && held.Version == request.TopologyVersions[index] && !bytes.Equal(held.Signed.Signature, request.TopologySignatures[index]) {
			conflicting = append(conflicting, held.Signed)
		}
	}
	return conflicting
}

// resolveConflicts runs beside the pulls, which it would delay by syncTimeout if a replica does not answer.
func (g *Gossip) resolveConflicts(ctx context.Context) {
	for notify.Sleep(ctx, syncInterval) == nil {
		select {
		case conflicting := <-g.conflicts:
			for _, adopted := range adoptPrevailingTopologies(ctx, g.env.Store, g.env.Certificate, conflicting) {
				g.env.Logger.Warn("discarded a topology for another of the same version: its operator must repeat the discarded edit",
					"operator", directory.FormatOperator(adopted.Operator), "version", adopted.Version)
			}
		case <-ctx.Done():
		}
	}
}

// adoptPrevailingTopologies returns those of conflicting that have replaced a topology of store.
func adoptPrevailingTopologies(ctx context.Context, store *directory.Store, certificate tls.Certificate, conflicting []*hushpb.Signed) (adopted []*directory.Topology) {
	received := directory.NewStore(store.Network)
	_ = received.Merge(&hushpb.PublicState{Topologies: conflicting}) // It skips invalid documents.
	for _, operator := range directory.Operators {
		held, other := store.Topology(operator), received.Topology(operator)
		if other.Version != held.Version || bytes.Equal(other.Signed.GetPayload(), held.Signed.GetPayload()) {
			continue
		}
		heldVotes := make(chan topologyVotes, 1)
		go func() { heldVotes <- countVotes(ctx, held, store, certificate) }()
		if countVotes(ctx, other, store, certificate).prevailsOver(<-heldVotes) && store.ReplaceTopology(held, other) {
			adopted = append(adopted, other)
		}
	}
	return adopted
}

// topologyVotes counts the control replicas of a topology that hold it, and those that did not answer.
type topologyVotes struct {
	topology                     *directory.Topology
	holderCount, unansweredCount int
}

func (v topologyVotes) hasMajority() bool { return 2*v.holderCount > len(v.topology.Control) }

// prevailsOver lets only a majority replace a topology that may have one. Both can have a majority if their replicas differ.
func (v topologyVotes) prevailsOver(held topologyVotes) bool {
	if v.hasMajority() != held.hasMajority() {
		return v.hasMajority()
	}
	if !v.hasMajority() && 2*(held.holderCount+held.unansweredCount) > len(held.topology.Control) {
		return false
	}
	return v.holderCount > 0 && cmp.Or(cmp.Compare(held.holderCount, v.holderCount), bytes.Compare(v.topology.Signed.Payload, held.topology.Signed.Payload)) < 0
}

func countVotes(ctx context.Context, topology *directory.Topology, store *directory.Store, certificate tls.Certificate) topologyVotes {
	ctx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	addresses := directory.NewStore(store.Network)
	_ = addresses.Merge(wrapTopology(topology)) // It has been parsed before.
	pool := transport.NewPool(addresses, certificate)
	pool.Dialer = transport.GetDialer(ctx)
	defer pool.Close()
	request := store.Summarize()
	request.TopologyVersions[topology.Operator-directory.Entry] = 0
	var holderCount, unansweredCount atomic.Int32
	var calls sync.WaitGroup
	for _, nodeName := range topology.Control {
		calls.Go(func() {
			if answer := directory.NewStore(store.Network); syncStore(ctx, pool, nodeName, request, answer) != nil {
				unansweredCount.Add(1)
			} else if bytes.Equal(answer.Topology(topology.Operator).Signed.GetPayload(), topology.Signed.Payload) {
				holderCount.Add(1)
			}
		})
	}
	calls.Wait()
	return topologyVotes{topology, int(holderCount.Load()), int(unansweredCount.Load())}
}
