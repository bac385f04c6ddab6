package role

import (
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/replica"
)

// Group identifies one Raft group within an operator.
type Group struct {
	// Name is also the group's subdirectory of a node's data directory.
	Name string
	// Shard is the shard number, or 0 for a group on the control replicas.
	Shard uint32
}

var (
	// ControlGroup holds a hop's keys and bindings, the mailbox tier's decisions, or moderation's state.
	ControlGroup = Group{Name: "control"}
	// RoundsGroup is the entry's second control group, which opens rounds.
	RoundsGroup = Group{Name: "rounds"}
)

// ShardGroup returns the group of an entry shard or a mailbox shard.
func ShardGroup(number uint32) Group {
	return Group{Name: fmt.Sprintf("shard-%d", number), Shard: number}
}

const chunkGroupSuffix = "/chunks"

// ChunkGroup returns the group of a mailbox shard's chunk store. It has the shard's replicas, and its
// directory is inside the shard's.
func ChunkGroup(number uint32) Group {
	return Group{Name: ShardGroup(number).Name + chunkGroupSuffix, Shard: number}
}

// IsChunkStore reports whether the group is a result of ChunkGroup.
func (g Group) IsChunkStore() bool { return strings.HasSuffix(g.Name, chunkGroupSuffix) }

// ListNested returns the group, and then the groups whose directories are inside its own on operator's nodes.
func (g Group) ListNested(operator directory.Operator) []Group {
	if operator == directory.Mailbox && g.Shard != 0 && !g.IsChunkStore() {
		return []Group{g, ChunkGroup(g.Shard)}
	}
	return []Group{g}
}

// ParseGroup returns the group whose Name is name.
func ParseGroup(name string) (group Group, isGroup bool) {
	shardName, isChunkStore := strings.CutSuffix(name, chunkGroupSuffix)
	if number, err := strconv.ParseUint(strings.TrimPrefix(shardName, "shard-"), 10, 32); err == nil && number != 0 {
		if group = ShardGroup(uint32(number)); isChunkStore {
			group = ChunkGroup(group.Shard)
		}
		return group, group.Name == name
	}
	return Group{Name: name}, name == ControlGroup.Name || name == RoundsGroup.Name
}

// ListGroups returns every group that has a replica on the named node. A chunk store follows its shard.
func ListGroups(topology *directory.Topology, nodeName string) []Group {
	groups := []Group{ControlGroup}
	if topology.Operator == directory.Entry {
		groups = append(groups, RoundsGroup)
	}
	for _, shard := range topology.Shards {
		groups = append(groups, ShardGroup(shard.Number).ListNested(topology.Operator)...)
	}
	return slices.DeleteFunc(groups, func(group Group) bool { return !slices.Contains(group.ListMembers(topology), nodeName) })
}

// ListSimilarNodes returns the nodes that have the same work as the named one, and includes it: the
// replicas of its shard, or else of its control group, or else the share workers or fronts, or else the workers.
func ListSimilarNodes(topology *directory.Topology, nodeName string) []string {
	if groups := ListGroups(topology, nodeName); len(groups) > 0 {
		return groups[len(groups)-1].ListMembers(topology)
	}
	if liveNodes := topology.ListLiveNodes(); !topology.CarriesRounds(nodeName) && slices.Contains(liveNodes, nodeName) {
		return liveNodes
	}
	return topology.Workers
}

// ListMembers returns the names of the group's replicas.
func (g Group) ListMembers(topology *directory.Topology) []string {
	if g.Shard == 0 {
		return topology.Control
	}
	return topology.FindShard(g.Shard).GetReplicas()
}

// listSuccessors returns the group's replicas in the order of their sites.
func (g Group) listSuccessors(topology *directory.Topology) []string {
	return slices.SortedStableFunc(slices.Values(g.ListMembers(topology)), func(a, b string) int {
		return strings.Compare(topology.FindNode(a).Site, topology.FindNode(b).Site)
	})
}

// Bootstrap writes the initial state of a new group into one node's data directory. All of the
// group's replicas must be given the same incarnation.
func (g Group) Bootstrap(topology *directory.Topology, nodeName, dataDirectory string, incarnation uint64) error {
	return replica.Bootstrap(filepath.Join(dataDirectory, g.Name), nodeName, g.ListMembers(topology), incarnation)
}

// BootstrapSurvivor is Bootstrap for the one replica whose state the new incarnation keeps.
func (g Group) BootstrapSurvivor(topology *directory.Topology, nodeName, dataDirectory string, incarnation uint64) error {
	return replica.BootstrapSurvivor(filepath.Join(dataDirectory, g.Name), nodeName, g.ListMembers(topology), incarnation)
}
