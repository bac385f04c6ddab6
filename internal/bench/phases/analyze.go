package phases

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"hushmarket.example/hush/internal/base/steptrace"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

// The causes of a late task that are not an activity.
const (
	// causeFault means that another run of the task began or failed.
	causeFault = "fault"
	// causeWork means that the task had over a quarter more elements than the typical one, and computed or transferred longer.
	causeWork = "work"
)

// Phase describes one step of one operator, over all of its machines and the collected rounds.
type Phase struct {
	Class, Name string
	// TaskCount, ElementCount and InputSize are the medians of a round's totals.
	TaskCount, ElementCount, InputSize int
	// Half, Ninety and Last are the medians of the times after a round's close by which that share of its tasks had ended.
	Half, Ninety, Last time.Duration
	// SlowLast is the 99th percentile of the rounds' last times.
	SlowLast time.Duration
	// Durations are the means of the tasks up to the 90%. The wait for input begins when half of the previous phase has ended.
	Durations [steptrace.ActivityCount]time.Duration
	// LastNode ran the last task in LastNodeShare of the rounds. LastCause is what most often made a round's last task late.
	// They are empty for a phase of one task.
	LastNode, LastCause string
	LastNodeShare       float64
	// SlowCause is what made the phase late in the round of SlowLast.
	SlowCause string
}

type phaseKey struct {
	class    string
	operator directory.Operator
	name     string
}

// link names a phase, and the phase whose output it waits for.
type link struct{ phase, previous phaseKey }

// listLinks returns the phases of class in the order that data flows, each after its previous one.
func listLinks(class onion.Class) (links []link) {
	var previous phaseKey
	addPhase := func(operator directory.Operator, name string) phaseKey {
		links = append(links, link{phaseKey{class.String(), operator, name}, previous})
		previous = links[len(links)-1].phase
		return previous
	}
	addStage := func(operator directory.Operator, stage hushpb.Stage) phaseKey {
		return addPhase(operator, dataflow.FormatStage(stage))
	}
	addStage(directory.Entry, dataflow.Sealed)
	for hop := directory.Entry; hop < directory.Exit; hop++ {
		addStage(hop, dataflow.Peel)
		addStage(hop, dataflow.Shuffle)
	}
	if exit := addStage(directory.Exit, dataflow.Peel); class == onion.ClassWrite {
		addStage(directory.Mailbox, dataflow.Rows)
		addStage(directory.Mailbox, dataflow.Segments)
		previous = exit
		staging := addPhase(directory.Mailbox, dataflow.StageStep)
		addPhase(directory.Entry, dataflow.IndexStep)
		previous = staging
	}
	addStage(directory.Mailbox, dataflow.Results)
	addStage(directory.Exit, dataflow.Wrap)
	for hop := directory.Exit - 1; hop >= directory.Entry; hop-- {
		addStage(hop, dataflow.Unshuffle)
		addStage(hop, dataflow.Wrap)
	}
	addPhase(directory.Entry, dataflow.AnswerStep)
	return links
}

// task is a step on the entry's clock.
type task struct {
	steptrace.Record
	nodeName   string
	isRepeated bool
}

// groupTasks returns the steps of each phase and round.
func groupTasks(nodes []Node) map[phaseKey]map[uint64][]task {
	var entryOffsets []time.Duration
	for _, node := range nodes {
		if operator, _ := directory.ParseNodeOperator(node.Name); operator == directory.Entry {
			entryOffsets = append(entryOffsets, node.ClockOffset)
		}
	}
	entryOffset, phases := selectPercentile(entryOffsets, 50), map[phaseKey]map[uint64][]task{}
	for _, node := range nodes {
		operator, _ := directory.ParseNodeOperator(node.Name) // No link has the operator of an invalid name.
		for _, step := range node.Steps {
			key := phaseKey{step.Class, operator, step.Name}
			if phases[key] == nil {
				phases[key] = map[uint64][]task{}
			}
			step.Start, step.End = step.Start+entryOffset-node.ClockOffset, step.End+entryOffset-node.ClockOffset
			phases[key][step.Round] = append(phases[key][step.Round], task{Record: step, nodeName: node.Name})
		}
	}
	return phases
}

// selectFirstRuns returns the first successful run of each of a round's tasks, in the order of their ends.
func selectFirstRuns(runs []task) (tasks []task) {
	slices.SortFunc(runs, func(a, b task) int { return cmp.Or(cmp.Compare(a.End, b.End), cmp.Compare(a.nodeName, b.nodeName)) })
	for _, run := range runs {
		isSameTask := func(other task) bool {
			return other.Partition == run.Partition && (run.Name != dataflow.IndexStep || other.nodeName == run.nodeName)
		}
		run.isRepeated = slices.ContainsFunc(runs, func(other task) bool { return other != run && isSameTask(other) })
		if !run.HasFailed && !slices.ContainsFunc(tasks, isSameTask) {
			tasks = append(tasks, run)
		}
	}
	return tasks
}

