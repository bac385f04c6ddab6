package client

import (
	"time"

	"hushmarket.example/hush/client/internal/schedule"
	"hushmarket.example/hush/internal/client/session"
)

// sessionControl sets the session's schedule, and applies what the session's status says of the account.
type sessionControl struct {
	*environment
	session       *session.Session
	notices       *noticeTable
	conversations *conversationTable
	connection    *connectionState
	live          *liveReads
	outbox        *outbox
	consumer      *recordConsumer
	rounds        *schedule.Scheduler

	isBackgroundRequested bool
}

func (c *sessionControl) setDataUsage(usage DataUsage) {
	c.profile.DataUsage = usage
	c.db.SaveRecord(&c.profile)
	c.applyDataUsage()
}

func (c *sessionControl) setBackground(isBackground bool) {
	c.isBackgroundRequested = isBackground
	c.applyDataUsage()
}

func (c *sessionControl) applyDataUsage() {
	c.connection.isBackground = c.isBackgroundRequested || c.profile.DataUsage == DataSaver
	c.session.SetBackground(c.connection.isBackground)
	c.session.SetLowData(c.profile.DataUsage == DataLow)
	c.live.updateLiveReads()
	c.events.invalidateStatus()
}

func (c *sessionControl) applyStatus(status session.Status) {
	if status.State != c.connection.status.State {
		c.consumer.resetReadCount()
	}
	c.connection.status = status
	c.clock.saveCatchUpCredit(c.session.GetCatchUpCredit())
	c.live.updateLiveReads()
	c.events.invalidateStatus()
	if status.State != session.StateOnline {
		c.rounds.MarkAllOverdue()
	}
	c.applySuspension(status.State)
	c.recordSanctions(status)
}

// finishRun follows the end of the session's Run, after which no outcome arrives.
func (c *sessionControl) finishRun() {
	c.connection.cancelRun, c.connection.status = nil, session.Status{State: session.StateOffline}
	c.live.updateLiveReads()
	c.events.invalidateStatus()
	c.rounds.AbandonRounds()
}

// applySuspension stores a change of the suspension. sendGate then fails the unsent texts, so that reinstatement releases none.
func (c *sessionControl) applySuspension(state session.State) {
	isSuspended := state == session.StateSuspended || c.profile.IsSuspended && state != session.StateOnline
	if isSuspended == c.profile.IsSuspended {
		return
	}
	c.profile.IsSuspended = isSuspended
	c.db.SaveRecord(&c.profile)
	if isSuspended {
		for _, conversation := range scanByID(c.conversations.byID) {
			c.consumer.outcomes.failUnwrittenIntents(conversation)
		}
	}
	for _, conversation := range c.conversations.byID { // Conversation.CanSend has changed.
		c.conversations.emitConversation(conversation)
	}
}

func convertSanction(sanction session.Sanction) sanctionRecord {
	return sanctionRecord{Category(sanction.Reason), sanction.Contact}
}

// recordSanctions must follow applySuspension.
func (c *sessionControl) recordSanctions(status session.Status) {
	previous := c.profile.Suspension
	if status.State == session.StateSuspended {
		c.profile.Suspension = convertSanction(status.Suspension)
	} else if !c.profile.IsSuspended {
		c.profile.Suspension = sanctionRecord{}
	}
	if c.profile.Suspension != previous {
		c.db.SaveRecord(&c.profile)
	}
	if status.WarnedUnixMs > c.profile.WarnedUnixMs {
		c.profile.WarnedUnixMs = status.WarnedUnixMs
		c.db.SaveRecord(&c.profile)
		c.notices.putNotice(identifier{}, noticeRecord{Kind: NoticeWarning, Time: time.UnixMilli(int64(status.WarnedUnixMs)), Warning: convertSanction(status.Warning)})
	}
}
