package schema

import (
	"encoding/binary"
)

// Table is the first byte of a key in the store. The values are part of the disk format.
type Table byte

// Each comment gives the rest of the key, and the value.
const (
	TableProfile          Table = 1   // -> Profile
	TableProgress         Table = 2   // -> clock.Progress
	TableConversations    Table = 3   // conversation -> Conversation
	TableGroupStates      Table = 4   // conversation -> encoded snapshot; conversation, channel key -> RetiredStates
	TableAuthors          Table = 5   // conversation, member key -> Author
	TableRequests         Table = 6   // conversation, member key -> requests.RequestRecord
	TableLinks            Table = 7   // link -> Link
	TableOutbox           Table = 8   // number -> OutboxEntry
	TableCursors          Table = 9   // owner, channel key, period -> channel.Cursor with pending reads
	TableOpenReports      Table = 10  // report -> Report
	TableFinalReports     Table = 11  // report -> Report
	TableNotices          Table = 12  // notice -> conversations.Notice
	TableLegacyHistory    Table = 13  // TableHistory of profile version 1
	tableLegacyNames      Table = 14  // TableNames of profile version 1
	TableUnread           Table = 15  // key in TableHistory -> message
	TableMessageKeys      Table = 16  // message -> key in TableHistory or TableNames
	TableEvidence         Table = 17  // message -> encoded franking.Report
	TableExpiries         Table = 18  // Unix milliseconds, message -> message
	TableDocuments        Table = 19  // "genesis" or "public-state" -> that field of session.Membership
	tableReplyLog         Table = 29  // -> ReplyLog
	TableLegacyEvents     Table = 30  // TableHistoryEvents of profile version 1
	TableGroupOutcomes    Table = 31  // conversation, intent kind, member key -> finished GroupChange
	TableGroupVersions    Table = 32  // conversation, ID of a superseded key -> round of the change
	TableGroupSuccessions Table = 36  // conversation, round, ID of the next key -> succession
	TableGroupHistory     Table = 37  // conversation, 0 -> grouphistory.groupRoot; conversation, 1, fork key, ID of the copy -> group.Change
	TableLosses           Table = 38  // -> group.Losses; 1 -> the result of grouphistory.LoadAborts
	TableUnreadable       Table = 40  // conversation, envelope -> resends.Unreadable
	TableResends          Table = 41  // conversation -> resends.Request
	TableGaps             Table = 42  // conversation, period, kind -> Gap
	TableSettings         Table = 43  // setting -> account.LegacyRecord, until ImportProfile
	TableHeld             Table = 44  // conversation, message or number -> OutboxEntry
	TableReportBackups    Table = 45  // copy -> reports.Backup
	TableRegisters        Table = 46  // account.Key -> account.Record
	tableLegacyTextOrder  Table = 60  // an index of profile version 1
	TableUpdates          Table = 61  // conversation, and see package history
	TableHistory          Table = 62  // conversation, projection.Position -> Message of a text
	TableNames            Table = 63  // the same -> Message of a name, a request or a collapsed text
	TableHistoryEvents    Table = 64  // the same -> HistoryEvent
	TableActions          Table = 110 // the same -> Message of an action
	TableActionReviews    Table = 111 // round, action -> action
	TableUnreadMentions   Table = 112 // conversation, message -> 1
	TableExpiredTexts     Table = 90  // conversation, message -> messages.expiredText
	TableExpiredParts     Table = 91  // the same -> messages.expiredParts
	TableBufferedRecords  Table = 70  // the key in TableCursors, index -> onion.Record
	TableDigests          Table = 71  // first round -> readers.storedDigest
	TableErasingFiles     Table = 119 // file -> 1, while its content remains to be erased
	TableGroupPins        Table = 120 // conversation, group.Pin -> groupannounce.pinRecord
	TableWithheldPosts    Table = 125 // conversation, member key, author key, round, envelope -> transient groupchanges.withheldPost
	TableRelayedPosts     Table = 126 // conversation, group.Pin or zeros for the group's name -> groupannounce.relayedPost
	TableWelcomes         Table = 127 // conversation, member key -> groupannounce.SentWelcome
	TableDrafts           Table = 80  // conversation -> Draft

	// The values of the remaining tables are database.Transients.
	TableIdleCursors   Table = 20 // owner, channel key, period -> channel.Cursor
	TableFragments     Table = 21 // owner, channel key or zeros, hash of the digest -> sealed channel.Fragment
	TableHeads         Table = 22 // owner, channel key or zeros, digest of the missing fragment, write ID -> Head
	TableReceived      Table = 23 // message -> true; and see BuildScopedKey
	TableSentEnvelopes Table = 24 // conversation, envelope -> SentEnvelope
	TableResealedIDs   Table = 25 // former ID of a resealed text -> its next ID
	TableEnd           Table = 26
)

func (t Table) BuildKey(parts ...[]byte) []byte {
	key := append(make([]byte, 0, 128), byte(t))
	for _, part := range parts {
		key = append(key, part...)
	}
	return append(make([]byte, 0, len(key)), key...) // Only this copy is on the heap.
}

func EncodeUint64(value uint64) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 0, 8), value)
}

// BuildScopedKey returns the key of a transient mark on id that only ownerID's channel can observe.
func BuildScopedKey(ownerID, id ID) []byte { return TableReceived.BuildKey(ownerID[:], id[:]) }
