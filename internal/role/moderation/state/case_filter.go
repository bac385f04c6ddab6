package state

import (
	"bytes"
	"encoding/binary"
	"math"
	"runtime"
	"slices"

	"hushmarket.example/hush/internal/base/parallel"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

// scanTaskSize is about the number of cases that one task of a scan reads.
const scanTaskSize = 2048

// caseFilter is a hushpb.CaseFilter at one time.
type caseFilter struct {
	category uint32
	// With hasAge, a case must be unresolved, and due from startUnixMs to before endUnixMs.
	hasAge                 bool
	startUnixMs, endUnixMs uint64
}

func newCaseFilter(filter *hushpb.CaseFilter, isOverdue bool, nowUnixMs uint64) caseFilter {
	parsed := caseFilter{category: filter.GetCategory(), hasAge: isOverdue, endUnixMs: math.MaxUint64}
	findDueTime := func(ageSeconds uint32) uint64 {
		newDueUnixMs := nowUnixMs + uint64(reportwire.ReviewPeriod.Milliseconds())
		return newDueUnixMs - min(newDueUnixMs, 1000*uint64(ageSeconds))
	}
	if seconds := filter.GetMinAgeSeconds(); seconds > 0 {
		parsed.hasAge, parsed.endUnixMs = true, findDueTime(seconds)
	}
	if seconds := filter.GetMaxAgeSeconds(); seconds > 0 {
		parsed.hasAge, parsed.startUnixMs = true, findDueTime(seconds)
	}
	if isOverdue {
		parsed.endUnixMs = min(parsed.endUnixMs, nowUnixMs)
	}
	return parsed
}

func (f caseFilter) matchFields(state hushpb.CaseState, category uint32, dueUnixMs uint64) bool {
	return (f.category == 0 || category == f.category) &&
		(!f.hasAge || state != stateClosed && dueUnixMs >= f.startUnixMs && dueUnixMs < f.endUnixMs)
}

func (f caseFilter) matchCase(c *hushpb.Case) bool {
	return f.matchFields(c.State, c.Category, c.DueUnixMs)
}

// matchQueueRow is matchCase for the first case of a value of queueTable.
func (f caseFilter) matchQueueRow(row []byte) bool {
	return f.matchFields(hushpb.CaseState(row[1]), uint32(row[len(row)-1]), binary.BigEndian.Uint64(row[2:]))
}

// listRanges returns the ranges of caseTable that can hold a match in selectedState, which may be unspecified, from firstKey on.
func (f caseFilter) listRanges(selectedState hushpb.CaseState, firstKey []byte) (ranges []keyRange) {
	for _, state := range []hushpb.CaseState{stateEscalated, stateOpen, stateClosed} {
		if selectedState != hushpb.CaseState_CASE_STATE_UNSPECIFIED && state != selectedState || f.hasAge && state == stateClosed {
			continue
		}
		bounds := keyRange{caseTable.buildKey([]byte{byte(state)}), caseTable.buildKey([]byte{byte(state) + 1})}
		if f.hasAge {
			bounds = keyRange{buildTimePrefix(state, f.startUnixMs), buildTimePrefix(state, f.endUnixMs)}
		}
		if bounds.start = slices.MaxFunc([][]byte{bounds.start, firstKey}, bytes.Compare); bytes.Compare(bounds.start, bounds.end) < 0 {
			ranges = append(ranges, bounds)
		}
	}
	return ranges
}

// caseSelector returns the decoded case if it matches, and otherwise nil. It may run concurrently, on different views.
type caseSelector func(reader *View, encoded []byte) *hushpb.Case

// findCases returns the first count cases in ranges that match, or more. It skips the buckets that have no case of category.
// If the first task finds too few, it uses every core.
func (v *View) findCases(ranges []keyRange, category uint32, count int, selectCase caseSelector) (found []*hushpb.Case) {
	var tasks []keyRange
	runTasks := func() {
		results, failures := make([][]*hushpb.Case, len(tasks)), make([]error, len(tasks))
		parallel.RunTasks(len(tasks), func(index int) {
			failures[index] = Read(v.source, func(own *View) { results[index] = own.scanCases(tasks[index], count-len(found), selectCase) })
		})
		for index, result := range results {
			found = append(found, result...)
			v.reader.SetError(failures[index])
		}
		tasks = nil
	}
	maxTaskCount := 1
	for _, bounds := range ranges {
		lastTaskSize := int64(scanTaskSize) // The next bucket starts a task.
		for bucket, bucketCounts := range v.scanBuckets(bounds) {
			switch {
			case bucketCounts.countCategory(category) == 0:
				lastTaskSize = scanTaskSize
				continue
			case lastTaskSize < scanTaskSize:
				tasks[len(tasks)-1].end = bucket.end
			default:
				if len(tasks) == maxTaskCount {
					if runTasks(); len(found) >= count {
						return found
					}
					maxTaskCount = min(2*maxTaskCount, 4*runtime.GOMAXPROCS(0))
				}
				tasks, lastTaskSize = append(tasks, bucket), 0
			}
			lastTaskSize += bucketCounts.countCategory(0)
		}
	}
	runTasks()
	return found
}

func (v *View) scanCases(bounds keyRange, count int, selectCase caseSelector) (found []*hushpb.Case) {
	for _, value := range v.scanRange(bounds.start, bounds.end) {
		if candidate := selectCase(v, value); candidate != nil {
			if found = append(found, candidate); len(found) == count {
				break
			}
		}
	}
	return found
}
