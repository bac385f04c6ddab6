package client

import (
	"time"

	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
)

// MaxSharedLinkCount is the most unrevoked shared links of a group.
const MaxSharedLinkCount = group.MaxLinkCount

// GroupChangeKind names the call that started a GroupChange.
type GroupChangeKind = schema.GroupChangeKind

// The kinds of group change.
const (
	ChangeAdd                 GroupChangeKind = "add"
	ChangeRemove              GroupChangeKind = "remove"
	ChangeSetAdmin            GroupChangeKind = "set_admin"
	ChangeSetAnnouncementOnly GroupChangeKind = "set_announcement_only"
	ChangeSetTimer            GroupChangeKind = "set_timer"
	ChangeRename              GroupChangeKind = "rename"
	ChangeLeave               GroupChangeKind = "leave"
	// ChangeSetLink shares a link with the other admins if GroupChange.IsEnabled, and otherwise revokes it.
	ChangeSetLink GroupChangeKind = "set_link"
)

// GroupChangeState is the progress of a GroupChange.
type GroupChangeState = schema.GroupChangeState

// The states of a group change.
const (
	ChangePending GroupChangeState = "pending"
	// ChangeApplied means that this member has read the change from the group's channel, as every other member does.
	ChangeApplied GroupChangeState = "applied"
	ChangeFailed  GroupChangeState = "failed"
)

// FailureCause explains ChangeFailed.
type FailureCause = schema.FailureCause

// The causes. Each but CauseSuspended and CauseRestored results from another member's action that came first.
const (
	CauseNotAdmin  FailureCause = "not_admin"
	CauseOnlyAdmin FailureCause = "only_admin"
	// CauseNotMember means that GroupChange.Member is no longer in the group.
	CauseNotMember FailureCause = "not_member"
	CauseGroupFull FailureCause = "group_full"
	// CauseTooManyLinks means that other admins have made MaxSharedLinkCount links first.
	CauseTooManyLinks FailureCause = "too_many_links"
	// CauseWithdrawn means that GroupChange.Member has withdrawn its request.
	CauseWithdrawn FailureCause = "withdrawn"
	// CauseDeclined means that another admin had declined the request of GroupChange.Member, or may have in records that have expired.
	CauseDeclined FailureCause = "declined"
	// CauseRemoved means that another admin has removed GroupChange.Member, and that this one approved the request without knowing that.
	CauseRemoved FailureCause = "removed"
	// CauseSuspended means that this member was suspended before the change was written.
	CauseSuspended FailureCause = "suspended"
	// CauseRestored means that a restored backup held the change unsent, and that the group lacks it.
	CauseRestored FailureCause = "restored"
)

// GroupChange is a change that this member asked for.
type GroupChange struct {
	Kind GroupChangeKind `json:"kind"`
	// Member is the fingerprint of the member to add, remove or update.
	Member string `json:"member,omitempty"`
	// MessageID is the post of a ChangePin.
	MessageID string `json:"message_id,omitempty"`
	// LinkID is the shared link of a ChangeSetLink.
	LinkID string `json:"link_id,omitempty"`
	// IsEnabled is the argument of ChangeSetAdmin, ChangeSetAnnouncementOnly, ChangePin and ChangeSetLink.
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
	NoticeRemovalDelayed NoticeKind = "removal_delayed"
	// NoticeGroupWithoutAdmin means that the group's last admins left at the same time. Nobody can add or remove a member.
	NoticeGroupWithoutAdmin NoticeKind = "group_without_admin"
	// NoticeGroupUnconfirmed means that this member's texts wait until an admin confirms its version of the group, because it was
	// away for over 30 days before Notice.Time. See [Client.ConfirmGroupVersion].
	NoticeGroupUnconfirmed NoticeKind = "group_unconfirmed"
)

// HistoryRequestWithdrawn means that Actor has withdrawn its request to this admin.
const HistoryRequestWithdrawn HistoryEventKind = "request_withdrawn"
