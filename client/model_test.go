package client

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/cryptotest"
)

// The model test runs seeded schedules of members' actions and faults on the simulation.
//
//	model_test.go         draws a schedule, runs it, and minimizes it after a violation
//	model_process_test.go runs each schedule in a process whose random numbers follow from the seed
//	model_action_test.go  applies each kind of action
//	model_device_test.go  suspends a device within a round, steps its clock, and moves a profile to another
//	model_backlog_test.go leaves a member behind, so that it reads newest first
//	model_file_test.go    sends files, and checks that each shown one can be downloaded
//	model_record_test.go  tracks which records the mailboxes hold, and so which losses a client can detect
//	model_oracle_test.go  decides what each member must and must not see, from the exported API alone
//	model_lifetime_test.go lets records expire and timers end, with an oracle of its own

var (
	modelSeedCount = flag.Uint64("model-seeds", 10, "number of schedules for each mix of actions in TestModel; 1 with -short")
	modelFirstSeed = flag.Uint64("model-first-seed", 1, "seed of the first schedule in TestModel")
	modelMinimize  = flag.Bool("model-minimize", true, "remove the actions that a violation in TestModel does not need")
)

const (
	modelMemberCount = 4
	modelActionCount = 60
)

// modelAction is applicable in any state, possibly without effect, so every subsequence of a schedule is a schedule.
type modelAction struct {
	kind          string
	actor, target int
	// parameter selects a size, a duration or a variant.
	parameter int
}

// modelMixes gives the weight of each kind of action.
var modelMixes = func() map[string]map[string]int {
	timing := map[string]int{"run": 16, "settle": 4, "settleAll": 4, "skip": 1, "toggleOffline": 6, "crash": 2}
	contacts := map[string]int{"toggleBlock": 5, "deleteChat": 4, "addContact": 5, "answerRequests": 6, "revokeLinks": 1, "setTimer": 3}
	groups := map[string]int{"remove": 3, "leave": 3, "join": 5, "answerRequests": 6, "toggleAdmin": 5, "toggleAnnouncement": 3}
	faults := map[string]int{"outage": 3, "toggleLoss": 4}
	restores := map[string]int{"copyProfile": 4, "restoreBackup": 2, "restoreFiles": 2, "confirmRestore": 2}
	rollbacks := map[string]int{"copyServers": 3, "rollBackServers": 3}
	commands := map[string]int{"oneShot": 10, "absence": 1, "backlog": 1, "joinThroughAll": 4, "answerAll": 4}
	losses := map[string]int{"copyServers": 3, "acceptLoss": 3}
	suspensions, clocks := map[string]int{"suspend": 12}, map[string]int{"stepClock": 6}
	backlogs := map[string]int{"leaveBehind": 8}
	files := map[string]int{"sendFile": 25}
	send, post := map[string]int{"send": 20}, map[string]int{"post": 20}
	mergeWeights := func(parts ...map[string]int) map[string]int {
		weights := map[string]int{}
		for _, part := range append(parts, timing) {
			for kind, weight := range part {
				weights[kind] = weight
			}
		}
		return weights
	}
	return map[string]map[string]int{
		"faults":               mergeWeights(send, post, faults),
		"contacts":             mergeWeights(send, contacts),
		"groups":               mergeWeights(post, groups),
		"members":              mergeWeights(send, post, faults, contacts, groups),
		"restores":             mergeWeights(send, post, restores),
		"contactRestores":      mergeWeights(send, contacts, restores),
		"groupRestores":        mergeWeights(post, groups, restores),
		"memberRestores":       mergeWeights(send, post, faults, contacts, groups, restores),
		"rollbacks":            mergeWeights(send, post, faults, rollbacks),
		"contactRollbacks":     mergeWeights(send, contacts, rollbacks),
		"groupFloods":          mergeWeights(post, groups, faults, map[string]int{"flood": 10}),
		"groupRollbacks":       mergeWeights(post, groups, rollbacks),
		"groupLosses":          mergeWeights(post, groups, losses),
		"briefLosses":          mergeWeights(send, post, groups, map[string]int{"copyServers": 10, "rollBackBriefly": 12, "abortBriefly": 8}),
		"commands":             mergeWeights(send, post, groups, commands),
		"suspensions":          mergeWeights(send, post, faults, contacts, groups, suspensions),
		"suspendedLosses":      mergeWeights(send, post, restores, rollbacks, suspensions),
		"clocks":               mergeWeights(send, post, contacts, groups, suspensions, clocks),
		"clockRestores":        mergeWeights(send, post, contacts, restores, clocks),
		"renames":              mergeWeights(send, post, faults, contacts, groups, map[string]int{"rename": 15}),
		"newestFirst":          mergeWeights(send, post, faults, contacts, groups, suspensions, backlogs, map[string]int{"rename": 4}),
		"newestFirstLosses":    mergeWeights(send, post, restores, rollbacks, backlogs),
		"files":                mergeWeights(send, post, files, faults, contacts, groups, map[string]int{"rename": 4, "skip": 3}),
		"fileLosses":           mergeWeights(files, restores, rollbacks, losses, suspensions, map[string]int{"loseChunks": 3, "skip": 3}),
		"moves":                mergeWeights(send, post, files, faults, contacts, groups, map[string]int{"move": 12, "rename": 4}),
		"movesAndRollbacks":    mergeWeights(send, post, groups, rollbacks, map[string]int{"move": 12}),
		"restoresAndRollbacks": mergeWeights(send, post, restores, rollbacks),
	}
}()

