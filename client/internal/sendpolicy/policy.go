// Package sendpolicy decides what may be done with a queued envelope. The verdict depends only on the present facts,
// and not on the order in which they came about. The package does no I/O and reads no clock.
package sendpolicy

// Kind classifies an envelope.
type Kind uint8

const (
	// KindControl is any envelope of no other kind, such as a timer or a change of a group.
	KindControl Kind = iota
	// KindText is a text or a post, whose state its author sees.
	KindText
	// KindIntroduction tells someone this member's name: a request, an acceptance or a rename.
	KindIntroduction
	// KindReminder points to a stored request. Each storage of that request queues new ones.
	KindReminder
	// KindRetransmission was stored before, and has been lost.
	KindRetransmission
)

// Progress says whether anyone may have an envelope.
type Progress uint8

const (
	// Unsent means that no mailbox has any fragment.
	Unsent Progress = iota
	// Unanswered means that only a query can show whether a mailbox has a fragment.
	Unanswered
	// MayBeRead means that a mailbox has stored a fragment, or that a recipient may have the envelope.
	MayBeRead
)

// Facts describes one envelope and its conversation.
type Facts struct {
	Kind     Kind
	Progress Progress
	// IsAbandoned means that an earlier Cancel or Fail, or the member's cancellation, awaits a query's answer.
	IsAbandoned bool
	// IsWithdrawn means that the member has revoked the offered link or deleted the text of a retransmission,
	// or that another copy of the profile has resealed the envelope.
	IsWithdrawn bool
	// IsOutdated means that the envelope holds a display name that the member has since replaced, a wrong date, or
	// the locators of chunks that would expire before it.
	IsOutdated bool
	// IsUnconfirmed means that the envelope waits for the member to confirm a restore.
	IsUnconfirmed bool

	IsSuspended, IsRecipientBlocked bool
	// IsPostRefused means that the envelope is a post, and that the group accepts none from this member.
	IsPostRefused bool
	// MayLackSettings means that the unread profile log may change these facts.
	MayLackSettings bool
	// MustWait means that another record must be read or stored first.
	MustWait bool
	// IsChannelClosed means that nobody reads the channel of a retransmission or a response any longer.
	IsChannelClosed bool
}

// Verdict is what to do with an envelope. Only Write lets its bytes leave the device.
type Verdict uint8

const (
	// Write allows a write, or the query that must precede one.
	Write Verdict = iota
	// Wait leaves the envelope queued. The cause ends without the member's action.
	Wait
	// Query allows only the question whether an earlier attempt was stored.
	Query
	// Hold keeps the envelope outside the queue, until the member's action ends the cause.
	Hold
	// Reseal replaces the envelope with one for the current display name, date and channel.
	Reseal
	// Cancel ends an envelope that the member has withdrawn.
	Cancel
	// Fail ends a post or a text that its author may not send. The author sees that, and can send it again.
	Fail
)

// Decide returns the verdict for facts.
func Decide(facts Facts) Verdict {
	isText := facts.Kind == KindText
	switch {
	case facts.IsAbandoned:
		return Query
	case facts.IsWithdrawn, facts.IsRecipientBlocked && (isText || facts.Kind == KindReminder):
		return Cancel
	case facts.IsSuspended && isText, facts.IsPostRefused && (isText || facts.Kind == KindRetransmission):
		return Fail
	case facts.IsUnconfirmed, facts.IsRecipientBlocked && facts.Kind != KindControl:
		return Hold
	case facts.IsSuspended:
		return Wait
	case facts.IsOutdated && facts.Progress != MayBeRead:
		return decideOutdated(facts)
	case facts.MustWait:
		return Wait
	case facts.IsChannelClosed:
		return Reseal
	}
	return Write
}

// decideOutdated reseals only with proof that no recipient has the envelope, or one would show both.
func decideOutdated(facts Facts) Verdict {
	switch {
	case facts.MayLackSettings:
		return Wait
	case facts.Progress == Unanswered:
		return Query
	}
	return Reseal
}
