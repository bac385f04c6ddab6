package removal

import (
	"context"
	"crypto/tls"
	"sync"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/node/gossip"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/role"
)

// DepartureWatcher is the role by which a node learns that it has left the topology, although its peers refuse its gossip.
// The node adopts that topology only once the removal is confirmed, so until then a reverted edit finds its replicas running.
type DepartureWatcher struct {
	Env    *role.Environment
	Gossip *gossip.Gossip
}

// Run implements role.Role.
func (w DepartureWatcher) Run(ctx context.Context) error {
	for lastCause := ""; notify.Sleep(ctx, checkInterval) == nil; {
		if !w.Gossip.IsRefused() && !w.Gossip.IsIsolated() {
			continue
		}
		if err := w.adoptConfirmedDeparture(ctx); err != nil && err.Error() != lastCause && ctx.Err() == nil {
			w.Env.Logger.Info("this node was removed from the topology, and cannot erase its replicas yet", "cause", err)
			lastCause = err.Error()
		}
	}
	return nil
}

func (w DepartureWatcher) adoptConfirmedDeparture(ctx context.Context) error {
	env, newest := w.Env, directory.NewStore(w.Env.Network)
	if err := newest.Merge(&hushpb.PublicState{Topologies: env.Store.Export(nil).Topologies}); err != nil {
		return err
	}
	fetchOwnTopology(ctx, newest, env.Certificate, append(w.Gossip.ChooseFallbackPeers(), env.Topology().Control...))
	topology := newest.Topology(env.Operator)
	if topology.FindNode(env.NodeName) != nil {
		return nil
	}
	pool, running := newPool(ctx, newest, env.Certificate), runningReplicas{env.Replicas}
	defer pool.Close()
	if err := confirmRemovals(ctx, pool, topology, running.listGroups(), running); err != nil {
		return err
	}
	return env.Store.Merge(&hushpb.PublicState{Topologies: []*hushpb.Signed{topology.Signed}})
}

// newPool returns a pool for one attempt. A server closes the connection of an unlisted node within seconds.
func newPool(ctx context.Context, store *directory.Store, certificate tls.Certificate) *transport.Pool {
	pool := transport.NewPool(store, certificate)
	pool.Dialer = transport.GetDialer(ctx)
	return pool
}

// fetchOwnTopology adds to store the topology of certificate's operator from each of nodeNames that answers.
func fetchOwnTopology(ctx context.Context, store *directory.Store, certificate tls.Certificate, nodeNames []string) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	pool := newPool(ctx, store, certificate)
	defer pool.Close()
	var calls sync.WaitGroup
	for _, nodeName := range nodeNames {
		if connection, err := pool.Dial(nodeName); err == nil {
			calls.Go(func() {
				documents, _ := hushrpc.NewRemovalClient(connection).GetOwnTopology(ctx, new(hushpb.GetOwnTopologyRequest))
				_ = store.Merge(documents) // It skips invalid documents.
			})
		}
	}
	calls.Wait()
}

// GetOwnTopology implements hushrpc.RemovalServer.
func (e *Eraser) GetOwnTopology(ctx context.Context, _ *hushpb.GetOwnTopologyRequest) (*hushpb.PublicState, error) {
	operator, _ := transport.GetCaller(ctx)
	return &hushpb.PublicState{Topologies: []*hushpb.Signed{e.env.Store.Topology(operator).Signed}}, nil
}

// DepartedNode is a node that the topology in Store does not list.
type DepartedNode struct {
	Operator      directory.Operator
	Store         *directory.Store
	Certificate   tls.Certificate
	DataDirectory string
	stored        *storedReplicas
}

// EraseReplicas erases all of the node's replicas if each one's removal is confirmed. None may be started.
func (d *DepartedNode) EraseReplicas(ctx context.Context) error {
	parents, err := listStoredGroups(d.DataDirectory)
	if err != nil || len(parents) == 0 {
		return err
	}
	var groups []role.Group
	for _, parent := range parents {
		groups = append(groups, parent.ListNested(d.Operator)...)
	}
	if d.stored == nil {
		d.stored = newStoredReplicas(d.DataDirectory)
	}
	fetchOwnTopology(ctx, d.Store, d.Certificate, d.Store.Topology(d.Operator).Control)
	pool := newPool(ctx, d.Store, d.Certificate)
	defer pool.Close()
	if err := confirmRemovals(ctx, pool, d.Store.Topology(d.Operator), groups, d.stored); err != nil {
		return err
	}
	return d.stored.eraseGroups(groups, func(_, directory string) error { return replica.EraseDirectory(directory) })
}
