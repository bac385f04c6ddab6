package schedule

import "slices"

// rankReadsAfterWrites orders the flows for the write slots of a member whose reads have regular read slots too. A read then
// follows every write of its own priority, and no write yields to it because it is urgent or starved. A backlog goes last.
// It modifies flows.
func rankReadsAfterWrites(flows, deferred []Flow) (_, _ []Flow) {
	var interactive, bulk, backlog []Flow
	flows = slices.DeleteFunc(flows, func(flow Flow) bool {
		switch {
		case flow.Operations != OperationsRead:
			return false
		case flow.IsBacklog:
			backlog = append(backlog, flow)
		case flow.IsBulk:
			bulk = append(bulk, flow)
		default:
			flow.IsUrgent = false
			interactive = append(interactive, flow)
		}
		return true
	})
	return append(flows, interactive...), slices.Concat(bulk, backlog, deferred)
}
