package schedule

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/onion"
)

// A phone has few pages, and a page holds several records of one mailbox, where an idle write slot holds one. So its page goes to
// the flow that fills it best, and its write slots read the single records. journal/phone-read-capacity.md has the gain.

// maxOvertakenPages is the most consecutive pages that the longest waiting flow can lose to fuller ones.
const maxOvertakenPages = 7

// mayFillPage reports whether a read slot of round may need all of its page.
func (s *Scheduler) mayFillPage(round uint64) bool {
	return slices.ContainsFunc(s.findPlan(onion.ClassRead, round).tasks, func(task *Task) bool { return !task.IsPartialPage })
}

// rankFullPagesFirst orders flows, which are in the order of their waits, for a single page of pageSize records. It modifies them.
func (s *Scheduler) rankFullPagesFirst(flows []Flow, pageSize int) []Flow {
	countRecords := func(flow Flow) int { return min(max(flow.RecordCount, 1), pageSize) }
	if !slices.ContainsFunc(flows, func(flow Flow) bool { return countRecords(flow) > countRecords(flows[0]) }) {
		s.overtakenPageCount = 0
	} else if s.overtakenPageCount++; s.overtakenPageCount > maxOvertakenPages {
		s.overtakenPageCount, flows[0].IsBulk = 0, false
		return flows
	}
	slices.SortStableFunc(flows, func(a, b Flow) int { return cmp.Compare(countRecords(b), countRecords(a)) })
	for index := range flows {
		flows[index].IsBulk = flows[index].IsBulk && countRecords(flows[index]) == 1
	}
	return flows
}
