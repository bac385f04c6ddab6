package client

// A text is failed or cancelled only with proof that no recipient shows it. Without proof it becomes MessageHeld.

// mayBeShown reports whether a recipient may have the whole text, although a mailbox lacks a fragment.
func (e *outboxEntry) mayBeShown() bool {
	head := e.Fragments[0]
	return !e.MessageID.isZero() && (e.WasHeld || e.HasStaleCopies && (head.IsStored || head.AttemptRound != 0))
}

func (f *outboxFragment) isAbsent() bool { return !f.IsStored && f.AttemptRound == 0 }

// holdEntry stops sending a text, and keeps its envelope for a retry.
func (o *outbox) holdEntry(entry *outboxEntry) {
	o.removeEntries(entry)
	held := *entry
	held.AbandonedState, held.Deadline, held.IsAnnouncement = "", nil, false
	o.db.PutValue(buildHeldKey(entry), &held)
	o.setMessageState(entry, MessageHeld)
	o.observer.handleFinishedEntry(entry, MessageHeld)
}
