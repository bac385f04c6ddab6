// Package history stores the updates of a conversation, and tells its caller which rows each one changes. After any
// sequence of calls, those rows equal the result of projection.Project. A call costs a few seeks, plus one for each change.
//
// A conversation's keys start with Log.Prefix:
//
//	'a' || kind || author || sequence || ID                  -> Entry without a target
//	't' || target || kind || author || sequence || ID        -> Entry with a target
//	'n' || author || round of the position || sequence || ID -> the name of a KindName
//	'm' || member || round                                   -> 1 for a removal from the group, and 0 for an addition
package history

import (
	"encoding/binary"
	"slices"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/client/internal/update"
)

// MaxUnknownCount bounds one author's stored updates of KindUnknown without a target. No member can see or delete those.
const MaxUnknownCount = 1024

// Log is the updates of one conversation. Its methods require a transaction.
type Log struct {
	DB     *database.DB
	Prefix []byte
	// Cache may be nil.
	Cache Cache
}

// Entry is a stored update.
type Entry struct {
	update.Update
	// OrderRound caches the result of projection.FindOrderRound.
	OrderRound uint64
	// Evidence is set if no row holds the update's report.
	Evidence []byte `cbor:",omitempty"`
}

// GetPosition returns the position of e's text or event.
func (e *Entry) GetPosition() projection.Position {
	return projection.Position{Round: e.OrderRound, Sequence: e.Sequence, ID: e.Reference.ID}
}

// Change is an entry whose row must be written again.
type Change struct {
	Entry
	// PreviousRound is its OrderRound before the call. For a new entry it equals OrderRound.
	PreviousRound uint64
}

func encodeUint64(value uint64) []byte { return binary.BigEndian.AppendUint64(nil, value) }

// EncodePosition returns bytes that sort as the positions do.
func EncodePosition(position projection.Position) []byte {
	encoded := binary.BigEndian.AppendUint64(make([]byte, 0, 24), position.Round)
	return append(binary.BigEndian.AppendUint64(encoded, position.Sequence), position.ID[:]...)
}

// buildStreamPrefix starts the keys of the updates that have u's author, its kind and its target.
func (l Log) buildStreamPrefix(u update.Update) []byte {
	if !u.Target.IsZero() {
		return slices.Concat(l.buildActionPrefix(u.Target, u.Kind), u.Reference.Author[:])
	}
	return slices.Concat(l.Prefix, []byte{'a', byte(u.Kind)}, u.Reference.Author[:])
}

func (l Log) buildTargetPrefix(target update.Reference) []byte {
	return slices.Concat(l.Prefix, []byte{'t'}, target.Author[:], target.ID[:])
}

func (l Log) buildKey(u update.Update) []byte {
	return slices.Concat(l.buildStreamPrefix(u), encodeUint64(u.Sequence), u.Reference.ID[:])
}

// Find returns the entry with u's reference, kind, target and sequence number, or nil.
func (l Log) Find(u update.Update) *Entry {
	if entry := new(Entry); l.DB.LoadValue(l.buildKey(u), entry) {
		return entry
	}
	return nil
}

func (l Log) selectBefore(u update.Update) store.Span {
	return store.Span{Start: l.buildStreamPrefix(u), End: l.buildKey(u), IsDescending: true}
}

// FindPrevious returns the last entry of u's author and kind that precedes u, or nil.
func (l Log) FindPrevious(u update.Update) *Entry { return l.findFirst(l.selectBefore(u)) }

// FindNext is FindPrevious for the first entry that follows u.
func (l Log) FindNext(u update.Update) *Entry {
	span := store.SelectPrefix(l.buildStreamPrefix(u))
	span.Start = append(l.buildKey(u), 0)
	return l.findFirst(span)
}

// FindLast returns the entry of author and kind with the highest sequence number, or nil.
func (l Log) FindLast(kind update.Kind, author [32]byte) *Entry {
	return l.findFirst(l.selectStream(kind, author))
}

// selectStream returns a descending span.
func (l Log) selectStream(kind update.Kind, author [32]byte) store.Span {
	return selectDescending(l.buildStreamPrefix(update.Update{Kind: kind, Reference: update.Reference{Author: author}}))
}

func selectDescending(prefix []byte) store.Span {
	span := store.SelectPrefix(prefix)
	span.IsDescending = true
	return span
}

