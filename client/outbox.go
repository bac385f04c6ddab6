package client

import (
	"fmt"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// routeKind values are part of the disk format.
type routeKind uint8

const (
	routeContact      routeKind = 1  // The conversation's sending channel.
	routePost         routeKind = 2  // The group's channel that findPostChannel selects for each attempt.
	routeRequest      routeKind = 3  // A link's channel.
	routeWelcome      routeKind = 4  // The channel that a group request named.
	routeChange       routeKind = 5  // The channel of the group version that a change or a departure applies to.
	routeSnapshot     routeKind = 6  // A snapshot's channel.
	routeAnnouncement routeKind = 30 // The channel of the group version that an announcement's proof is for.
	routeCheck        routeKind = 31 // The channel on which a group's admin receives version checks.
	routeNotice       routeKind = 36 // The channel of the posts of the version that a change applies to.
	routeReminder     routeKind = 37 // The channel of a link's reminders.
	routeFork         routeKind = 35 // The fork channel of a group's version.
	routeAbandoned    routeKind = 38 // The guarded channel of the posts of a version that this admin has abandoned.
)

// route says where an envelope goes.
type route struct {
	Kind routeKind
	// Key is unused for routePost, and BucketValue for the routes of the broadcast index.
	Key         channel.Key
	BucketValue uint32
}

// outboxEntry is an envelope that is not yet stored in its mailbox (I7).
type outboxEntry struct {
	Number         uint64
	ConversationID identifier
	// MessageID is set for a text, which can fail. Any other envelope is sent again after an invalid trailer.
	MessageID identifier
	Route     route
	// Seed and Content frank the head fragment. They are empty for a control message.
	Seed      franking.Seed
	Content   []byte
	Fragments []*outboxFragment
	// StoredRound is the round that stored the head fragment.
	StoredRound uint64
	// Deadline is set on a group's text once its author has lost the right to post.
	Deadline *postDeadline `cbor:",omitzero"`
	// AbandonedState, if set, ends all writes. The text gets that state if a query finds a fragment absent.
	AbandonedState MessageState `cbor:",omitzero"`
	// IsResend marks an envelope that the servers had stored and then lost. It has no MessageID.
	IsResend bool `cbor:",omitzero"`
	// ResentID is set on such a copy of a post or a text. It identifies the original envelope, which the copy may contain sealed.
	ResentID identifier `cbor:",omitzero"`
	// OriginalRound is set on a copy of a post or of a contact's envelope. It completed the first copy. See splitBacklog.
	OriginalRound uint64 `cbor:",omitzero"`
	// OriginalKeyID is sentEnvelope.KeyID, on the copy of a post.
	OriginalKeyID identifier `cbor:",omitzero"`
	// LostRounds covers the rounds that the servers have lost since the first attempt. A record of those rounds may remain without its hint.
	LostRounds roundRange `cbor:",omitzero"`
	// IsAnnouncement marks a text that carries this member's name and its proof for the group's current version.
	IsAnnouncement bool `cbor:",omitzero"`
	// WasHeld marks a text that may have been delivered before this entry was queued.
	WasHeld bool `cbor:",omitzero"`
	// IsPartlyShown marks a held post that some members lack even if its author reads it from the channel.
	IsPartlyShown bool `cbor:",omitzero"`
	// HasStaleCopies means that recipients may hold every fragment, and lack only a timely head.
	HasStaleCopies bool `cbor:",omitzero"`
	// SealingKey is that of a request's link.
	SealingKey []byte `cbor:",omitempty"`
	// Introduction is set on a request or an acceptance, and HasOutdatedName on a held post: see recovery_name.go.
	Introduction    *introductionRecord `cbor:",omitzero"`
	HasOutdatedName bool                `cbor:",omitzero"`
	// Name is this member's display name, if the envelope carries it. HasContactState means that it carries a ContactState.
	Name            string `cbor:",omitzero"`
	HasContactState bool   `cbor:",omitzero"`
	// QuotesResealedText means that the envelope has the former ID of the text that it replies to.
	QuotesResealedText bool `cbor:",omitzero"`
	// MinSequence is set if the envelope is dated too early. See markMisdatedEntries.
	MinSequence uint64 `cbor:",omitzero"`
	// IsOrdered is the result of isOrderedPayload.
	IsOrdered bool `cbor:",omitzero"`
	// SealedRound is the estimate of the round in which the envelope was sealed. It is 0 if that
	// preceded a restored backup, or if an earlier release sealed it.
	SealedRound uint64 `cbor:",omitzero"`
	// OfferedLinkID is set on an offer.
	OfferedLinkID identifier `cbor:",omitzero"`

	readyRound uint64
	// refusedRound is 0, or the round of the last attempt since a refusal that no acknowledgement has followed.
	refusedRound uint64
	isRemoved    bool
	// isFromThisProcess means that no earlier copy of the profile has the entry.
	isFromThisProcess bool
	// awaitsCopy marks a finished post that a new member cannot read. Its retransmission makes it MessageDelivered.
	awaitsCopy bool
	// message is nil, or equals the stored record of MessageID. Only updateMessage changes that
	// record while the entry exists.
	message *messageRecord
}

func (e *outboxEntry) GetKey() []byte { return tableOutbox.buildKey(encodeUint64(e.Number)) }

type outboxFragment struct {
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
	// MayBeRead means that a recipient may hold the fragment although the mailbox lacks it.
	MayBeRead bool `cbor:",omitzero"`
	// AbsentRound is that of the first query since the newest attempt that found the fragment absent, or 0.
	AbsentRound uint64 `cbor:",omitzero"`

	isInFlight bool
	retryRound uint64
	// unansweredWriteCount counts the writes without a result since the mailbox last lacked the fragment.
	unansweredWriteCount int
}

func (e *outboxEntry) setFragments(fragments []channel.Fragment) {
	e.Fragments = nil
	for _, fragment := range fragments {
		e.Fragments = append(e.Fragments, &outboxFragment{Fragment: fragment})
	}
}

// joinFragments returns the envelope.
func (e *outboxEntry) joinFragments() (envelope []byte) {
	for _, fragment := range e.Fragments {
		envelope = append(envelope, fragment.Fragment.Data...)
	}
	return envelope
}

func (e *outboxEntry) deriveEnvelopeID() identifier { return deriveIdentifier(e.joinFragments()) }

// isAttempted reports whether a fragment may be stored.
func (e *outboxEntry) isAttempted() bool {
	return slices.ContainsFunc(e.Fragments, func(fragment *outboxFragment) bool { return fragment.IsStored || fragment.AttemptRound != 0 })
}

// isGroupText reports whether the group can refuse e, which holds a text or the copy of a post.
func (e *outboxEntry) isGroupText() bool {
	return e.Route.Kind == routePost && (!e.MessageID.isZero() || !e.ResentID.isZero())
}

func (e *outboxEntry) isStored() bool {
	return !slices.ContainsFunc(e.Fragments, func(fragment *outboxFragment) bool { return !fragment.IsStored })
}

func (e *outboxEntry) getCompletionRound() (round uint64) {
	for _, fragment := range e.Fragments {
		round = max(round, fragment.StoredRound)
	}
	return round
}

// entryObserver takes the steps that wait for an entry to leave the outbox.
type entryObserver interface {
	handleFinishedEntry(*outboxEntry, MessageState)
}

// outbox holds the envelopes that are not yet stored in their mailboxes (I7).
type outbox struct {
	*environment
	conversations *conversationTable
	messages      *messageTable
	observer      entryObserver

	// entries is in order of Number.
	entries []*outboxEntry
	// heldConversationIDs includes each conversation for which takeHeldEnvelopes has a result.
	heldConversationIDs map[identifier]bool
}

// checkSpace counts no resend: those are bounded by the retained envelopes, which may be all of the last 30 days.
func (o *outbox) checkSpace() error {
	if unsentCount := countUnsentEntries(o.entries); unsentCount >= MaxOutboxSize {
		return fmt.Errorf("%w: the outbox holds %d unsent messages", ErrLimitExceeded, unsentCount)
	}
	return nil
}

// countUnsentEntries counts the entries that are not resends.
func countUnsentEntries(entries []*outboxEntry) (unsentCount int) {
	for _, entry := range entries {
		if !entry.IsResend {
			unsentCount++
		}
	}
	return unsentCount
}

// enqueueEnvelope queues envelope, which carries payload. payload is nil for a snapshot.
func (o *outbox) enqueueEnvelope(conversation *conversationRecord, destination route, envelope []byte, payload *hushpb.Payload) *outboxEntry {
	entry := o.enqueueFragments(conversation, destination, channel.Split(envelope, o.network.OnionLayout.RecordBodySize, destination.Kind != routePost))
	entry.Seed, entry.Content = commitPayload(payload)
	if findPayloadName(payload) == o.profile.Name {
		entry.Name, entry.HasContactState = o.profile.Name, payload.GetContactState() != nil
	}
	entry.SealedRound, entry.isFromThisProcess = o.clock.getOpenRound(), true
	entry.IsOrdered = isOrderedPayload(payload) && payload.Sequence != 0 || destination.Kind == routeRequest
	return entry
}

func (o *outbox) enqueueFragments(conversation *conversationRecord, destination route, fragments []channel.Fragment) *outboxEntry {
	entry := &outboxEntry{ConversationID: conversation.ID, Route: destination}
	entry.setFragments(fragments)
	o.appendEntry(entry)
	return entry
}

// appendEntry gives entry the next number.
func (o *outbox) appendEntry(entry *outboxEntry) {
	if entry.Number, entry.readyRound = 0, o.clock.FilledRound+1; len(o.entries) > 0 {
		entry.Number = o.entries[len(o.entries)-1].Number + 1
	}
	o.entries = append(o.entries, entry)
	o.db.SaveRecord(entry)
}

// listEntries returns the conversation's entries, or only those on the given routes.
func (o *outbox) listEntries(conversation *conversationRecord, kinds ...routeKind) (entries []*outboxEntry) {
	for _, entry := range o.entries {
		if entry.ConversationID == conversation.ID && (len(kinds) == 0 || slices.Contains(kinds, entry.Route.Kind)) {
			entries = append(entries, entry)
		}
	}
	return entries
}

func (o *outbox) removeEntries(entries ...*outboxEntry) {
	for _, entry := range entries {
		entry.isRemoved = true
		o.db.DeleteRecord(entry)
	}
	o.entries = slices.DeleteFunc(o.entries, func(entry *outboxEntry) bool { return entry.isRemoved })
}

func (o *outbox) hasEntry(conversation *conversationRecord, kind routeKind) bool {
	return slices.ContainsFunc(o.entries, func(entry *outboxEntry) bool {
		return entry.ConversationID == conversation.ID && entry.Route.Kind == kind
	})
}
