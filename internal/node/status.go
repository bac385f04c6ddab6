package node

import (
	"slices"
	"time"

	dto "github.com/prometheus/client_model/go"

	"hushmarket.example/hush/internal/base/steptrace"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/node/gossip"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/role"
)

// Status is a node's own view of its health.
type Status struct {
	// Ready means that the node has the agreed time and the current directory, that each of role.ListGroups
	// has a replica that has recovered and is not stalled, and that no role waits.
	Ready  bool
	Round  uint64
	Groups []replica.Status
	// StartingGroups names those of role.ListGroups that are not in Groups.
	StartingGroups []string
	Tasks          []dataflow.Progress
	// Failure is the recent error since which the node has not become ready.
	Failure                     string
	HasAgreedTime, HasDirectory bool
	// RoleWait is the first role.Waiter.DescribeWait that is not empty.
	RoleWait string
	// RoleProblem is the same for role.ProblemReporter.
	RoleProblem string
	gossip.Unreachable
}

// failureRetention spans the starts of a node that keeps failing, so that its status always has the cause.
const failureRetention = 30 * restartDelay

// ListSteps is steptrace.Recorder.ListRecords for the running roles.
func (n *Node) ListSteps(afterSequence uint64) []steptrace.Record {
	if current := n.current.Load(); current != nil {
		return current.env.Dataflow.ListSteps(afterSequence)
	}
	return nil
}

// GetStatus returns the node's current status.
func (n *Node) GetStatus() (status Status) {
	if current := n.current.Load(); current != nil {
		env := current.env
		status = Status{Round: env.CurrentRound(), Groups: env.Replicas.Statuses(), Tasks: env.Dataflow.ListRunningTasks(), Unreachable: current.gossip.ListUnreachable()}
		status.Peers = append(status.Peers, listUnlistedVoters(status.Groups, env.Topology())...)
		status.HasAgreedTime, status.HasDirectory = env.Clock.IsAgreed() && !current.gossip.IsIsolated(), env.Store.FindNewestDirectory(status.Round) != nil
		for _, hosted := range current.roles {
			if waiter, isWaiter := hosted.(role.Waiter); isWaiter && status.RoleWait == "" {
				status.RoleWait = waiter.DescribeWait()
			}
			if reporter, isReporter := hosted.(role.ProblemReporter); isReporter && status.RoleProblem == "" {
				status.RoleProblem = reporter.DescribeProblem()
			}
		}
		status.StartingGroups = listStartingGroups(status.Groups, env.Operator)
		isUnready := func(group replica.Status) bool { return !group.Ready || group.IsStalled }
		status.Ready = status.RoleWait == "" && status.HasAgreedTime && status.HasDirectory &&
			len(status.StartingGroups) == 0 && !slices.ContainsFunc(status.Groups, isUnready)
	}
	if last := n.lastFailure.Load(); last != nil && !status.Ready && time.Since(last.time) < failureRetention {
		status.Failure = last.cause.Error()
	}
	return status
}

// Gather implements prometheus.Gatherer for the metrics of the running roles.
func (n *Node) Gather() ([]*dto.MetricFamily, error) {
	if current := n.current.Load(); current != nil {
		return current.metrics.Gather()
	}
	return nil, nil
}

// listStartingGroups returns the groups that start after those in started: the roles' constructors start all but the nested ones.
func listStartingGroups(started []replica.Status, operator directory.Operator) (names []string) {
	for _, status := range started {
		parent, _ := role.ParseGroup(status.Name)
		for _, group := range parent.ListNested(operator)[1:] {
			if !slices.ContainsFunc(started, func(status replica.Status) bool { return status.Name == group.Name }) {
				names = append(names, group.Name)
			}
		}
	}
	return names
}

// listUnlistedVoters returns the voters of recovering groups that topology lacks, as after a restore of old disks.
func listUnlistedVoters(groups []replica.Status, topology *directory.Topology) (nodeNames []string) {
	for _, group := range groups {
		for _, name := range group.Voters {
			if !group.HasRecovered && topology.FindNode(name) == nil && !slices.Contains(nodeNames, name) {
				nodeNames = append(nodeNames, name)
			}
		}
	}
	return nodeNames
}
