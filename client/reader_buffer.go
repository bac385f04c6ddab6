package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/onion"
)

// loadCursors returns r's stored cursors, each with its buffered records.
func (t *readerTable) loadCursors(r *reader) []*channel.Cursor {
	cursors := database.ListValues[channel.Cursor](&t.db, tableCursors.buildKey(r.ownerID[:], r.key[:]))
	for _, cursor := range cursors {
		cursor.RestoreRecords(database.ListValues[onion.Record](&t.db, r.buildCursorKey(tableBufferedRecords, cursor.Period)))
	}
	return cursors
}

func (r *reader) buildRecordKey(period channel.Period, index uint64) []byte {
	return append(r.buildCursorKey(tableBufferedRecords, period), encodeUint64(index)...)
}

// storeBufferedRecords omits the records that await an index, which takes less than a round. Only a backlog of texts is long.
func (t *readerTable) storeBufferedRecords(r *reader) {
	if !r.hasTexts() {
		return
	}
	for _, cursor := range r.cursors {
		for _, record := range cursor.TakeUnstoredRecords(t.clock.IndexRound) {
			t.db.PutValue(r.buildRecordKey(cursor.Period, record.Index), record)
		}
	}
}

// deleteDroppedRecords follows each change of cursor.
func (t *readerTable) deleteDroppedRecords(r *reader, cursor *channel.Cursor) {
	if cursor.CountPending() == 0 {
		cursor.DropRecords()
	}
	for _, index := range cursor.TakeDroppedIndexes() {
		t.db.Delete(r.buildRecordKey(cursor.Period, index))
	}
}

// setBehind keeps Conversation.IsBehind true while it is for one of the conversation's readers.
func (t *readerTable) setBehind(r *reader, isBehind bool) {
	if r.isBehind == isBehind {
		return
	}
	r.isBehind = isBehind
	t.events.invalidateStatus()
	isAnyBehind := slices.ContainsFunc(t.pending, func(other *reader) bool { return other.ownerID == r.ownerID && other.isBehind })
	if conversation := t.conversations.byID[r.ownerID]; conversation != nil && conversation.isBehind != isAnyBehind {
		conversation.isBehind = isAnyBehind
		t.conversations.emitConversation(conversation)
	}
}
