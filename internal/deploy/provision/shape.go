package provision

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// ShardReplicaCount is the number of replicas of a generated shard.
const ShardReplicaCount = 3

// Shape describes generated topologies. The zero value has three nodes for each operator.
//
// An operator's nodes are named OPERATOR-1, OPERATOR-2 and so on: first the control replicas,
// then the shards' replicas, then the extra workers, then the fronts or share workers.
type Shape struct {
	// ControlCount is the number of control replicas of each operator. It defaults to 3. With 1, shards have
	// one replica too, and the network stops with any node.
	ControlCount int `toml:"control_replicas"`
	// DedicatedControl keeps shards and mixing off the control replicas, and so needs extra
	// workers. Otherwise the control replicas mix, and the first three also host shard 1.
	DedicatedControl bool `toml:"dedicated_control"`
	// ExtraWorkerCount is the number of nodes of each hop that only mix.
	ExtraWorkerCount int `toml:"extra_workers"`
	// ShareWorkerCount is the number of nodes of each of hops 2 to 4 that only compute shares. With 0, the mix workers compute them.
	ShareWorkerCount int `toml:"share_workers"`
	// FrontCount is the number of nodes of hop 1 that only serve live connections. With 0, the shards' replicas serve them.
	FrontCount int `toml:"fronts"`
	// EntryShardCount, MailboxShardCount and PartitionCount default to 1.
	EntryShardCount   int    `toml:"entry_shards"`
	MailboxShardCount int    `toml:"mailbox_shards"`
	PartitionCount    uint32 `toml:"partitions"`
	// RoundCapacity and ActiveMemberCount are the fields of hushpb.Topology.
	RoundCapacity     uint32 `toml:"round_capacity"`
	ActiveMemberCount uint64 `toml:"active_members"`
}

func (s Shape) applyDefaults() Shape {
	s.ControlCount, s.PartitionCount = cmp.Or(s.ControlCount, ShardReplicaCount), cmp.Or(s.PartitionCount, 1)
	s.EntryShardCount, s.MailboxShardCount = cmp.Or(s.EntryShardCount, 1), cmp.Or(s.MailboxShardCount, 1)
	return s
}

// Validate checks the ranges of the counts.
func (s Shape) Validate() error { return s.validateCounts(true) }

func (s Shape) validateCounts(hasWorkers bool) error {
	s = s.applyDefaults()
	if s.ControlCount == 2 {
		return errors.New("control replica count is 2, which tolerates no more failures than 1: expected 1, or 3 to 9")
	}
	minWorkerCount := 0
	if s.DedicatedControl && hasWorkers {
		minWorkerCount = 1
	}
	for _, limit := range []struct {
		name                    string
		value, minimum, maximum int
	}{
		{"control replica count", s.ControlCount, 1, 9},
		{"extra worker count", s.ExtraWorkerCount, minWorkerCount, directory.MaxPartitionCount},
		{"share worker count", s.ShareWorkerCount, 0, directory.MaxPartitionCount},
		{"front count", s.FrontCount, 0, 1024},
		{"entry shard count", s.EntryShardCount, 1, 1024},
		{"mailbox shard count", s.MailboxShardCount, 1, 1024},
		{"partition count", int(s.PartitionCount), 1, directory.MaxPartitionCount},
	} {
		if limit.value < limit.minimum || limit.value > limit.maximum {
			return fmt.Errorf("%s is %d, expected %d to %d", limit.name, limit.value, limit.minimum, limit.maximum)
		}
	}
	return nil
}

// BuildTopology returns an operator's first topology, without addresses. The shape must be valid.
func (s Shape) BuildTopology(operator directory.Operator) *hushpb.Topology {
	s = s.applyDefaults()
	topology := &hushpb.Topology{Operator: operator, Version: 1}
	topology.Control = AddNodes(topology, s.ControlCount)
	var shardCount int
	switch operator {
	case directory.Entry:
		shardCount, topology.PartitionCount, topology.RoundCapacity = s.EntryShardCount, s.PartitionCount, s.RoundCapacity
	case directory.Mailbox:
		shardCount = s.MailboxShardCount
	}
	replicaCount := min(s.ControlCount, ShardReplicaCount)
	for index := range shardCount {
		replicas := slices.Clone(topology.Control[:replicaCount])
		if index > 0 || s.DedicatedControl {
			replicas = AddNodes(topology, replicaCount)
		}
		topology.Shards = append(topology.Shards, &hushpb.Shard{Number: uint32(index + 1), Replicas: replicas})
	}
	if operator <= directory.Exit {
		topology.ActiveMemberCount = s.ActiveMemberCount
		if !s.DedicatedControl {
			topology.Workers = slices.Clone(topology.Control)
		}
		topology.Workers = append(topology.Workers, AddNodes(topology, s.ExtraWorkerCount)...)
	}
	if operator == directory.Entry {
		topology.Fronts = AddNodes(topology, s.FrontCount)
	} else if directory.HasShareWorkers(operator) {
		topology.ShareWorkers = AddNodes(topology, s.ShareWorkerCount)
	}
	return topology
}

// AddNodes appends count nodes without addresses, numbered after the highest in use, and returns their names.
func AddNodes(topology *hushpb.Topology, count int) (names []string) {
	prefix, lastNumber := directory.FormatOperator(topology.Operator)+"-", 0
	for _, node := range topology.Nodes {
		if number, err := strconv.Atoi(strings.TrimPrefix(node.Name, prefix)); err == nil {
			lastNumber = max(lastNumber, number)
		}
	}
	for index := range count {
		name := prefix + strconv.Itoa(lastNumber+1+index)
		topology.Nodes, names = append(topology.Nodes, &hushpb.Node{Name: name}), append(names, name)
	}
	return names
}
