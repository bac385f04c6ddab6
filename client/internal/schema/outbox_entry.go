package schema

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/internal/protocol/hushpb"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/franking"
)

// OutboxEntry is an envelope that is not yet stored in its mailbox (I7).
type OutboxEntry struct {
	Number         uint64
	ConversationID ID
	// MessageID is set for a text, which can fail. Any other envelope is sent again after an invalid trailer.
	MessageID ID
	Route     Route
	// Seed and Content frank the head fragment. They are empty for a control message.
	Seed      franking.Seed
	Content   []byte
	Fragments []*OutboxFragment
	// StoredRound is the round that stored the head fragment.
	StoredRound uint64
	// Deadline is set on a group's text once its author has lost the right to post.
	Deadline *PostDeadline `cbor:",omitzero"`
	// AbandonedState, if set, ends all writes. The text gets that state if a query finds a fragment absent.
	AbandonedState MessageState `cbor:",omitzero"`
	// IsRetransmission marks an envelope that the servers had stored and then lost. It has no MessageID.
	IsRetransmission bool `cbor:"IsResend,omitzero"`
	// OriginalID is set on such a retransmission of a post or a text.
	// It identifies the original envelope, which the retransmission may contain sealed.
	OriginalID ID `cbor:"ResentID,omitzero"`
	// OriginalRound is set on a retransmission of a post or of a contact's envelope. It completed the first transmission. See SplitBacklog.
	OriginalRound uint64 `cbor:",omitzero"`
	// OriginalKeyID is SentEnvelope.KeyID, on the retransmission of a post.
	OriginalKeyID ID `cbor:",omitzero"`
	// LostRounds covers the rounds that the servers have lost since the first attempt. A record of those rounds may remain without its hint.
	LostRounds RoundRange `cbor:",omitzero"`
	// IsAnnouncement marks a text that carries this member's name and its proof for the group's current version.
	IsAnnouncement bool `cbor:",omitzero"`
	// WasHeld marks a text that may have been delivered before this entry was queued.
	WasHeld bool `cbor:",omitzero"`
	// IsPartlyShown marks a held post that some members lack even if its author reads it from the channel.
	IsPartlyShown bool `cbor:",omitzero"`
	// HasStaleTransmissions means that recipients may hold every fragment, and lack only a timely head.
	HasStaleTransmissions bool `cbor:"HasStaleCopies,omitzero"`
	// SealingKey is that of a request's link.
	SealingKey []byte `cbor:",omitempty"`
	// Introduction is set on a request or an acceptance, and HasOutdatedName on a held post: see recovery/name.go.
	Introduction    *Introduction `cbor:",omitzero"`
	HasOutdatedName bool          `cbor:",omitzero"`
	// Name is this member's display name, if the envelope carries it. HasContactState means that it carries a ContactState.
	Name            string `cbor:",omitzero"`
	HasContactState bool   `cbor:",omitzero"`
	// QuotesResealedText means that the envelope has the former ID of the text that it replies to.
	QuotesResealedText bool `cbor:",omitzero"`
	// ReplacedID is that of the envelope that this one replaces, and that an older copy of the profile may hold unsent.
	ReplacedID ID `cbor:",omitzero"`
	// MinSequence is set if the envelope is dated too early. See MarkMisdatedEntries.
	MinSequence uint64 `cbor:",omitzero"`
	// IsOrdered is the result of payloads.IsOrderedPayload.
	IsOrdered bool `cbor:",omitzero"`
	// SealedRound is the estimate of the round in which the envelope was sealed. It is 0 if that
	// preceded a restored backup, or if an earlier release sealed it.
	SealedRound uint64 `cbor:",omitzero"`
	// OfferedLinkID is set on an offer.
	OfferedLinkID ID `cbor:",omitzero"`
	// SharedRequest is set on a request to a shared link.
	SharedRequest *SharedRequest `cbor:",omitzero"`
	// CopiedPin is set on the copy of a description or of a pinned post.
	CopiedPin *group.Pin `cbor:",omitzero"`
	// Origin is that of the sealing.
	account.Origin
	// MayBeInOtherCopy means that another copy has run, and that only the wall clock dates the sealing after that run.
	MayBeInOtherCopy bool `cbor:",omitzero"`

	ReadyRound uint64 `cbor:"-"`
	// RefusedRound is 0, or the round of the last attempt since a refusal that no acknowledgement has followed.
	RefusedRound uint64 `cbor:"-"`
	IsRemoved    bool   `cbor:"-"`
	// AwaitsRetransmission marks a finished post that a new member cannot read. Its retransmission makes it MessageDelivered.
	AwaitsRetransmission bool `cbor:"-"`
	// Message is nil, or equals the stored record of MessageID. Only UpdateMessage changes that
	// record while the entry exists.
	Message *Message `cbor:"-"`
}

