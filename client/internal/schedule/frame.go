package schedule

import (
	"slices"

	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/onion"
)

// frameQueue holds the waits of the flows of a member on low data. A wait begins when its flow appears, and again at each of its
// turns. It does not depend on the age of a record, so a long message or a backlog delays no other flow by more than its turn.
type frameQueue struct {
	frameCount uint64
	// startFrames holds the start of each wait of the last frame's flows.
	startFrames map[waitKey]uint64
}

// waitKey identifies a flow across rounds. servedRound is nil if its class shares one wait.
type waitKey struct {
	class       valueClass
	servedRound *uint64
}

func buildWaitKey(flow *Flow, class valueClass) waitKey {
	if class.sharesWait() {
		return waitKey{class: class}
	}
	return waitKey{class, flow.ServedRound}
}

// startFrame returns the candidates of the next frame, in the order that breaks their ties.
func (q *frameQueue) startFrame(flows, deferred []Flow, pageSize int) (candidates []*candidate) {
	previousFrames := q.startFrames
	q.frameCount, q.startFrames = q.frameCount+1, make(map[waitKey]uint64, len(previousFrames))
	for listIndex, list := range [][]Flow{flows, deferred} {
		for index := range list {
			flow := &list[index]
			class := classifyFlow(flow, listIndex > 0)
			key := buildWaitKey(flow, class)
			startFrame, isWaiting := previousFrames[key]
			if !isWaiting {
				startFrame = q.frameCount
			}
			q.startFrames[key] = startFrame
			candidates = append(candidates, newCandidate(flow, class, q.frameCount-startFrame, pageSize))
		}
	}
	if _, hasBacklog := q.startFrames[waitKey{class: classBacklog}]; hasBacklog {
		for _, c := range candidates {
			if c.IsDownload {
				c.pageValue *= backlogDownloadShare
			}
		}
	}
	slices.SortStableFunc(candidates, func(a, b *candidate) int { return int(a.class - b.class) })
	return candidates
}

// startTask gives c a slot of plan, and reports whether it has a task for that.
func (q *frameQueue) startTask(plan *Plan, c *candidate) bool {
	isStarted := plan.serveFlow(c.Flow)
	if !isStarted {
		if plan.AcceptsWrites() {
			c.mayWrite = false
		} else {
			c.mayReadPage = false
		}
		c.mayReadRecord = c.mayReadRecord && !plan.AcceptsReads
	}
	// A flow without any task is not waiting. The other flows of its class may be.
	if isStarted || !c.mayWrite && !c.mayReadPage && !c.mayReadRecord && !c.class.sharesWait() {
		q.startFrames[buildWaitKey(c.Flow, c.class)] = q.frameCount
	}
	return isStarted
}

// fillPage fills a plan of one read slot. If sharesBytes, the write slot of writes can read only beside a partial page. Only the attempt
// shows whether a flow has a write, so a write on which the choice of the page relies is started first.
func (q *frameQueue) fillPage(pages, writes *Plan, candidates []*candidate, sharesBytes bool) {
	for len(pages.tasks) == 0 {
		isWriteSlotFree := sharesBytes && len(writes.tasks) == 0
		page := choosePage(candidates, isWriteSlotFree)
		if page == nil {
			return
		}
		if beside, _ := chooseBesidePage(candidates, page, page.IsPartialPage); isWriteSlotFree && beside != nil && beside.mayWrite {
			q.startTask(writes, beside)
		} else {
			q.startTask(pages, page)
		}
	}
}

// fillWriteSlots fills plan up to slotCount tasks. If that is above 1, each turn halves the value of a flow's next.
func (q *frameQueue) fillWriteSlots(plan *Plan, slotCount int, candidates []*candidate) {
	for len(plan.tasks) < slotCount {
		best, _ := chooseWriteSlot(candidates, func(*candidate) bool { return plan.AcceptsReads })
		if best == nil {
			return
		}
		if q.startTask(plan, best) {
			best.writeSlotValue /= 2
		}
	}
}

// fillFrame fills the plans of a member on low data. The pages of a catch-up's wave are filled as those of any other member.
func (s *Scheduler) fillFrame(offer session.Offer, pageSize int, pages, writes *Plan, flows, deferred []Flow) {
	pageCount, writeCount := offer.SlotCounts[onion.ClassRead], offer.SlotCounts[onion.ClassWrite]
	candidates := s.frames.startFrame(flows, deferred, pageSize)
	if writes.IsIdleWriteSlot = true; pageCount == 1 {
		s.frames.fillPage(pages, writes, candidates, offer.OverlaysReply && writeCount > 0)
	} else {
		s.fillPlan(pages, pageCount, flows, deferred)
	}
	writes.AcceptsReads = acceptsReads(offer, pages)
	s.frames.fillWriteSlots(writes, writeCount, candidates)
}
