package localcluster

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"hushmarket.example/hush/internal/node/daemon"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/role"
)

// clockTolerance exceeds the time that GetStatus takes, so that a larger difference is a real skew.
const clockTolerance = 10 * time.Second

// Diagnosis says how far the rounds are, and who delays them.
type Diagnosis struct {
	// OpenRound is the median of the nodes' current rounds.
	OpenRound      uint64    `json:"open_round"`
	DecidedRound   uint64    `json:"decided_round"`
	CommittedRound uint64    `json:"committed_round"`
	Problems       []Problem `json:"problems"`
}

// Problem is a condition of one operator that delays rounds or denies a service.
type Problem struct {
	Group       string `json:"group"`
	Description string `json:"description"`
}

// Diagnose interprets the statuses of all nodes of store's topologies.
func Diagnose(store *directory.Store, statuses []NodeStatus) Diagnosis {
	diagnosis := Diagnosis{Problems: []Problem{}}
	answered := slices.DeleteFunc(slices.Clone(statuses), func(status NodeStatus) bool { return status.Detail == nil || status.Detail.Failure != "" })
	var rounds []uint64
	for _, status := range answered {
		rounds = append(rounds, status.Detail.Round)
		diagnosis.DecidedRound = max(diagnosis.DecidedRound, status.Detail.DecidedRound)
		diagnosis.CommittedRound = max(diagnosis.CommittedRound, status.Detail.CommittedRound)
	}
	if slices.Sort(rounds); len(rounds) > 0 {
		diagnosis.OpenRound = rounds[len(rounds)/2]
	}
	diagnosis.findOutages(store, answered)
	diagnosis.findClockSkews(store.Network, answered)
	if len(diagnosis.Problems) == 0 {
		diagnosis.findLateTask(store.Network, answered)
	}
	if index := slices.IndexFunc(answered, func(status NodeStatus) bool { return status.Detail.RoleProblem != "" }); index >= 0 {
		diagnosis.addProblem(answered[index].Group, "%s", answered[index].Detail.RoleProblem)
	}
	return diagnosis
}

func (d *Diagnosis) addProblem(group, format string, arguments ...any) {
	d.Problems = append(d.Problems, Problem{group, fmt.Sprintf(format, arguments...)})
}

func (d *Diagnosis) findOutages(store *directory.Store, statuses []NodeStatus) {
	countReady := func(group role.Group, members []string) (count int) {
		for _, status := range statuses {
			if slices.Contains(members, status.Name) && status.Detail.FindReplica(group).Ready {
				count++
			}
		}
		return count
	}
	for _, status := range statuses {
		if status.Detail.LostRound != 0 {
			d.addProblem(status.Group, "is %s", status.Reason)
			break
		}
	}
	for _, operator := range directory.Operators {
		topology, groups := store.Topology(operator), []role.Group{role.ControlGroup}
		for _, shard := range topology.Shards {
			groups = append(groups, role.ShardGroup(shard.Number).ListNested(operator)...)
		}
		for _, group := range groups {
			if members := group.ListMembers(topology); 2*countReady(group, members) <= len(members) {
				d.addProblem(directory.FormatOperator(operator), "%s has no quorum: %d of %d replicas are ready", group.Name, countReady(group, members), len(members))
			}
		}
		for _, listed := range []struct {
			roleName  string
			nodeNames []string
		}{{"worker", topology.Workers}, {"share worker", topology.ShareWorkers}, {"front", topology.Fronts}} {
			if len(listed.nodeNames) > 0 && !slices.ContainsFunc(statuses, func(status NodeStatus) bool { return slices.Contains(listed.nodeNames, status.Name) }) {
				d.addProblem(directory.FormatOperator(operator), "has no %s that answers", listed.roleName)
			}
		}
	}
}

func (d *Diagnosis) findClockSkews(network *directory.Network, statuses []NodeStatus) {
	reportedGroup := ""
	for _, status := range statuses {
		skew := network.OpenTime(status.Detail.Round).Sub(network.OpenTime(d.OpenRound))
		if skew.Abs() > clockTolerance+network.RoundInterval && status.Group != reportedGroup && status.Detail.IsControlReplica() {
			d.addProblem(status.Group, "has a wrong time: %s differs from the other nodes by %v", status.Name, skew)
			reportedGroup = status.Group
		}
	}
}

// findLateTask looks at the oldest round that has been closed for an interval, and at least 1 s. All of
// its tasks wait for the one that comes first in the round's pipeline. After an outage, the tasks of a decided
// round wait for inputs until its timeout. They delay nothing, so it ignores a round that several commits have followed.
func (d *Diagnosis) findLateTask(network *directory.Network, statuses []NodeStatus) {
	type lateTask struct {
		daemon.TaskStatus
		node     NodeStatus
		position int
	}
	var tasks []lateTask
	for _, status := range statuses {
		operator, _ := directory.ParseOperator(status.Group) // GetNodeStatus formatted it.
		for _, task := range status.Detail.Tasks {
			isObsolete := task.Round+directory.MaxUndecidedRounds < d.CommittedRound
			if !isObsolete && task.Round+network.CountRoundsCeil(time.Second) < status.Detail.Round {
				tasks = append(tasks, lateTask{task, status, getPipelinePosition(operator, task.Stage)})
			}
		}
	}
	if len(tasks) == 0 {
		return
	}
	first := slices.MinFunc(tasks, func(a, b lateTask) int {
		return cmp.Or(cmp.Compare(a.Round, b.Round), cmp.Compare(a.position, b.position), cmp.Compare(b.ComputeSeconds, a.ComputeSeconds))
	})
	// A task that waits at the boundary of its hop waits for the neighboring hop.
	operator, _ := directory.ParseOperator(first.node.Group)
	if first.ComputeSeconds == 0 && first.Stage == "peel" && operator != directory.Entry {
		operator--
	} else if first.ComputeSeconds == 0 && first.Stage == "unshuffle" {
		operator++
	}
	d.addProblem(directory.FormatOperator(operator), "delays round %d: on %s, %v", first.Round, first.node.Name, first.TaskStatus)
}

// getPipelinePosition orders a round's stages: forward from the entry to the mailbox, and then back.
func getPipelinePosition(operator directory.Operator, stage string) int {
	forward, backward := []string{"sealed", "peel", "shuffle"}, []string{"results", "unshuffle", "wrap"}
	if index := slices.Index(forward, stage); index >= 0 {
		return int(operator)*len(forward) + index
	}
	return int(2*directory.Mailbox-operator)*len(backward) + slices.Index(backward, stage)
}
