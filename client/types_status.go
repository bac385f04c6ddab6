package client

import (
	"time"

	"hushmarket.example/hush/client/internal/schema"
)

// NoticeKind says what a Notice tells the member.
type NoticeKind = schema.NoticeKind

// The kinds of notice.
const (
	// NoticeMissedMessages means that the member was offline past retention: unread messages from
	// before Notice.Time are lost.
	NoticeMissedMessages NoticeKind = "missed_messages"
	// NoticeUndecryptable means that a contact's message of Notice.Time could not be decrypted, and that
	// the contact no longer has it. See [GapLost].
	NoticeUndecryptable NoticeKind = "undecryptable"
	// NoticeAwaitingResend means that a contact has not yet answered a request for such a message. The answer removes it.
	NoticeAwaitingResend NoticeKind = "awaiting_resend"
	// NoticeRestored means that the profile comes from a backup of Notice.Time. See [Restore].
	NoticeRestored NoticeKind = "restored"
	// NoticeSettingsExpired means that the profile log has expired, so a restore may lack the name, the contacts
	// and the blocks that changed after Notice.Time.
	NoticeSettingsExpired NoticeKind = "settings_expired"
	// NoticeGroupNotRestored means that the profile log no longer has the keys of a group that the member joined at
	// Notice.Time, after the backup. The member needs a new link.
	NoticeGroupNotRestored NoticeKind = "group_not_restored"
	// NoticeTextsReturned means that a restore has recovered disappearing texts of the conversation as unread.
	// The member may have read them after the lost profile was last online.
	NoticeTextsReturned NoticeKind = "texts_returned"
	// NoticeOutdated means that another copy of the profile went online at Notice.Time, or that this one
	// comes from files that were copied before then. The client recovers as it does after [Restore].
	NoticeOutdated NoticeKind = "outdated"
	// NoticeOtherCopy means that another copy of the profile was online at Notice.Time, during this run.
	// The member must stop one of them.
	NoticeOtherCopy NoticeKind = "other_copy"
	// NoticeRollback means that the servers have lost the records that they stored after Notice.Time.
	// Each author's client writes its messages again, unless they were deleted meanwhile.
	NoticeRollback NoticeKind = "rollback"
	// NoticeWarning means that a moderator warned this member at Notice.Time.
	NoticeWarning NoticeKind = "warning"
	// NoticeRemoved means that an admin removed this member from the group.
	NoticeRemoved NoticeKind = "removed"
	// NoticeChangeFailed means that a change to the group did not take effect. See [Client.ListGroupChanges].
	NoticeChangeFailed NoticeKind = "change_failed"
	// NoticeRequestReturned means that an admin can no longer answer this member's request to join the group, or has not in 30 days.
	NoticeRequestReturned NoticeKind = "request_returned"
	// NoticeRequestUnproven means that the first release made this unanswered request, which an upgraded member ignores.
	// It ends with an answer, or when the member asks again.
	NoticeRequestUnproven NoticeKind = "request_unproven"
	// NoticeResynchronized accompanies HistoryResynchronized.
	NoticeResynchronized NoticeKind = "resynchronized"
	// NoticeGroupDiverged means that this member and another have different keys for the group. [Client.JoinGroup] adopts an admin's.
	NoticeGroupDiverged NoticeKind = "group_diverged"
)

// Notice is a statement by the client itself. It stays until [Client.DismissNotice].
type Notice struct {
	ID             string     `json:"id"`
	Kind           NoticeKind `json:"kind"`
	ConversationID string     `json:"conversation_id,omitempty"`
	Time           time.Time  `json:"time"`
	// Warning explains NoticeWarning.
	Warning Sanction `json:"warning,omitzero"`
}

