// Package fault injects a workload's faults into a cluster, and records them in the history.
// To add a kind of fault, add an element to kinds.
package fault

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"hushmarket.example/hush/internal/bench/history"
	"hushmarket.example/hush/internal/bench/workload"
	"hushmarket.example/hush/internal/directory"
	"hushmarket.example/hush/internal/localcluster"
	"hushmarket.example/hush/internal/notify"
)

// Schedule is a list of faults whose targets have been resolved.
type Schedule struct {
	cluster *localcluster.Cluster
	faults  []scheduledFault
}

type scheduledFault struct {
	workload.Fault
	nodeNames []string
}

// NewSchedule validates the workload's faults, and draws their targets from its seed.
func NewSchedule(load *workload.Workload, cluster *localcluster.Cluster) (*Schedule, error) {
	schedule, random := &Schedule{cluster: cluster}, load.NewRandom("faults", 0)
	for _, fault := range load.Faults {
		fault.Kind = strings.ToLower(strings.TrimSpace(fault.Kind))
		if _, isKnown := kinds[fault.Kind]; !isKnown {
			return nil, fmt.Errorf("fault.kind is %q, expected one of %v", fault.Kind, slices.Sorted(maps.Keys(kinds)))
		}
		nodeNames := selectNodes(random, cluster.ListNodes(), fault.Target)
		if len(nodeNames) == 0 {
			return nil, fmt.Errorf("fault.target %q matches none of the nodes %v", fault.Target, cluster.ListNodes())
		}
		schedule.faults = append(schedule.faults, scheduledFault{fault, nodeNames})
	}
	return schedule, nil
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
	var running sync.WaitGroup
	for _, fault := range s.faults {
		running.Go(func() {
			if notify.Sleep(ctx, time.Until(start.Add(fault.At))) != nil {
				return
			}
			writer.RecordEvent(history.Event{Type: history.TypeFault, Kind: fault.Kind, Nodes: fault.nodeNames})
			s.applyAction(fault, kinds[fault.Kind].inject, writer)
			_ = notify.Sleep(ctx, fault.Duration)
			s.applyAction(fault, kinds[fault.Kind].undo, writer)
			writer.RecordEvent(history.Event{Type: history.TypeRecovery, Kind: fault.Kind, Nodes: fault.nodeNames})
		})
	}
	running.Wait()
}

// applyAction acts on all of a fault's nodes at once.
func (s *Schedule) applyAction(fault scheduledFault, apply action, writer *history.Writer) {
	var running sync.WaitGroup
	for _, name := range fault.nodeNames {
		running.Go(func() {
			if err := apply(s.cluster, name); err != nil {
				writer.RecordEvent(history.Event{Type: history.TypeError, Detail: fmt.Sprintf("fault %s on %s: %v", fault.Kind, name, err)})
			}
		})
	}
	running.Wait()
}
