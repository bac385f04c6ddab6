package daemon

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"hushmarket.example/hush/internal/base/durable"
	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/node/gossip"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/moderation"
)

// FirstIncarnation is the incarnation of a group that has never lost a majority of its disks.
const FirstIncarnation = 1

// bootstrapMarkerName holds the arguments of a Bootstrap that may be repeated. A start deletes it.
const bootstrapMarkerName = "bootstrap-v1"

// BootstrapOptions selects what Bootstrap writes.
type BootstrapOptions struct {
	// RaftGroups holds names such as "control" and "shard-2". Empty means all that the node hosts.
	RaftGroups []string
	// Incarnation must be the same on all of a group's replicas, and new for that group.
	Incarnation uint64
	// DiscardState deletes what the groups have stored. Without it or KeepState, stored state is an error that wraps fs.ErrExist.
	DiscardState bool
	// KeepState makes this node's stored state the initial state of the groups. Set it on exactly one replica.
	KeepState bool
	// RepeatsUntilStart lets a call with the same arguments succeed after a complete one too, until Run starts the node.
	RepeatsUntilStart bool
}

// SelectsGroup reports whether the options apply to group. A shard's name also selects its chunk store.
func (o BootstrapOptions) SelectsGroup(group role.Group) bool {
	return len(o.RaftGroups) == 0 || slices.Contains(o.RaftGroups, group.Name) ||
		group.IsChunkStore() && o.SelectsGroup(role.ShardGroup(group.Shard))
}

// RefreshTopologies updates files from every control replica that answers. A node's files are as old
// as its bundle, and replicas that bootstrap from different member lists form no group.
func RefreshTopologies(ctx context.Context, files *provision.NodeFiles) {
	const timeout = 3 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var nodeNames []string
	for _, operator := range directory.Operators {
		nodeNames = append(nodeNames, files.Store.Topology(operator).Control...)
	}
	gossip.RefreshStore(ctx, files.Store, files.Certificate, nodeNames)
	files.Topology = files.Store.Topology(files.Topology.Operator)
}

// Bootstrap writes the initial state of new Raft groups into the data directory of a stopped node.
func Bootstrap(topology *directory.Topology, nodeName, dataDirectory string, options BootstrapOptions) error {
	groups := role.ListGroups(topology, nodeName)
	for _, name := range options.RaftGroups {
		if !slices.ContainsFunc(groups, func(group role.Group) bool { return group.Name == name }) {
			return fmt.Errorf("node %s hosts no Raft group %q: expected control, rounds, shard-NUMBER or shard-NUMBER/chunks", nodeName, name)
		}
	}
	lock, err := lockDataDirectory(dataDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	markerPath, marker := filepath.Join(dataDirectory, bootstrapMarkerName), fmt.Sprint(topology.Version, options)
	earlierMarker, _ := os.ReadFile(markerPath)
	_ = durable.WriteFile(markerPath, []byte(marker)) // DiscardState must work on a full disk.
	err = bootstrapGroups(topology, nodeName, dataDirectory, options, string(earlierMarker) == marker)
	if err == nil && !options.RepeatsUntilStart || errors.Is(err, fs.ErrExist) {
		return errors.Join(err, removeBootstrapMarker(dataDirectory))
	}
	return err
}

func removeBootstrapMarker(dataDirectory string) error {
	return os.RemoveAll(filepath.Join(dataDirectory, bootstrapMarkerName))
}

// bootstrapGroups skips the groups that have state, if isRepeated.
func bootstrapGroups(topology *directory.Topology, nodeName, dataDirectory string, options BootstrapOptions, isRepeated bool) error {
	for _, group := range role.ListGroups(topology, nodeName) {
		if !options.SelectsGroup(group) {
			continue
		}
		if group.IsChunkStore() {
			if err := bootstrapChunkGroup(topology, group, nodeName, dataDirectory, options, isRepeated); err != nil {
				return err
			}
			continue
		}
		if options.KeepState {
			if err := group.BootstrapSurvivor(topology, nodeName, dataDirectory, options.Incarnation); err != nil {
				return err
			}
			continue
		}
		if options.DiscardState {
			// A chunk store's mount point is emptied, and remains.
			if err := os.RemoveAll(filepath.Join(dataDirectory, group.Name)); err != nil && !errors.Is(err, syscall.EBUSY) {
				return err
			}
		}
		if err := group.Bootstrap(topology, nodeName, dataDirectory, options.Incarnation); err != nil && (!isRepeated || !errors.Is(err, fs.ErrExist)) {
			return err
		}
		if topology.Operator == directory.Moderation {
			if err := errors.Join(moderation.Bootstrap(dataDirectory), moderation.SetLossMarker(dataDirectory, options.Incarnation > FirstIncarnation)); err != nil {
				return err
			}
		}
	}
	return nil
}
