package client

import (
	"time"

	"hushmarket.example/hush/client/internal/schema"
)

// GroupChangeKind names the call that started a GroupChange.
type GroupChangeKind = schema.GroupChangeKind

// The kinds of group change.
const (
	ChangeAdd                 GroupChangeKind = schema.ChangeAdd
	ChangeRemove              GroupChangeKind = schema.ChangeRemove
	ChangeSetAdmin            GroupChangeKind = schema.ChangeSetAdmin
	ChangeSetAnnouncementOnly GroupChangeKind = schema.ChangeSetAnnouncementOnly
	ChangeRename              GroupChangeKind = schema.ChangeRename
	ChangeLeave               GroupChangeKind = schema.ChangeLeave
)

// GroupChangeState is the progress of a GroupChange.
type GroupChangeState = schema.GroupChangeState

// The states of a group change.
const (
	ChangePending GroupChangeState = schema.ChangePending
	// ChangeApplied means that this member has read the change from the group's channel, as every other member does.
	ChangeApplied GroupChangeState = schema.ChangeApplied
	ChangeFailed  GroupChangeState = schema.ChangeFailed
)

// FailureCause explains ChangeFailed.
type FailureCause = schema.FailureCause

// The causes. Each but CauseSuspended results from another member's action that came first.
const (
	CauseNotAdmin  FailureCause = schema.CauseNotAdmin
	CauseOnlyAdmin FailureCause = schema.CauseOnlyAdmin
	// CauseNotMember means that GroupChange.Member is no longer in the group.
	CauseNotMember FailureCause = schema.CauseNotMember
	CauseGroupFull FailureCause = schema.CauseGroupFull
	// CauseWithdrawn means that GroupChange.Member has withdrawn its request.
	CauseWithdrawn FailureCause = schema.CauseWithdrawn
	// CauseSuspended means that this member was suspended before the change was written.
	CauseSuspended FailureCause = schema.CauseSuspended
)

// GroupChange is a change that this member asked for.
type GroupChange struct {
	Kind GroupChangeKind `json:"kind"`
	// Member is the fingerprint of the member to add, remove or update.
	Member string `json:"member,omitempty"`
	// IsEnabled is the argument of ChangeSetAdmin and ChangeSetAnnouncementOnly.
	IsEnabled bool             `json:"is_enabled,omitempty"`
	State     GroupChangeState `json:"state"`
	Cause     FailureCause     `json:"cause,omitempty"`
	// Time is when this member learned the outcome.
	Time time.Time `json:"time,omitzero"`
}

// The notices about a group's roster.
const (
	// NoticeRemovalDelayed means that a removal of Notice.Time reached this member late, because the servers had lost it or it had
	// expired. The removed member could read this member's posts in between, and its own posts of that time may be shown.
	NoticeRemovalDelayed NoticeKind = schema.NoticeRemovalDelayed
	// NoticeGroupWithoutAdmin means that the group's last admins left at the same time. Nobody can add or remove a member.
	NoticeGroupWithoutAdmin NoticeKind = schema.NoticeGroupWithoutAdmin
	// NoticeGroupUnconfirmed means that this member's texts wait until an admin confirms its version of the group, because it was
	// away for over 30 days before Notice.Time. See [Client.ConfirmGroupVersion].
	NoticeGroupUnconfirmed NoticeKind = schema.NoticeGroupUnconfirmed
)

// HistoryRequestWithdrawn means that Actor has withdrawn its request to this admin.
const HistoryRequestWithdrawn HistoryEventKind = schema.HistoryRequestWithdrawn