func (e *OutboxEntry) GetKey() []byte { return TableOutbox.BuildKey(EncodeUint64(e.Number)) }

// maxPrunedRangeCount bounds OutboxFragment.PrunedRounds.
const maxPrunedRangeCount = 16

type OutboxFragment struct {
	Fragment channel.Fragment
	// AttemptRound is the round of the newest attempt, or 0 if every attempt is known to have failed.
	// It is durable before the attempt is sent. Mailbox and Generation, which determine the address
	// and the write ID, change only while it is 0, so the fragment is stored at most once.
	AttemptRound uint64
	Mailbox      channel.Mailbox
	Generation   uint8
	ReceiptCount int
	// StoredRound is valid while IsStored.
	IsStored    bool
	StoredRound uint64 `cbor:",omitzero"`
	// UnansweredRounds holds a text's attempts that were neither acknowledged, refused nor aborted, in ascending order.
	UnansweredRounds []uint64 `cbor:",omitempty"`
	// PrunedRounds covers the attempts that RecordAttempt has dropped from UnansweredRounds, in ascending order.
	PrunedRounds []RoundRange `cbor:",omitempty"`
	// MayBeRead means that a recipient may hold the fragment although the mailbox lacks it.
	MayBeRead bool `cbor:",omitzero"`
	// FirstLostRound is that of the first attempt that the servers may have stored and then lost, or whose record another
	// copy of the profile has stored. It is 0 if there is none.
	FirstLostRound uint64 `cbor:",omitzero"`
	// AbsentRound is that of the first query since the newest attempt that found the fragment absent, or 0.
	AbsentRound uint64 `cbor:",omitzero"`

	IsInFlight bool   `cbor:"-"`
	RetryRound uint64 `cbor:"-"`
	// UnansweredWriteCount counts the writes without a result since the mailbox last lacked the fragment.
	UnansweredWriteCount int `cbor:"-"`
}

func (e *OutboxEntry) SetFragments(fragments []channel.Fragment) {
	e.Fragments = nil
	for _, fragment := range fragments {
		e.Fragments = append(e.Fragments, &OutboxFragment{Fragment: fragment})
	}
}

// JoinFragments returns the envelope.
func (e *OutboxEntry) JoinFragments() (envelope []byte) {
	for _, fragment := range e.Fragments {
		envelope = append(envelope, fragment.Fragment.Data...)
	}
	return envelope
}

// ParsePost returns the payload of e, which this member has signed for a group.
func (e *OutboxEntry) ParsePost() *hushpb.Payload {
	payload, _ := payloads.ParsePayload(e.JoinFragments()[group.PostHeaderSize:])
	return payload
}

func (e *OutboxEntry) DeriveEnvelopeID() ID { return DeriveID(e.JoinFragments()) }

// IsAttempted reports whether a fragment may be stored.
func (e *OutboxEntry) IsAttempted() bool {
	return slices.ContainsFunc(e.Fragments, func(fragment *OutboxFragment) bool { return fragment.IsStored || fragment.AttemptRound != 0 })
}

// IsGroupText reports whether the group can refuse e, which holds a text or the retransmission of a post.
func (e *OutboxEntry) IsGroupText() bool {
	return e.Route.Kind == RoutePost && (!e.MessageID.IsZero() || !e.OriginalID.IsZero())
}

func (e *OutboxEntry) IsStored() bool {
	return !slices.ContainsFunc(e.Fragments, func(fragment *OutboxFragment) bool { return !fragment.IsStored })
}

func (e *OutboxEntry) GetCompletionRound() (round uint64) {
	for _, fragment := range e.Fragments {
		round = max(round, fragment.StoredRound)
	}
	return round
}

// Introduction holds what is needed to seal a request again.
type Introduction struct {
	Link string `cbor:",omitzero"`
	// Member is the fingerprint of an offer's recipient.
	Member string `cbor:",omitzero"`
	// QueuedMs is a Unix time. Another copy may have sent an entry that precedes its rename.
	QueuedMs int64
}

// PostDeadline is a change that took away this member's right to post: its channel and its round.
type PostDeadline struct {
	Key channel.Key
	// Round is 0 if the member missed the change. The deadline then applies only to the channel with Key.
	Round uint64
}

