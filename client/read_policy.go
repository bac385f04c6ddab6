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

// A contact's new mailbox overtakes a backlog of minOvertakenCount to maxOvertakenCount records. A shorter one
// takes one round anyway, and the ratchet skips at most 2,000 keys.
const (
	minOvertakenCount = 64
	maxOvertakenCount = 1500
)

// isCatchingUp is true until all that was written before the client came online has been read.
func (p *readPolicy) isCatchingUp() bool {
	return p.connection.status.State == session.StateOnline && !p.hasReadThrough(p.connection.status.SyncRound)
}

// findOvertakingCursor returns the cursor of a contact's mailbox that was current when the client came online, or of a later
// one, if its records may precede the backlog. To the conversation this is a reordering by the network, which it
// tolerates. For a group's posts, see showNewPosts.
func (p *readPolicy) findOvertakingCursor(r *reader) *channel.Cursor {
	if r.kind == channelLink {
		return r.findUncrowdedCursor()
	}
	if r.kind != channelContact {
		return nil
	}
	var backlogCount uint64
	for _, cursor := range r.cursors {
		if cursor.Period.LastRound < p.connection.status.SyncRound {
			backlogCount += cursor.CountPending()
		} else if minOvertakenCount <= backlogCount && backlogCount <= maxOvertakenCount {
			return cursor
		} else {
			break
		}
	}
	return nil
}

// findNextCursor returns the cursor whose next record has arrived and may be consumed, or nil.
func (p *readPolicy) findNextCursor(r *reader) *channel.Cursor {
	if len(r.cursors) > 0 && r.cursors[0].PeekRecord() != nil {
		return r.cursors[0]
	}
	if overtaking := p.findOvertakingCursor(r); overtaking != nil && overtaking.PeekRecord() != nil {
		return overtaking
	}
	return nil
}

// hasNewRecord reports whether r can yield a record that was written after the client came online.
func (p *readPolicy) hasNewRecord(r *reader) bool {
	return r.cursors[0].OldestRound > p.connection.status.SyncRound || p.findOvertakingCursor(r) != nil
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
