package client

import (
	"time"

	"hushmarket.example/hush/client/internal/schema"
)

// Limits. Sizes are in bytes.
const (
	MaxTextSize  = schema.MaxTextSize
	MaxNameSize  = schema.MaxNameSize
	MaxGroupSize = schema.MaxGroupSize
	// MaxOutboxSize is the most unsent messages, and separately the most reports without a final answer.
	MaxOutboxSize = 4096
	// MaxLinkCount is the most unrevoked links.
	MaxLinkCount = 256
	// MaxRequestCount is the most unanswered requests. Further ones stay in their mailbox meanwhile.
	MaxRequestCount = 2000
)

// Errors that callers can test with errors.Is.
var (
	ErrNoProfile       = schema.ErrNoProfile
	ErrLocked          = schema.ErrLocked
	ErrWrongPassphrase = schema.ErrWrongPassphrase
	// ErrDamagedProfile can come from any call that reaches the damage. [Restore] replaces such a profile.
	ErrDamagedProfile  = schema.ErrDamagedProfile
	ErrDamagedBackup   = schema.ErrDamagedBackup
	ErrClosed          = schema.ErrClosed
	ErrNotFound        = schema.ErrNotFound
	ErrExists          = schema.ErrExists
	ErrInvalidArgument = schema.ErrInvalidArgument
	// ErrNotAllowed means that the member's role, or the state of the object, forbids the operation.
	ErrNotAllowed    = schema.ErrNotAllowed
	ErrLimitExceeded = schema.ErrLimitExceeded
	// ErrSuspended is the ErrNotAllowed of a member who writes while [Status.IsSuspended].
	ErrSuspended = schema.ErrSuspended
)

// Profile describes this member.
type Profile struct {
	// Member is the fingerprint of the member key, as moderators see it.
	Member string `json:"member"`
	Name   string `json:"name"`
	// RestoredFrom is the time of the backup, from [Restore] until [Client.ConfirmRestore].
	RestoredFrom time.Time `json:"restored_from,omitzero"`
	// IsMoved is set with RestoredFrom, if the backup came from [Client.WriteMoveBackup].
	IsMoved bool `json:"is_moved,omitzero"`
	// IsRecovering is set until a restored profile has read its later settings. A local name may then pass to another conversation.
	IsRecovering bool `json:"is_recovering,omitzero"`
	// IsCopied is set if the profile's files were copied since it last read its log, so its local names may be outdated.
	IsCopied bool `json:"is_copied,omitzero"`
}

// ConversationState says what a member can do in a conversation.
type ConversationState = schema.ConversationState

// The states of a conversation.
const (
	// ConversationPending awaits the answer to our request. A direct conversation allows sending.
	ConversationPending ConversationState = "pending"
	// ConversationRequested awaits [Client.AcceptRequest].
	ConversationRequested ConversationState = "requested"
	ConversationActive    ConversationState = "active"
	ConversationLeft      ConversationState = "left"
	ConversationRemoved   ConversationState = "removed"
	// ConversationReturned means that the admin whom this member asked can no longer add it, or that no answer has arrived in
	// 30 days. Another link is needed. In the second case, a late approval still makes the group active.
	ConversationReturned ConversationState = "returned"
)

