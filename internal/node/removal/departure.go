package removal

import (
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"strings"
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
	incarnationIDs := map[role.Group]uint64{}
	for _, status := range env.Replicas.Statuses() {
		group, _ := role.ParseGroup(status.Name)
		incarnationIDs[group] = status.IncarnationID
	}
	departed := DepartedNode{Operator: env.Operator, Store: newest, Certificate: env.Certificate, incarnationIDs: incarnationIDs, host: env.Replicas}
	if err := departed.confirmRemovals(ctx); err != nil {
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
	// incarnationIDs has an entry for each replica on the disk.
	incarnationIDs map[role.Group]uint64
	// host is nil unless the replicas are running.
	host *replica.Host
}

// EraseReplicas erases all of the node's replicas if each one's removal is confirmed. None may be started.
func (d *DepartedNode) EraseReplicas(ctx context.Context) error {
	if err := d.loadIncarnationIDs(); err != nil || len(d.incarnationIDs) == 0 {
		return err
	}
	fetchOwnTopology(ctx, d.Store, d.Certificate, d.Store.Topology(d.Operator).Control)
	if err := d.confirmRemovals(ctx); err != nil {
		return err
	}
	for group := range d.incarnationIDs {
		if err := replica.EraseDirectory(filepath.Join(d.DataDirectory, group.Name)); err != nil {
			return err
		}
		delete(d.incarnationIDs, group)
	}
	return nil
}

// loadIncarnationIDs reads the logs, unless an earlier call has succeeded.
func (d *DepartedNode) loadIncarnationIDs() error {
	if d.incarnationIDs != nil {
		return nil
	}
	groups, err := listStoredGroups(d.DataDirectory)
	incarnationIDs := map[role.Group]uint64{}
	for _, group := range groups {
		id, readError := replica.ReadIncarnationID(filepath.Join(d.DataDirectory, group.Name))
		incarnationIDs[group], err = id, errors.Join(err, readError)
	}
	if err == nil {
		d.incarnationIDs = incarnationIDs
	}
	return err
}

func (d *DepartedNode) confirmRemovals(ctx context.Context) error {
	pool := newPool(ctx, d.Store, d.Certificate)
	defer pool.Close()
	topology := d.Store.Topology(d.Operator)
	for _, group := range slices.SortedFunc(maps.Keys(d.incarnationIDs), func(a, b role.Group) int { return strings.Compare(a.Name, b.Name) }) {
		if err := confirmRemoval(ctx, pool, topology, group, d.incarnationIDs[group]); err != nil {
			d.sendDepartures(ctx, topology)
			return err
		}
	}
	return nil
}

func (d *DepartedNode) sendDepartures(ctx context.Context, topology *directory.Topology) {
	pool := newPool(ctx, d.Store, d.Certificate)
	defer pool.Close()
	var calls sync.WaitGroup
	defer calls.Wait()
	for group := range d.incarnationIDs {
		calls.Go(func() {
			sendDepartures(ctx, pool, topology, group, func() (*hushpb.ReplicaDeparture, error) {
				if d.host != nil {
					return d.host.BuildDeparture(group.Name)
				}
				return replica.ReadDeparture(filepath.Join(d.DataDirectory, group.Name))
			})
		})
	}
}
