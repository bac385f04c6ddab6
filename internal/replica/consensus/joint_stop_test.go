package consensus

import (
	"fmt"
	"slices"
	"testing"
)

// stopHostsTogether is stopHost for hosts that all begin their stops at once.
func (s *simulator) stopHostsTogether(hosts []*host) {
	hosts = slices.DeleteFunc(slices.Clone(hosts), func(h *host) bool { return h.process == nil })
	for _, h := range hosts {
		h.process.node.BeginStop()
		s.flushOutput(h)
	}
	for len(hosts) > 0 {
		s.runStep()
		hosts = slices.DeleteFunc(hosts, func(h *host) bool {
			isComplete := h.process.node.Status().IsStopComplete
			if isComplete {
				s.crashHost(h)
				h.backups = append(h.backups, h.disk.clone())
			}
			return isComplete
		})
	}
}

func TestGroupWithADeadReplicaResumesAfterAJointStop(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		for _, isSimultaneous := range []bool{false, true} {
			for _, isDeathClean := range []bool{false, true} {
				t.Run(fmt.Sprintf("voters=%d,simultaneous=%t,clean=%t", voterCount, isSimultaneous, isDeathClean), func(t *testing.T) {
					s, leader, followers := startScenario(1, voterCount)
					if isDeathClean {
						s.stopHost(followers[0])
					}
					s.crashHost(followers[0])
					running := append(followers[1:], leader)
					for range 2 {
						s.commitCommand(leader)
						s.runTicks(50)
						if isSimultaneous {
							s.stopHostsTogether(running)
						}
						for _, h := range running {
							s.stopHostsTogether([]*host{h})
						}
						for _, h := range running {
							s.startHost(h)
							s.runTicks(50)
						}
					}
					s.commitCommand(leader)
				})
			}
		}
	}
}

// The two replicas resume and commit. One then returns from its stopped disk, and reaches only the third, which lacks that command.
func TestCopyOfAJointlyStoppedDiskDoesNotResume(t *testing.T) {
	for restoredIndex := range 3 {
		for skippedIndex := range 3 {
			if restoredIndex == skippedIndex {
				continue
			}
			s, _, _ := startScenario(1, 3)
			restored, skipped, other := s.hosts[restoredIndex], s.hosts[skippedIndex], s.hosts[3-restoredIndex-skippedIndex]
			s.stopHost(skipped)
			s.runTicks(50)
			s.stopHostsTogether([]*host{restored, other})
			backup := restored.disk.clone()
			s.startHost(restored)
			s.startHost(other)
			s.commitCommand(restored)
			s.crashHost(other)
			s.replaceDisk(restored, backup)
			s.startHost(restored)
			s.startHost(skipped)
			s.requireStillRecovering(t, restored)
		}
	}
}

// The partner answers the probes of the next process, and crashes before it has any other reason to write.
func TestPartnerVouchesOnlyOnceAcrossACrash(t *testing.T) {
	s, partner, followers := startScenario(1, 3)
	restored, other := followers[0], followers[1]
	s.crashHost(other)
	s.stopHostsTogether([]*host{restored, partner})
	backup := restored.disk.clone()
	for _, h := range s.hosts[:3] {
		s.startHost(h)
	}
	s.runUntil("two replicas recover", func() bool { return restored.process.node.hasRecovered && other.process.node.hasRecovered })
	s.crashHost(partner)
	s.commitCommand(restored)
	s.partitionHosts(other)
	s.replaceDisk(restored, backup)
	s.startHost(restored)
	s.startHost(partner)
	s.requireStillRecovering(t, restored)
}

// injectStopFault takes a random step among clean stops, starts, partitions and restores of stopped disks.
func (s *simulator) injectStopFault() {
	voters := s.hosts[:len(s.desired)]
	h, other := voters[s.random.IntN(len(voters))], voters[s.random.IntN(len(voters))]
	withoutOther := slices.DeleteFunc(slices.Clone(voters), func(next *host) bool { return next == other })
	switch s.random.IntN(12) {
	case 0:
		s.stopHostsTogether(withoutOther)
	case 1, 2:
		s.stopHostsTogether([]*host{h})
	case 3, 4, 5:
		for _, next := range withoutOther {
			s.startHost(next)
		}
	case 6:
		s.crashHost(h)
	case 7:
		s.partitionHosts(h)
	case 8, 9:
		s.healFaults()
	default:
		if s.canDamageDisk(h) {
			s.replaceDisk(h, h.backups[max(len(h.backups)-1-s.random.IntN(2), 0)])
			s.startHost(h)
		}
	}
}

// The simulator panics at a lost or changed command, a stale read, or a second leader in one term.
func TestSimulationOfJointStops(t *testing.T) {
	for seed := range *scheduleCount / 4 {
		s, _, _ := startScenario(seed, []int{3, 3, 5}[seed%3])
		for range 40 {
			s.injectStopFault()
			for _, h := range s.hosts {
				if h.process != nil {
					s.proposeCommand(h)
					s.requestRead(h)
				}
			}
			s.runTicks([]int{0, 1, 3, 25}[s.random.IntN(4)])
		}
		s.healFaults()
		for _, h := range s.hosts {
			s.startHost(h)
		}
		s.runUntil(fmt.Sprintf("the group of seed %d converges", seed), s.isConverged)
	}
}
