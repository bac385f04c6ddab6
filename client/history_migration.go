package client

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/history"
	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/client/internal/update"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
)

// A profile of version 1 has rows in the order of arrival, and no updates. Each batch of the migration moves some rows
// to the new tables and gives each its update, so an interrupted migration continues with the rows that remain.
// It goes from the newest row to the oldest, and lowers a round where that keeps the order that the member has seen.

// migrationBatchSize bounds the rows of one transaction.
const migrationBatchSize = 10_000

var historyMigrationKey = tableDocuments.buildKey([]byte("history-migration"))

// migrationState is stored from the first batch until the last.
type migrationState struct {
	// Successor is the position of the last text or event that was moved, in the conversation with ConversationID.
	ConversationID identifier
	Successor      projection.Position
}

// historyMigration is one batch.
type historyMigration struct {
	*environment
	migrationState
	// network and ownKey replace those of the environment, which is not yet loaded.
	network      *directory.Network
	ownKey       [32]byte
	conversation *legacyConversation
	log          history.Log
	authors      map[[32]byte]*legacyAuthor
}

type legacyConversation struct {
	ID, DisplayNameID identifier
	DisplayName       string
	Group             *struct{ NameRound uint64 }
}

type legacyAuthor struct {
	Name, FirstName string
	NameID          identifier
	NameSequence    uint64
}

type legacyMessage struct {
	messageRecord
	CancelledTimerSeconds uint32
	IsProvisional         bool
}

// migrateHistory precedes loadProfile. Each call of run is one batch.
func (e *environment) migrateHistory(run func(batch func() error) error) (err error) {
	for isDone := false; !isDone && err == nil; {
		err = run(func() (err error) {
			isDone, err = e.migrateHistoryBatch()
			return cmp.Or(err, e.db.Err())
		})
	}
	return err
}

func (e *environment) migrateHistoryBatch() (isDone bool, err error) {
	var profile struct {
		Version   int
		MemberKey [32]byte
	}
	var state migrationState
	if e.db.LoadValue(tableProfile.buildKey(), &profile); profile.Version == 1 {
		e.patchRecord(tableProfile.buildKey(), map[string]any{"Version": profileVersion}) // An earlier release now refuses the profile.
	} else if !e.db.LoadValue(historyMigrationKey, &state) {
		return true, nil
	}
	m := historyMigration{environment: e, migrationState: state, ownKey: profile.MemberKey}
	rowCount := 0
	for _, m.conversation = range database.ListValues[legacyConversation](&e.db, tableConversations.buildKey()) {
		if m.network == nil {
			if m.network, err = directory.ParseNetwork(e.db.Get(genesisKey)); err != nil {
				e.db.Stop(err)
				return false, err
			}
		}
		m.log, m.authors = e.openLog(m.conversation.ID), map[[32]byte]*legacyAuthor{}
		rowCount += m.migrateTimeline(migrationBatchSize - rowCount)
		if rowCount += m.migrateNames(migrationBatchSize - rowCount); rowCount == migrationBatchSize {
			e.db.PutValue(historyMigrationKey, m.migrationState)
			return false, nil
		}
		m.migrateOwnGroupName()
	}
	e.db.DeletePrefix(tableLegacyTextOrder.buildKey())
	e.db.Delete(historyMigrationKey)
	return true, nil
}

// patchRecord sets some fields of a stored record, and keeps those that this release does not define.
func (e *environment) patchRecord(key []byte, values map[string]any) {
	var fields map[string]cbor.RawMessage
	if e.db.LoadValue(key, &fields) {
		for name, value := range values {
			fields[name] = store.Encode(value)
		}
		encoded, _ := cbor.Marshal(fields) // Unlike store.Encode, it gives a map the text keys of a struct.
		e.db.Put(key, encoded)
	}
}

// listNewest returns the last maxCount values of the conversation in a legacy table, newest first.
func listNewest[T any](m *historyMigration, legacy table, maxCount int) (values []*T) {
	span := store.SelectPrefix(legacy.buildKey(m.conversation.ID[:]))
	span.IsDescending = true
	for value := range database.ScanValues[T](&m.db, span) {
		if len(values) == maxCount {
			break
		}
		values = append(values, value)
	}
	return values
}

// migrateTimeline moves up to maxCount texts and events, and returns their number.
func (m *historyMigration) migrateTimeline(maxCount int) (count int) {
	texts, events := listNewest[legacyMessage](m, tableLegacyHistory, maxCount), listNewest[historyEventRecord](m, tableLegacyEvents, maxCount)
	if len(texts)+len(events) > 0 && m.ConversationID != m.conversation.ID {
		m.ConversationID, m.Successor = m.conversation.ID, projection.Position{Round: math.MaxUint64}
	}
	for ; count < maxCount && len(texts)+len(events) > 0; count++ {
		if len(texts) == 0 || len(events) > 0 && events[0].Position > texts[0].Position {
			m.migrateEvent(events[0])
			events = events[1:]
		} else {
			m.migrateText(texts[0])
			texts = texts[1:]
		}
	}
	return count
}

