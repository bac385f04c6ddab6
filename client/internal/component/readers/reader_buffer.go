package readers

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/onion"
)

// loadCursors returns r's stored cursors, each with its buffered records.
func (t *Table) loadCursors(r *Reader) []*channel.Cursor {
	cursors := database.ListValues[channel.Cursor](&t.DB, schema.TableCursors.BuildKey(r.OwnerID[:], r.Key[:]))
	for _, cursor := range cursors {
		cursor.RestoreRecords(database.ListValues[onion.Record](&t.DB, r.buildCursorKey(schema.TableBufferedRecords, cursor.Period)))
	}
	return cursors
}

func (r *Reader) buildRecordKey(period channel.Period, index uint64) []byte {
	return append(r.buildCursorKey(schema.TableBufferedRecords, period), schema.EncodeUint64(index)...)
}

// StoreBufferedRecords omits the records that await an index, which takes less than a round. Only a backlog of texts or responses is long.
func (t *Table) StoreBufferedRecords(r *Reader) {
	if !r.HasTexts() && !r.IsResponses() {
		return
	}
	for _, cursor := range r.Cursors {
		for _, record := range cursor.TakeUnstoredRecords(t.Clock.IndexRound) {
			t.DB.PutValue(r.buildRecordKey(cursor.Period, record.Index), record)
		}
	}
}

// deleteDroppedRecords follows each change of cursor.
func (t *Table) deleteDroppedRecords(r *Reader, cursor *channel.Cursor) {
	if cursor.CountPending() == 0 {
		cursor.DropRecords()
	}
	for _, index := range cursor.TakeDroppedIndexes() {
		t.DB.Delete(r.buildRecordKey(cursor.Period, index))
	}
}

// SetBehind keeps Conversation.IsBehind true while it is for one of the conversation's readers.
func (t *Table) SetBehind(r *Reader, isBehind bool) {
	if r.IsBehind == isBehind {
		return
	}
	r.IsBehind = isBehind
	t.Events.InvalidateStatus()
	isAnyBehind := slices.ContainsFunc(t.Pending, func(other *Reader) bool { return other.OwnerID == r.OwnerID && other.IsBehind })
	if conversation := t.conversations.ByID[r.OwnerID]; conversation != nil && conversation.IsBehind != isAnyBehind {
		conversation.IsBehind = isAnyBehind
		t.conversations.EmitConversation(conversation)
	}
}

// FindBacklogEndRound returns the oldest round among the buffered records of ownerID's readers that are behind, or 0.
func (t *Table) FindBacklogEndRound(ownerID schema.ID) (endRound uint64) {
	for _, r := range t.Pending {
		if r.OwnerID != ownerID || !r.IsBehind {
			continue
		}
		for _, cursor := range r.Cursors {
			if round := cursor.GetFirstBufferedRound(); round != 0 && (endRound == 0 || round < endRound) {
				endRound = round
			}
		}
	}
	return endRound
}
