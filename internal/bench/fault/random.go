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

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/bench/workload"
)

// maxOutageDuration exceeds the default round timeout.
const maxOutageDuration = 14 * time.Second

var (
	// outageKinds damage no disk, and so may hit every replica of a group.
	outageKinds  = []string{"kill", "kill", "pause", "partition", "full_disk"}
	clockOffsets = []time.Duration{3 * time.Second, 5 * time.Hour, 31 * 24 * time.Hour}
)

func (s *Schedule) prepareRandomFaults() error {
	settings := s.load.RandomFaults
	names := settings.Kinds
	if len(names) == 1 && strings.EqualFold(strings.TrimSpace(names[0]), "all") {
		names = slices.DeleteFunc(slices.Sorted(maps.Keys(kinds)), func(name string) bool { return name == "rebootstrap" || name == siteOutageKind })
	}
	for _, name := range names {
		name, err := s.parseKind(name)
		if err != nil {
			return err
		}
		s.randomKinds = append(s.randomKinds, name)
	}
	for _, name := range outageKinds {
		if _, err := s.parseKind(name); err != nil && settings.OutageInterval > 0 {
			return err
		}
	}
	s.replicaSets = slices.DeleteFunc(listReplicaSets(s.cluster.Store), func(set *replicaSet) bool {
		return !slices.ContainsFunc(set.nodeNames, func(name string) bool {
			isMatch, _ := path.Match(strings.ToLower(strings.TrimSpace(settings.Nodes)), name) // A malformed pattern matches nothing.
			return isMatch
		})
	})
	if len(s.replicaSets) == 0 {
		return fmt.Errorf("random_faults.nodes %q matches none of the nodes %v", settings.Nodes, s.cluster.ListNodes())
	}
	return nil
}

// runRandomFaults runs several sequences of faults at once. The seed determines each sequence, but not
// how they interleave, nor which node is a leader.
func (s *Schedule) runRandomFaults(ctx context.Context, start time.Time) {
	settings, sequenceCount := s.load.RandomFaults, 0
	phases, cancel := context.WithDeadline(ctx, start.Add(s.load.SumDurations()))
	defer cancel()
	_ = notify.Sleep(phases, time.Until(start)) // Each sequence checks phases again.
	var running sync.WaitGroup
	defer running.Wait()
	startSequence := func(minGap, maxGap time.Duration, runFault func(*rand.Rand)) {
		random := s.load.NewRandom("random faults", sequenceCount)
		sequenceCount++
		running.Go(func() {
			for notify.Sleep(phases, drawDuration(random, minGap, maxGap)) == nil {
				runFault(random)
			}
		})
	}
	if interval := time.Duration(settings.OutageInterval); interval > 0 {
		startSequence(interval/2, interval*3/2, func(random *rand.Rand) { s.runOutage(ctx, random) })
	}
	if len(s.randomKinds) == 0 {
		return
	}
	setsPerSequence := 1
	if settings.IsSequential {
		setsPerSequence = len(s.replicaSets)
	}
	for sets := range slices.Chunk(s.replicaSets, setsPerSequence) {
		startSequence(time.Duration(settings.Gap), time.Duration(settings.Gap), func(random *rand.Rand) { s.runNodeFault(ctx, random, drawElement(random, sets)) })
	}
}

func drawDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(random.Int64N(int64(maximum-minimum)+1))
}

// runNodeFault hits one node: two times in three the leader of one of the set's groups, and otherwise any.
func (s *Schedule) runNodeFault(ctx context.Context, random *rand.Rand, set *replicaSet) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	fault := s.drawFault(random, s.randomKinds, time.Duration(s.load.RandomFaults.MaxDuration))
	fault.nodeNames = []string{drawElement(random, set.nodeNames)}
	if group := drawElement(random, set.groups); random.IntN(3) > 0 {
		if status, _ := s.cluster.GetNodeStatus(ctx, fault.nodeNames[0]); status.Detail != nil && status.Detail.FindReplica(group).Leader != "" {
			fault.nodeNames[0], fault.detail = status.Detail.FindReplica(group).Leader, "leader of "+group.Name
		}
	}
	fault.runUntilRecovery(ctx, random, set)
}

// runOutage hits every node of one replica set, of one operator, or of the cluster.
func (s *Schedule) runOutage(ctx context.Context, random *rand.Rand) {
	fault, drawn := s.drawFault(random, outageKinds, maxOutageDuration), drawElement(random, s.replicaSets)
	fault.detail = drawElement(random, []string{"replica set", "operator", "cluster"})
	var sets []*replicaSet
	for _, set := range s.replicaSets {
		if set == drawn || fault.detail == "cluster" || fault.detail == "operator" && set.operator == drawn.operator {
			set.mutex.Lock()
			defer set.mutex.Unlock()
			sets, fault.nodeNames = append(sets, set), append(fault.nodeNames, set.nodeNames...)
		}
	}
	fault.runUntilRecovery(ctx, random, sets...)
}

func (s *Schedule) drawFault(random *rand.Rand, kindNames []string, maxDuration time.Duration) *injection {
	return &injection{Schedule: s, seed: random.Uint64(), Fault: workload.Fault{
		Kind:        drawElement(random, kindNames),
		Duration:    workload.Duration(drawDuration(random, maxDuration/20, maxDuration)),
		ClockOffset: workload.Duration(drawElement(random, clockOffsets)) * workload.Duration(1-2*random.IntN(2)),
	}}
}

// runUntilRecovery starts the fault at a random phase of a round. Submission, sealing, mixing, the commit
// and the replies all happen near the close time, so the phase is normally distributed around that.
func (f *injection) runUntilRecovery(ctx context.Context, random *rand.Rand, sets ...*replicaSet) {
	network := f.cluster.Network
	phase := time.Duration(random.NormFloat64() * 0.2 * float64(network.RoundInterval))
	if notify.Sleep(ctx, (time.Until(network.CloseTime(network.RoundAt(time.Now())+1))+phase)%network.RoundInterval) != nil {
		return
	}
	if slices.ContainsFunc(sets, func(set *replicaSet) bool { return set.hasFailed }) {
		return
	}
	f.runSteps(ctx)
	defer f.recordRecovery(time.Now())
	for _, set := range sets {
		for _, name := range set.nodeNames {
			if err := waitUntilRecovered(ctx, f.cluster, name); err != nil {
				f.recordError(err)
				set.hasFailed = true
			}
		}
	}
}
