package client

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/internal/protocol/directory"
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
	tableNotices          table = 12 // notice -> Notice
	tableHistory          table = 13 // conversation, position, sequence, message -> messageRecord of a text
	tableNames            table = 14 // the same -> messageRecord of a name or a request
	tableUnread           table = 15 // key in tableHistory -> message
	tableMessageKeys      table = 16 // message -> key in tableHistory or tableNames
	tableEvidence         table = 17 // message -> encoded franking.Report
	tableExpiries         table = 18 // Unix milliseconds, message -> message
	tableDocuments        table = 19 // "genesis" or "public-state" -> that field of session.Membership
	tableReplyLog         table = 29 // -> replyLog
	tableHistoryEvents    table = 30 // conversation, position -> historyEventRecord
	tableGroupOutcomes    table = 31 // conversation, intent kind, member key -> finished GroupChange
	tableGroupVersions    table = 32 // conversation, ID of a superseded key -> round of the change
	tableGroupSuccessions table = 36 // conversation, round, ID of the next key -> succession
	tableUnreadable       table = 40 // conversation, envelope -> unreadableRecord
	tableResends          table = 41 // conversation -> resendRecord
	tableGaps             table = 42 // conversation, period, kind -> gapRecord
	tableSettings         table = 43 // setting.Key -> settingRecord
	tableHeld             table = 44 // conversation, message or number -> outboxEntry

	// The values of the remaining tables are transientValues.
	tableIdleCursors   table = 20 // owner, channel key, period -> channel.Cursor
	tableFragments     table = 21 // owner, channel key or zeros, digest -> channel.Fragment
	tableHeads         table = 22 // the same for the missing fragment, write ID -> headRecord
	tableReceived      table = 23 // message -> true; and see buildScopedKey
	tableSentEnvelopes table = 24 // conversation, envelope -> sentEnvelope
	tableEnd           table = 25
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

// identifier is the ID of a conversation, message, link, report or notice. The zero value means none.
type identifier [8]byte

func generateIdentifier() (id identifier) {
	rand.Read(id[:])
	return id
}

// deriveIdentifier returns the ID of data. A message's ID is that of its envelope.
func deriveIdentifier(data []byte) identifier {
	hash := sha256.New()
	hash.Write([]byte("hush/v1/identifier\x00"))
	hash.Write(data)
	return identifier(hash.Sum(make([]byte, 0, sha256.Size)))
}

// parseIdentifier returns the zero identifier if text is not an ID.
func parseIdentifier(text string) (id identifier) {
	if decoded, err := hex.DecodeString(strings.TrimSpace(text)); err == nil && len(decoded) == len(id) {
		return identifier(decoded)
	}
	return id
}

func (id identifier) isZero() bool { return id == identifier{} }

func (id identifier) String() string {
	if id.isZero() {
		return ""
	}
	return hex.EncodeToString(id[:])
}

// record is a pointer to a struct that stays in memory, and whose exported fields are stored.
type record interface{ getKey() []byte }

// saveRecord stores r as it is at the end of the transaction.
func (c *Client) saveRecord(r record) {
	if !slices.Contains(c.transaction.dirtyRecords, r) {
		c.transaction.dirtyRecords = append(c.transaction.dirtyRecords, r)
	}
}

func (c *Client) deleteRecord(r record) {
	c.transaction.dirtyRecords = slices.DeleteFunc(c.transaction.dirtyRecords, func(dirty record) bool { return dirty == r })
	c.store.Delete(r.getKey())
}

func (c *Client) loadValue(key []byte, value any) bool {
	encoded := c.store.Get(key)
	return encoded != nil && c.decodeValue(encoded, value)
}

func (c *Client) decodeValue(encoded []byte, value any) bool {
	err := store.Decode(encoded, value)
	if err != nil {
		c.stopClient(fmt.Errorf("the profile is corrupt: %w", err))
	}
	return err == nil
}

func scanValues[T any](c *Client, span store.Span) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for _, encoded := range c.store.Scan(span) {
			if value := new(T); !c.decodeValue(encoded, value) || !yield(value) {
				return
			}
		}
	}
}

func listValues[T any](c *Client, prefix []byte) []*T {
	return slices.Collect(scanValues[T](c, store.SelectPrefix(prefix)))
}

func (c *Client) listKeys(prefix []byte) (keys [][]byte) {
	for key := range c.store.Scan(store.SelectPrefix(prefix)) {
		keys = append(keys, key)
	}
	return keys
}

func (c *Client) deletePrefix(prefix []byte) {
	for _, key := range c.listKeys(prefix) {
		c.store.Delete(key)
	}
}

// transientValue is needed only while a mailbox may retain the records of Round.
type transientValue[T any] struct {
	Round uint64
	Value T
}

func putTransient[T any](c *Client, key []byte, round uint64, value T) {
	c.store.Put(key, store.Encode(transientValue[T]{round, value}))
}

func findTransient[T any](c *Client, key []byte) *T {
	var stored transientValue[T]
	if !c.loadValue(key, &stored) {
		return nil
	}
	return &stored.Value
}

// sweepTransients deletes expired transient values, once a day.
func (c *Client) sweepTransients() {
	round := c.progress.IndexRound
	if round < c.progress.SweepRound+c.network.CountRounds(24*time.Hour) {
		return
	}
	var expiredKeys [][]byte
	for key, encoded := range c.store.Scan(store.Span{Start: tableIdleCursors.buildKey(), End: tableEnd.buildKey()}) {
		var stored struct{ Round uint64 }
		if c.decodeValue(encoded, &stored) && stored.Round+c.network.CountRounds(directory.ReportWindow) < round {
			expiredKeys = append(expiredKeys, key)
		}
	}
	for _, key := range expiredKeys {
		c.store.Delete(key)
	}
	c.sweepDismissed()
	c.progress.SweepRound = round
	c.saveRecord(&c.progress)
}
