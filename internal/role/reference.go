package role

import (
	"slices"

	"hushmarket.example/hush/internal/protocol/directory"
)

// FindReferenceNode returns a node outside the shard of nodeName that has the same work: the next shard's replica
// with the same index, which is normally in the same site. It returns "" if there is none.
func FindReferenceNode(topology *directory.Topology, nodeName string) string {
	for shardIndex, shard := range topology.Shards {
		if index := slices.Index(shard.Replicas, nodeName); index >= 0 {
			next := topology.Shards[(shardIndex+1)%len(topology.Shards)].Replicas
			if reference := next[index%len(next)]; !slices.Contains(shard.Replicas, reference) {
				return reference
			}
		}
	}
	return ""
}
