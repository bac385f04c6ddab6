package client

import (
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/schema"
)

// Trace holds hooks for load generators and history checkers. Any may be nil. They are called in
// order with the client's mutex held, so they must be quick and must not call the client.
type Trace struct {
	// Event receives what a subscriber receives.
	Event func(Event)
	// Fill reports that the slots of round are about to be filled.
	Fill func(round uint64)
	// Attempt reports a write that was put in a slot.
	Attempt func(Attempt)
	// Stored reports the mailbox's acknowledgement of a fragment. Its Round is the one that stored it.
	Stored func(Attempt)
	// Receipt reports a verified receipt for slotCount slots, cover included.
	Receipt func(round uint64, slotCount int, latency time.Duration)
	// Outcome ends a round that held more than cover: "replied", "aborted", "refused" or "unknown".
	Outcome func(round uint64, kind string)
	// Pages is Outcome for the read slots of a round, which Outcome omits.
	Pages func(round uint64, kind string)
	// Decision reports a verified decision. No round between previousRound and round was opened.
	Decision func(round, previousRound uint64, isCommitted bool)
	// Index reports a verified index. Every round up to lastRound is decided.
	Index func(lastRound uint64)
	// LiveRow reports a verified row of round, with the arrival times of its offer and of its answer.
	LiveRow func(round uint64, offerTime, answerTime time.Time)
	// Record reports a processed record of round, whether live reads delivered it, and the events that
	// it caused, which Event receives later. It must not retain the slice.
	Record func(round uint64, isLive bool, events []Event)
}

// Attempt is one try to write one fragment of a text message.
type Attempt struct {
	MessageID     string
	Round         uint64
	FragmentIndex int
	FragmentCount int
	// SlotIndex is set for Trace.Attempt. A receipt covers the attempt if this is below its slot count.
	SlotIndex int
}

func (p *eventPublisher) TraceAttempt(entry *schema.OutboxEntry, fragment *schema.OutboxFragment, round uint64, slotIndex int) {
	traceFragment(p.trace.Attempt, entry, fragment, round, slotIndex)
}

func (p *eventPublisher) TraceStored(entry *schema.OutboxEntry, fragment *schema.OutboxFragment, round uint64) {
	traceFragment(p.trace.Stored, entry, fragment, round, 0)
}

// traceFragment calls hook, which may be nil, if entry is a text.
func traceFragment(hook func(Attempt), entry *schema.OutboxEntry, fragment *schema.OutboxFragment, round uint64, slotIndex int) {
	if hook != nil && !entry.MessageID.IsZero() {
		hook(Attempt{entry.MessageID.String(), round, slices.Index(entry.Fragments, fragment), len(entry.Fragments), slotIndex})
	}
}

func (p *eventPublisher) TraceLiveRow(round uint64, offerTime, answerTime time.Time) {
	if p.trace.LiveRow != nil {
		p.trace.LiveRow(round, offerTime, answerTime)
	}
}

func (p *eventPublisher) TraceRecord(round uint64, isLive bool, firstEventIndex int) {
	if p.trace.Record != nil {
		p.trace.Record(round, isLive, p.listPending()[firstEventIndex:])
	}
}
