package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// ErrNotDrained refuses the removal of a mailbox shard whose records have not all moved.
var ErrNotDrained = errors.New("still holds addresses: publish again once it has drained")

// WriteTopology replaces an operator's editable topology.
func (d Deployment) WriteTopology(topology *hushpb.Topology) error {
	encoded, err := encodeTopology(topology)
	if err != nil {
		return err
	}
	return writeFile(d.GetTopologyPath(topology.Operator), encoded)
}

// ListRetainedControl returns the control replicas of current that the operator's editable topology
// keeps, at the same address. Only they can distribute that topology, because nodes fetch it from
// the addresses in current, and a node applies it at once.
func (d Deployment) ListRetainedControl(current *directory.Topology) (nodeNames []string, _ error) {
	edited, err := parseFile(d.GetTopologyPath(current.Operator), parseTopology)
	if err != nil {
		return nil, err
	}
	for _, node := range edited.Nodes {
		if slices.Contains(current.Control, node.Name) && slices.Contains(edited.Control, node.Name) && node.Address == current.FindNode(node.Name).Address {
			nodeNames = append(nodeNames, node.Name)
		}
	}
	return nodeNames, nil
}

// loadSignedTopology reads and verifies an operator's signed topology.
func (d Deployment) loadSignedTopology(network *directory.Network, operator directory.Operator) (*directory.Topology, error) {
	return loadTopologyFile(d.GetSignedTopologyPath(operator), network, operator)
}

func loadTopologyFile(path string, network *directory.Network, operator directory.Operator) (*directory.Topology, error) {
	return parseFile(path, func(data []byte) (*directory.Topology, error) {
		signed, err := hushpb.Unmarshal[hushpb.Signed](data)
		if err != nil {
			return nil, err
		}
		topology, err := network.ParseTopology(signed)
		if err != nil {
			return nil, err
		}
		return topology, validateOperator(topology.Topology, operator)
	})
}

// saveSignedTopology replaces an operator's signed topology.
func (d Deployment) saveSignedTopology(topology *directory.Topology) error {
	return writeFile(d.GetSignedTopologyPath(topology.Operator), hushpb.Marshal(topology.Signed))
}

func validateOperator(topology *hushpb.Topology, expected directory.Operator) error {
	if topology.Operator != expected {
		return fmt.Errorf("operator is %s, expected %s", directory.FormatOperator(topology.Operator), directory.FormatOperator(expected))
	}
	return nil
}

// SignTopology validates an operator's editable topology and, if it differs from the signed one,
// signs and saves it as the next version. occupiedShards lists the mailbox shards that hold
// addresses. If it is empty they are unknown, and no mailbox shard may be removed.
// usedShards lists the shards that are known to have existed, besides those that the signed topology records.
func (d Deployment) SignTopology(network *directory.Network, operator directory.Operator, occupiedShards []uint32, usedShards ...uint32) (*directory.Topology, error) {
	key, err := d.LoadIdentityKey(network, operator)
	if err != nil {
		return nil, err
	}
	previous, err := d.loadSignedTopology(network, operator)
	isFirst := errors.Is(err, fs.ErrNotExist)
	if isFirst {
		previous, err = directory.NewStore(network).Topology(operator), d.verifyGenesis(network)
	} else if err == nil {
		previous, err = d.RebaseTopology(network, previous)
	}
	if err != nil {
		return nil, err
	}
	next, err := parseFile(d.GetTopologyPath(operator), func(data []byte) (*directory.Topology, error) {
		edited, err := parseTopology(data)
		if err != nil {
			return nil, err
		}
		if err := validateOperator(edited, operator); err != nil {
			return nil, err
		}
		if edited.Version, edited.RemovedShards = previous.Version, previous.RemovedShards; !proto.Equal(edited, previous.Topology) {
			edited.Version++
			edited.RemovedShards = listRemovedShards(previous, edited, usedShards)
		}
		next, err := network.ParseTopology(network.Sign(key, edited))
		if err != nil {
			return nil, err
		}
		return next, validateChange(previous, next, occupiedShards, listRemovedShards(previous, previous.Topology, usedShards))
	})
	if err != nil {
		return nil, err
	}
	if isFirst {
		err = d.MarkPublished(next)
	} else {
		err = d.recordUnpublishedChange(network, previous, next)
	}
	if err == nil {
		err = d.saveOwnTopology(baseFileName, next)
	}
	if err != nil {
		return nil, err
	}
	return next, d.saveSignedTopology(next)
}

