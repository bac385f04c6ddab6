// Package fault injects a workload's faults into a cluster, and records them in the history.
// To add a kind of fault, add an element to kinds.
package fault

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/bench/history"
	"hushmarket.example/hush/internal/bench/impairment"
	"hushmarket.example/hush/internal/bench/wan"
	"hushmarket.example/hush/internal/bench/workload"
	"hushmarket.example/hush/internal/deploy/localcluster"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/role"
)

// Schedule holds a workload's listed faults, with their targets resolved, and draws its random ones.
type Schedule struct {
	load        *workload.Workload
	cluster     *localcluster.Cluster
	impairments *impairment.File
	faults      []*injection
	randomKinds []string
	replicaSets []*replicaSet
	// writer is set by Run.
	writer *history.Writer
}

// injection is one fault.
type injection struct {
	*Schedule
	workload.Fault
	nodeNames []string
	detail    string
	// seed determines the fault's further parameters, such as the byte to corrupt.
	seed uint64
}

// NewSchedule validates the workload's faults, and draws their targets from its seed.
func NewSchedule(load *workload.Workload, cluster *localcluster.Cluster) (*Schedule, error) {
	schedule, random := &Schedule{load: load, cluster: cluster}, load.NewRandom("faults", 0)
	schedule.impairments = impairment.NewFile(filepath.Dir(cluster.GetLogPath("")))
	for _, fault := range load.Faults {
		var err error
		if fault.Kind, err = schedule.parseKind(fault.Kind); err != nil {
			return nil, err
		}
		nodeNames := selectNodes(random, cluster.ListNodes(), fault.Target)
		if site, isSite := strings.CutPrefix(strings.ToLower(strings.TrimSpace(fault.Target)), "site:"); isSite {
			nodeNames = slices.DeleteFunc(cluster.ListNodes(), func(name string) bool { return cluster.Store.FindSite(name) != site })
		}
		if len(nodeNames) == 0 {
			return nil, fmt.Errorf("fault.target %q matches none of the nodes %v", fault.Target, cluster.ListNodes())
		}
		if fault.Peers != "" && len(selectNodes(random, cluster.ListNodes(), fault.Peers)) == 0 {
			return nil, fmt.Errorf("fault.peers %q matches none of the nodes %v", fault.Peers, cluster.ListNodes())
		}
		schedule.faults = append(schedule.faults, &injection{Schedule: schedule, Fault: fault, nodeNames: nodeNames, seed: load.Seed + uint64(fault.At)})
	}
	return schedule, schedule.prepareRandomFaults()
}

func (s *Schedule) parseKind(text string) (string, error) {
	name := strings.ToLower(strings.TrimSpace(text))
	kind, isKnown := kinds[name]
	if !isKnown {
		return "", fmt.Errorf("the fault kind is %q, expected one of %v", name, slices.Sorted(maps.Keys(kinds)))
	}
	if kind.isImpairment && !s.impairments.IsFollowed() {
		return "", fmt.Errorf("the fault kind %s needs a cluster that hush-bench started: omit --dir", name)
	}
	if name == siteOutageKind && !wan.IsActive() {
		return "", fmt.Errorf("the fault kind %s needs network.sites, and a cluster that hush-bench started", name)
	}
	return name, nil
}

// selectNodes resolves "all", "any", an operator (one of its nodes), or a pattern of node names.
func selectNodes(random *rand.Rand, nodeNames []string, target string) []string {
	pattern, isSingle := strings.ToLower(strings.TrimSpace(target)), false
	if _, err := directory.ParseOperator(pattern); err == nil {
		pattern, isSingle = pattern+"-*", true
	} else if pattern == "all" || pattern == "any" {
		pattern, isSingle = "*", pattern == "any"
	}
	matches := slices.DeleteFunc(slices.Clone(nodeNames), func(name string) bool {
		isMatch, _ := path.Match(pattern, name) // A malformed pattern matches nothing.
		return !isMatch
	})
	if isSingle && len(matches) > 0 {
		return []string{matches[random.IntN(len(matches))]}
	}
	return matches
}

// Run returns when every fault has been undone. If ctx ends, it undoes the active faults at once.
func (s *Schedule) Run(ctx context.Context, start time.Time, writer *history.Writer) {
	s.writer = writer
	var running sync.WaitGroup
	for _, fault := range s.faults {
		running.Go(func() {
			if notify.Sleep(ctx, time.Until(start.Add(time.Duration(fault.At)))) == nil {
				if err := fault.selectByRole(ctx); err != nil {
					fault.recordError(err)
					return
				}
				fault.runSteps(ctx)
				fault.recordRecovery(time.Now())
			}
		})
	}
	s.runRandomFaults(ctx, start)
	running.Wait()
}

// selectByRole applies LeaderOf or FollowerOf, if either is set.
func (f *injection) selectByRole(ctx context.Context) error {
	group := role.Group{Name: strings.ToLower(strings.TrimSpace(cmp.Or(f.LeaderOf, f.FollowerOf)))}
	if group.Name == "" {
		return nil
	}
	for _, name := range listOperatorNodes(f.cluster.ListNodes(), f.nodeNames[0]) {
		status, _ := f.cluster.GetNodeStatus(ctx, name) // Another node may answer.
		if status.Detail == nil {
			continue
		}
		replica := status.Detail.FindReplica(group)
		for _, voter := range replica.Voters {
			if replica.Leader != "" && (voter == replica.Leader) == (f.LeaderOf != "") {
				f.nodeNames = []string{voter}
				return nil
			}
		}
	}
	return fmt.Errorf("no node of that operator knows a leader of the group %q", group.Name)
}

// listOperatorNodes returns the nodes that have the operator of targetName, which need not host a given group.
func listOperatorNodes(nodeNames []string, targetName string) []string {
	operatorName, _, _ := strings.Cut(targetName, "-")
	return selectNodes(nil, nodeNames, operatorName+"-*")
}

// runSteps applies each step to all of the fault's nodes at once.
func (f *injection) runSteps(ctx context.Context) {
	f.writer.RecordEvent(history.Event{Type: history.TypeFault, Kind: f.Kind, Nodes: f.nodeNames, Detail: f.detail, Round: f.getRollbackRound()})
	for _, apply := range kinds[f.Kind].steps {
		var running sync.WaitGroup
		for _, name := range f.nodeNames {
			running.Go(func() { f.recordError(apply(ctx, f, name)) })
		}
		running.Wait()
	}
}

func (f *injection) recordRecovery(undoneAt time.Time) {
	f.writer.RecordEventAt(undoneAt, history.Event{Type: history.TypeRecovery, Kind: f.Kind, Nodes: f.nodeNames, Latency: time.Since(undoneAt), Round: f.getRollbackRound()})
}

// getRollbackRound returns the current round if the fault rolls back every server, and otherwise 0.
func (f *injection) getRollbackRound() uint64 {
	if f.Kind != "old_disk" || len(f.nodeNames) < len(f.cluster.ListNodes()) {
		return 0
	}
	return f.cluster.Network.RoundAt(time.Now())
}

// recordError does nothing if err is nil.
func (f *injection) recordError(err error) {
	if err != nil {
		f.writer.RecordEvent(history.Event{Type: history.TypeError, Detail: fmt.Sprintf("fault %s on %v: %v", f.Kind, f.nodeNames, err)})
	}
}

func (f *injection) newRandom() *rand.Rand { return rand.New(rand.NewPCG(f.seed, 0)) }
