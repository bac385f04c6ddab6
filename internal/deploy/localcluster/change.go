package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/base/durable"
	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/node/daemon"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
)

// Bootstrap writes the initial state of the named nodes, or of all on this machine if none is
// named. It is for a group's first start only: a node that loses its disk later must start empty,
// and copy the state of its peers.
func (c *Cluster) Bootstrap(nodeNames ...string) error {
	if len(nodeNames) == 0 {
		nodeNames = c.ListNodes()
	}
	return runForEach(nodeNames, func(name string) error {
		return c.bootstrapNode(name, daemon.BootstrapOptions{Incarnation: daemon.FirstIncarnation})
	})
}

func (c *Cluster) bootstrapNode(nodeName string, options daemon.BootstrapOptions) error {
	topology, err := c.findLocalTopology(nodeName)
	if err != nil {
		return err
	}
	return daemon.Bootstrap(topology, nodeName, c.GetDataDirectory(nodeName), options)
}

// Rebootstrap returns an operator's Raft group to service with empty state, after it has lost its
// disks. An empty raftGroup selects all of the operator's groups. It stops the group's nodes on
// this machine, deletes what the group has stored, and starts them. incarnation must be new.
func (c *Cluster) Rebootstrap(operator directory.Operator, raftGroup string, incarnation uint64) error {
	options := daemon.BootstrapOptions{Incarnation: incarnation, DiscardState: true}
	if raftGroup != "" {
		options.RaftGroups = []string{raftGroup}
	}
	names := slices.DeleteFunc(c.ListNodes(), func(name string) bool {
		return !slices.ContainsFunc(role.ListGroups(c.Store.Topology(operator), name), options.SelectsGroup)
	})
	if len(names) == 0 {
		return fmt.Errorf("this machine has no replica of %s %s", directory.FormatOperator(operator), raftGroup)
	}
	if err := runForEach(names, c.StopNode); err != nil {
		return err
	}
	if err := runForEach(names, func(name string) error { return c.bootstrapNode(name, options) }); err != nil {
		return err
	}
	return c.Start(names...)
}

// ChangeTopology replaces an operator's editable topology by an edited copy of the current one, in
// which it gives new nodes loopback addresses, and then calls ApplyTopology.
func (c *Cluster) ChangeTopology(ctx context.Context, operator directory.Operator, edit func(*hushpb.Topology)) error {
	topology := proto.CloneOf(c.Store.Topology(operator).Topology)
	edit(topology)
	if err := provision.AssignAddresses(topology, provision.AllocateLoopback); err != nil {
		return err
	}
	if err := c.Deployment.WriteTopology(topology); err != nil {
		return err
	}
	return c.ApplyTopology(ctx, operator)
}

// ApplyTopology publishes an operator's editable topology to the running cluster. It then bootstraps
// the new shards, starts the new nodes and stops the removed ones, which keep their data until
// EraseRemovedNodes. Nodes on other hosts are left to the caller. A call completes an interrupted one.
func (c *Cluster) ApplyTopology(ctx context.Context, operator directory.Operator) error {
	lock, err := c.lockChange(ctx, operator)
	if err != nil {
		return err
	}
	defer lock.Close()
	previous, err := c.beginChange(operator)
	if err != nil {
		return err
	}
	adminAddress, err := c.findControlReplica(ctx, previous)
	if err == nil {
		err = daemon.PublishTopology(ctx, adminAddress, c.Deployment, c.Store, operator, false) // The lock orders a cluster's edits.
	}
	if err != nil {
		if c.Reload() == nil && c.Store.Topology(operator).Version == previous.Version {
			err = errors.Join(err, c.endChange(operator))
		}
		return err
	}
	return c.updateNodes(previous)
}

// updateNodes ends a change: it starts and stops the nodes by which the signed topology differs from previous.
// A failed change since previous may have added and removed other nodes, which their configuration files show.
func (c *Cluster) updateNodes(previous *directory.Topology) error {
	next := c.Store.Topology(previous.Operator)
	configuredNames, err := c.Deployment.ListConfiguredNodes(previous.Operator)
	if err != nil {
		return err
	}
	if err := c.Deployment.AddTestNodes(c.Network, next.Topology, provision.TestNetwork{}); err != nil {
		return err
	}
	for _, node := range next.Nodes {
		if c.isLocal(node) && (previous.FindNode(node.Name) == nil || !slices.Contains(configuredNames, node.Name)) {
			err = errors.Join(err, c.startNewNode(previous, next, node.Name))
		} else if c.isLocal(node) && len(role.ListGroups(previous, node.Name)) == 0 && len(role.ListGroups(next, node.Name)) > 0 {
			err = errors.Join(err, c.StopNode(node.Name), c.StartNode(node.Name)) // A node reads its identity key only at its start.
		}
	}
	for _, name := range configuredNames {
		if node := previous.FindNode(name); next.FindNode(name) == nil && (node == nil || c.isLocal(node)) {
			err = errors.Join(err, c.removeNode(name))
		}
	}
	if err != nil {
		return err
	}
	return c.endChange(previous.Operator)
}

// removeNode stops a node and deletes its configuration. It leaves the data to EraseRemovedNodes.
func (c *Cluster) removeNode(nodeName string) error {
	if err := c.StopNode(nodeName); err != nil {
		return err
	}
	if err := durable.WriteFile(c.getRunPath(nodeName+removedSuffix), nil); err != nil {
		return err
	}
	return os.RemoveAll(filepath.Dir(c.Deployment.GetNodeConfigPath(nodeName)))
}

func (c *Cluster) startNewNode(previous, next *directory.Topology, nodeName string) error {
	// After an interrupted call, the node may have been started without state.
	if err := c.StopNode(nodeName); err != nil {
		return err
	}
	for _, group := range role.ListGroups(next, nodeName) {
		if group == role.ShardGroup(group.Shard) && previous.FindShard(group.Shard) == nil {
			options := daemon.BootstrapOptions{RaftGroups: []string{group.Name}, Incarnation: daemon.FirstIncarnation}
			if err := c.bootstrapNode(nodeName, options); err != nil && !errors.Is(err, fs.ErrExist) {
				return err
			}
		}
	}
	return c.StartNode(nodeName)
}

// findControlReplica returns the admin address of a control replica that answers and that the editable
// topology retains: a ready one if possible.
func (c *Cluster) findControlReplica(ctx context.Context, topology *directory.Topology) (adminAddress string, _ error) {
	retained, err := c.Deployment.ListRetainedControl(topology)
	if err != nil {
		return "", err
	}
	for _, name := range retained {
		if !slices.Contains(c.Store.Topology(topology.Operator).Control, name) {
			continue // A failed change since topology has removed it.
		}
		status, err := c.GetNodeStatus(ctx, name)
		if err != nil || status.State == StateReady {
			return status.AdminAddress, err
		} else if status.Detail != nil {
			adminAddress = status.AdminAddress
		}
	}
	if adminAddress == "" {
		return "", fmt.Errorf("no control replica of %s answers and keeps its name and address in the edit: start the cluster, and change one replica at a time", directory.FormatOperator(topology.Operator))
	}
	return adminAddress, nil
}
