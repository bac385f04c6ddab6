package simulation

import (
	"fmt"
	"math/rand/v2"
	"runtime/debug"
)

// plantedBug names a protocol rule that a schedule breaks on purpose, to test the checks. The zero value means none.
type plantedBug string

const (
	bugReplaySkipsAnEntry    plantedBug = "log replay skips an entry"
	bugDecisionIsAssumed     plantedBug = "entry control assumes a decision"
	bugReceiptBeforeCommit   plantedBug = "a receipt precedes the commit"
	bugLaneBeforeSeal        plantedBug = "a lane is served before the seal"
	bugOutputBeforeBinding   plantedBug = "a hop's output precedes its binding"
	bugPlansOutOfOrder       plantedBug = "mailbox control does not wait for a plan to commit"
	bugReportBeforeLastChunk plantedBug = "a shard reports a partly staged round"
	bugNoRetryOrTimeout      plantedBug = "a lost report has no retry or timeout"
	bugAbortAppliedAsCommit  plantedBug = "a shard commits an aborted round"
)

// schedule is the source of every choice in one run, and its mailboxtest.T.
type schedule struct {
	random *rand.Rand
	bug    plantedBug
	// hasFaults is false in the last phase of a run.
	hasFaults bool
	// lossPercent is the probability of each way in which a proposal can fail.
	lossPercent int
	groups      []anyGroup
	// counts shows which faults and outcomes the run has reached.
	counts   map[string]int
	cleanups []func()
}

// violation is the panic value with which a failed check ends a run.
type violation string

// runSchedule calls run with a new schedule, and returns the first violation or panic as an error.
func runSchedule(seed uint64, bug plantedBug, run func(*schedule)) (s *schedule, err error) {
	s = &schedule{random: rand.New(rand.NewPCG(seed, 0)), bug: bug, hasFaults: true, counts: map[string]int{}}
	s.lossPercent = 1 + s.random.IntN(10)
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("seed %d: %s", seed, cause)
		default:
			err = fmt.Errorf("seed %d: panic: %v\n%s", seed, cause, debug.Stack())
			return // An iterator may still be open.
		}
		for _, cleanup := range s.cleanups {
			cleanup()
		}
	}()
	run(s)
	return s, nil
}

func (s *schedule) Helper()                {}
func (s *schedule) Cleanup(cleanup func()) { s.cleanups = append(s.cleanups, cleanup) }

func (s *schedule) Fatalf(format string, arguments ...any) {
	panic(violation(fmt.Sprintf(format, arguments...)))
}

// drawFault is always false once faults have ended.
func (s *schedule) drawFault(percent int) bool { return s.hasFaults && s.random.IntN(100) < percent }

// drawSkewed returns a number below limit, most often a small one.
func (s *schedule) drawSkewed(limit int) int {
	return s.random.IntN(1 + s.random.IntN(1+s.random.IntN(limit)))
}

func drawElement[T any](s *schedule, elements []T) T { return elements[s.random.IntN(len(elements))] }
