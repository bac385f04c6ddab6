package fault

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/deploy/localcluster"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/role"
)

const (
	recoveryTimeout    = time.Minute
	statusPollInterval = 100 * time.Millisecond
)

// replicaSet is the nodes that host the same Raft groups. The sets of a cluster from hush-bench are disjoint.
type replicaSet struct {
	operator  directory.Operator
	nodeNames []string
	groups    []role.Group
	// mutex is held from a random fault until its recovery, so at most one disk of a group is damaged.
	mutex sync.Mutex
	// hasFailed means that a node did not recover. The run has then failed, and the set gets no further fault.
	hasFailed bool
}

func listReplicaSets(store *directory.Store) (sets []*replicaSet) {
	for _, operator := range directory.Operators {
		topology := store.Topology(operator)
		for _, node := range topology.Nodes {
			// Faults prefer the leaders on which a round waits.
			groups := slices.DeleteFunc(role.ListGroups(topology, node.Name), role.Group.IsChunkStore)
			if len(groups) > 0 && groups[0].ListMembers(topology)[0] == node.Name {
				sets = append(sets, &replicaSet{operator: operator, nodeNames: groups[0].ListMembers(topology), groups: groups})
			}
		}
	}
	return sets
}

// waitUntilRecovered returns an error if the node does not recover, or has exited although no fault killed it.
// A ready node can have latent corruption, so its disk counts as damaged until it is also scrubbed.
func waitUntilRecovered(ctx context.Context, cluster *localcluster.Cluster, nodeName string) error {
	for start := time.Now(); ; {
		status, err := cluster.GetNodeStatus(ctx, nodeName)
		if status.State == localcluster.StateReady && !status.Detail.IsScrubbed() {
			status.State, status.Reason = localcluster.StateRecovering, "its first scrub has not finished"
		}
		switch {
		case err != nil || status.State == localcluster.StateReady:
			return err
		case status.State == localcluster.StateDown:
			return errors.Join(fmt.Errorf("node %s has exited: see %s", nodeName, cluster.GetLogPath(nodeName)), cluster.StartNode(nodeName))
		case time.Since(start) > recoveryTimeout:
			return fmt.Errorf("node %s has not recovered after %v: %s", nodeName, recoveryTimeout, status.Reason)
		case notify.Sleep(ctx, statusPollInterval) != nil:
			return nil
		}
	}
}
