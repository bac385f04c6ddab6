package schedule

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/onion"
)

// A phone has few pages, and a page holds several records of one mailbox, where an idle write slot holds one. So its page goes to
// the flow that fills it best, as long as the next write slot can read what that overtakes. journal/phone-tail.md has the gain.

// maxOvertakenPages is the most consecutive pages for which the flows do not take their turns in the order of their waits.
const maxOvertakenPages = 7

// priority is the class of a flow in a phone's slots. A lower value goes first.
type priority int

const (
	priorityInteractive priority = iota
	priorityBulk
	priorityBacklog
)

func (f *Flow) getPriority() priority {
	switch {
	case f.IsBacklog:
		return priorityBacklog
	case f.IsBulk:
		return priorityBulk
	}
	return priorityInteractive
}

func (f *Flow) countPageRecords(pageSize int) int { return min(max(f.RecordCount, 1), pageSize) }

func isInteractiveWrite(flow Flow) bool { return flow.Operations == OperationsWrite && !flow.IsBulk }

// mayFillPage reports whether a read slot of round may need all of its page.
func (s *Scheduler) mayFillPage(round uint64) bool {
	return slices.ContainsFunc(s.findPlan(onion.ClassRead, round).tasks, func(task *Task) bool { return !task.IsPartialPage })
}

// findLastPagePriority returns the last priority that competes for a page. The earlier ones then need at most one write slot, and
// none if hasWrite.
func findLastPagePriority(flows []Flow, pageSize int, hasWrite bool) (last priority) {
	var recordCounts [priorityBacklog + 1]int
	for _, flow := range flows {
		recordCounts[flow.getPriority()] += flow.countPageRecords(pageSize)
	}
	idleSlotCount := 1
	if hasWrite {
		idleSlotCount = 0
	}
	for ; last < priorityBacklog && recordCounts[last] <= idleSlotCount; last++ {
		idleSlotCount -= recordCounts[last]
	}
	return last
}

// rankFlowsForPage orders flows, which are in the order of their waits, for a single page of pageSize records. It modifies them.
func (s *Scheduler) rankFlowsForPage(flows, deferred []Flow, pageSize int, hasWrite bool) (_, _ []Flow) {
	lastPriority := findLastPagePriority(flows, pageSize, hasWrite)
	compareFlows := func(a, b Flow) int {
		return cmp.Or(
			cmp.Compare(max(a.getPriority(), lastPriority), max(b.getPriority(), lastPriority)),
			cmp.Compare(b.countPageRecords(pageSize), a.countPageRecords(pageSize)), cmp.Compare(a.getPriority(), b.getPriority()))
	}
	if slices.IsSortedFunc(flows, compareFlows) {
		s.overtakenPageCount = 0
	} else if s.overtakenPageCount++; s.overtakenPageCount > maxOvertakenPages {
		s.overtakenPageCount, lastPriority = 0, priorityBacklog
	} else {
		slices.SortStableFunc(flows, compareFlows)
	}
	for index, flow := range flows {
		if flow.IsBacklog && lastPriority < priorityBacklog {
			return flows[:index], slices.Concat(flows[index:], deferred)
		}
		flows[index].IsBulk = flow.getPriority() > lastPriority
	}
	return flows, deferred
}