// Analyze returns the phases that ran, class by class.
func Analyze(nodes []Node) (phases []Phase) {
	runs, halves := groupTasks(nodes), map[phaseKey]map[uint64]time.Duration{}
	for class := range onion.Class(onion.ClassCount) {
		for _, next := range listLinks(class) {
			var rounds [][]task
			halves[next.phase] = map[uint64]time.Duration{}
			for _, round := range slices.Sorted(maps.Keys(runs[next.phase])) {
				tasks := selectFirstRuns(runs[next.phase][round])
				if len(tasks) == 0 {
					continue
				}
				halves[next.phase][round] = tasks[findRank(len(tasks), 50)].End
				previousHalf, hasPrevious := halves[next.previous][round]
				if !hasPrevious && next.previous != (phaseKey{}) {
					continue // The round began before the collection.
				}
				for index := range tasks {
					tasks[index].discountWaits(previousHalf)
				}
				rounds = append(rounds, tasks)
			}
			if len(rounds) > 0 {
				phases = append(phases, summarizePhase(next.phase, rounds))
			}
		}
	}
	return phases
}

// discountWaits removes the waits before previousHalf, which belong to earlier phases.
func (t *task) discountWaits(previousHalf time.Duration) {
	wait := t.Durations[steptrace.WaitForInput] + t.Start - previousHalf
	t.Durations[steptrace.WaitForInput] = max(wait, 0)
	t.Durations[steptrace.Commit] = max(t.Durations[steptrace.Commit]+min(wait, 0), 0)
}

// summarizePhase takes each round's tasks in the order of their ends.
func summarizePhase(key phaseKey, rounds [][]task) Phase {
	phase := Phase{Class: key.class, Name: fmt.Sprint(directory.FormatOperator(key.operator), " ", key.name)}
	var taskCounts, elementCounts, inputSizes []int
	var halves, nineties, lasts []time.Duration
	var lastNodes, lastCauses []string
	var typicalCount time.Duration
	for _, tasks := range rounds {
		half, ninety, last := tasks[findRank(len(tasks), 50)], findRank(len(tasks), 90), tasks[len(tasks)-1]
		halves, nineties, lasts = append(halves, half.End), append(nineties, tasks[ninety].End), append(lasts, last.End)
		var elementCount, inputSize int
		for index, next := range tasks {
			if elementCount, inputSize = elementCount+next.ElementCount, inputSize+next.InputSize; index <= ninety {
				typicalCount++
				for activity, duration := range next.Durations {
					phase.Durations[activity] += duration
				}
			}
		}
		taskCounts, elementCounts, inputSizes = append(taskCounts, len(tasks)), append(elementCounts, elementCount), append(inputSizes, inputSize)
		if len(tasks) > 1 {
			lastNodes, lastCauses = append(lastNodes, last.nodeName), append(lastCauses, findCause(last, half.Record))
		}
	}
	for activity := range phase.Durations {
		phase.Durations[activity] /= typicalCount
	}
	phase.TaskCount, phase.ElementCount = selectPercentile(taskCounts, 50), selectPercentile(elementCounts, 50)
	phase.InputSize, phase.Half, phase.Ninety = selectPercentile(inputSizes, 50), selectPercentile(halves, 50), selectPercentile(nineties, 50)
	phase.Last, phase.SlowLast = selectPercentile(lasts, 50), selectPercentile(lasts, 99)
	phase.LastNode, phase.LastNodeShare = findMode(lastNodes)
	phase.LastCause, _ = findMode(lastCauses)
	slow := rounds[slices.Index(lasts, phase.SlowLast)]
	phase.SlowCause = findCause(slow[len(slow)-1], steptrace.Record{Durations: phase.Durations, ElementCount: phase.ElementCount / phase.TaskCount})
	return phase
}

// findCause returns causeFault, causeWork, or the activity in which late most exceeds typical.
func findCause(late task, typical steptrace.Record) string {
	cause := steptrace.Compute
	for activity := range steptrace.ActivityCount {
		if late.Durations[activity]-typical.Durations[activity] > late.Durations[cause]-typical.Durations[cause] {
			cause = activity
		}
	}
	switch {
	case late.isRepeated:
		return causeFault
	case 4*late.ElementCount > 5*typical.ElementCount && (cause == steptrace.Compute || cause == steptrace.Transfer):
		return causeWork
	default:
		return cause.String()
	}
}

// findRank returns the index of a percentile among count sorted values, by the nearest-rank method.
func findRank(count, percent int) int { return (count*percent+99)/100 - 1 }

// selectPercentile returns 0 for no values.
func selectPercentile[T int | time.Duration](values []T, percent int) T {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[findRank(len(values), percent)]
}

// findMode returns the most frequent of values, and its share.
func findMode(values []string) (mode string, share float64) {
	counts := map[string]int{}
	for _, value := range values {
		if counts[value]++; counts[value] > counts[mode] {
			mode = value
		}
	}
	return mode, float64(counts[mode]) / float64(max(len(values), 1))
}
