package client

import (
	"time"

	"hushmarket.example/hush/client/internal/schema"
)

// HistoryEventKind says what a HistoryEvent records.
type HistoryEventKind = schema.HistoryEventKind

// The kinds of history event.
const (
	// HistoryRenamed means that Actor changed its display name to Text.
	HistoryRenamed HistoryEventKind = "renamed"
	// HistoryGroupRenamed means that Actor named the group Text.
	HistoryGroupRenamed HistoryEventKind = "group_renamed"
	HistoryAdded        HistoryEventKind = "added"
	// HistoryKeyReplaced means that Actor gave Subject's roster entry a new author key, as when a member joins again.
	HistoryKeyReplaced HistoryEventKind = "key_replaced"
	HistoryRemoved     HistoryEventKind = "removed"
	HistoryLeft        HistoryEventKind = "left"
	HistoryPromoted    HistoryEventKind = "promoted"
	HistoryDemoted     HistoryEventKind = "demoted"
	// HistoryRestricted and HistoryUnrestricted mean that Actor turned announcement-only on and off.
	HistoryRestricted   HistoryEventKind = "restricted"
	HistoryUnrestricted HistoryEventKind = "unrestricted"
	// HistoryWithheld means that posts from Actor's roster entry are not shown, because it is unauthenticated.
	HistoryWithheld HistoryEventKind = "withheld"
	// HistoryCollapsed stands for Actor's text MessageID, which may have been written during a block. See [Client.ExpandMessage].
	HistoryCollapsed HistoryEventKind = "collapsed"
	// HistoryRequestReturned means that this member stopped being an admin, and told Subject to ask another.
	HistoryRequestReturned HistoryEventKind = "request_returned"
	// HistoryResynchronized means that this member had missed a change of the group's key. Until
	// then it received no posts, and its own did not reach the group.
	HistoryResynchronized HistoryEventKind = "resynchronized"
	// HistoryPostsMissed means that Subject may lack this member's posts from before its removal, which were written again only after that.
	HistoryPostsMissed HistoryEventKind = "posts_missed"
	// HistoryRequested means that Actor asked for this direct conversation with the note Text.
	HistoryRequested HistoryEventKind = "requested"
	// HistoryTimerAgreed means that Actor's change made new messages disappear after TimerSeconds.
	HistoryTimerAgreed HistoryEventKind = "timer_agreed"
	// HistoryTimerEnded means that Actor changed an agreed timer, so messages from Time on are kept.
	HistoryTimerEnded HistoryEventKind = "timer_ended"
	// HistoryChangeFailed means that this member's Change, of Subject if that is set, did not take effect.
	HistoryChangeFailed HistoryEventKind = "change_failed"
)

// HistoryEvent is a change in a conversation, shown between its messages. It is never unread.
type HistoryEvent struct {
	Kind HistoryEventKind `json:"kind"`
	// BeforeID is the message that follows the event, or empty if none does.
	BeforeID string      `json:"before_id,omitempty"`
	Time     time.Time   `json:"time"`
	Actor    Participant `json:"actor,omitzero"`
	Subject  Participant `json:"subject,omitzero"`
	Text     string      `json:"text,omitempty"`
	// MessageID reports the Text of an incoming request, or is the text of a HistoryCollapsed.
	MessageID    string       `json:"message_id,omitempty"`
	TimerSeconds uint32       `json:"timer_seconds,omitempty"`
	Change       *GroupChange `json:"change,omitempty"`
}

// Participant is a member as a HistoryEvent names it.
type Participant struct {
	Member string `json:"member"`
	// Name is the display name at the time of the event, or else the first one known. It is empty if IsUnauthenticated.
	Name   string `json:"name"`
	IsSelf bool   `json:"is_self,omitempty"`
	// IsUnauthenticated means that only an admin's claim links the roster entry to Member.
	IsUnauthenticated bool `json:"is_unauthenticated,omitempty"`
}

// GapKind says why a history may be incomplete.
type GapKind = schema.GapKind

// The kinds of gap.
const (
	// GapAwaitingResend covers a contact's messages that did not decrypt. The client has asked for them.
	GapAwaitingResend GapKind = "awaiting_resend"
	// GapLost covers a contact's messages that did not decrypt, and that the contact could not send again.
	GapLost GapKind = "lost"
	// GapRestored covers a time in which another copy of the profile was in use. The history has what
	// the mailboxes and the contact still had of it. In a group, it also covers posts that a restore of the servers kept from this member.
	GapRestored GapKind = "restored"
	// GapLateWelcome covers posts from after this member's addition to a group that it lacks, because an admin's welcome was late.
	GapLateWelcome GapKind = "late_welcome"
)

// Gap is a time for which a history may lack messages.
type Gap struct {
	Kind  GapKind   `json:"kind"`
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}
