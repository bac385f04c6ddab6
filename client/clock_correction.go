package client

import (
	"time"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/networktime"
)

// advanceTime starts every transaction. The time is constant until the next.
func (c *Client) advanceTime() {
	if c.clock.HasClockLag { // An earlier release dated the timers by the wall clock.
		offsetMs := c.clock.getEarlierOffsetMs()
		c.messages.moveExpiries(0, func(message *messageRecord) int64 { return message.ExpiryMs + offsetMs })
		c.clock.ClockLagRounds, c.clock.HasClockLag = 0, false
		c.clock.saveProgress()
	}
	if correction := c.clock.updateTime(); correction != nil {
		c.clock.saveProgress()
		c.redateRecords(correction)
	}
}

// redateRecords applies correction to every stored result of getNetworkTime or getOpenRound.
func (c *Client) redateRecords(correction *networktime.Correction) {
	c.messages.redateTimers(correction)
	c.applier.redateAccount(correction)
	for _, conversation := range scanByID(c.conversations.byID) {
		c.redateConversation(correction, conversation)
	}
	previousRounds := map[*outboxEntry]uint64{}
	for _, entry := range c.outbox.entries {
		previousRounds[entry], entry.SealedRound = entry.SealedRound, c.clock.redateRound(correction, entry.SealedRound)
		if entry.message = nil; entry.Introduction != nil {
			entry.Introduction.QueuedMs = correction.Apply(entry.Introduction.QueuedMs)
		}
		c.db.SaveRecord(entry)
	}
	toleranceRounds := uint64(clockToleranceRounds)
	if c.profile.isKnownOutdated() { // A block allows for that error, and the lost profile's sequence numbers do not.
		toleranceRounds = 0
	}
	c.outbox.markMisdatedEntries(func(entry *outboxEntry) bool { return entry.SealedRound > previousRounds[entry]+toleranceRounds })
	for _, report := range c.reports.open {
		report.CreatedMs = correction.Apply(report.CreatedMs)
		c.db.SaveRecord(report)
	}
	for _, key := range c.db.ListKeys(tableNotices.buildKey()) {
		var notice noticeRecord
		c.db.LoadValue(key, &notice)
		notice.Time = redateTime(correction, notice.Time)
		c.db.PutValue(key, notice)
	}
}

func redateTime(correction *networktime.Correction, estimate time.Time) time.Time {
	return estimate.Add(time.Duration(correction.Apply(estimate.UnixMilli())-estimate.UnixMilli()) * time.Millisecond)
}

func (c *Client) redateConversation(correction *networktime.Correction, conversation *conversationRecord) {
	// A sealed sequence number cannot change, so the later ones must exceed it.
	if round, openRound := getSequenceRound(conversation.Sequence)+1, c.clock.getOpenRound(); round > openRound+clockToleranceRounds {
		c.account.writeChoice(account.Key{Kind: account.KindSequenceLead, ChangeID: max(2*round-openRound, c.clock.SequenceLead)}, true)
	}
	if conversation.Group != nil {
		for _, joining := range conversation.Group.listJoinings() {
			joining.RequestRound = c.clock.redateRound(correction, joining.RequestRound)
		}
	}
	if c.db.SaveRecord(conversation); conversation.UpdatedMs >= correction.GetFirstMs() {
		conversation.UpdatedMs = correction.Apply(conversation.UpdatedMs)
		c.redateHistory(correction, conversation)
		c.conversations.emitConversation(conversation)
	}
}