// ExcludesEntry reports whether the group refuses the text of entry, whose fragments are all stored.
func (d *PostDeadline) ExcludesEntry(entry *OutboxEntry) bool {
	if d.Round != 0 {
		return entry.GetCompletionRound() > d.Round
	}
	return slices.ContainsFunc(entry.Fragments, func(fragment *OutboxFragment) bool {
		return fragment.Mailbox.Key == d.Key || fragment.Mailbox.Key == DeriveResponseKey(d.Key)
	})
}

func BuildHeldKey(entry *OutboxEntry) []byte {
	if entry.MessageID.IsZero() {
		return TableHeld.BuildKey(entry.ConversationID[:], []byte{0}, EncodeUint64(entry.Number))
	}
	return TableHeld.BuildKey(entry.ConversationID[:], entry.MessageID[:])
}

// IsStoredPrivately reports whether a fragment of e, a stored post of g, is one that no other member can read.
func (e *OutboxEntry) IsStoredPrivately(g *Group) bool {
	key := g.DerivePrivateKey()
	return slices.ContainsFunc(e.Fragments, func(fragment *OutboxFragment) bool { return fragment.Mailbox.Key == key })
}

// RecordAttempt adds round to UnansweredRounds. Of the rounds up to indexRound it keeps the newest, which a later rollback would include.
func (f *OutboxFragment) RecordAttempt(round, indexRound uint64) {
	indexedCount, _ := slices.BinarySearch(f.UnansweredRounds, indexRound+1)
	prunedCount := max(indexedCount-1, 0)
	for _, pruned := range f.UnansweredRounds[:prunedCount] {
		f.PrunedRounds = group.AppendRound(f.PrunedRounds, pruned, maxPrunedRangeCount)
	}
	f.UnansweredRounds = append(slices.Delete(f.UnansweredRounds, 0, prunedCount), round)
}

// FindFirstAttempt returns the first round of rounds in which an attempt can have stored f, or 0.
func (f *OutboxFragment) FindFirstAttempt(rounds RoundRange) (firstRound uint64) {
	attempts := append([]uint64{f.StoredRound}, f.UnansweredRounds...)
	for _, pruned := range f.PrunedRounds {
		attempts = append(attempts, min(max(pruned.FirstRound, rounds.FirstRound), pruned.LastRound))
	}
	for _, round := range attempts {
		if round != 0 && rounds.ContainsRound(round) {
			firstRound = min(cmp.Or(firstRound, round), round)
		}
	}
	return firstRound
}

func (f *OutboxFragment) IsAbsent() bool { return !f.IsStored && f.AttemptRound == 0 }

// IsNameForContact reports whether e tells a contact this member's display name, which also means acceptance.
func (e *OutboxEntry) IsNameForContact() bool {
	if e.Route.Kind != RouteContact || !e.MessageID.IsZero() {
		return false
	}
	content, err := franking.ParseContent(e.Content)
	return err == nil && content.Kind == franking.KindDisplayName
}

// IsOutdated takes the current display name.
func (e *OutboxEntry) IsOutdated(name string) bool {
	return e.QuotesResealedText || e.MinSequence != 0 || e.HasReplacedName(name)
}

// HasReplacedName is false for a group's announcement, which each rename replaces.
func (e *OutboxEntry) HasReplacedName(name string) bool {
	return e.Name != "" && e.Name != name && (e.Introduction != nil || !e.MessageID.IsZero() || e.IsNameForContact())
}

func (e *OutboxEntry) HasLostFragment() bool {
	return e.LostRounds != (RoundRange{}) &&
		slices.ContainsFunc(e.Fragments, func(fragment *OutboxFragment) bool { return fragment.IsLost(e.LostRounds) })
}

// IsLost reports whether rounds hold the record of a stored fragment, or its newest hint.
func (f *OutboxFragment) IsLost(rounds RoundRange) bool {
	return rounds.ContainsRound(f.StoredRound) || f.AttemptRound > f.StoredRound && rounds.ContainsRound(f.AttemptRound)
}

// IsUnattemptedText is false for a held text that the member has sent again.
func (e *OutboxEntry) IsUnattemptedText() bool {
	return !e.MessageID.IsZero() && !e.WasHeld && e.AbandonedState == "" &&
		!slices.ContainsFunc(e.Fragments, func(fragment *OutboxFragment) bool { return !fragment.IsAbsent() })
}

// FindRenewedID returns the zero identifier unless e is a renewal.
func (e *OutboxEntry) FindRenewedID() ID {
	if data := e.Fragments[0].Fragment.Data; e.Route.Kind == RouteContact && len(data) == 1+len(ID{}) && data[0] == TypeResendRenewal {
		return ID(data[1:])
	}
	return ID{}
}
