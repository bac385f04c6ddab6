package schedule

// A frame of a member on low data has one write slot, and every second frame has one page. A write slot writes or reads one record.
// A page reads several records of one mailbox, or a part of a file, and the write slot beside a full one can only write.
// Each use of a slot has a value, which grows with the work that it completes and with the wait of its flow. A frame gets the
// uses with the greatest sum. Every wait raises a value without a limit, so no flow starves. journal/phone-slot-values.md has the method.

// valueClass selects the valueFunction of a flow.
type valueClass int

const (
	// The order of the classes breaks ties.
	classVerdict valueClass = iota
	classText
	classDirectRead
	classBulkRead
	classBulkWrite
	classUrgentRead
	classPreview
	classFile
	// The flows of each following class share one wait, so that their number does not raise their share of the slots.
	classCongested
	classBacklog
	classDeferred
	classSpare
	valueClassCount
)

// valueFunction gives one record, or one page of a file, the value initial + growth × the frames for which its flow has waited.
type valueFunction struct{ initial, growth float64 }

var valueFunctions = [valueClassCount]valueFunction{
	classVerdict:    {96, 32},
	classText:       {24, 16},
	classDirectRead: {18, 6},
	classBulkRead:   {12, 4},
	classBulkWrite:  {8, 4},
	classUrgentRead: {48, 8},
	classPreview:    {18, 3},
	classFile:       {5, 3},
	// A flood has less value than a single post if it had the previous page. Beside busy chats, it gets about every fourth.
	classCongested: {-12, 8},
	classBacklog:   {5, 2},
	classDeferred:  {0.5, 0.5},
	// classSpare may read nothing, and has no value.
}

// backlogDownloadShare multiplies the value of a download while texts of a backlog wait, which have little value themselves.
const backlogDownloadShare = 0.3

func (c valueClass) sharesWait() bool { return c >= classCongested }

// classifyFlow returns the class of flow, which isDeferred or not.
func classifyFlow(flow *Flow, isDeferred bool) valueClass {
	switch isRead := flow.Operations == OperationsRead; {
	case flow.IsSpare:
		return classSpare
	case flow.IsPreview:
		return classPreview
	case flow.IsDownload:
		return classFile
	case flow.IsCongested:
		return classCongested
	case isDeferred:
		return classDeferred
	case flow.IsBacklog:
		return classBacklog
	case flow.IsBulk && isRead:
		return classBulkRead
	case flow.IsBulk:
		return classBulkWrite
	case isRead && flow.IsUrgent:
		return classUrgentRead
	case isRead:
		return classDirectRead
	case flow.Operations == OperationsMixed:
		return classVerdict
	}
	return classText
}

// candidate is a flow that competes for the slots of a frame.
type candidate struct {
	*Flow
	class valueClass
	// pageValue and writeSlotValue are the values of its next task in those slots.
	pageValue, writeSlotValue float64
	// mayWrite, mayReadPage and mayReadRecord are false once the flow is known to have no such task in this frame.
	mayWrite, mayReadPage, mayReadRecord bool
}

// newCandidate takes a flow that has waited for waitFrameCount frames. A record in a write slot counts as a fraction if a page
// could read it with others, so that the write slots go to single records.
func newCandidate(flow *Flow, class valueClass, waitFrameCount uint64, pageSize int) *candidate {
	recordCount := min(max(flow.RecordCount, 1), pageSize)
	if class == classUrgentRead || class.sharesWait() { // They take turns, whatever each of them lacks.
		recordCount = pageSize
	}
	if !class.sharesWait() {
		// A flow that has every turn never waits long. So each further page counts as a frame, and the others batch their records.
		waitFrameCount += uint64(max(flow.RecordCount-1, 0) / pageSize)
	}
	value := max(valueFunctions[class].initial+valueFunctions[class].growth*float64(waitFrameCount), 0)
	mayRead := flow.Operations != OperationsWrite
	// In a large network a page is two rounds older than a write slot's reply, so it would miss a verdict that has just appeared.
	prefersWriteSlot := class == classVerdict && waitFrameCount < 2
	return &candidate{
		Flow: flow, class: class, pageValue: value * float64(recordCount), writeSlotValue: value / float64(recordCount),
		mayWrite: flow.Operations != OperationsRead, mayReadPage: mayRead && !prefersWriteSlot, mayReadRecord: mayRead && !flow.NeedsPage,
	}
}

// findBestCandidate returns the first candidate with the greatest value, or nil. getValue reports false to exclude one.
func findBestCandidate(candidates []*candidate, getValue func(*candidate) (float64, bool)) (best *candidate, bestValue float64) {
	for _, next := range candidates {
		if value, isEligible := getValue(next); isEligible && (best == nil || value > bestValue) {
			best, bestValue = next, value
		}
	}
	return best, bestValue
}

// chooseWriteSlot returns the best use of a write slot, which may read only if acceptsRead reports true.
func chooseWriteSlot(candidates []*candidate, acceptsRead func(*candidate) bool) (*candidate, float64) {
	return findBestCandidate(candidates, func(c *candidate) (float64, bool) {
		return c.writeSlotValue, c.mayWrite || c.mayReadRecord && acceptsRead(c)
	})
}

// chooseBesidePage is chooseWriteSlot beside a page of the flow of page, which may be nil. It relies only on the reads of known records.
func chooseBesidePage(candidates []*candidate, page *candidate, isPartialPage bool) (*candidate, float64) {
	return chooseWriteSlot(candidates, func(c *candidate) bool { return isPartialPage && c != page && c.RecordCount > 0 })
}

// choosePage returns the use of the page whose value has the greatest sum with that of the write slot beside it.
// isWriteSlotFree means that the write slot may read beside a partial page. Its time is linear in the number of candidates.
func choosePage(candidates []*candidate, isWriteSlotFree bool) *candidate {
	_, besideFullValue := chooseBesidePage(candidates, nil, false)
	besidePartial, besidePartialValue := chooseBesidePage(candidates, nil, isWriteSlotFree)
	page, _ := findBestCandidate(candidates, func(c *candidate) (float64, bool) {
		besideValue := besidePartialValue
		if !c.IsPartialPage {
			besideValue = besideFullValue
		} else if c == besidePartial {
			_, besideValue = chooseBesidePage(candidates, c, isWriteSlotFree)
		}
		return c.pageValue + besideValue, c.mayReadPage
	})
	return page
}
