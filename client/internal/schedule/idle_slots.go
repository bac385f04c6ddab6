package schedule

import "slices"

// fillIdleWriteSlots gives the write slots that no write uses to reads. Those have the read slots too, so no flow is starved.
func (p *Plan) fillIdleWriteSlots(slotCount int, flows, deferred []Flow) {
	p.AcceptsReads, p.IsIdleWriteSlot = true, true
	isWrite := func(flow Flow) bool { return flow.Operations == OperationsWrite }
	flows, deferred = slices.DeleteFunc(slices.Clone(flows), isWrite), slices.DeleteFunc(slices.Clone(deferred), isWrite)
	p.serveFlows(flows, false, slotCount)
	p.serveFlows(flows, true, slotCount)
	p.serveFlows(deferred, true, slotCount)
}
