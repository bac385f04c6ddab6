package schema

import (
	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/franking"
)

// ConversationDismissed is the state of a deleted contact or a declined request. No method returns it.
// The value is part of the disk format.
const ConversationDismissed ConversationState = "dismissed"

type Conversation struct {
	ID            ID
	State         ConversationState
	Name          string
	DisplayName   string
	DisplayNameID ID
	// Sequence is that of our newest payload, and LastPosition counts the history's events.
	Sequence, LastPosition uint64
	UnreadCount            int
	UpdatedMs              int64
	IsPinned               bool
	// FailedIDs holds the failed texts of the history, or the last MaxOutboxSize of them.
	FailedIDs []ID `cbor:",omitempty"`
	// OpenedRound is the round of the request or snapshot that made this member read the conversation, or 0.
	OpenedRound uint64 `cbor:",omitzero"`
	// MissedActionRound is the newest round whose actions this member may never get, or 0.
	MissedActionRound uint64 `cbor:",omitzero"`
	// RefusedActions holds the actions that were lost, or came too late to be reported, until their authors have repeated or replaced them.
	RefusedActions []RefusedAction `cbor:",omitempty"`
	// Exactly one of Contact and Group is set.
	Contact *Contact
	Group   *Group

	ServedRound uint64 `cbor:"-"`
	// IsBehind and LacksResponses are set by readers.Table.
	IsBehind, LacksResponses bool `cbor:"-"`
}

func (r *Conversation) GetKey() []byte { return TableConversations.BuildKey(r.ID[:]) }

// IsListed reports whether this member has added, accepted or joined the conversation.
func (r *Conversation) IsListed() bool {
	return r.State != ConversationRequested && !r.IsHidden()
}

func (r *Conversation) IsHidden() bool {
	return r.State == ConversationDismissed || r.IsDeletedGroup()
}

// MarkOpened precedes a request of round, and reports whether that opens a channel that was neither read nor requested.
// Requests are read in any order, and the earliest counts until the contact is told FirstShownRound.
func (r *Conversation) MarkOpened(round uint64) bool {
	isOpening := r.State == ConversationDismissed && !r.Contact.IsFormerContact
	if isOpening || r.Contact.ProbedRound == 0 && round < r.OpenedRound {
		r.OpenedRound = round
	}
	return isOpening
}

func (r *Conversation) IsDeletedGroup() bool { return r.Group != nil && r.Group.IsDeleted }

// ExportContact fails for a requester whom this member has never added or accepted.
func (r *Conversation) ExportContact() (value account.Contact, ok bool) {
	contact := r.Contact
	value = account.Contact{
		MemberKey: contact.MemberKey, IdentityKey: contact.IdentityKey, BucketValue: contact.BucketValue,
		State: account.ContactFormer, AwaitsProof: contact.IsPeerProofPending,
	}
	switch r.State {
	case ConversationActive:
		value.State = account.ContactActive
	case ConversationPending:
		value.State = account.ContactPending
	}
	return value, r.IsListed() || contact.IsFormerContact
}

// IsRemovalContestable reports whether this member is removed, and a lost change may yet discard that.
func (r *Conversation) IsRemovalContestable() bool {
	return r.State == ConversationRemoved && len(r.Group.RetainedChannels) > 0
}

// IsHistoryAnswer reports whether entry, which belongs to r, is for an answer's own channel.
func (r *Conversation) IsHistoryAnswer(entry *OutboxEntry) bool {
	return entry.Route.Kind == RouteContact && entry.Route.Key != r.Contact.SendingKey
}

// RefusedAction identifies an action that this member does not count.
type RefusedAction struct {
	Author          [32]byte
	Kind            franking.ContentKind
	TargetID        ID
	Sequence, Round uint64
	// RequiredRole is set if a witness has named the action as lost. Its author needs that role to repeat it.
	RequiredRole group.Role `cbor:",omitzero"`
}