// Conversation is a contact or a group. Its ID is the same for all of its members.
type Conversation struct {
	ID      string            `json:"id"`
	IsGroup bool              `json:"is_group"`
	State   ConversationState `json:"state"`
	// Name is the local name, which is unique and never sent. It may be empty.
	Name string `json:"name"`
	// DisplayName is the contact's or the group's own name. Report it as message DisplayNameID.
	DisplayName   string    `json:"display_name"`
	DisplayNameID string    `json:"display_name_id,omitempty"`
	UnreadCount   int       `json:"unread_count"`
	UpdatedAt     time.Time `json:"updated_at"`
	IsPinned      bool      `json:"is_pinned"`
	CanSend       bool      `json:"can_send"`
	// IsMuted asks a program to announce no message of the conversation, except one that mentions this member.
	IsMuted bool `json:"is_muted,omitempty"`
	// UnreadMentionCount is the number of unread posts with [Message.MentionsMe], and without [Message.HasUnreadEdit].
	UnreadMentionCount int `json:"unread_mention_count,omitempty"`
	// FailedCount is the number of failed messages that have been neither retried nor deleted.
	FailedCount int `json:"failed_count,omitempty"`
	// HeldCount is the number of messages in MessageHeld.
	HeldCount int `json:"held_count,omitempty"`
	// IsBehind means that a backlog is being read, newest first, so the history may lack earlier messages for now.
	IsBehind bool `json:"is_behind,omitempty"`
	// LacksResponses means that a group may have reactions or votes that this member has not read. Texts are read first.
	LacksResponses bool `json:"lacks_responses,omitempty"`
	// BacklogEndRound, if not 0, is a [Message.Round]: the backlog's missing messages belong just before the first message that reaches it.
	BacklogEndRound uint64 `json:"backlog_end_round,omitempty"`

	// Member is the contact's fingerprint.
	Member    string `json:"member,omitempty"`
	IsBlocked bool   `json:"is_blocked,omitempty"`
	// IsVerified records that the safety numbers were compared.
	IsVerified bool `json:"is_verified,omitempty"`
	// Messages disappear only while OwnTimerSeconds and PeerTimerSeconds are equal and not 0.
	OwnTimerSeconds  uint32 `json:"own_timer_seconds,omitempty"`
	PeerTimerSeconds uint32 `json:"peer_timer_seconds,omitempty"`
	// TimerChange is set while the two timers differ: Outgoing if this member changed theirs last, and Incoming if the contact did.
	TimerChange Direction `json:"timer_change,omitempty"`

	MemberCount        int  `json:"member_count,omitempty"`
	IsAdmin            bool `json:"is_admin,omitempty"`
	IsAnnouncementOnly bool `json:"is_announcement_only,omitempty"`
	// TimerSeconds is not 0 if a group's new posts disappear.
	TimerSeconds uint32 `json:"timer_seconds,omitempty"`
	// HasAcceptedOffer marks a pending direct chat for which the contact has asked. It is active once that contact has been online.
	HasAcceptedOffer bool `json:"has_accepted_offer,omitempty"`
	// IsNameUnshared tells an admin that new members get no name, because its author is no longer an admin. [Client.RenameGroup] ends that.
	IsNameUnshared bool `json:"is_name_unshared,omitempty"`
	// PendingChangeCount is the number of this admin's changes that have not yet taken effect.
	PendingChangeCount int `json:"pending_change_count,omitempty"`
	// MayBeStale means that the member may have missed a change of the group's key, and has received nothing
	// in the group since. The client asks the admins. If none answers, [Client.JoinGroup] gets the key.
	MayBeStale bool `json:"may_be_stale,omitempty"`
}

// GroupMember is an entry of a group's roster.
type GroupMember struct {
	Member string `json:"member"`
	// DisplayName is empty until the member has announced it. Report it as message DisplayNameID.
	DisplayName   string `json:"display_name"`
	DisplayNameID string `json:"display_name_id,omitempty"`
	IsAdmin       bool   `json:"is_admin"`
	IsSelf        bool   `json:"is_self"`
	IsBlocked     bool   `json:"is_blocked"`
	// IsUnauthenticated means that only an admin claims that Member is in the group. The entry has no name, and its posts are not shown.
	IsUnauthenticated bool `json:"is_unauthenticated,omitempty"`
}

// Direction says who sent a message.
type Direction string

// The directions.
const (
	Incoming Direction = "in"
	Outgoing Direction = "out"
)

// MessageState is the progress of a message. Incoming messages are always MessageDelivered.
// Its method IsFinal reports whether the client sends nothing more in that state.
type MessageState = schema.MessageState

