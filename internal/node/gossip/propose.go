package gossip

import (
	"context"
	"crypto/tls"
	"slices"

	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// ProposeTopology passes proposed through its operator's control replicas in the order of their names, and adds the
// result to store. Each replica keeps the first topology of a version that it receives, and that
// one is passed on. So concurrent proposals end with the same topology, unless they reach different replicas.
// A replica that does not answer within syncTimeout is skipped.
func ProposeTopology(ctx context.Context, store *directory.Store, certificate tls.Certificate, proposed *directory.Topology) error {
	control := slices.Sorted(slices.Values(store.Topology(proposed.Operator).Control))
	// The replicas keep their current addresses until they have the proposal.
	current := directory.NewStore(store.Network)
	if err := current.Merge(wrapTopology(store.Topology(proposed.Operator))); err != nil {
		return err
	}
	pool := transport.NewPool(current, certificate)
	pool.Dialer = transport.GetDialer(ctx)
	defer pool.Close()
	request := store.Summarize()
	for _, name := range control {
		// Merge keeps the first topology of a version, so the replica's precedes the proposal.
		held := directory.NewStore(store.Network)
		request.Proposed = wrapTopology(proposed)
		callContext, cancel := context.WithTimeout(ctx, syncTimeout)
		syncStore(callContext, pool, name, request, held)
		cancel()
		if err := held.Merge(wrapTopology(proposed)); err != nil {
			return err
		}
		proposed = held.Topology(proposed.Operator)
	}
	return store.Merge(wrapTopology(proposed))
}

func wrapTopology(topology *directory.Topology) *hushpb.PublicState {
	return &hushpb.PublicState{Topologies: []*hushpb.Signed{topology.Signed}}
}