// listLastOfStreams returns the last update of each author and kind whose keys start with prefix.
func (l Log) listLastOfStreams(prefix []byte) (updates []update.Update) {
	span := selectDescending(prefix)
	for last := l.findFirst(span); last != nil; last = l.findFirst(span) {
		updates, span.End = append(updates, last.Update), l.buildStreamPrefix(last.Update)
	}
	return updates
}

func (l Log) findFirst(span store.Span) *Entry {
	for entry := range database.ScanValues[Entry](l.DB, span) {
		return entry
	}
	return nil
}

// Merge stores one reading of an update. The first change is that of the update itself.
func (l Log) Merge(u update.Update, evidence []byte) []Change {
	previous := l.Find(u)
	if previous != nil {
		u = update.Merge(previous.Update, u)
	}
	return l.putEntry(Entry{Update: u, Evidence: evidence}, previous)
}

// Replace is Merge for this member's own text, whose rounds can also increase.
func (l Log) Replace(u update.Update) []Change { return l.putEntry(Entry{Update: u}, l.Find(u)) }

func (l Log) putEntry(entry Entry, previous *Entry) []Change {
	next := l.FindNext(entry.Update)
	entry.OrderRound = projection.FindOrderRound(entry.Update, getOrderRound(next))
	change := Change{entry, entry.OrderRound}
	if previous != nil {
		change.PreviousRound = previous.OrderRound
	}
	l.storeChange(change)
	changes := append([]Change{change}, l.reorderBefore(entry.Update, entry.OrderRound)...)
	switch {
	case entry.Kind == update.KindName && next != nil: // Its event has another previous name.
		changes = append(changes, Change{*next, next.OrderRound})
	case entry.Kind == update.KindTimer:
		l.truncateStream(entry.Update, projection.MaxTimerChangeCount)
	case entry.Kind == update.KindUnknown:
		l.truncateStream(entry.Update, MaxUnknownCount)
	}
	return changes
}

func getOrderRound(entry *Entry) uint64 {
	if entry == nil {
		return update.PendingRound
	}
	return entry.OrderRound
}

// reorderBefore corrects the entries that precede u, given the OrderRound of their successor.
func (l Log) reorderBefore(u update.Update, round uint64) (changes []Change) {
	for entry := range database.ScanValues[Entry](l.DB, l.selectBefore(u)) {
		previousRound := entry.OrderRound
		if round = projection.FindOrderRound(entry.Update, round); round == previousRound {
			break
		}
		entry.OrderRound = round
		changes = append(changes, Change{*entry, previousRound})
	}
	for _, change := range changes {
		l.storeChange(change)
	}
	return changes
}

// CountMoves returns the number of stored texts whose rows a Merge of u would move, or maxCount if that is less.
func (l Log) CountMoves(u update.Update, maxCount int) (count int) {
	for entry := range database.ScanValues[Entry](l.DB, l.selectBefore(u)) {
		if count == maxCount || entry.OrderRound <= u.StoredRound {
			break
		}
		count++
	}
	return count
}

func (l Log) storeChange(change Change) {
	l.DB.PutValue(l.buildKey(change.Update), &change.Entry)
	if change.Kind == update.KindName {
		l.indexName(change)
	}
}

// truncateStream keeps the maxCount entries of u's stream with the highest sequence numbers.
func (l Log) truncateStream(u update.Update, maxCount int) {
	keys := l.DB.ListKeys(l.buildStreamPrefix(u))
	for _, key := range keys[:max(len(keys)-maxCount, 0)] {
		l.DB.Delete(key)
	}
}

// DeleteText erases a text. The texts that it had overtaken return to their own rounds, so nothing of it remains.
// The caller must remember its reference, and not merge it again.
func (l Log) DeleteText(u update.Update) []Change {
	l.DB.Delete(l.buildKey(u))
	return l.reorderBefore(u, getOrderRound(l.FindNext(u)))
}

// List returns author's updates of kind that have no target, newest first.
func (l Log) List(kind update.Kind, author [32]byte) []update.Update {
	return l.listUpdates(l.selectStream(kind, author))
}

func (l Log) listUpdates(span store.Span) (updates []update.Update) {
	for entry := range database.ScanValues[Entry](l.DB, span) {
		updates = append(updates, entry.Update)
	}
	return updates
}