// findRound returns the round that closed at timeMs, or that was open shortly before.
func (m *historyMigration) findRound(timeMs int64) uint64 {
	return m.network.RoundAt(time.UnixMilli(timeMs).Add(-m.network.RoundInterval / 2))
}

func (m *historyMigration) migrateEvent(event *historyEventRecord) {
	number := encodeUint64(event.Position)
	m.db.Delete(tableLegacyEvents.buildKey(m.conversation.ID[:], number))
	event.Position, event.Sequence, event.ID = m.findRound(event.TimeMs), math.MaxUint64, identifier(number)
	if event.Position >= m.Successor.Round {
		event.Position, event.Sequence = m.Successor.Round, m.Successor.Sequence
	}
	m.Successor = event.getPosition()
	m.db.PutValue(buildEventKey(m.conversation.ID, m.Successor), event)
}

func (m *historyMigration) migrateText(text *legacyMessage) {
	u := text.buildUpdate(update.KindText)
	u.TimerSeconds, u.StoredRound = cmp.Or(text.TimerSeconds, text.CancelledTimerSeconds), update.PendingRound
	if m.conversation.Group == nil || text.State.IsFinal() {
		u.StoredRound = min(m.findRound(text.TimeMs), cmp.Or(text.Round, math.MaxUint64), m.Successor.Round)
		if u.StoredRound == m.Successor.Round && u.Sequence >= m.Successor.Sequence && u.StoredRound > 0 {
			u.StoredRound--
		}
	}
	round := m.log.Merge(u, nil)[0].OrderRound // Its predecessors have not been moved yet.
	if u.StoredRound != update.PendingRound {
		m.Successor = projection.Position{Round: round, Sequence: u.Sequence}
	}
	if text.IsProvisional {
		text.AuthorName = ""
	} else if author := m.loadAuthor(text.Author); text.Author != m.ownKey { // The earlier names that it needs may be gone.
		text.AuthorName = cmp.Or(text.AuthorName, author.FirstName, author.Name)
	}
	m.moveRow(tableLegacyHistory, &text.messageRecord, round)
}

// migrateNames moves up to maxCount names and requests, and returns their number. Only the current names stay in
// effect, because the texts and the events have the earlier ones.
func (m *historyMigration) migrateNames(maxCount int) int {
	names := listNewest[legacyMessage](m, tableLegacyNames, maxCount)
	for _, name := range names {
		u, author := name.buildUpdate(update.KindInert), m.loadAuthor(name.Author)
		switch {
		case name.IsProvisional && name.Sequence > author.NameSequence:
			u.Kind, author.NameSequence = update.KindName, name.Sequence
			m.patchRecord(tableAuthors.buildKey(m.conversation.ID[:], name.Author[:]),
				map[string]any{"Name": name.Content.Text, "NameID": name.ID, "NameSequence": name.Sequence})
		case name.ID == author.NameID:
			u.Kind, u.IsSilent = update.KindName, true
		case name.ID == m.conversation.DisplayNameID && m.conversation.Group != nil:
			u.Kind, u.OriginalRound, u.IsSilent = update.KindGroupName, m.conversation.Group.NameRound, true
		}
		m.log.Merge(u, nil)
		m.moveRow(tableLegacyNames, &name.messageRecord, name.Round)
	}
	return len(names)
}

// migrateOwnGroupName gives an update to the group's name if this member chose it, which left no row.
func (m *historyMigration) migrateOwnGroupName() {
	if c := m.conversation; c.Group != nil && c.DisplayName != "" && c.DisplayNameID.isZero() {
		content := franking.Content{Kind: franking.KindGroupName, Text: c.DisplayName}
		u := (&messageRecord{ID: c.ID, Author: m.ownKey, Content: content, Round: c.Group.NameRound}).buildUpdate(update.KindGroupName)
		u.IsSilent = true
		m.log.Merge(u, nil)
	}
}

func (m *historyMigration) loadAuthor(memberKey [32]byte) *legacyAuthor {
	if m.authors[memberKey] == nil {
		m.authors[memberKey] = new(legacyAuthor)
		m.db.LoadValue(tableAuthors.buildKey(m.conversation.ID[:], memberKey[:]), m.authors[memberKey])
	}
	return m.authors[memberKey]
}

func (m *historyMigration) moveRow(legacy table, row *messageRecord, round uint64) {
	m.relocateRow(slices.Concat(legacy.buildKey(), row.buildKey()[1:]), row, round)
}
