package redate

import (
	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/clock"
	"hushmarket.example/hush/client/internal/component/accountsync"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/reports"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/networktime"
	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/schema"
)

// Corrector applies each correction of the time to the stored records.
type Corrector struct {
	*environment.Environment
	applier       *accountsync.Applier
	outbox        *outbox.Outbox
	conversations *conversations.Table
	messages      *messages.Table
	reports       *reports.Table
}

// AdvanceTime starts every transaction. The time is constant until the next.
func (c *Corrector) AdvanceTime() {
	if c.Clock.HasClockLag { // An earlier release dated the timers by the wall clock.
		offsetMs := c.Clock.GetEarlierOffsetMs()
		c.messages.MoveExpiries(0, func(message *schema.Message) int64 { return message.ExpiryMs + offsetMs })
		c.Clock.ClockLagRounds, c.Clock.HasClockLag = 0, false
		c.Clock.SaveProgress()
	}
	if correction := c.Clock.UpdateTime(); correction != nil {
		c.Clock.SaveProgress()
		c.redateRecords(correction)
	}
}

// ForgetDevice follows the import of a backup, whose clock may have been ahead of this device's.
func (c *Corrector) ForgetDevice() {
	if correction := c.Clock.ForgetDevice(); correction != nil {
		c.redateRecords(correction)
	}
}

// redateRecords applies correction to every stored result of GetNetworkTime or GetOpenRound.
func (c *Corrector) redateRecords(correction *networktime.Correction) {
	c.messages.RedateTimers(correction)
	c.applier.RedateAccount(correction)
	for _, conversation := range schema.ScanByID(c.conversations.ByID) {
		c.redateConversation(correction, conversation)
	}
	previousRounds := map[*schema.OutboxEntry]uint64{}
	for _, entry := range c.outbox.Entries {
		previousRounds[entry], entry.SealedRound = entry.SealedRound, c.Clock.RedateRound(correction, entry.SealedRound)
		entry.Message = nil
		if entry.Introduction != nil {
			entry.Introduction.QueuedMs = correction.Apply(entry.Introduction.QueuedMs)
		}
		c.DB.SaveRecord(entry)
	}
	toleranceRounds := uint64(clock.ClockToleranceRounds)
	if c.Profile.IsKnownOutdated() { // A block allows for that error, and the lost profile's sequence numbers do not.
		toleranceRounds = 0
	}
	c.outbox.MarkMisdatedEntries(func(entry *schema.OutboxEntry) bool { return entry.SealedRound > previousRounds[entry]+toleranceRounds })
	for _, report := range c.reports.Open {
		report.CreatedMs = correction.Apply(report.CreatedMs)
		c.DB.SaveRecord(report)
	}
	for _, key := range c.DB.ListKeys(schema.TableNotices.BuildKey()) {
		var notice conversations.Notice
		c.DB.LoadValue(key, &notice)
		notice.Time = clock.RedateTime(correction, notice.Time)
		c.DB.PutValue(key, notice)
	}
}

func (c *Corrector) redateConversation(correction *networktime.Correction, conversation *schema.Conversation) {
	// A sealed sequence number cannot change, so the later ones must exceed it.
	if round, openRound := projection.GetSequenceRound(conversation.Sequence)+1,
		c.Clock.GetOpenRound(); round > openRound+clock.ClockToleranceRounds {
		c.Account.WriteChoice(account.Key{Kind: account.KindSequenceLead, ChangeID: max(2*round-openRound, c.Clock.SequenceLead)}, true)
	}
	if conversation.Group != nil {
		for _, joining := range conversation.Group.ListJoinings() {
			joining.RequestRound = c.Clock.RedateRound(correction, joining.RequestRound)
		}
	}
	c.DB.SaveRecord(conversation)
	if conversation.UpdatedMs >= correction.GetFirstMs() {
		conversation.UpdatedMs = correction.Apply(conversation.UpdatedMs)
		c.redateHistory(correction, conversation)
		c.conversations.EmitConversation(conversation)
	}
}

// redateHistory corrects this member's texts and notes. Those that were written without the network's time end the history.
func (c *Corrector) redateHistory(correction *networktime.Correction, conversation *schema.Conversation) {
	var texts []*schema.Message
	for message := range c.messages.ScanTextsBackward(conversation) {
		if message.TimeMs < correction.GetFirstMs() {
			break
		}
		if message.Author == c.Profile.MemberKey && !message.IsRecovered {
			texts = append(texts, message)
		}
	}
	for _, message := range texts {
		message.TimeMs = correction.Apply(message.TimeMs)
		c.messages.PutMessage(message)
		if conversation.Contact != nil && message.Round == 0 {
			u := c.messages.LoadUpdate(message)
			u.StoredRound = c.Clock.RedateRound(correction, u.StoredRound)
			c.messages.ApplyChanges(conversation, c.OpenLog(conversation.ID).Replace(u))
		}
	}
	for _, event := range database.ListValues[schema.HistoryEvent](&c.DB, schema.TableHistoryEvents.BuildKey(conversation.ID[:])) {
		if conversation.Contact != nil && event.Actor.MemberKey == c.Profile.MemberKey {
			c.DB.Delete(schema.BuildEventKey(conversation.ID, event.GetPosition()))
			event.TimeMs, event.Position = correction.Apply(event.TimeMs), c.Clock.RedateRound(correction, event.Position)
			c.DB.PutValue(schema.BuildEventKey(conversation.ID, event.GetPosition()), event)
		}
	}
}

// Wire connects c to its dependencies, and precedes every other use.
func (c *Corrector) Wire(
	env *environment.Environment, conversations *conversations.Components, messages *messages.Table,
	outbox *outbox.Outbox, reports *reports.Components, accountsync *accountsync.Components,
) {
	*c = Corrector{
		Environment: env, applier: &accountsync.Applier, outbox: outbox, conversations: &conversations.Table,
		messages: messages, reports: &reports.Table,
	}
}
