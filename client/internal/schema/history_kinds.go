package schema

// HistoryEventKind is documented as client.HistoryEventKind.
type HistoryEventKind string

const (
	HistoryRenamed         HistoryEventKind = "renamed"
	HistoryGroupRenamed    HistoryEventKind = "group_renamed"
	HistoryAdded           HistoryEventKind = "added"
	HistoryKeyReplaced     HistoryEventKind = "key_replaced"
	HistoryRemoved         HistoryEventKind = "removed"
	HistoryLeft            HistoryEventKind = "left"
	HistoryPromoted        HistoryEventKind = "promoted"
	HistoryDemoted         HistoryEventKind = "demoted"
	HistoryRestricted      HistoryEventKind = "restricted"
	HistoryUnrestricted    HistoryEventKind = "unrestricted"
	HistoryWithheld        HistoryEventKind = "withheld"
	HistoryCollapsed       HistoryEventKind = "collapsed"
	HistoryRequestReturned HistoryEventKind = "request_returned"
	HistoryResynchronized  HistoryEventKind = "resynchronized"
	HistoryPostsMissed     HistoryEventKind = "posts_missed"
	HistoryRequested       HistoryEventKind = "requested"
	HistoryTimerAgreed     HistoryEventKind = "timer_agreed"
	HistoryTimerEnded      HistoryEventKind = "timer_ended"
	HistoryChangeFailed    HistoryEventKind = "change_failed"
)

// GapKind is documented as client.GapKind.
type GapKind string

const (
	GapAwaitingResend GapKind = "awaiting_resend"
	GapLost           GapKind = "lost"
	GapRestored       GapKind = "restored"
	GapLateWelcome    GapKind = "late_welcome"
)
