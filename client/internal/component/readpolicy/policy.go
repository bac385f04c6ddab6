package readpolicy

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/links"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/requests"
	"hushmarket.example/hush/client/internal/component/resends"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/client/session"
)

// Policy decides which channels may be read, and which record of a channel is next.
type Policy struct {
	*environment.Environment
	conversations *conversations.Table
	requests      *requests.Table
	resends       *resends.Table
	readers       *readers.Table
	links         *links.Table
}

func (p *Policy) IsPaused(r *readers.Reader) bool {
	return r.Kind == schema.ChannelLink && (p.requests.Count >= schema.MaxRequestCount || p.links.ByID[r.OwnerID].IsReadingPaused()) ||
		p.IsReaderBlocked(r)
}

// IsReaderBlocked reports whether r reads a blocked contact. It then keeps its cursors, and reads nothing.
func (p *Policy) IsReaderBlocked(r *readers.Reader) bool {
	return len(p.Profile.BlockedMembers) > 0 && r.Kind == schema.ChannelContact &&
		p.Profile.IsBlocked(p.conversations.ByID[r.OwnerID].Contact.MemberKey) &&
		!p.isReadingBeforeBlock(r)
}

// FindReaderBlockEnd is FindBlockEnd for the only writer of r's channel. It returns 0 unless that is a contact.
func (p *Policy) FindReaderBlockEnd(r *readers.Reader, round uint64) uint64 {
	if r.Kind != schema.ChannelContact {
		return 0
	}
	return p.limitBlockEnd(r, round, p.Profile.FindBlockEnd(p.conversations.ByID[r.OwnerID].Contact.MemberKey, round))
}

// AwaitsLog reports whether r's records must wait, because the log may hold a newer block, name or revocation.
func (p *Policy) AwaitsLog(r *readers.Reader) bool {
	log := p.readers.LogReader
	return r != log &&
		(p.Connection.IsLogOnly || log != nil && (p.Profile.Replay != nil || log.HasPendingRecord(p.Connection.Status.SyncRound)))
}

// AwaitsIndex reports whether the next record of cursor must wait for an index. The indexes of earlier
// rounds show a restore of the servers, and the earlier records in r's other mailboxes. The index of its
// own round shows that the client holds the round's directory, which a live record's signature shows too.
func (p *Policy) AwaitsIndex(r *readers.Reader, cursor *channel.Cursor) bool {
	round := cursor.PeekRecord().Round
	if cursor.IsNextRecordLive() {
		round--
	}
	return round > p.Clock.IndexRound || !readers.AreEarlierPeriodsIndexed(&p.Clock, r, cursor.Period)
}

// HasReadThrough reports whether every record for this member from round or earlier has been processed, except groups' responses.
func (p *Policy) HasReadThrough(round uint64) bool {
	return p.Profile.Replay == nil && p.Clock.IndexRound >= round && (p.Clock.BroadcastRound >= round || len(p.readers.Broadcast.List) == 0) &&
		!slices.ContainsFunc(p.readers.Pending, func(r *readers.Reader) bool {
			return !r.IsResponses() && r.HasPendingRecord(round) && !p.IsPaused(r)
		})
}

// MayHoldTimerWithdrawal reports whether message is this member's, and an unread record of the contact precedes it.
func (p *Policy) MayHoldTimerWithdrawal(message *schema.Message) bool {
	return message.Author == p.Profile.MemberKey && slices.ContainsFunc(p.readers.Pending, func(r *readers.Reader) bool {
		return r.OwnerID == message.ConversationID && r.Kind == schema.ChannelContact && r.HasPendingRecord(message.Round) && !p.IsPaused(r)
	})
}

const (
	// MaxInOrderCount records are two pages. See LacksManyRecords.
	MaxInOrderCount = 6
	// A contact's text overtakes at most MaxOvertakenCount records, because the ratchet skips at most 2,000 keys.
	MaxOvertakenCount = 1500
)

// IsCatchingUp is true until all that was written before the client came online has been read.
func (p *Policy) IsCatchingUp() bool {
	return p.Connection.Status.State == session.StateOnline && !p.HasReadThrough(p.Connection.Status.SyncRound)
}

// ReadsNewestFirst reports whether r's pages are fetched from the end. An absence always selects that, so no read shows where the
// previous one ended. Members can flood the other channels, and hide an unguarded version's changes behind posts.
func (p *Policy) ReadsNewestFirst(r *readers.Reader) bool {
	if !r.HasTexts() && !r.IsResponses() && r.Kind != schema.ChannelChange || r.Kind == schema.ChannelGroup && !r.Guard.IsGuarded ||
		r.CountBuffered() >= channel.MaxBufferedCount {
		return false
	}
	if r.Kind == schema.ChannelContact { // The records of a block are skipped from their start.
		blocks := p.Profile.GetBlocks(p.conversations.ByID[r.OwnerID].Contact.MemberKey).Intervals
		if len(blocks) > 0 && blocks[len(blocks)-1].EndRound > r.Cursors[0].OldestRound {
			return false
		}
	}
	return p.LacksManyRecords(r) || slices.ContainsFunc(r.Cursors, (*channel.Cursor).HasBacklog)
}

// IsBehind reports whether r's conversation lacks many records, or has shown a later text than one that it lacks.
func (p *Policy) IsBehind(r *readers.Reader) bool {
	return r.HasTexts() && !p.IsPaused(r) &&
		(p.LacksManyRecords(r) || r.CountMissing() > 0 && r.SumCursors((*channel.Cursor).CountProcessed) > 0)
}

// LacksManyRecords reports whether r's later texts overtake its earlier ones. Those of an absence's backlog do if they would wait
// for over 3 s. Otherwise the oldest record has the longest wait, so only a flood is overtaken.
func (p *Policy) LacksManyRecords(r *readers.Reader) bool {
	if slices.ContainsFunc(r.Cursors, (*channel.Cursor).HasBacklog) ||
		p.Profile.DataUsage == schema.DataLow && r.HasPendingRecord(p.Connection.Status.SyncRound) { // A short absence has only hints.
		return r.CountMissing() > MaxInOrderCount
	}
	return r.CountMissing() > MaxBacklogCount
}

// FindNextCursor returns the cursor whose next record has arrived and may be consumed, or nil.
func (p *Policy) FindNextCursor(r *readers.Reader) *channel.Cursor {
	if len(r.Cursors) > 0 && r.Cursors[0].PeekRecord() != nil {
		return r.Cursors[0]
	}
	if overtaking := r.FindUncrowdedCursor(); overtaking != nil && overtaking.PeekRecord() != nil {
		return overtaking
	}
	return nil
}

// IsCongested reports whether several members can write r's channel, and its backlog would delay other channels.
func (p *Policy) IsCongested(r *readers.Reader, isCatchingUp bool) bool {
	switch r.Kind {
	case schema.ChannelGroup, schema.ChannelLink, schema.ChannelCheck, schema.ChannelFork, schema.ChannelApproval, schema.ChannelWithdrawal,
		schema.ChannelDeparture:
		count := r.CountPending()
		return count > MaxCatchUpBacklogCount || count > MaxBacklogCount && !isCatchingUp
	}
	return false
}