// The states of a message, in order.
const (
	// MessageQueued means that the message is in the outbox.
	MessageQueued MessageState = "queued"
	// MessageSaved means that the entry has signed a receipt for every fragment.
	MessageSaved MessageState = "saved"
	// MessageRetrying means that the mailbox did not acknowledge a fragment within three rounds of its
	// receipt. The client continues until it does, however long an outage lasts.
	MessageRetrying MessageState = "retrying"
	// MessageDelivered means that the recipient's mailbox holds the message, with a valid trailer.
	MessageDelivered MessageState = "delivered"
	// MessageFailed means that the recipient will never see the message. See [Client.RetryMessage].
	MessageFailed MessageState = "failed"
	// MessageCancelled is MessageFailed after [Client.CancelMessage], or after blocking the recipient.
	MessageCancelled MessageState = "cancelled"
	// MessageHeld means that the client has stopped sending a message that the recipient may have: it was unsent in a
	// restored backup, or it was cancelled and no answer can prove that it was never stored. An unsent message is also
	// held if another copy of the profile has changed its conversation's local name.
	// [Client.RetryMessage] sends it without duplicating it, and [Client.DeleteMessage] discards it.
	MessageHeld MessageState = "held"
)

// Message is one reportable item. Its ID is the same for the sender and every recipient.
type Message struct {
	ID             string `json:"id"`
	ConversationID string `json:"conversation_id"`
	// Kind is "text" or "poll" in a history. [Client.ListNames] returns the kinds "display_name",
	// "group_name" and "contact_request".
	Kind      string       `json:"kind"`
	Direction Direction    `json:"direction"`
	State     MessageState `json:"state"`
	// IsCancelling means that the client is asking the mailbox whether a cancellation was in time.
	IsCancelling bool `json:"is_cancelling,omitempty"`
	// IsFromOtherCopy marks an outgoing message that another copy of the profile sent, such as the one before a restore.
	IsFromOtherCopy bool `json:"is_from_other_copy,omitempty"`
	// IsAfterRemoval marks a post that was stored after its author's removal, which this member learned of only later.
	IsAfterRemoval bool `json:"is_after_removal,omitempty"`
	// Sender is the author's fingerprint.
	Sender string `json:"sender"`
	// SenderName is the author's local or display name, if known. For a request, it is the name in it.
	SenderName string `json:"sender_name"`
	Text       string `json:"text"`
	// Attachment is set on a text with a file. Text is then its caption, and may be empty.
	Attachment *Attachment `json:"attachment,omitempty"`
	// ReplyTo is the ID of the quoted message. Resolve it with [Client.GetQuotedMessage].
	ReplyTo string `json:"reply_to,omitempty"`
	// Time is when the mailbox stored an incoming message, or when an outgoing one was queued.
	Time     time.Time `json:"time"`
	IsUnread bool      `json:"is_unread,omitempty"`
	// Round and Tag are the stored round and the franking tag, once the message is delivered.
	Round uint64 `json:"round,omitempty"`
	Tag   []byte `json:"-"`
	// ReportableUntil is set on incoming messages. It is 30 days after the mailbox stored the message, however late that was read.
	ReportableUntil time.Time `json:"reportable_until,omitzero"`
	// IsLate marks an incoming message that was read over two days after it was stored. Show ReportableUntil with it.
	IsLate bool `json:"is_late,omitempty"`
	// EditID is set if Text is that of an edit, and then reports Text. ID always reports the first version.
	// ReportableUntil and IsLate are those of the edit. See [Client.ListMessageVersions].
	EditID   string    `json:"edit_id,omitempty"`
	EditedAt time.Time `json:"edited_at,omitzero"`
	// HasUnreadEdit means that the member had read an earlier version, and that an edit has set IsUnread again.
	HasUnreadEdit bool `json:"has_unread_edit,omitempty"`
	// IsDeleted marks a message that is deleted for everyone, whose Text is empty. RemovedBy is set if an admin did that to another's post.
	IsDeleted bool        `json:"is_deleted,omitempty"`
	RemovedBy Participant `json:"removed_by,omitzero"`
	// MentionsMe marks a post whose text has "@" and this member's display name, or its first word.
	MentionsMe bool `json:"mentions_me,omitempty"`
	// Poll is set if Kind is "poll". Text is then the question.
	Poll *Poll `json:"poll,omitempty"`
	// Reactions is in descending order of count.
	Reactions []ReactionCount `json:"reactions,omitempty"`
	// LacksActions means that others may have edits, deletions, reactions or votes for this message that this member cannot read,
	// such as those of a time outside the group. Waiting does not end it, unless their authors write them again.
	LacksActions bool `json:"lacks_actions,omitempty"`
	// LacksResponses means that the totals of Poll and Reactions are incomplete. See [Conversation.LacksResponses].
	LacksResponses bool `json:"lacks_responses,omitempty"`
	// UnsentAction is this member's newest action on the message, unless that is delivered.
	UnsentAction *UnsentAction `json:"unsent_action,omitempty"`
	// TargetID is set on an action, and is the message that it modifies.
	TargetID string `json:"target_id,omitempty"`
	// TimerSeconds is not 0 for a disappearing message. ExpiresAt is set once its timer has started.
	TimerSeconds uint32    `json:"timer_seconds,omitempty"`
	ExpiresAt    time.Time `json:"expires_at,omitzero"`
}