// Status describes the connection and the work that remains.
type Status struct {
	// State is "connecting", "online", "offline" or "suspended".
	State string `json:"state"`
	// Cause explains the state "offline".
	Cause string `json:"cause,omitempty"`
	// IsCatchingUp is true until all that was written before the client came online has been read.
	IsCatchingUp bool `json:"is_catching_up"`
	// IsBehind is true while some Conversation.IsBehind is.
	IsBehind bool `json:"is_behind,omitzero"`
	// PendingIndexRounds is the number of rounds whose hints the catch-up has yet to examine.
	PendingIndexRounds uint64 `json:"pending_index_rounds"`
	// CompletedReadCount and PendingReadCount are the records read since coming online, and the
	// records known to remain.
	CompletedReadCount uint64 `json:"completed_read_count"`
	PendingReadCount   uint64 `json:"pending_read_count"`
	OutboxSize         int    `json:"outbox_size"`
	IsBackground       bool   `json:"is_background"`
	IsBoosted          bool   `json:"is_boosted"`
	// UnsentTextCount is the number of texts that no recipient can have until the client has been online for longer.
	UnsentTextCount int `json:"unsent_text_count,omitzero"`
	// UnsentControlCount is above 0 while anything else that another member or a moderator waits for is unsent, such as a
	// change of a group, a welcome, a withdrawal or a report. One action can count more than once.
	UnsentControlCount int `json:"unsent_control_count,omitzero"`
	// IsLive means that live reads are in use. Without them, new messages are read through the mix, which is slower.
	IsLive bool `json:"is_live"`
	// IsBudgetSpent means that the day's slots for boosts and catch-ups are used up. They refill gradually.
	IsBudgetSpent bool `json:"is_budget_spent"`
	// DataUsage is the profile's setting.
	DataUsage DataUsage `json:"data_usage"`
	// LockSeconds is the argument of [Client.SetLockTimeout].
	LockSeconds uint32 `json:"lock_seconds,omitzero"`
	// IsStorageFull means that the servers have refused an unsent message for lack of disk space. The client keeps trying.
	IsStorageFull bool `json:"is_storage_full"`
	// IsRecoveringReports means that a restored profile may still lack reports. [Client.RefreshReports] recovers them at once.
	IsRecoveringReports bool `json:"is_recovering_reports,omitzero"`
	// IsOverloaded means that the entry has reduced every member's slot rate.
	IsOverloaded bool `json:"is_overloaded"`
	// IsStalled means that the client is online and the network is not delivering: no round has committed for 5 s.
	IsStalled bool `json:"is_stalled"`
	// IsSuspended holds from the state "suspended" until the next state "online", also across restarts.
	IsSuspended bool `json:"is_suspended"`
	// Suspension explains IsSuspended.
	Suspension Sanction `json:"suspension,omitzero"`
}

// Traffic counts bytes on the wire, TLS included.
type Traffic struct {
	SentBytes     uint64 `json:"sent_bytes"`
	ReceivedBytes uint64 `json:"received_bytes"`
}

// EventKind says what changed.
type EventKind = schema.EventKind

// The kinds of event.
const (
	// EventMessageReceived adds the incoming Event.Message to a history.
	EventMessageReceived EventKind = "message_received"
	// EventMessageState reports that the outgoing Event.Message is new, or has a new state.
	EventMessageState EventKind = "message_state"
	// EventMessageChanged replaces Event.Message in its history, after an edit, a deletion, a reaction or a vote.
	EventMessageChanged EventKind = "message_changed"
	// EventUnreadEdit follows the EventMessageChanged that has set [Message.HasUnreadEdit]. Notify the member, unless it has muted the chat.
	EventUnreadEdit EventKind = "unread_edit"
	// EventConversation means that a conversation was added or deleted, or that its properties,
	// members, requests or existing messages changed.
	EventConversation EventKind = "conversation"
	// EventAttachment reports a change of the Attachment of Event.Message. Progress is reported once a second.
	EventAttachment EventKind = "attachment"
	EventLinks      EventKind = "links"
	EventNotices    EventKind = "notices"
	EventReport     EventKind = "report"
	EventStatus     EventKind = "status"
)

// Event describes a committed change. Subscribers share its pointers and must not write through them.
type Event struct {
	Kind           EventKind `json:"kind"`
	ConversationID string    `json:"conversation_id,omitempty"`
	Message        *Message  `json:"message,omitempty"`
	Report         *Report   `json:"report,omitempty"`
	Status         *Status   `json:"status,omitempty"`
}

// Sanction explains a warning or a suspension. It names no message and no reporter.
type Sanction struct {
	// Reason is the moderator's choice. It is empty if they gave no specific one.
	Reason Category `json:"reason,omitempty"`
	// Contact says whom to ask. It is empty if the network's administrator has set none.
	Contact string `json:"contact,omitempty"`
	// EndsAt is when a timed suspension ends.
	EndsAt time.Time `json:"ends_at,omitzero"`
}

// DataUsage is a lasting choice between speed and traffic. The entry sees which one a member uses.
type DataUsage = schema.DataUsage

// The values of DataUsage, from the most traffic to the least.
const (
	// DataNormal is the default.
	DataNormal DataUsage = "normal"
	// DataLow sends one record a second, reads up to two, and uses about 18 MB an hour.
	DataLow DataUsage = "low"
	// DataSaver keeps the background schedule, and uses about 7 MB a day, or more while the network is busy.
	DataSaver DataUsage = "saver"
)
