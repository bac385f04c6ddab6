// Package removal erases the replicas that the topology has removed from a node.
//
// A node's own topology can be old, so it never suffices. Every current replica of the group must confirm that it has the
// state and that the removal is committed. For a removed shard, every control replica must confirm that the shard is unused.
// A shard's directory contains its chunk store, so neither is erased before the removal from both groups is confirmed.
package removal

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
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
}

// NewEraser registers the removal service. roles are the node's other roles.
func NewEraser(env *role.Environment, roles []role.Role) *Eraser {
	e := &Eraser{env: env, roles: roles}
	hushrpc.RegisterRemovalServer(env.Server.AllowUnlistedCallers(), e)
	return e
}

// Run implements role.Role. It returns once no removed replica is left: another removal restarts the node's roles.
func (e *Eraser) Run(ctx context.Context) error {
	groups, err := listStoredGroups(e.env.DataDirectory)
	if err != nil {
		return err
	}
	lastCauses, stored := map[role.Group]string{}, newStoredReplicas(e.env.DataDirectory)
	for _, group := range groups {
		if !slices.Contains(role.ListGroups(e.env.Topology(), e.env.NodeName), group) {
			lastCauses[group] = ""
		}
	}
	for len(lastCauses) > 0 && notify.Sleep(ctx, checkInterval) == nil {
		for group, lastCause := range lastCauses {
			if err := e.eraseIfConfirmed(ctx, stored, group.ListNested(e.env.Operator)); err == nil {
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

// findConfirmingGroup returns the group whose replicas must confirm the removal of one of group's.
func findConfirmingGroup(topology *directory.Topology, group role.Group) role.Group {
	if len(group.ListMembers(topology)) == 0 {
		return role.ControlGroup
	}
	return group
}

func (e *Eraser) eraseIfConfirmed(ctx context.Context, stored *storedReplicas, groups []role.Group) error {
	if err := confirmRemovals(ctx, e.env.Pool, e.env.Topology(), groups, stored); err != nil {
		return err
	}
	return stored.eraseGroups(groups, e.env.Replicas.EraseGroup)
}

// confirmRemovals is confirmRemoval for each of groups. After a failure, it sends the departures of all of them.
func confirmRemovals(ctx context.Context, pool *transport.Pool, topology *directory.Topology, groups []role.Group, own ownReplicas) error {
	for _, group := range groups {
		incarnationID, err := own.readIncarnationID(group)
		if err == nil {
			err = confirmRemoval(ctx, pool, topology, group, incarnationID)
		}
		if err != nil {
			var calls sync.WaitGroup
			for _, group := range groups {
				calls.Go(func() { sendDepartures(ctx, pool, topology, group, own) })
			}
			calls.Wait()
			return err
		}
	}
	return nil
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
	case !status.Ready || status.IsStalled || !status.Scrubbed:
		return nil, fmt.Errorf("the replica of group %q is not ready and scrubbed", confirming.Name)
	case confirming == group && slices.Contains(slices.Concat(status.Voters, status.Learners), callerName):
		return nil, fmt.Errorf("group %q has not committed the removal of node %s", group.Name, callerName)
	case confirming == group && request.IncarnationId != 0 && request.IncarnationId != status.IncarnationID:
		return nil, fmt.Errorf("group %q was bootstrapped again, so node %s may hold the only copy of its earlier state", group.Name, callerName)
	case confirming != group && e.needsShard(group.Shard):
		return nil, fmt.Errorf("shard %d may hold the only copy of some records or chunks", group.Shard)
	}
	return new(hushpb.ConfirmRemovalResponse), nil
}

func (e *Eraser) needsShard(number uint32) bool {
	return slices.ContainsFunc(e.roles, func(hosted role.Role) bool {
		user, isUser := hosted.(role.ShardUser)
		return isUser && user.NeedsShard(number)
	})
}