// Page selects part of a history. The zero value selects all of it.
type Page struct {
	// BeforeID, if set, selects the messages that precede that message.
	BeforeID string `json:"before_id"`
	// AfterID, if set, selects the messages that follow that message.
	AfterID string `json:"after_id"`
	// Limit, if positive, keeps only that many selected messages: the oldest with AfterID, and else the newest.
	Limit int `json:"limit"`
}

// LinkOptions describes a new link.
type LinkOptions struct {
	// GroupID, if set, makes the link an invitation to that group instead of a contact link.
	GroupID string `json:"group_id,omitempty"`
	// Label is a local description.
	Label string `json:"label,omitempty"`
	// IsSingleUse revokes the link at its first request.
	IsSingleUse bool `json:"is_single_use"`
	// IsShared lets every admin of the group read and answer the link's requests, list it and revoke it. It excludes IsSingleUse.
	IsShared bool `json:"is_shared,omitempty"`
	// AdmissionLimit implies IsShared. That many requesters are added without approval, once any admin is online.
	AdmissionLimit int `json:"admission_limit,omitempty"`
}

// Link lets its holder send this member a request.
type Link struct {
	ID string `json:"id"`
	// Code is the text to hand out, or to show as a QR code.
	Code string `json:"code"`
	LinkOptions
	CreatedAt    time.Time `json:"created_at"`
	RequestCount int       `json:"request_count"`
	// AdmittedCount is the part of AdmissionLimit that has been used.
	AdmittedCount int `json:"admitted_count,omitempty"`
	// Member and MemberName describe the only member who can use a link from [Client.RequestGroupContact].
	Member     string `json:"member,omitempty"`
	MemberName string `json:"member_name,omitempty"`
	// IsPaused means that unanswered requests stay in the mailbox until [Client.ConfirmRestore].
	IsPaused bool `json:"is_paused,omitempty"`
}

// Request asks to become a contact, or to join a group. Report it as message ID.
type Request struct {
	ID             string `json:"id"`
	ConversationID string `json:"conversation_id"`
	IsGroup        bool   `json:"is_group"`
	Member         string `json:"member"`
	Name           string `json:"name"`
	// Note is the request's note, or the text of a contact whose conversation was deleted.
	Note string `json:"note"`
	// IsDeleted means that the contact has deleted that text for everyone. Note is then empty, and ID still reports it.
	IsDeleted bool `json:"is_deleted,omitempty"`
	// WasRemoved means that an admin has removed Member from this group before.
	WasRemoved bool `json:"was_removed,omitempty"`
	// IsAutomatic means that the request needs no answer: its link admits Member without approval.
	IsAutomatic bool      `json:"is_automatic,omitempty"`
	Time        time.Time `json:"time"`
	// Earlier holds the member's previous unanswered requests, oldest first. Each is reportable.
	Earlier []Message `json:"earlier,omitempty"`
}

// The causes for which a link is refused. Each wraps [ErrInvalidArgument].
var (
	ErrMalformedLink = schema.ErrMalformedLink
	ErrOtherNetwork  = schema.ErrOtherNetwork
	ErrOwnLink       = schema.ErrOwnLink
)
