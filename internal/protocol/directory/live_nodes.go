package directory

import (
	"slices"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// HasShareWorkers reports whether operator is one of the hops that compute the shares of live reads.
func HasShareWorkers(operator Operator) bool { return operator > Entry && operator < Exit }

// ListLiveNodes returns the nodes that serve live reads, in topology order: hop 1's fronts, or the share workers of hops 2 to 4.
func (t *Topology) ListLiveNodes() (nodeNames []string) {
	switch {
	case t.Operator == Entry && len(t.Fronts) > 0:
		return t.Fronts
	case t.Operator == Entry:
		for _, shard := range t.Shards {
			if !shard.Draining {
				nodeNames = append(nodeNames, shard.Replicas...)
			}
		}
	case HasShareWorkers(t.Operator) && len(t.ShareWorkers) > 0:
		return t.ShareWorkers
	case HasShareWorkers(t.Operator):
		return t.Workers
	}
	return nodeNames
}

// CarriesRounds reports whether rounds wait for the named node: it is a mix worker, or a replica of any group.
func (t *Topology) CarriesRounds(nodeName string) bool {
	return slices.Contains(t.Workers, nodeName) || slices.Contains(t.Control, nodeName) ||
		slices.ContainsFunc(t.Shards, func(shard *hushpb.Shard) bool { return slices.Contains(shard.Replicas, nodeName) })
}
