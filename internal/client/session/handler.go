package session

import (
	"cmp"
	"slices"
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/digest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

// Handler is the upper layer of a client. A session calls it serially, in the order of events, and
// not on the goroutine that submits, so its running time never changes when a submission is sent.
// It may call any method of the Session except Run. An error ends Session.Run.
//
// A decision, or the receipt of a round that held only cover, may be reported up to a round late.
// Decisions and indexes are shared between sessions and must not be modified.
type Handler interface {
	// FillSlots returns at most offer.SlotCounts slots. The session adds cover. Rounds strictly increase. Persist each
	// attempt before returning. For each class in which it returns a slot, exactly one HandleOutcome follows before Run returns.
	FillSlots(offer Offer) (Slots, error)
	// HandleReceipt reports a verified receipt, also for a round that held only cover.
	HandleReceipt(receipt Receipt) error
	// HandleOverdue reports that a round with slots and a receipt has no outcome when the session sends
	// the round that is DeadlineRounds later. It may be omitted once the session is no longer online.
	HandleOverdue(round uint64) error
	// HandleOutcome ends one class of a round, in which FillSlots returned slots. Outcomes may be out of round order.
	HandleOutcome(outcome Outcome) error
	// HandleDecision reports a verified decision. Rounds strictly increase but may be omitted. Every
	// round up to decision.Round is final: it can no longer store a write.
	HandleDecision(decision *hushpb.Decision) error
	// HandleIndex reports verified hints. Every round up to index.LastRound is final. Unless
	// index.IsBroadcast, Session.Store holds the directory under which those rounds ran.
	HandleIndex(index Index) error
	// HandleMembership reports a membership with newer public state, to be persisted.
	HandleMembership(membership Membership) error
	// HandleStatus reports a change of Session.Status.
	HandleStatus(status Status) error
}

// Offer describes the slots of one round, which runs under Keys.
type Offer struct {
	Round uint64
	Keys  *directory.Directory
	// SlotCounts is indexed by onion.Class.
	SlotCounts [onion.ClassCount]int
	// AcceptsReads is true if a write slot may hold a read. Otherwise its reply has no room for a record.
	AcceptsReads bool
	// PrefersWrites means that it may do so although the member has regular read slots too, as one on low data has.
	PrefersWrites bool
	// OverlaysReply means that the write slot's record takes the place of the page's last one. If both return theirs, neither has a result.
	OverlaysReply bool
	// HasDownload means that a call of DownloadRendition would use a read slot that the Handler leaves idle.
	// HasUrgentDownload means that the Priority of that call is above 0.
	HasDownload, HasUrgentDownload bool
}

// Slots is indexed by onion.Class. The most urgent reads go first, because an overloaded entry answers only a prefix.
type Slots [onion.ClassCount][]Slot

// Slot is the content of one onion. A read slot has only an Operation.
type Slot struct {
	Operation onion.Operation
	// Seed derives the tag and the masks. If it is zero, the session draws them at random. A caller
	// that verifies the stored trailer of a write supplies the seed, to at most one slot in a round.
	Seed franking.Seed
	// Content is the encoded franking.Content, or nil for a throwaway tag.
	Content []byte
}

// Receipt means that a quorum of the entry shard has saved the first SlotCount write slots of a round.
type Receipt struct {
	Round uint64
	// SlotCount includes cover. IsPartial means that the round has further slots, which are a boost's.
	SlotCount int
	IsPartial bool
	// Latency is the time since the submission was first sent.
	Latency time.Duration
}

// OutcomeKind says how a round ended for this member.
type OutcomeKind uint8

// Only a Result or OutcomeAborted is evidence about a write. The entry's claims are not.
const (
	// OutcomeUnknown means that no replies arrived in time. A write may have been stored.
	OutcomeUnknown OutcomeKind = iota
	// OutcomeReplied means that replies arrived: see Outcome.Results.
	OutcomeReplied
	// OutcomeAborted means that a signed decision shows that the round aborted or was never opened.
	OutcomeAborted
	// OutcomeRefused means that the entry refused the submission, or that it was never sent. There was
	// no receipt, and the slots can be retried at once.
	OutcomeRefused
)

// String returns the kind's name in lower case.
func (k OutcomeKind) String() string {
	return [...]string{"unknown", "replied", "aborted", "refused"}[k]
}

// Outcome is the end of one class of a round.
type Outcome struct {
	Class onion.Class
	Round uint64
	Kind  OutcomeKind
	// Results is set with OutcomeReplied, and parallels the slots from FillSlots. A reply that is not
	// authentic has kind onion.ResultNone, which says nothing about the operation. A page shows its
	// mailbox as of Result.AsOf, which is at most Round.
	Results []onion.Result
}

// Index holds the hints of the rounds from FirstRound to LastRound.
type Index struct {
	// IsBroadcast distinguishes the broadcast index from that of the member's bucket.
	IsBroadcast bool
	// FirstRound is the round after the previous Index of the same kind, unless FollowsGap.
	FirstRound, LastRound uint64
	// FollowsGap means that the hints of some rounds before FirstRound will never arrive, because they have expired.
	FollowsGap bool
	// IdleRoundCount rounds just before FirstRound did not commit.
	IdleRoundCount uint64
	// Losses may include some that were announced before FirstRound. It is shared, and must not be changed.
	Losses []*hushpb.AcceptedLoss
	// Rounds is ascending, and omits the rounds that did not commit. With a Digest they have no hints, and a broadcast Index has none.
	Rounds []RoundHints
	// Digest, unless it is nil, lists the mailboxes that were written in a span that ends with LastRound, and starts at or before
	// FirstRound. That span is within one ten-minute period, or one day if IsBroadcast.
	Digest *digest.Hints
}

// IsUncommitted reports whether the index shows that round did not commit.
func (i Index) IsUncommitted(round uint64) bool {
	_, isCommitted := slices.BinarySearchFunc(i.Rounds, round, func(hints RoundHints, round uint64) int { return cmp.Compare(hints.Round, round) })
	return !isCommitted && i.FirstRound <= round+i.IdleRoundCount && round <= i.LastRound
}

// RoundHints holds the hints of one round, dummies included.
type RoundHints = directory.RoundHints

// State is the state of a session's connection.
type State uint8

// A failover between replicas does not leave StateOnline.
const (
	StateConnecting State = iota
	StateOnline
	StateOffline
	StateSuspended
)

// String returns the state's name in lower case.
func (s State) String() string {
	return [...]string{"connecting", "online", "offline", "suspended"}[s]
}

// Status is what a user interface shows of a session. It is comparable.
type Status struct {
	State State
	// Cause explains StateOffline.
	Cause string
	// IsCatchingUp is true for Schedule.CatchUpRounds after coming online.
	IsCatchingUp bool
	// IsBoosted is true during the period requested with Session.Boost.
	IsBoosted bool
	// IsBudgetSpent is true while the slot budget permits fewer than two boosted rounds.
	IsBudgetSpent bool
	// IsOverloaded is true while the entry reduces every member's slot rate.
	IsOverloaded bool
	// IsStalled is true while the session is online and submits, and no round commits.
	IsStalled bool
	// SyncRound precedes the round that was open when the session came online. The member has all hints written before then
	// once an Index of its bucket has reached this round. While the entry lacks the newest decisions, it rises ahead of each Index.
	SyncRound uint64
	// WarnedUnixMs is the time of the last warning from a moderator, or 0.
	WarnedUnixMs uint64
	// Warning explains that warning, and Suspension explains StateSuspended.
	Warning, Suspension Sanction
}
