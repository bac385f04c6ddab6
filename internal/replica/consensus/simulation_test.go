package consensus

import (
	"flag"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

var scheduleCount = flag.Uint64("schedules", getDefaultScheduleCount(), "number of seeded schedules in TestSimulation")

func getDefaultScheduleCount() uint64 {
	if testutil.IsRaceEnabled() {
		return 200
	}
	return 2000
}

// runSchedule injects random faults under load, repairs everything, and requires every request to complete.
func runSchedule(seed uint64, isRecoveryDisabled bool) (s *simulator, failure any) {
	defer func() {
		if failure = recover(); failure != nil {
			if _, ok := failure.(safetyViolation); !ok {
				failure = fmt.Sprintf("%v\n%s", failure, debug.Stack())
			}
		}
	}()
	s = newSimulator(seed, []int{3, 3, 5}[seed%3], isRecoveryDisabled)
	s.lossPercent = []int{0, 2, 10}[s.random.IntN(3)]
	faultPercent := 2 + s.random.IntN(6)
	for range 250 * stepsPerTick {
		s.runStep()
		h := s.hosts[s.random.IntN(len(s.hosts))]
		switch {
		case s.drawChance(faultPercent):
			if leader := s.findLeader(); leader != nil && s.drawChance(40) {
				h = leader
			}
			s.injectFault(h)
		case h.process != nil:
			s.generateLoad(h)
		case s.drawChance(20) && (h.bootCount > 0 || slices.Contains(s.desired, h.name)):
			s.startHost(h)
		}
	}
	if isRecoveryDisabled {
		return s, nil // Only safety is of interest.
	}
	s.lossPercent = 0
	s.healFaults()
	for _, h := range s.hosts {
		s.startHost(h)
		s.proposeCommand(h)
		s.requestRead(h)
	}
	s.runUntil("the group converges", s.isConverged)
	return s, nil
}

func (s *simulator) generateLoad(h *host) {
	switch p, draw := h.process, s.random.IntN(100); {
	case draw < 10:
		s.proposeCommand(h)
	case draw < 15:
		s.requestRead(h)
	case draw < 20:
		p.snapshot = p.state
	case draw < 23:
		s.checkpointHost(h, Retention{
			MaxSize: s.random.Uint64N(2) * entryOverhead, MaxSpilledSize: s.random.Uint64N(4) * s.random.Uint64N(4) * entryOverhead, KeepsForAbsent: s.drawChance(50),
		})
	case draw < 26:
		h.backups = append(h.backups, h.disk.clone())
	}
}

func (s *simulator) healFaults() {
	clear(s.blockedLinks)
	for _, h := range s.hosts {
		if h.process != nil {
			h.process.isDiskStalled = false
		}
	}
}

// canDamageDisk reports whether one more damaged disk would still be a minority.
func (s *simulator) canDamageDisk(target *host) bool {
	damagedCount := 0
	for _, h := range s.hosts {
		if h.isDamaged || h == target {
			damagedCount++
		}
	}
	return damagedCount <= len(s.desired)/2
}

func (s *simulator) injectFault(h *host) {
	other, spare := s.hosts[s.random.IntN(len(s.hosts))], s.hosts[len(s.hosts)-1]
	faults := []string{
		"crash", "crash", "power loss", "old disk", "old disk", "old disk", "empty disk", "partition", "partition",
		"one-way partition", "stalled disk", "transfer", "replacement", "clean stop", "clean stop", "old stopped disk", "trusted disk",
		"heal", "heal", "heal", "heal",
	}
	fault := faults[s.random.IntN(len(faults))]
	switch {
	case fault == "crash":
		s.crashHost(h)
	case fault == "power loss":
		for _, h := range s.hosts {
			s.crashHost(h)
		}
	case fault == "old disk" && h.bootCount > 0 && s.canDamageDisk(h):
		if leader := s.findLeader(); leader != nil && s.drawChance(50) {
			// Replicate to a small set that includes h, then isolate the leader as h forgets the entry.
			s.partitionHosts(leader, h, other)
			s.proposeCommand(leader)
			s.runTicks(3)
			s.partitionHosts(leader, other)
		}
		s.replaceDisk(h, h.backups[s.random.IntN(len(h.backups))])
		s.startHost(h)
	case fault == "clean stop" && h.process != nil:
		s.stopHost(h)
	case fault == "old stopped disk" && h.process != nil && s.canDamageDisk(h):
		// h resumes and commits without other. Then its stopped disk returns, and it reaches only other.
		s.stopHost(h)
		backup := h.disk.clone()
		s.startHost(h)
		s.runTicks(s.random.IntN(4))
		s.partitionHosts(other)
		s.proposeCommand(h)
		s.runTicks(s.random.IntN(30))
		s.replaceDisk(h, backup)
		s.partitionHosts(h, other)
		s.startHost(h)
	case fault == "trusted disk" && h.process != nil && !h.isDamaged:
		h.process.node.TrustDisk()
	case fault == "empty disk" && h.bootCount > 0 && s.canDamageDisk(h):
		s.wipeDisk(h)
	case fault == "partition":
		s.partitionHosts(h, other)
	case fault == "one-way partition":
		s.blockedLinks[[2]string{h.name, other.name}] = true
	case fault == "stalled disk" && h.process != nil:
		h.process.isDiskStalled = true
	case fault == "transfer" && h.process != nil && h.process.node.TransferLeadership():
		s.flushOutput(h)
	case fault == "replacement" && !slices.Contains(s.desired, spare.name) && s.canDamageDisk(spare):
		s.desired = slices.Clone(s.desired)
		s.desired[s.random.IntN(len(s.desired))], spare.isDamaged = spare.name, true
	case fault == "heal":
		s.healFaults()
	default:
		return
	}
	s.eventCounts[fault]++
}

func TestSimulation(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(2000)) // With so small a heap, the default collects constantly.
	var mutex sync.Mutex
	var workers sync.WaitGroup
	totals, workerCount := map[string]int{}, uint64(runtime.GOMAXPROCS(0))
	for firstSeed := range workerCount {
		workers.Go(func() {
			for seed := firstSeed; seed < *scheduleCount && !t.Failed(); seed += workerCount {
				s, failure := runSchedule(seed, false)
				if failure != nil {
					t.Errorf("seed %d: %v", seed, failure)
					return
				}
				mutex.Lock()
				for event, count := range s.eventCounts {
					totals[event] += count
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	t.Logf("%d schedules: %v", *scheduleCount, totals)
	for _, event := range []string{"commit", "read", "restore", "old disk", "empty disk", "power loss", "replacement", "old stopped disk", "trusted disk", "resumption", "loaded history"} {
		if uint64(totals[event]) < *scheduleCount/10 && !t.Failed() {
			t.Errorf("event %q occurred only %d times", event, totals[event])
		}
	}
}

func TestSimulationFindsViolationWithoutRecovery(t *testing.T) {
	const seedCount = 100
	violationCount := 0
	for seed := range uint64(seedCount) {
		_, failure := runSchedule(seed, true)
		if _, ok := failure.(safetyViolation); ok {
			violationCount++
		}
	}
	t.Logf("%d of %d schedules violate safety", violationCount, seedCount)
	if violationCount == 0 {
		t.Error("expected a safety violation")
	}
}

func TestSimulationIsDeterministic(t *testing.T) {
	for seed := range uint64(10) {
		first, _ := runSchedule(seed, false)
		second, _ := runSchedule(seed, false)
		if first.traceHash != second.traceHash {
			t.Errorf("seed %d: trace hashes %x and %x differ", seed, first.traceHash, second.traceHash)
		}
	}
}