// listRemovedShards returns the shard numbers that previous or usedShards knows and next does not list, ascending.
func listRemovedShards(previous *directory.Topology, next *hushpb.Topology, usedShards []uint32) []uint32 {
	numbers := slices.Concat(previous.RemovedShards, usedShards)
	for _, shard := range previous.Shards {
		numbers = append(numbers, shard.Number)
	}
	slices.Sort(numbers)
	return slices.DeleteFunc(slices.Compact(numbers), func(number uint32) bool {
		return slices.ContainsFunc(next.Shards, func(shard *hushpb.Shard) bool { return shard.Number == number })
	})
}

// validateReplicaChange requires a majority of a group to stay, because a node stops its replica as
// soon as it sees a topology that omits it.
func validateReplicaChange(groupName string, previous, next []string) error {
	removed := slices.DeleteFunc(slices.Clone(previous), func(name string) bool { return slices.Contains(next, name) })
	if len(removed) > 0 && 2*len(removed) >= len(previous) {
		return fmt.Errorf("removing replicas %v leaves %s without a quorum: replace one replica at a time", removed, groupName)
	}
	return nil
}

func validateQuorums(previous, next *directory.Topology) error {
	problems := []error{validateReplicaChange("control", previous.Control, next.Control)}
	for _, shard := range previous.Shards {
		if kept := next.FindShard(shard.Number); kept != nil {
			problems = append(problems, validateReplicaChange(fmt.Sprintf("shard %d", shard.Number), shard.Replicas, kept.Replicas))
		}
	}
	return errors.Join(problems...)
}

// validateChange refuses a change that would lose a shard's data or a group's quorum, or reuse one of removedShards.
func validateChange(previous, next *directory.Topology, occupiedShards, removedShards []uint32) error {
	problems := []error{validateQuorums(previous, next)}
	for _, shard := range previous.Shards {
		if next.FindShard(shard.Number) != nil {
			continue
		} else if !shard.Draining {
			problems = append(problems, fmt.Errorf("shard %d is still active: publish it with 'draining = true' before removing it", shard.Number))
		} else if next.Operator == directory.Mailbox && len(occupiedShards) == 0 {
			problems = append(problems, fmt.Errorf("cannot confirm that shard %d has drained: publish through a ready mailbox control replica", shard.Number))
		} else if next.Operator == directory.Mailbox && slices.Contains(occupiedShards, shard.Number) {
			problems = append(problems, fmt.Errorf("shard %d %w", shard.Number, ErrNotDrained))
		}
	}
	for _, shard := range next.Shards {
		switch {
		case previous.FindShard(shard.Number) != nil, slices.Contains(occupiedShards, shard.Number):
			// An occupied shard is not new: a restore has undone its draining.
		case slices.Contains(removedShards, shard.Number):
			// The other groups would treat the new shard as the removed one after a loss of every disk.
			problems = append(problems, fmt.Errorf("shard %d was removed, so its number cannot be reused: choose one other than %v", shard.Number, removedShards))
		case slices.ContainsFunc(shard.Replicas, func(name string) bool { return previous.FindNode(name) != nil }):
			// A running node would start its replica empty, before it could be bootstrapped.
			problems = append(problems, fmt.Errorf("shard %d is new, so its replicas must be new nodes", shard.Number))
		}
	}
	return errors.Join(problems...)
}

// SaveTopologies saves the topologies of store that are newer than the deployment's. An editable
// topology that is thereby out of date is renamed to topology.toml.old, and rewritten. If it held an edit,
// the result is ErrOutdatedEdit, after everything has been saved.
func (d Deployment) SaveTopologies(store *directory.Store) error {
	saved, err := d.LoadStore()
	if err != nil {
		return err
	}
	var discardedEdits []error
	for _, operator := range directory.Operators {
		topology, hasEdit := store.Topology(operator), d.hasUnsignedEdit(store.Network, saved.Topology(operator))
		if _, err := d.RebaseTopology(store.Network, topology); err != nil && !errors.Is(err, ErrOutdatedEdit) {
			return err
		} else if hasEdit {
			discardedEdits = append(discardedEdits, err)
		}
		if topology.Version <= saved.Topology(operator).Version {
			continue
		}
		if err := d.saveSignedTopology(topology); err != nil {
			return err
		}
	}
	return errors.Join(discardedEdits...)
}
