package localcluster

import (
	"context"
	"encoding/hex"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/node/daemon"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

const statusPollInterval = 100 * time.Millisecond

// State summarizes a node's health.
type State string

const (
	// StateReady means that the node serves.
	StateReady State = "ready"
	// StateRecovering means that the process exists, and is not ready or does not answer.
	StateRecovering State = "recovering"
	// StateDown means that there is no process, or that a node on another host does not answer.
	StateDown State = "down"
)

// NodeStatus describes one node.
type NodeStatus struct {
	Name string `json:"name"`
	// Group is the operator's name.
	Group string `json:"group"`
	// PID is 0 for a node that is down or on another host.
	PID int `json:"pid"`
	// DataDirectory is empty for a node on another host.
	DataDirectory string `json:"data_dir"`
	State         State  `json:"state"`
	// Reason says why the node is not ready.
	Reason string `json:"reason,omitempty"`
	Host   string `json:"host"`
	// AdminAddress is empty if the admin endpoint is bound to another host's loopback interface.
	AdminAddress string `json:"admin_address"`
	// Detail is the node's own status, or nil if it did not answer.
	Detail *daemon.Status `json:"detail,omitempty"`
}

// GetStatus returns the status of every node, on any host, in chain order. A paused node delays it by 2 s.
func (c *Cluster) GetStatus(ctx context.Context) ([]NodeStatus, error) {
	return c.collectStatuses(ctx, c.listAllNodes())
}

func (c *Cluster) collectStatuses(ctx context.Context, nodes []*hushpb.Node) ([]NodeStatus, error) {
	statuses := make([]NodeStatus, len(nodes))
	return statuses, runForEach(nodes, func(node *hushpb.Node) (err error) {
		statuses[slices.Index(nodes, node)], err = c.GetNodeStatus(ctx, node.Name)
		return err
	})
}

// GetNodeStatus returns the status of one node.
func (c *Cluster) GetNodeStatus(ctx context.Context, nodeName string) (NodeStatus, error) {
	topology, err := provision.FindNodeTopology(c.Store, nodeName)
	if err != nil {
		return NodeStatus{}, err
	}
	node := topology.FindNode(nodeName)
	status := NodeStatus{Name: nodeName, Group: directory.FormatOperator(topology.Operator), Host: getHost(node), State: StateDown}
	var addressError error
	status.AdminAddress, addressError = c.findAdminAddress(node)
	if c.isLocal(node) {
		status.DataDirectory = c.GetDataDirectory(nodeName)
		if status.PID, err = c.FindProcess(nodeName); status.PID == 0 {
			status.Reason = "no process"
			return status, err
		}
		status.State = StateRecovering
	}
	if addressError != nil {
		status.Reason = addressError.Error()
		return status, nil
	}
	switch detail, err := daemon.FetchStatus(ctx, status.AdminAddress); {
	case err != nil:
		status.Reason = "no answer from " + status.AdminAddress
	case detail.Name != nodeName || detail.NetworkID != hex.EncodeToString(c.Network.ID[:]):
		status.Reason = "another node listens on " + status.AdminAddress
	case detail.Ready:
		status.Detail, status.State = detail, StateReady
	default:
		status.Detail, status.State, status.Reason = detail, StateRecovering, detail.ExplainRecovery()
	}
	return status, nil
}

// findAdminAddress returns the address at which this machine reaches a node's admin endpoint.
func (c *Cluster) findAdminAddress(node *hushpb.Node) (string, error) {
	config, err := provision.LoadNodeConfig(c.Deployment.GetNodeConfigPath(node.Name))
	if err != nil {
		return "", err
	}
	host, port, err := net.SplitHostPort(config.AdminAddress)
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = getHost(node)
	} else if provision.IsLoopback(host) && !provision.IsLoopback(getHost(node)) && !c.isLocal(node) {
		return "", fmt.Errorf("admin_address is on the loopback interface of host %s", getHost(node))
	}
	return net.JoinHostPort(host, port), err
}

// WaitReady blocks until every node is ready and has Store's topologies, and a later round has committed.
// If this machine has nodes, it asks only those, and fails at once if one of them is down.
func (c *Cluster) WaitReady(ctx context.Context) error {
	nodes := slices.DeleteFunc(c.listAllNodes(), func(node *hushpb.Node) bool { return !c.isLocal(node) })
	if len(nodes) == 0 {
		nodes = c.listAllNodes()
	}
	// Operators' clocks may differ, so each control replica's progress is measured by its own.
	firstRounds := map[string]uint64{}
	reason := "no node has answered"
	for {
		statuses, err := c.collectStatuses(ctx, nodes)
		if err != nil {
			return err
		}
		var pending []string
		for _, status := range statuses {
			if status.State == StateDown && status.DataDirectory != "" {
				return fmt.Errorf("node %s is down: %s (see %s)", status.Name, c.readLastLogLine(status.Name), c.GetLogPath(status.Name))
			} else if status.State != StateReady {
				pending = append(pending, status.Name+": "+status.Reason)
			} else if c.lacksTopology(status.Detail) {
				pending = append(pending, status.Name+": waits for a newer topology")
			}
		}
		if len(pending) == 0 {
			if reason = "every node is ready, but no round commits"; haveNewCommit(statuses, firstRounds) {
				return nil
			}
		} else if ctx.Err() == nil {
			reason = fmt.Sprintf("%d of %d nodes are not ready\n%s", len(pending), len(nodes), strings.Join(pending[:min(len(pending), 10)], "\n"))
		}
		if err := notify.Sleep(ctx, statusPollInterval); err != nil {
			return fmt.Errorf("%w: %s", context.Cause(ctx), reason)
		}
	}
}

func (c *Cluster) lacksTopology(status *daemon.Status) bool {
	return slices.ContainsFunc(directory.Operators, func(operator directory.Operator) bool {
		return status.TopologyVersions[directory.FormatOperator(operator)] < c.Store.Topology(operator).Version
	})
}

// haveNewCommit reports whether a control replica has seen its entry of firstRounds commit, or
// whether there is no control replica to ask. It adds the missing entries.
func haveNewCommit(statuses []NodeStatus, firstRounds map[string]uint64) bool {
	for _, status := range statuses {
		if !status.Detail.IsControlReplica() {
			continue
		}
		if _, found := firstRounds[status.Name]; !found {
			firstRounds[status.Name] = max(status.Detail.Round, 1)
		}
		if status.Detail.CommittedRound >= firstRounds[status.Name] && status.Detail.CommittedRound <= status.Detail.Round {
			return true
		}
	}
	return len(firstRounds) == 0
}
