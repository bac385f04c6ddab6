package dataflow

import (
	"context"
	"slices"
	"time"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/protocol/directory"
)

// warmInterval bounds how long a standby site lacks a connection after a restart or an outage.
const warmInterval = 2 * time.Second

// warmStandbySite keeps a node of a site that rounds do not prefer connected to its sources in that site. A round
// that fails over would otherwise set up routes and connections at each of its stages in turn. It runs until ctx ends.
func (e *Engine) warmStandbySite(ctx context.Context) {
	for notify.WaitForTick(ctx, warmInterval) == nil {
		e.pool.WarmNodes(listStandbyPeers(e.store, e.operator, e.nodeName)...)
	}
}

// listStandbyPeers returns the nodes that run tasks in nodeName's site, for its operator and the adjacent ones.
// It returns none unless nodeName runs tasks, in another site than the first.
func listStandbyPeers(store *directory.Store, operator directory.Operator, nodeName string) (peers []string) {
	topology, site := store.Topology(operator), store.FindSite(nodeName)
	if slices.Index(topology.ListSites(), site) < 1 || !slices.Contains(listTaskNodes(topology), nodeName) {
		return nil
	}
	for adjacent := max(operator-1, directory.Entry); adjacent <= min(operator+1, directory.Mailbox); adjacent++ {
		peers = append(peers, listTaskNodes(store.Topology(adjacent))...)
	}
	return slices.DeleteFunc(peers, func(name string) bool { return store.FindSite(name) != site })
}

func listTaskNodes(topology *directory.Topology) []string {
	nodeNames := slices.Clone(topology.GetWorkers())
	for _, shard := range topology.GetShards() {
		nodeNames = append(nodeNames, shard.Replicas...)
	}
	return nodeNames
}
