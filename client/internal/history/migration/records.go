package migration

import (
	"bytes"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/history"
	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/client/internal/update"
	"hushmarket.example/hush/franking"
)

// The first bytes of the keys, as client/internal/schema/tables.go has them in version 2.
const (
	tableProfile       = 1
	tableConversations = 3
	tableAuthors       = 5
	tableOldTexts      = 13
	tableOldNames      = 14
	tableUnread        = 15
	tableMessageKeys   = 16
	tableDocuments     = 19
	tableOldEvents     = 30
	tableOldTextOrder  = 60
	tableUpdates       = 61
	tableTexts         = 62
	tableNames         = 63
	tableEvents        = 64
)

var (
	profileKey = []byte{tableProfile}
	genesisKey = append([]byte{tableDocuments}, "genesis"...)
	stateKey   = append([]byte{tableDocuments}, "history-migration"...)
)

// These types have the fields of version 1 that the migration reads.
type (
	conversation struct {
		ID, DisplayNameID update.ID
		DisplayName       string
		Group             *struct{ NameRound uint64 }
	}
	author struct {
		Name, FirstName string
		NameID          update.ID
		NameSequence    uint64
	}
	event struct {
		Position uint64
		TimeMs   int64
	}
	message struct {
		ID, ReplyTo                         update.ID
		Position, Sequence, Round           uint64
		Author                              [32]byte
		AuthorName, State                   string
		Content                             franking.Content
		TimeMs                              int64
		TimerSeconds, CancelledTimerSeconds uint32
		IsDated, IsUnread, IsProvisional    bool
	}
)

func (m *message) buildUpdate(kind update.Kind) update.Update {
	body, _ := m.Content.Encode() // It was parsed or validated before it was stored.
	return update.Update{
		Reference: update.Reference{Author: m.Author, ID: m.ID}, Kind: kind, Sequence: m.Sequence, Body: body, ReplyTo: m.ReplyTo,
		StoredRound: m.Round, HeadRound: m.Round, OriginalRound: m.Round, IsDated: m.IsDated,
	}
}

// buildKey returns a key of the current conversation.
func (b *batch) buildKey(table byte, suffix ...byte) []byte {
	return slices.Concat([]byte{table}, b.conversation.ID[:], suffix)
}

// listNewest returns the last maxCount values of the current conversation in table, newest first.
func listNewest[T any](b *batch, table byte, maxCount int) (values []*T) {
	span := store.SelectPrefix(b.buildKey(table))
	span.IsDescending = true
	for value := range database.ScanValues[T](b.db, span) {
		if len(values) == maxCount {
			break
		}
		values = append(values, value)
	}
	return values
}

func (b *batch) loadAuthor(memberKey [32]byte) *author {
	if b.authors[memberKey] == nil {
		b.authors[memberKey] = new(author)
		b.db.LoadValue(b.buildKey(tableAuthors, memberKey[:]...), b.authors[memberKey])
	}
	return b.authors[memberKey]
}

// fields maps the names of a record's fields to their new values.
type fields map[string]any

// moveRecord stores the record of oldKey under newKey, with changes. It keeps every other field.
func (b *batch) moveRecord(oldKey, newKey []byte, changes fields) {
	var record map[string]cbor.RawMessage
	if !b.db.LoadValue(oldKey, &record) {
		return
	}
	for name, value := range changes {
		record[name] = store.Encode(value)
	}
	encoded, _ := cbor.Marshal(record) // Unlike store.Encode, it gives a map the text keys of a struct.
	if b.db.Put(newKey, encoded); !bytes.Equal(oldKey, newKey) {
		b.db.Delete(oldKey)
	}
}

// moveRow is moveRecord for a message, which gets position, and for its indexes.
func (b *batch) moveRow(oldTable, newTable byte, row *message, position projection.Position, changes fields) {
	oldKey := b.buildKey(oldTable, history.EncodePosition(projection.Position{Round: row.Position, Sequence: row.Sequence, ID: row.ID})...)
	if changes["Position"] = position.Round; position.Sequence != row.Sequence {
		changes["OrderSequence"] = position.Sequence
	}
	newKey := b.buildKey(newTable, history.EncodePosition(position)...)
	b.moveRecord(oldKey, newKey, changes)
	if b.db.Put(append([]byte{tableMessageKeys}, row.ID[:]...), newKey); row.IsUnread {
		b.db.Delete(append([]byte{tableUnread}, oldKey...))
		b.db.Put(append([]byte{tableUnread}, newKey...), slices.Clone(row.ID[:]))
	}
}
