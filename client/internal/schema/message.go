package schema

import (
	"cmp"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/history"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/update"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// Message is the row of a text, an action, a name or a request: a cache of its update for paging and search, and its local state.
type Message struct {
	ID             ID
	ConversationID ID
	// Position is the Round of the projection.Position. The log changes it, so a writer first calls refreshPosition.
	Position, Sequence uint64
	Author             [32]byte
	// OrderSequence replaces Sequence in the position of a migrated text for which no lower round remained.
	OrderSequence uint64 `cbor:",omitzero"`
	// AuthorName is set only on a text that an earlier release stored.
	AuthorName string `cbor:",omitzero"`
	Content    franking.Content
	State      MessageState
	ReplyTo    ID `cbor:",omitzero"`
	TimeMs     int64
	Round      uint64
	Tag        []byte
	// OriginalRound is that of an incoming update.
	OriginalRound uint64 `cbor:",omitzero"`
	// Seed is kept for this member's direct texts, so that they can be sent again with the same tag. It is
	// kept for a contact's paired text too, whose evidence lacks the secret.
	Seed     []byte `cbor:",omitempty"`
	IsPaired bool   `cbor:",omitzero"`
	// Locators is Payload.Locators. It and FileID are set if Content has an attachment.
	Locators []byte `cbor:",omitempty"`
	FileID   ID     `cbor:",omitzero"`
	// IsDated is Payload.IsDated.
	IsDated bool `cbor:",omitzero"`
	// FragmentRounds holds, for this member's direct text, the rounds of the fragments that were stored outside the period of Round.
	FragmentRounds []uint64 `cbor:",omitempty"`
	// IsLate is Message.IsLate.
	IsLate bool `cbor:",omitzero"`
	// IsRecovered is set on a text that a contact sent again or returned, and on a post of another copy of the profile.
	IsRecovered  bool   `cbor:",omitzero"`
	IsUnread     bool   `cbor:",omitzero"`
	IsCancelling bool   `cbor:",omitzero"`
	TimerSeconds uint32 `cbor:",omitzero"`
	ExpiryMs     int64  `cbor:",omitzero"`
	// FirstExpiryMs is the ExpiryMs at which the timer first started again for a download or an unread edit.
	FirstExpiryMs int64 `cbor:",omitzero"`
	// IsUnsentInBackup is set on this member's disappearing text if a backup has it unsent. See RecordSentMark.
	IsUnsentInBackup bool `cbor:",omitzero"`
	// IsCollapsed is set on a text that is projection.Collapsed, until the member expands it.
	IsCollapsed bool `cbor:",omitzero"`
	// HasUnreadEdit is that of client.Message. It implies IsUnread, and the timer of such a text already runs.
	HasUnreadEdit bool `cbor:",omitzero"`
	// IsMention is client.Message.MentionsMe.
	IsMention bool `cbor:",omitzero"`
	// Target and Option are those of an action's update. The Target of a pin's copy is that pin.
	Target update.Reference `cbor:",omitzero"`
	Option uint8            `cbor:",omitzero"`
	// IsRevoked is set on a former member's action that other members may lack or refuse. It stays reportable, and does not count.
	IsRevoked bool `cbor:",omitzero"`
	// VersionID is the result of DeriveKeyID for the version on whose channel an incoming response was written.
	VersionID ID `cbor:",omitzero"`
	// EditedMs is set on a pin's copy whose post has been edited. The TimeMs of a copy is that of its post.
	EditedMs int64 `cbor:",omitzero"`
	// Annotations caches the effect of the actions on a text. UnsentActionID is that of client.Message.UnsentAction.
	Annotations    projection.Annotations `cbor:",omitzero"`
	UnsentActionID ID                     `cbor:",omitzero"`

	// Evidence and AnnouncementRound are set on a new incoming message. CompletionRound is also set at a delivery.
	Evidence                           []byte `cbor:"-"`
	AnnouncementRound, CompletionRound uint64 `cbor:"-"`
	// UnknownContent and extension replace Content in a new message of a kind that this release does not define.
	UnknownContent, Extension []byte `cbor:"-"`
	// PairedName is the valid name that a new incoming text carries, or nil.
	PairedName *Message `cbor:"-"`
	// SenderTimerSeconds is set on a new incoming text that carries a timer.
	SenderTimerSeconds *uint32 `cbor:"-"`
}

func (m *Message) GetPosition() projection.Position {
	return projection.Position{Round: m.Position, Sequence: cmp.Or(m.OrderSequence, m.Sequence), ID: m.ID}
}

func (m *Message) BuildKey() []byte {
	list := TableNames
	if m.IsInHistory() {
		list = TableHistory
	} else if m.IsAction() {
		list = TableActions
	}
	return list.BuildKey(m.ConversationID[:], history.EncodePosition(m.GetPosition()))
}

// BuildPayload returns the text m with a new seed, and without its timer.
func (m *Message) BuildPayload() *hushpb.Payload {
	payload := payloads.NewContentPayload(m.Content)
	payload.Locators = m.Locators
	payload.Sequence, payload.IsPaired, payload.IsDated = m.Sequence, m.IsPaired, m.IsDated
	if !m.ReplyTo.IsZero() {
		payload.ReplyTo = m.ReplyTo[:]
	}
	if m.IsAction() {
		payload.TargetAuthor, payload.TargetId, payload.Option = m.Target.Author[:], m.Target.ID[:], uint32(m.Option)
	}
	return payload
}

// MarkDelivered takes the round that stored the head of entry, which carries m.
func (m *Message) MarkDelivered(entry *OutboxEntry, round uint64) {
	tag := entry.Seed.ComputeTag(round, entry.Content)
	m.State, m.Round, m.Tag = MessageDelivered, round, tag[:]
}

func (m *Message) IsInHistory() bool {
	return m.Content.Kind.IsMessage() && !m.IsCollapsed
}

// BuildUpdate returns the update of kind that m states.
func (m *Message) BuildUpdate(kind update.Kind) update.Update {
	body, _ := m.Content.Encode() // It has been parsed or validated.
	u := update.Update{
		Reference: update.Reference{Author: m.Author, ID: m.ID}, Kind: kind, Sequence: m.Sequence, Body: body, ReplyTo: m.ReplyTo,
		StoredRound: cmp.Or(m.CompletionRound, m.Round), HeadRound: m.Round, OriginalRound: cmp.Or(m.OriginalRound, m.Round),
		IsDated: m.IsDated,
	}
	if m.SenderTimerSeconds != nil {
		u.TimerSeconds = *m.SenderTimerSeconds
	}
	return u
}

// BuildLogKey returns the fields by which a log finds the update of m.
func (m *Message) BuildLogKey() update.Update {
	u := update.Update{Reference: update.Reference{Author: m.Author, ID: m.ID}, Kind: update.KindText, Sequence: m.Sequence}
	if m.IsCollapsed {
		u.Kind = update.KindInert
	}
	return u
}

func (m *Message) GetMark() account.Mark {
	return account.Mark{Sequence: m.Sequence, Round: m.Round}
}

// IsPinCopy reports whether m repeats a pinned post.
func (m *Message) IsPinCopy() bool { return m.Content.Kind == franking.KindPinnedText }