func drawModelSchedule(seed uint64, weights map[string]int) (schedule []modelAction) {
	var kinds []string
	for kind, weight := range weights {
		kinds = append(kinds, slices.Repeat([]string{kind}, weight)...)
	}
	slices.Sort(kinds)
	random := rand.New(rand.NewPCG(seed, 0))
	// Half of the schedules have only two actors, whose actions then conflict more often.
	actorCount := []int{2, modelMemberCount}[seed%2]
	for range modelActionCount {
		actor := random.IntN(actorCount)
		schedule = append(schedule, modelAction{
			kinds[random.IntN(len(kinds))], actor, (actor + 1 + random.IntN(actorCount-1)) % actorCount, random.IntN(60),
		})
	}
	return schedule
}

// modelViolation ends a run through a panic.
type modelViolation struct{ kind, description string }

// modelTester turns a failure of the simulation into a violation.
type modelTester struct{}

func (modelTester) Helper() {}

func (modelTester) Fatalf(format string, arguments ...any) {
	reportModelViolation("simulation", format, arguments...)
}

func reportModelViolation(kind, format string, arguments ...any) {
	panic(&modelViolation{kind, fmt.Sprintf(format, arguments...)})
}

// modelSetup is the state in which a schedule starts.
type modelSetup struct {
	seed                      uint64
	areContacts, hasLiveReads bool
	// hasLifetimes selects the actions and the oracle of modelLifetimeMixes.
	hasLifetimes bool
}

// enableLiveReads makes live reads fail in every way while the network is lossy, and stop during an outage.
func (w *modelWorld) enableLiveReads() {
	w.simulation.enableLiveReads()
	random := rand.New(rand.NewPCG(0, 1))
	w.front.chooseFault = func(*member) liveFault {
		switch {
		case w.isOutage:
			return liveFaultDisconnected
		case w.isLossy:
			return liveFault(random.IntN(int(liveFaultCount)))
		}
		return liveFaultNone
	}
}

// runModelSchedule returns the first violation, or nil.
func runModelSchedule(t *testing.T, setup modelSetup, schedule []modelAction) (w *modelWorld, violation *modelViolation) {
	cryptotest.SetGlobalRandom(t, setup.seed)
	w = newModelWorld(setup.areContacts)
	if setup.hasLiveReads {
		w.enableLiveReads()
	}
	defer func() {
		recovered := recover()
		if violation, _ = recovered.(*modelViolation); recovered != nil && violation == nil {
			panic(fmt.Sprintf("%v, after\n%s", recovered, strings.Join(w.transcript, "\n")))
		}
	}()
	if setup.hasLifetimes {
		w.runLifetimeSchedule(schedule)
		return w, nil
	}
	for _, action := range schedule {
		w.applyAction(action)
	}
	w.finishRun()
	w.checkFiles()
	return w, nil
}

// minimizeModelSchedule removes ever shorter spans while a violation of the given kind remains.
func minimizeModelSchedule(
	t *testing.T, setup modelSetup, schedule []modelAction, w *modelWorld, violation *modelViolation,
) (*modelWorld, *modelViolation) {
	for _, length := range []int{16, 8, 4, 2, 1, 1} {
		for end := len(schedule); end > 0; end -= length {
			shorter := slices.Concat(schedule[:max(end-length, 0)], schedule[end:])
			if shorterWorld, found := runModelSchedule(t, setup, shorter); found != nil && found.kind == violation.kind {
				schedule, w, violation = shorter, shorterWorld, found
			}
		}
	}
	return w, violation
}

func TestModel(t *testing.T) {
	t.Parallel()
	seedCount := *modelSeedCount
	if testing.Short() {
		seedCount = 1
	}
	for name := range modelMixes {
		for seed := *modelFirstSeed; seed < *modelFirstSeed+seedCount; seed++ {
			runModelSeed(t, name, seed)
		}
	}
}

// runModelSeed starts a parallel subtest with live reads, and one without. With -short it starts one of them.
func runModelSeed(t *testing.T, mix string, seed uint64) {
	for reads, hasLiveReads := range map[string]bool{"mix": false, "live": true} {
		if testing.Short() && hasLiveReads != (len(mix)%2 == 0) {
			continue
		}
		t.Run(fmt.Sprintf("%s/%d/%s", mix, seed, reads), func(t *testing.T) {
			t.Parallel()
			modelCase{mix, seed, hasLiveReads}.runInProcess(t)
		})
	}
}
