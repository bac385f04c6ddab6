package simulation

import (
	"flag"
	"reflect"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"
)

var (
	scheduleCount = flag.Uint64("schedules", 100*uint64(runtime.GOMAXPROCS(0)), "number of seeded schedules")
	firstSeed     = flag.Uint64("first-seed", 0, "seed of the first schedule")
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(400) // The heap is small and short-lived.
	m.Run()
}

func checkNetwork(s *schedule) { runNetwork(s) }

// TestRoundsAcrossOperators checks that:
//   - each opened round gets one decision, in order, and at most three are undecided;
//   - a write with a receipt is stored exactly once if its round commits, and no aborted or refused write is stored;
//   - no hop uses two plans, inputs or sets of replies for a round, or holds a key below its floor;
//   - every result, index and report equals that of a sequential model;
//   - replicas that have applied the same log agree;
//   - once faults end, every new round commits.
func TestRoundsAcrossOperators(t *testing.T) {
	var mutex sync.Mutex
	counts := map[string]int{}
	workers, ctx := errgroup.WithContext(t.Context())
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount && ctx.Err() == nil; seed++ {
		workers.Go(func() error {
			s, err := runSchedule(seed, "", checkNetwork)
			mutex.Lock()
			defer mutex.Unlock()
			for name, count := range s.counts {
				counts[name] += count
			}
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{
		"rounds committed during faults", "rounds committed after faults",
		"aborted rounds", "abandoned rounds", "timeouts", "abort requests", "clock jumps",
		"receipts in committed rounds", "receipts in aborted rounds", "refused submissions", "refused inputs",
		"lost commands", "delayed commands", "repeated commands", "restores", "stalls", "exported records", "erase commands", "reports",
		"rows built before their commit", "rows built after their commit",
	} {
		if t.Logf("%s: %d", name, counts[name]); counts[name] == 0 && *scheduleCount >= 20 {
			t.Errorf("%d schedules had no %s", *scheduleCount, name)
		}
	}
}

func TestChecksDetectPlantedBugs(t *testing.T) {
	const maxScheduleCount = 300
	for bug, expectedViolation := range map[plantedBug]string{
		bugReplaySkipsAnEntry:    "replicas disagree",
		bugDecisionIsAssumed:     "too many undecided rounds",
		bugReceiptBeforeCommit:   "a submission has a receipt and a refusal",
		bugLaneBeforeSeal:        "not stored exactly once",
		bugOutputBeforeBinding:   "a hop used two inputs",
		bugPlansOutOfOrder:       "decision out of order",
		bugReportBeforeLastChunk: "a shard lacks a committed round",
		bugNoRetryOrTimeout:      "no progress",
		bugAbortAppliedAsCommit:  "a shard contradicts a decision",
	} {
		t.Run(string(bug), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(maxScheduleCount) {
				if _, err := runSchedule(seed, bug, checkNetwork); err != nil && strings.Contains(err.Error(), expectedViolation) {
					t.Log(err)
					return
				}
			}
			t.Errorf("none of %d schedules reported %q", maxScheduleCount, expectedViolation)
		})
	}
}

func TestSeedDeterminesEveryLog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		var logs [2][][]logEntry
		for run := range logs {
			s, err := runSchedule(seed, "", checkNetwork)
			if err != nil {
				t.Fatal(err)
			}
			for _, group := range s.groups {
				logs[run] = append(logs[run], group.getLog())
			}
		}
		if !reflect.DeepEqual(logs[0], logs[1]) {
			t.Errorf("two runs of seed %d have different logs", seed)
		}
	}
}

func TestExpiryAndMigrationLeaveNoKeys(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		if _, err := runSchedule(seed, "", func(s *schedule) {
			n := runNetwork(s)
			n.isIdle = true
			for _, round := range n.rounds[n.decidedCount:] {
				round.mayAbort = true
			}
			n.currentRound += 2 * reportRounds
			n.runUntil("each mailbox shard holds only its head", func() bool {
				return !slices.ContainsFunc(n.mailboxShards, func(shard *mailboxShard) bool { return shard.current.CountKeys() > 1 })
			})
		}); err != nil {
			t.Fatal(err)
		}
	}
}
