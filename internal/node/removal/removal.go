// Package removal erases the replicas that the topology has removed from a node.
//
// A node's own topology can be old, so it never suffices. Every current replica of the group must confirm that it has the
// state and that the removal is committed. For a removed shard, every control replica must confirm that the shard is unused.
package removal

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/role"
)

const (
	checkInterval = time.Second
	callTimeout   = 3 * time.Second
)

// Eraser is the role that every node runs.
type Eraser struct {
	hushrpc.UnimplementedRemovalServer
	env   *role.Environment
	roles []role.Role
	// incarnationIDs caches those of the removed replicas.
	incarnationIDs map[role.Group]uint64
}

// NewEraser registers the removal service. roles are the node's other roles.
func NewEraser(env *role.Environment, roles []role.Role) *Eraser {
	e := &Eraser{env: env, roles: roles, incarnationIDs: map[role.Group]uint64{}}
	hushrpc.RegisterRemovalServer(env.Server.AllowUnlistedCallers(), e)
	return e
}

// Run implements role.Role. It returns once no removed replica is left: another removal restarts the node's roles.
func (e *Eraser) Run(ctx context.Context) error {
	groups, err := listStoredGroups(e.env.DataDirectory)
	if err != nil {
		return err
	}
	lastCauses := map[role.Group]string{}
	for _, group := range groups {
		if !slices.Contains(role.ListGroups(e.env.Topology(), e.env.NodeName), group) {
			lastCauses[group] = ""
		}
	}
	for len(lastCauses) > 0 && notify.Sleep(ctx, checkInterval) == nil {
		for group, lastCause := range lastCauses {
			if err := e.eraseIfConfirmed(ctx, group); err == nil {
				e.env.Logger.Info("erased a removed replica", "raft_group", group.Name)
				delete(lastCauses, group)
			} else if err.Error() != lastCause {
				e.env.Logger.Info("a removed replica cannot be erased yet", "raft_group", group.Name, "cause", err)
				lastCauses[group] = err.Error()
			}
		}
	}
	return nil
}

func listStoredGroups(dataDirectory string) (groups []role.Group, err error) {
	entries, err := os.ReadDir(dataDirectory)
	for _, entry := range entries {
		if group, isGroup := role.ParseGroup(entry.Name()); isGroup {
			groups = append(groups, group)
		}
	}
	return groups, err
}

// findConfirmingGroup returns the group whose replicas must confirm the removal of one of group's.
func findConfirmingGroup(topology *directory.Topology, group role.Group) role.Group {
	if len(group.ListMembers(topology)) == 0 {
		return role.ControlGroup
	}
	return group
}

func (e *Eraser) eraseIfConfirmed(ctx context.Context, group role.Group) error {
	groupDirectory := filepath.Join(e.env.DataDirectory, group.Name)
	if _, isKnown := e.incarnationIDs[group]; !isKnown {
		id, err := replica.ReadIncarnationID(groupDirectory)
		if err != nil {
			return err
		}
		e.incarnationIDs[group] = id
	}
	if err := confirmRemoval(ctx, e.env.Pool, e.env.Topology(), group, e.incarnationIDs[group]); err != nil {
		sendDepartures(ctx, e.env.Pool, e.env.Topology(), group, func() (*hushpb.ReplicaDeparture, error) { return replica.ReadDeparture(groupDirectory) })
		return err
	}
	return e.env.Replicas.EraseGroup(group.Name, groupDirectory)
}

// confirmRemoval succeeds if every confirming replica allows the erasure of the caller's replica of group.
func confirmRemoval(ctx context.Context, pool *transport.Pool, topology *directory.Topology, group role.Group, incarnationID uint64) error {
	request := &hushpb.ConfirmRemovalRequest{Group: group.Name, TopologyVersion: topology.Version, IncarnationId: incarnationID}
	for _, nodeName := range findConfirmingGroup(topology, group).ListMembers(topology) {
		if err := requestConfirmation(ctx, pool, nodeName, request); err != nil {
			return fmt.Errorf("node %s: %w", nodeName, err)
		}
	}
	return nil
}

func requestConfirmation(ctx context.Context, pool *transport.Pool, nodeName string, request *hushpb.ConfirmRemovalRequest) error {
	connection, err := pool.Dial(nodeName)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err = hushrpc.NewRemovalClient(connection).ConfirmRemoval(ctx, request)
	return err
}

// ConfirmRemoval implements hushrpc.RemovalServer.
func (e *Eraser) ConfirmRemoval(ctx context.Context, request *hushpb.ConfirmRemovalRequest) (*hushpb.ConfirmRemovalResponse, error) {
	callerOperator, callerName := transport.GetCaller(ctx)
	if callerOperator != e.env.Operator {
		return nil, fmt.Errorf("node %s belongs to another operator", callerName)
	}
	topology := e.env.Topology()
	if topology.Version != request.TopologyVersion {
		return nil, fmt.Errorf("the topology has version %d, and the caller's has %d", topology.Version, request.TopologyVersion)
	}
	group, isGroup := role.ParseGroup(request.Group)
	if !isGroup || slices.Contains(group.ListMembers(topology), callerName) {
		return nil, fmt.Errorf("the topology has not removed node %s from group %q", callerName, request.Group)
	}
	confirming := findConfirmingGroup(topology, group)
	status, err := e.env.Replicas.ReadCommittedStatus(ctx, confirming.Name)
	switch {
	case err != nil:
		return nil, err
	case !status.Ready || !status.Scrubbed:
		return nil, fmt.Errorf("the replica of group %q is not ready and scrubbed", confirming.Name)
	case confirming == group && slices.Contains(slices.Concat(status.Voters, status.Learners), callerName):
		return nil, fmt.Errorf("group %q has not committed the removal of node %s", group.Name, callerName)
	case confirming == group && request.IncarnationId != 0 && request.IncarnationId != status.IncarnationID:
		return nil, fmt.Errorf("group %q was bootstrapped again, so node %s may hold the only copy of its earlier state", group.Name, callerName)
	case confirming != group && e.needsShard(group.Shard):
		return nil, fmt.Errorf("shard %d may hold the only copy of some records", group.Shard)
	}
	for _, hosted := range e.roles {
		if owner, isOwner := hosted.(role.ReplicaOwner); isOwner && confirming == group && group.Shard != 0 {
			if err := owner.CheckRemoval(ctx, callerName); err != nil {
				return nil, err
			}
		}
	}
	return new(hushpb.ConfirmRemovalResponse), nil
}

func (e *Eraser) needsShard(number uint32) bool {
	return slices.ContainsFunc(e.roles, func(hosted role.Role) bool {
		user, isUser := hosted.(role.ShardUser)
		return isUser && user.NeedsShard(number)
	})
}
