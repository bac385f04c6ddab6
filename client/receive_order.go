package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
)

// recordConsumer passes each record to the assembler once, and in order.
type recordConsumer struct {
	*environment
	conversations *conversationTable
	messages      *messageTable
	connection    *connectionState
	readers       *readerTable
	groupOrder    *groupOrder
	readPolicy    *readPolicy
	outcomes      *groupOutcomes
	changes       *groupChanges
	assembler     *envelopeAssembler

	// readCount is the number of records since the session's state last changed.
	readCount uint64
}

// consumeChannel is consumeRecords for r, and for the readers of its group that waited for r.
func (c *recordConsumer) consumeChannel(r *reader) {
	if r.kind != channelGroup && r.kind != channelChange && r.kind != channelFork {
		c.consumeRecords(r)
		return
	}
	for hasProgress := true; hasProgress; {
		previousCount := c.readCount
		for _, other := range slices.Clone(c.readers.pending) { // A record can change the table.
			if other.ownerID == r.ownerID {
				c.consumeRecords(other)
			}
		}
		hasProgress = c.readCount != previousCount
	}
	if conversation := c.conversations.byID[r.ownerID]; conversation != nil {
		if c.outcomes.settlePosts(conversation); conversation.Group.Removal != nil {
			c.changes.finishRemoval(conversation)
		}
	}
}

// consumeRecords processes the records that are next in order. A record's effects and the advance
// of its cursor are in one transaction, so a crash neither loses nor repeats it.
func (c *recordConsumer) consumeRecords(r *reader) {
	for cursor := c.readPolicy.findNextCursor(r); cursor != nil && !c.readPolicy.isReaderBlocked(r) && !c.readPolicy.awaitsLog(r); cursor = c.readPolicy.findNextCursor(r) {
		period, next := cursor.Period, cursor.PeekRecord()
		if next.Round < period.FirstRound || next.Round > period.LastRound {
			c.readers.updateCursor(r, period, (*channel.Cursor).ConsumeRecord)
			continue // No honest client writes outside the period, and such a record has no agreed order.
		}
		if endRound := max(c.readPolicy.findReaderBlockEnd(r, next.Round), cursor.RereadRound); next.Round < endRound {
			c.readers.updateCursor(r, period, func(cursor *channel.Cursor) { cursor.SkipRecords(endRound) })
			continue
		}
		if c.readPolicy.awaitsIndex(r, cursor) || c.groupOrder.awaitsGroupChannel(r, next.Round) {
			return // Discarding it would lose a delivered message. resumeReaders tries again.
		}
		isLive, eventCount := cursor.IsNextRecordLive(), c.events.countEvents()
		c.clock.recordReply(next.Round)
		c.readers.updateCursor(r, period, (*channel.Cursor).ConsumeRecord)
		if c.readCount++; next.Body == nil {
			continue // It was processed ahead of its turn.
		}
		c.assembler.receiveRecord(r, r.buildMailbox(period), next)
		c.events.traceRecord(next.Round, isLive, eventCount)
	}
}

// resumeReaders processes the records that waited for an index.
func (c *recordConsumer) resumeReaders() {
	for _, r := range slices.Clone(c.readers.pending) { // A record can change the table.
		c.consumeChannel(r)
	}
	c.processBufferedRecords()
}

func (c *recordConsumer) resetReadCount() { c.readCount = 0 }
