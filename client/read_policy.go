package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/internal/client/session"
)

// readPolicy decides which channels may be read, and which record of a channel is next.
type readPolicy struct {
	*environment
	conversations *conversationTable
	requests      *requestTable
	resends       *resendTable
	connection    *connectionState
	readers       *readerTable
	links         *linkTable
}

func (p *readPolicy) isPaused(r *reader) bool {
	return r.kind == channelLink && (p.requests.count >= MaxRequestCount || p.links.byID[r.ownerID].isReadingPaused()) || p.isReaderBlocked(r)
}

// isReaderBlocked reports whether r reads a blocked contact. It then keeps its cursors, and reads nothing.
func (p *readPolicy) isReaderBlocked(r *reader) bool {
	return len(p.profile.BlockedMembers) > 0 && r.kind == channelContact && p.profile.isBlocked(p.conversations.byID[r.ownerID].Contact.MemberKey) &&
		!p.isReadingBeforeBlock(r)
}

// findReaderBlockEnd is findBlockEnd for the only writer of r's channel. It returns 0 unless that is a contact.
func (p *readPolicy) findReaderBlockEnd(r *reader, round uint64) uint64 {
	if r.kind != channelContact {
		return 0
	}
	return p.limitBlockEnd(r, round, p.profile.findBlockEnd(p.conversations.byID[r.ownerID].Contact.MemberKey, round))
}

// awaitsLog reports whether r's records must wait, because the log may hold a newer block, name or revocation.
func (p *readPolicy) awaitsLog(r *reader) bool {
	log := p.readers.logReader
	return r != log && (p.connection.isLogOnly || log != nil && (p.profile.Replay != nil || log.hasPendingRecord(p.connection.status.SyncRound)))
}

// awaitsIndex reports whether the next record of cursor must wait for an index. The indexes of earlier
// rounds show a restore of the servers, and the earlier records in r's other mailboxes. The index of its
// own round shows that the client holds the round's directory, which a live record's signature shows too.
func (p *readPolicy) awaitsIndex(r *reader, cursor *channel.Cursor) bool {
	round := cursor.PeekRecord().Round
	if cursor.IsNextRecordLive() {
		round--
	}
	return round > p.clock.IndexRound || !p.clock.areEarlierPeriodsIndexed(r, cursor.Period)
}

// hasReadThrough reports whether every record for this member from round or earlier has been processed.
func (p *readPolicy) hasReadThrough(round uint64) bool {
	return p.profile.Replay == nil && p.clock.IndexRound >= round && (p.clock.BroadcastRound >= round || len(p.readers.broadcast.list) == 0) &&
		!slices.ContainsFunc(p.readers.pending, func(r *reader) bool { return r.hasPendingRecord(round) && !p.isPaused(r) })
}

// mayHoldTimerWithdrawal reports whether message is this member's, and an unread record of the contact precedes it.
func (p *readPolicy) mayHoldTimerWithdrawal(message *messageRecord) bool {
	return message.Author == p.profile.MemberKey && slices.ContainsFunc(p.readers.pending, func(r *reader) bool {
		return r.ownerID == message.ConversationID && r.hasPendingRecord(message.Round) && !p.isPaused(r)
	})
}

const (
	// maxInOrderCount records are two pages. See lacksManyRecords.
	maxInOrderCount = 6
	// A contact's text overtakes at most maxOvertakenCount records, because the ratchet skips at most 2,000 keys.
	maxOvertakenCount = 1500
)

// isCatchingUp is true until all that was written before the client came online has been read.
func (p *readPolicy) isCatchingUp() bool {
	return p.connection.status.State == session.StateOnline && !p.hasReadThrough(p.connection.status.SyncRound)
}

// readsNewestFirst reports whether r's pages are fetched from the end. An absence always selects that, so no read shows where the
// previous one ended. Members can flood the other channels, and hide an unguarded version's changes behind posts.
func (p *readPolicy) readsNewestFirst(r *reader) bool {
	if !r.hasTexts() && r.kind != channelChange || r.kind == channelGroup && !r.guard.IsGuarded || r.countBuffered() >= channel.MaxBufferedCount {
		return false
	}
	if r.kind == channelContact { // The records of a block are skipped from their start.
		blocks := p.profile.getBlocks(p.conversations.byID[r.ownerID].Contact.MemberKey).Intervals
		if len(blocks) > 0 && blocks[len(blocks)-1].EndRound > r.cursors[0].OldestRound {
			return false
		}
	}
	return p.lacksManyRecords(r) || slices.ContainsFunc(r.cursors, (*channel.Cursor).HasBacklog)
}

// isBehind reports whether r's conversation lacks many records, or has shown a later text than one that it lacks.
func (p *readPolicy) isBehind(r *reader) bool {
	return r.hasTexts() && !p.isPaused(r) && (p.lacksManyRecords(r) || r.countMissing() > 0 && r.sumCursors((*channel.Cursor).CountProcessed) > 0)
}

// lacksManyRecords reports whether r's later texts would wait for over 3 s if they were shown in order.
func (p *readPolicy) lacksManyRecords(r *reader) bool {
	if p.profile.DataUsage != DataLow && !slices.ContainsFunc(r.cursors, (*channel.Cursor).HasBacklog) {
		return r.countMissing() > maxBacklogCount
	}
	return r.countMissing() > maxInOrderCount
}

// findNextCursor returns the cursor whose next record has arrived and may be consumed, or nil.
func (p *readPolicy) findNextCursor(r *reader) *channel.Cursor {
	if len(r.cursors) > 0 && r.cursors[0].PeekRecord() != nil {
		return r.cursors[0]
	}
	if overtaking := r.findUncrowdedCursor(); overtaking != nil && overtaking.PeekRecord() != nil {
		return overtaking
	}
	return nil
}

// isCongested reports whether several members can write r's channel, and its backlog would delay other channels.
func (p *readPolicy) isCongested(r *reader, isCatchingUp bool) bool {
	switch r.kind {
	case channelGroup, channelLink, channelCheck, channelFork, channelApproval, channelWithdrawal:
		count := r.countPending()
		return count > maxCatchUpBacklogCount || count > maxBacklogCount && !isCatchingUp
	}
	return false
}
