package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
)

type channelKind uint8

const (
	channelContact channelKind = iota
	channelWelcome
	channelLink
	channelSnapshot
	channelGroup
	channelCheck
	channelLog
	channelFork
	channelChange
	channelApproval
	channelWithdrawal
)

// watch names a channel to read.
type watch struct {
	kind channelKind
	key  channel.Key
}

func (w watch) isBroadcast() bool {
	return w.kind == channelSnapshot || w.kind == channelGroup || w.kind == channelCheck || w.kind == channelFork || w.kind == channelChange || w.kind == channelApproval
}

func (w watch) hasTexts() bool { return w.kind == channelContact || w.kind == channelGroup }

// reader follows one channel for a conversation or a link, its owner.
type reader struct {
	watch
	ownerID identifier
	guard   channel.Guard
	// cursors holds exactly the cursors with pending reads, oldest period first. Records are consumed
	// from the first only, so every reader of a channel sees them in the same order, but see receive_ahead.go.
	cursors []*channel.Cursor
	// countRound is the newest round in which a read told the size of that round's mailbox.
	countRound  uint64
	servedRound uint64
	// isBehind is the last result of readPolicy.isBehind.
	isBehind bool
}

func (r *reader) buildMailbox(period channel.Period) channel.Mailbox {
	return channel.Mailbox{Key: r.key, Period: period, Guard: r.guard}
}

func (r *reader) sumCursors(countRecords func(*channel.Cursor) uint64) (count uint64) {
	for _, cursor := range r.cursors {
		count += countRecords(cursor)
	}
	return count
}

func (r *reader) countPending() uint64  { return r.sumCursors((*channel.Cursor).CountPending) }
func (r *reader) countMissing() uint64  { return r.sumCursors((*channel.Cursor).CountMissing) }
func (r *reader) countBuffered() uint64 { return r.sumCursors((*channel.Cursor).CountBuffered) }

func (r *reader) buildCursorKey(t table, period channel.Period) []byte {
	return t.buildKey(r.ownerID[:], r.key[:], encodeUint64(period.FirstRound), encodeUint64(period.LastRound))
}

// hasPendingRecord reports whether a record from round or earlier may be known and unread.
func (r *reader) hasPendingRecord(round uint64) bool {
	return slices.ContainsFunc(r.cursors, func(cursor *channel.Cursor) bool { return cursor.FindOldestRound() <= round })
}

// findUncrowdedCursor returns the cursor of a link's later mailbox that overtakes a crowded one, or nil.
func (r *reader) findUncrowdedCursor() *channel.Cursor {
	if r.kind != channelLink {
		return nil
	}
	if index := slices.IndexFunc(r.cursors, func(cursor *channel.Cursor) bool { return cursor.CountPending() <= crowdedRecordCount }); index > 0 {
		return r.cursors[index]
	}
	return nil
}
