package schema

// NoticeKind is documented as client.NoticeKind.
type NoticeKind string

const (
	NoticeMissedMessages   NoticeKind = "missed_messages"
	NoticeUndecryptable    NoticeKind = "undecryptable"
	NoticeAwaitingResend   NoticeKind = "awaiting_resend"
	NoticeRestored         NoticeKind = "restored"
	NoticeSettingsExpired  NoticeKind = "settings_expired"
	NoticeGroupNotRestored NoticeKind = "group_not_restored"
	NoticeTextsReturned    NoticeKind = "texts_returned"
	NoticeOutdated         NoticeKind = "outdated"
	NoticeOtherCopy        NoticeKind = "other_copy"
	NoticeRollback         NoticeKind = "rollback"
	NoticeWarning          NoticeKind = "warning"
	NoticeRemoved          NoticeKind = "removed"
	NoticeChangeFailed     NoticeKind = "change_failed"
	NoticeRequestReturned  NoticeKind = "request_returned"
	NoticeRequestUnproven  NoticeKind = "request_unproven"
	NoticeResynchronized   NoticeKind = "resynchronized"
	NoticeGroupDiverged    NoticeKind = "group_diverged"
)

// EventKind is documented as client.EventKind.
type EventKind string

const (
	EventMessageReceived EventKind = "message_received"
	EventMessageState    EventKind = "message_state"
	EventMessageChanged  EventKind = "message_changed"
	EventUnreadEdit      EventKind = "unread_edit"
	EventConversation    EventKind = "conversation"
	EventAttachment      EventKind = "attachment"
	EventLinks           EventKind = "links"
	EventNotices         EventKind = "notices"
	EventReport          EventKind = "report"
	EventStatus          EventKind = "status"
)

// DataUsage is documented as client.DataUsage.
type DataUsage string

const (
	DataNormal DataUsage = "normal"
	DataLow    DataUsage = "low"
	DataSaver  DataUsage = "saver"
)
