package slots

import (
	"time"

	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/groupintents"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/receive"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/schedule"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/client/session"
)

// SessionControl sets the session's schedule, and applies what the session's status says of the account.
type SessionControl struct {
	*environment.Environment
	outcomes      *groupintents.Outcomes
	session       *session.Session
	notices       *conversations.Notices
	conversations *conversations.Table
	live          *readers.Live
	outbox        *outbox.Outbox
	consumer      *receive.RecordConsumer
	rounds        *schedule.Scheduler

	isBackgroundRequested bool
}

func (c *SessionControl) SetDataUsage(usage schema.DataUsage) {
	c.Profile.DataUsage = usage
	c.DB.SaveRecord(&c.Profile)
	c.ApplyDataUsage()
}

func (c *SessionControl) SetBackground(isBackground bool) {
	c.isBackgroundRequested = isBackground
	c.ApplyDataUsage()
}

func (c *SessionControl) ApplyDataUsage() {
	c.Connection.IsBackground = c.isBackgroundRequested || c.Profile.DataUsage == schema.DataSaver
	c.session.SetBackground(c.Connection.IsBackground)
	c.session.SetLowData(c.Profile.DataUsage == schema.DataLow)
	c.live.UpdateLiveReads()
	c.Events.InvalidateStatus()
}

func (c *SessionControl) ApplyStatus(status session.Status) {
	if status.State != c.Connection.Status.State {
		c.consumer.ResetReadCount()
	}
	c.Connection.Status = status
	c.Clock.SaveCatchUpCredit(c.session.GetCatchUpCredit())
	c.live.UpdateLiveReads()
	c.Events.InvalidateStatus()
	if status.State != session.StateOnline {
		c.rounds.MarkAllOverdue()
	}
	c.applySuspension(status.State)
	c.recordSanctions(status)
}

// FinishRun follows the end of the session's Run, after which no outcome arrives.
func (c *SessionControl) FinishRun() {
	c.Connection.CancelRun, c.Connection.Status = nil, session.Status{State: session.StateOffline}
	c.live.UpdateLiveReads()
	c.Events.InvalidateStatus()
	c.rounds.AbandonRounds()
}

// applySuspension stores a change of the suspension. sendgate.Gate then fails the unsent texts, so that reinstatement releases none.
func (c *SessionControl) applySuspension(state session.State) {
	isSuspended := state == session.StateSuspended || c.Profile.IsSuspended && state != session.StateOnline
	if isSuspended == c.Profile.IsSuspended {
		return
	}
	c.Profile.IsSuspended = isSuspended
	c.DB.SaveRecord(&c.Profile)
	if isSuspended {
		for _, conversation := range schema.ScanByID(c.conversations.ByID) {
			c.outcomes.FailUnwrittenIntents(conversation)
		}
	}
	for _, conversation := range c.conversations.ByID { // Conversation.CanSend has changed.
		c.conversations.EmitConversation(conversation)
	}
}

func convertSanction(sanction session.Sanction) schema.Sanction {
	return schema.Sanction{Reason: schema.Category(sanction.Reason), Contact: sanction.Contact, EndsAt: sanction.EndsAt}
}

// recordSanctions must follow applySuspension.
func (c *SessionControl) recordSanctions(status session.Status) {
	previous := c.Profile.Suspension
	if status.State == session.StateSuspended {
		c.Profile.Suspension = convertSanction(status.Suspension)
	} else if !c.Profile.IsSuspended {
		c.Profile.Suspension = schema.Sanction{}
	}
	if c.Profile.Suspension != previous {
		c.DB.SaveRecord(&c.Profile)
	}
	if status.WarnedUnixMs > c.Profile.WarnedUnixMs {
		c.Profile.WarnedUnixMs = status.WarnedUnixMs
		c.DB.SaveRecord(&c.Profile)
		c.notices.PutNotice(schema.ID{}, conversations.Notice{
			Kind: schema.NoticeWarning, Time: time.UnixMilli(int64(status.WarnedUnixMs)), Warning: convertSanction(status.Warning),
		})
	}
}
