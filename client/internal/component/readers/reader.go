package readers

import (
	"math"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/clock"
	"hushmarket.example/hush/client/internal/schema"
)

// Reader follows one channel for a conversation or a link, its owner.
type Reader struct {
	schema.Watch
	OwnerID schema.ID
	Guard   channel.Guard
	// Cursors holds exactly the cursors with pending reads, oldest period first. Records are consumed
	// from the first only, so every reader of a channel sees them in the same order, but see receive/ahead.go.
	Cursors []*channel.Cursor
	// CountRound is the newest round in which a read told the size of that round's mailbox.
	CountRound uint64
	// ServedRound is the last turn of the reader, and NewServedRound that of the records which follow its backlog.
	ServedRound, NewServedRound uint64
	// IsBehind is the last result of readpolicy.Policy.IsBehind.
	IsBehind bool
	// prefetches is the result of ListPrefetches for the digests up to prefetchRound.
	prefetches    []*Prefetch
	prefetchRound uint64
}

func (r *Reader) BuildMailbox(period channel.Period) channel.Mailbox {
	return channel.Mailbox{Key: r.Key, Period: period, Guard: r.Guard}
}

func (r *Reader) SumCursors(countRecords func(*channel.Cursor) uint64) (count uint64) {
	for _, cursor := range r.Cursors {
		count += countRecords(cursor)
	}
	return count
}

func (r *Reader) CountPending() uint64  { return r.SumCursors((*channel.Cursor).CountPending) }
func (r *Reader) CountMissing() uint64  { return r.SumCursors((*channel.Cursor).CountMissing) }
func (r *Reader) CountBuffered() uint64 { return r.SumCursors((*channel.Cursor).CountBuffered) }

func (r *Reader) buildCursorKey(t schema.Table, period channel.Period) []byte {
	return t.BuildKey(r.OwnerID[:], r.Key[:], schema.EncodeUint64(period.FirstRound), schema.EncodeUint64(period.LastRound))
}

// FindOldestRound returns the oldest round that may have a known and unread record, or math.MaxUint64.
func (r *Reader) FindOldestRound() uint64 {
	round := uint64(math.MaxUint64)
	for _, cursor := range r.Cursors {
		round = min(round, cursor.FindOldestRound())
	}
	return round
}

// HasPendingRecord reports whether a record from round or earlier may be known and unread.
func (r *Reader) HasPendingRecord(round uint64) bool {
	return len(r.Cursors) > 0 && r.FindOldestRound() <= round
}

// FindUncrowdedCursor returns the cursor of a link's later mailbox that overtakes a crowded one, or nil.
func (r *Reader) FindUncrowdedCursor() *channel.Cursor {
	if r.Kind != schema.ChannelLink {
		return nil
	}
	if index := slices.IndexFunc(r.Cursors,
		func(cursor *channel.Cursor) bool { return cursor.CountPending() <= CrowdedRecordCount }); index > 0 {
		return r.Cursors[index]
	}
	return nil
}

// GetIndexedRound returns the round up to which r's cursors account for every write.
func GetIndexedRound(c *clock.Clock, r *Reader) uint64 {
	if r.IsBroadcast() {
		return c.BroadcastRound
	}
	return c.IndexRound
}

// AreEarlierPeriodsIndexed is false while a front could be hiding the last record of the previous period.
func AreEarlierPeriodsIndexed(c *clock.Clock, r *Reader, period channel.Period) bool {
	return GetIndexedRound(c, r)+1 >= period.FirstRound
}

// GetCountedRound returns the round up to which the cursors of r, a broadcast reader, account for every write.
func GetCountedRound(c *clock.Clock, r *Reader) uint64 {
	return max(c.BroadcastRound, r.CountRound)
}

// CrowdedRecordCount is the size of a mailbox from which a requester writes slots.ReminderCount reminders,
// and the backlog from which the owner reads them.
const CrowdedRecordCount = 128
