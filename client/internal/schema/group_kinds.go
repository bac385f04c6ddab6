package schema

// GroupChangeKind is documented as client.GroupChangeKind.
type GroupChangeKind string

const (
	ChangeAdd                 GroupChangeKind = "add"
	ChangeRemove              GroupChangeKind = "remove"
	ChangeSetAdmin            GroupChangeKind = "set_admin"
	ChangeSetAnnouncementOnly GroupChangeKind = "set_announcement_only"
	ChangeSetTimer            GroupChangeKind = "set_timer"
	ChangeRename              GroupChangeKind = "rename"
	ChangeLeave               GroupChangeKind = "leave"
	ChangeSetDescription      GroupChangeKind = "set_description"
	ChangePin                 GroupChangeKind = "pin"
	ChangeSetLink             GroupChangeKind = "set_link"
)

// GroupChangeState is documented as client.GroupChangeState.
type GroupChangeState string

const (
	ChangePending GroupChangeState = "pending"
	ChangeApplied GroupChangeState = "applied"
	ChangeFailed  GroupChangeState = "failed"
)

// FailureCause is documented as client.FailureCause.
type FailureCause string

const (
	CauseNotAdmin     FailureCause = "not_admin"
	CauseOnlyAdmin    FailureCause = "only_admin"
	CauseNotMember    FailureCause = "not_member"
	CauseGroupFull    FailureCause = "group_full"
	CauseWithdrawn    FailureCause = "withdrawn"
	CauseDeclined     FailureCause = "declined"
	CauseRemoved      FailureCause = "removed"
	CauseSuspended    FailureCause = "suspended"
	CauseRestored     FailureCause = "restored"
	CauseTooManyPins  FailureCause = "too_many_pins"
	CauseTooManyLinks FailureCause = "too_many_links"
)

const (
	NoticeRemovalDelayed    NoticeKind = "removal_delayed"
	NoticeGroupWithoutAdmin NoticeKind = "group_without_admin"
	NoticeGroupUnconfirmed  NoticeKind = "group_unconfirmed"
)

const (
	HistoryRequestWithdrawn   HistoryEventKind = "request_withdrawn"
	HistoryDescriptionChanged HistoryEventKind = "description_changed"
	HistoryPinned             HistoryEventKind = "pinned"
	HistoryUnpinned           HistoryEventKind = "unpinned"
)
