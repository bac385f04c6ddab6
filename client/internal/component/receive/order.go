package receive

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/groupchanges"
	"hushmarket.example/hush/client/internal/component/groupintents"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/schema"
)

// RecordConsumer passes each record to the assembler once, and in order.
type RecordConsumer struct {
	*environment.Environment
	conversations *conversations.Table
	messages      *messages.Table
	readers       *readers.Table
	groupOrder    *readpolicy.GroupOrder
	readPolicy    *readpolicy.Policy
	outcomes      *groupintents.Outcomes
	changes       *groupchanges.Changes
	assembler     *EnvelopeAssembler

	// ReadCount is the number of records since the session's state last changed.
	ReadCount uint64
	// HasUnprocessedRecords is set by ProcessBufferedRecords. HasContinuation is true while the call that takes them is queued.
	HasUnprocessedRecords, HasContinuation bool
}

// ConsumeChannel is consumeRecords for r, and for the readers of its group that waited for r.
func (c *RecordConsumer) ConsumeChannel(r *readers.Reader) {
	if r.Kind != schema.ChannelGroup && r.Kind != schema.ChannelChange && r.Kind != schema.ChannelFork {
		c.consumeRecords(r)
		return
	}
	for hasProgress := true; hasProgress; {
		previousCount := c.ReadCount
		for _, other := range slices.Clone(c.readers.Pending) { // A record can change the table.
			if other.OwnerID == r.OwnerID {
				c.readers.ApplyPrefetches(other)
				c.consumeRecords(other)
			}
		}
		hasProgress = c.ReadCount != previousCount
	}
	if conversation := c.conversations.ByID[r.OwnerID]; conversation != nil {
		c.outcomes.SettlePosts(conversation)
		if conversation.Group.Removal != nil {
			c.changes.FinishRemoval(conversation)
		}
	}
}

// consumeRecords processes the records that are next in order. A record's effects and the advance
// of its cursor are in one transaction, so a crash neither loses nor repeats it.
func (c *RecordConsumer) consumeRecords(r *readers.Reader) {
	for cursor := c.readPolicy.FindNextCursor(r); cursor != nil && !c.readPolicy.IsReaderBlocked(r) &&
		!c.readPolicy.AwaitsLog(r); cursor = c.readPolicy.FindNextCursor(r) {
		period, next := cursor.Period, cursor.PeekRecord()
		if next.Round < period.FirstRound || next.Round > period.LastRound {
			c.readers.UpdateCursor(r, period, (*channel.Cursor).ConsumeRecord)
			continue // No honest client writes outside the period, and such a record has no agreed order.
		}
		if endRound := max(c.readPolicy.FindReaderBlockEnd(r, next.Round), cursor.RereadRound); next.Round < endRound {
			c.readers.UpdateCursor(r, period, func(cursor *channel.Cursor) { cursor.SkipRecords(endRound) })
			continue
		}
		if c.readPolicy.AwaitsIndex(r, cursor) || c.groupOrder.AwaitsGroupChannel(r, next.Round) {
			return // Discarding it would lose a delivered message. resumeReaders tries again.
		}
		isLive, eventCount := cursor.IsNextRecordLive(), c.Events.CountEvents()
		c.Clock.RecordReply(next.Round)
		c.readers.UpdateCursor(r, period, (*channel.Cursor).ConsumeRecord)
		c.ReadCount++
		if next.Body == nil {
			continue // It was processed ahead of its turn.
		}
		c.assembler.ReceiveRecord(r, r.BuildMailbox(period), next)
		c.Events.TraceRecord(next.Round, isLive, eventCount)
	}
}

// resumeReaders processes the records that waited for an index.
func (c *RecordConsumer) resumeReaders() {
	for _, r := range slices.Clone(c.readers.Pending) { // A record can change the table.
		c.ConsumeChannel(r)
	}
	c.ProcessBufferedRecords()
}

func (c *RecordConsumer) ResetReadCount() { c.ReadCount = 0 }
