package schedule

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/internal/base/random"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/onion"
)

// Task is the use of one slot.
type Task struct {
	Slot session.Slot
	// IsPartialPage means that a read expects fewer records than its reply holds.
	IsPartialPage bool
	// HandleReceipt and HandleOverdue may be nil.
	HandleReceipt, HandleOverdue func()
	// HandleResult is called once, unless the process ends. The kind is onion.ResultNone without an authentic reply.
	// In either class, Result.AsOf is the round as of which the result shows its mailbox.
	HandleResult func(*onion.Result)
	// isReservation leaves a read slot to the session.
	isReservation bool
}

// ReservePage is the Flow.StartTask of the session's own downloads, which fill the read slots that FillRound does not return.
func ReservePage(plan *Plan) *Task {
	if !plan.AcceptsPages() {
		return nil
	}
	return &Task{isReservation: true}
}

// NewReadTask returns the task that reads the mailbox at address from startIndex.
func NewReadTask(address [onion.AddressSize]byte, startIndex uint64, handleResult func(*onion.Result)) *Task {
	return &Task{
		Slot:         session.Slot{Operation: onion.Operation{Kind: onion.OperationRead, Address: address, StartIndex: startIndex}},
		HandleResult: handleResult,
	}
}

// NewCursorTask returns the task that sends read to the mailbox at address.
func NewCursorTask(address [onion.AddressSize]byte, read channel.Read, handleResult func(*onion.Result)) *Task {
	if !read.IsFromEnd {
		return NewReadTask(address, read.StartIndex, handleResult)
	}
	operation := onion.Operation{Kind: onion.OperationReadNewest, Address: address, PageIndex: read.PageIndex}
	return &Task{Slot: session.Slot{Operation: operation}, HandleResult: handleResult}
}

// Operations says which tasks a Flow has.
type Operations uint8

// A query counts as a write. A flow with OperationsMixed must ask its Plan what it accepts.
const (
	OperationsWrite Operations = iota
	OperationsRead
	OperationsMixed
)

// Flow is a source of tasks that takes turns with the others.
type Flow struct {
	Operations Operations
	// Urgent flows, which are not bulk, have the first half of a round's slots to themselves.
	IsBulk, IsUrgent bool
	// IsBacklog marks a bulk flow that follows the others in the slots of a member on low data.
	IsBacklog bool
	// IsSpare marks a deferred flow that follows all the others, because its tasks may be useless.
	IsSpare bool
	// IsIdle marks a deferred flow that follows even the spare ones, because it carries no text.
	IsIdle bool
	// IsCongested marks a deferred flow that reads posts, and IsDownload an idle one that reads files, next a preview if IsPreview.
	IsCongested, IsDownload, IsPreview bool
	// NeedsPage means that no write slot can hold its next read. IsPartialPage is the expected Task.IsPartialPage of that read.
	NeedsPage, IsPartialPage bool
	// RecordCount is about the number of unrequested records of the mailbox that it reads next. 0 stands for 1.
	RecordCount int
	// ReadyRound is the round since which the flow has had work. *ServedRound is its last turn.
	ReadyRound  uint64
	ServedRound *uint64
	// StartTask returns nil if the flow has no more work for this round.
	StartTask func(*Plan) *Task
}

// Plan is one class of a round whose slots are being filled.
type Plan struct {
	Round        uint64
	Keys         *directory.Directory
	Class        onion.Class
	AcceptsReads bool
	// IsIdleWriteSlot means that a read gets a write slot of a member who has regular read slots too.
	IsIdleWriteSlot bool
	// minAsOf is the newest Result.AsOf that a task had got when the plan was made.
	minAsOf uint64
	tasks   []*Task
	// ordinals holds the hint ordinal of each write among tasks.
	ordinals []channelOrdinal
}

type channelOrdinal struct {
	key     channel.Key
	ordinal int
}

// AcceptsWrites reports whether a task may be a write or a query.
func (p *Plan) AcceptsWrites() bool { return p.Class == onion.ClassWrite }

// FindNextWriteIndex returns the slot of the next task, if that is no read. Reads take a round's last slots.
func (p *Plan) FindNextWriteIndex() int { return len(slices.DeleteFunc(slices.Clone(p.tasks), isRead)) }

func isRead(task *Task) bool { return task.Slot.Operation.Kind == onion.OperationRead }

// AcceptsPages reports whether a read may count from the end of its mailbox.
func (p *Plan) AcceptsPages() bool { return p.Class == onion.ClassRead }

// CountPageRecords returns the most records that a read returns.
func (p *Plan) CountPageRecords() int { return p.Keys.GetLayout(p.Class).RecordsPerReply }

// selectFlows returns a copy of the flows that may have a task for the plan.
func (p *Plan) selectFlows(flows []Flow) []Flow {
	return slices.DeleteFunc(slices.Clone(flows), func(flow Flow) bool {
		return flow.Operations == OperationsRead && !p.AcceptsReads || flow.Operations == OperationsWrite && !p.AcceptsWrites()
	})
}

// TakeOrdinal returns the hint ordinal of a write. Each channel starts at a random one, so that its
// writers seldom collide, and its hints reveal nothing about a writer's other slots.
func (p *Plan) TakeOrdinal(key channel.Key) int {
	ordinal := random.N(channel.OrdinalCount)
	for _, taken := range p.ordinals {
		if taken.key == key {
			ordinal = (taken.ordinal + 1) % channel.OrdinalCount
		}
	}
	p.ordinals = append(p.ordinals, channelOrdinal{key, ordinal})
	return ordinal
}

// serveFlows gives turns to the flows of one class until the plan has taskLimit tasks. It reports whether it added any.
func (p *Plan) serveFlows(flows []Flow, isBulk bool, taskLimit int) bool {
	initialCount := len(p.tasks)
	for previousCount := -1; previousCount < len(p.tasks); {
		previousCount = len(p.tasks)
		for index := range flows {
			if flows[index].IsBulk == isBulk && len(p.tasks) < taskLimit {
				p.serveFlow(&flows[index])
			}
		}
	}
	return len(p.tasks) > initialCount
}

// serveFlow gives flow one turn, and reports whether it has added a task.
func (p *Plan) serveFlow(flow *Flow) bool {
	started := flow.StartTask(p)
	if started != nil {
		p.tasks, *flow.ServedRound = append(p.tasks, started), p.Round
	}
	return started != nil
}
