package client

import (
	"encoding/binary"
)

// table is the first byte of a key in the store. The values are part of the disk format.
type table byte

// Each comment gives the rest of the key, and the value.
const (
	tableProfile          table = 1  // -> profileRecord
	tableProgress         table = 2  // -> progressRecord
	tableConversations    table = 3  // conversation -> conversationRecord
	tableGroupStates      table = 4  // conversation -> encoded snapshot; conversation, channel key -> retiredStates
	tableAuthors          table = 5  // conversation, member key -> authorRecord
	tableRequests         table = 6  // conversation, member key -> requestRecord
	tableLinks            table = 7  // link -> linkRecord
	tableOutbox           table = 8  // number -> outboxEntry
	tableCursors          table = 9  // owner, channel key, period -> channel.Cursor with pending reads
	tableOpenReports      table = 10 // report -> reportRecord
	tableFinalReports     table = 11 // report -> reportRecord
	tableNotices          table = 12 // notice -> noticeRecord
	tableLegacyHistory    table = 13 // tableHistory of profile version 1
	tableLegacyNames      table = 14 // tableNames of profile version 1
	tableUnread           table = 15 // key in tableHistory -> message
	tableMessageKeys      table = 16 // message -> key in tableHistory or tableNames
	tableEvidence         table = 17 // message -> encoded franking.Report
	tableExpiries         table = 18 // Unix milliseconds, message -> message
	tableDocuments        table = 19 // "genesis" or "public-state" -> that field of session.Membership
	tableReplyLog         table = 29 // -> replyLog
	tableLegacyEvents     table = 30 // tableHistoryEvents of profile version 1
	tableGroupOutcomes    table = 31 // conversation, intent kind, member key -> finished groupChangeRecord
	tableGroupVersions    table = 32 // conversation, ID of a superseded key -> round of the change
	tableGroupSuccessions table = 36 // conversation, round, ID of the next key -> succession
	tableUnreadable       table = 40 // conversation, envelope -> unreadableRecord
	tableResends          table = 41 // conversation -> resendRecord
	tableGaps             table = 42 // conversation, period, kind -> gapRecord
	tableSettings         table = 43 // setting -> account.LegacyRecord, until importProfile
	tableHeld             table = 44 // conversation, message or number -> outboxEntry
	tableReportCopies     table = 45 // copy -> reportCopyRecord
	tableRegisters        table = 46 // account.Key -> account.Record
	tableLegacyTextOrder  table = 60 // an index of profile version 1
	tableUpdates          table = 61 // conversation, and see package history
	tableHistory          table = 62 // conversation, projection.Position -> messageRecord of a text
	tableNames            table = 63 // the same -> messageRecord of a name, a request or a collapsed text
	tableHistoryEvents    table = 64 // the same -> historyEventRecord
	tableExpiredTexts     table = 90 // conversation, message -> expiredText
	tableBufferedRecords  table = 70 // the key in tableCursors, index -> onion.Record
	tableDrafts           table = 80 // conversation -> Draft

	// The values of the remaining tables are database.Transients.
	tableIdleCursors   table = 20 // owner, channel key, period -> channel.Cursor
	tableFragments     table = 21 // owner, channel key or zeros, hash of the digest -> sealed channel.Fragment
	tableHeads         table = 22 // owner, channel key or zeros, digest of the missing fragment, write ID -> headRecord
	tableReceived      table = 23 // message -> true; and see buildScopedKey
	tableSentEnvelopes table = 24 // conversation, envelope -> sentEnvelope
	tableResealedIDs   table = 25 // former ID of a resealed text -> its next ID
	tableEnd           table = 26
)

func (t table) buildKey(parts ...[]byte) []byte {
	key := append(make([]byte, 0, 128), byte(t))
	for _, part := range parts {
		key = append(key, part...)
	}
	return append(make([]byte, 0, len(key)), key...) // Only this copy is on the heap.
}

func encodeUint64(value uint64) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 0, 8), value)
}
