// Package migration converts a profile of version 1, whose rows are in the order of arrival, to version 2, which has updates.
//
// Each batch moves some rows to the new tables and gives each its update, so an interrupted migration continues with the
// rows that remain. It goes from the newest row to the oldest, and lowers a round where that keeps the order that the
// member has seen. It names the tables and the fields of both versions itself, so later changes of the client cannot alter it.
package migration

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/history"
	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/update"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
)

// BatchSize bounds the rows that one call of RunBatch moves.
const BatchSize = 10_000

// state is stored from the first batch until the last.
type state struct {
	// Successor is the position of the last text or event that was moved, in the conversation with ConversationID.
	ConversationID update.ID
	Successor      projection.Position
}

type batch struct {
	state
	db      *database.DB
	network *directory.Network
	ownKey  [32]byte

	conversation *conversation
	log          history.Log
	authors      map[[32]byte]*author
}

// RunBatch requires a transaction, and reports whether the profile needs no further batch. A failure stops db.
func RunBatch(db *database.DB) (isDone bool) {
	var profile struct {
		Version   int
		MemberKey [32]byte
	}
	b := batch{db: db}
	if db.LoadValue(profileKey, &profile); profile.Version == 1 {
		b.moveRecord(profileKey, profileKey, fields{"Version": 2}) // An earlier release now refuses the profile.
	} else if !db.LoadValue(stateKey, &b.state) {
		return true
	}
	conversations := database.ListValues[conversation](db, []byte{tableConversations})
	var err error
	if b.network, err = directory.ParseNetwork(db.Get(genesisKey)); err != nil && len(conversations) > 0 { // An unfinished join has neither.
		db.Stop(err)
		return true
	}
	rowCount := 0
	for _, c := range conversations {
		b.ownKey, b.conversation, b.authors = profile.MemberKey, c, map[[32]byte]*author{}
		b.log = history.Log{DB: db, Prefix: b.buildKey(tableUpdates)}
		rowCount += b.migrateTimeline(BatchSize - rowCount)
		if rowCount += b.migrateNames(BatchSize - rowCount); rowCount == BatchSize {
			db.PutValue(stateKey, b.state)
			return false
		}
		b.migrateOwnGroupName()
	}
	db.DeletePrefix([]byte{tableOldTextOrder})
	db.Delete(stateKey)
	return true
}

// migrateTimeline moves up to maxCount texts and events, and returns their number.
func (b *batch) migrateTimeline(maxCount int) (count int) {
	texts, events := listNewest[message](b, tableOldTexts, maxCount), listNewest[event](b, tableOldEvents, maxCount)
	if len(texts)+len(events) > 0 && b.ConversationID != b.conversation.ID {
		b.state = state{b.conversation.ID, projection.Position{Round: math.MaxUint64}}
	}
	for ; count < maxCount && len(texts)+len(events) > 0; count++ {
		if len(texts) == 0 || len(events) > 0 && events[0].Position > texts[0].Position {
			b.migrateEvent(events[0])
			events = events[1:]
		} else {
			b.migrateText(texts[0])
			texts = texts[1:]
		}
	}
	return count
}

// findRound returns the round that closed at timeMs, or that was open shortly before.
func (b *batch) findRound(timeMs int64) uint64 {
	return b.network.RoundAt(time.UnixMilli(timeMs).Add(-b.network.RoundInterval / 2))
}

func (b *batch) migrateEvent(e *event) {
	number := binary.BigEndian.AppendUint64(nil, e.Position)
	position := projection.Position{Round: b.findRound(e.TimeMs), Sequence: math.MaxUint64, ID: update.ID(number)}
	if position.Round >= b.Successor.Round {
		position.Round, position.Sequence = b.Successor.Round, b.Successor.Sequence
	}
	b.Successor = position
	b.moveRecord(b.buildKey(tableOldEvents, number...), b.buildKey(tableEvents, history.EncodePosition(position)...),
		fields{"Position": position.Round, "Sequence": position.Sequence, "ID": position.ID})
}

func (b *batch) migrateText(text *message) {
	u := text.buildUpdate(update.KindText)
	u.TimerSeconds, u.StoredRound = cmp.Or(text.TimerSeconds, text.CancelledTimerSeconds), update.PendingRound
	if b.conversation.Group == nil || !slices.Contains([]string{"queued", "saved", "retrying"}, text.State) {
		u.StoredRound = min(b.findRound(text.TimeMs), cmp.Or(text.Round, math.MaxUint64), b.Successor.Round)
		if u.StoredRound == b.Successor.Round && u.Sequence >= b.Successor.Sequence && u.StoredRound > 0 {
			u.StoredRound--
		}
	}
	changes := b.log.Merge(u, nil)
	position := changes[0].GetPosition()
	if position.Round == 0 { // The network is too young for a lower round, so descending numbers keep the order.
		if position.Sequence = math.MaxUint64 - 1; b.Successor.Round == 0 {
			position.Sequence = b.Successor.Sequence - 1
		}
	}
	if u.StoredRound != update.PendingRound {
		b.Successor = position
	}
	name := ""
	if a := b.loadAuthor(text.Author); text.Author != b.ownKey && !text.IsProvisional { // The earlier names that it needs may be gone.
		name = cmp.Or(text.AuthorName, a.FirstName, a.Name)
	}
	b.moveRow(tableOldTexts, tableTexts, text, position, fields{"AuthorName": name})
	for _, change := range changes[1:] { // An earlier release has stored some texts out of their author's order.
		moved := new(message)
		previous := projection.Position{Round: change.PreviousRound, Sequence: change.Sequence, ID: change.Reference.ID}
		b.db.LoadValue(b.buildKey(tableTexts, history.EncodePosition(previous)...), moved)
		b.moveRow(tableTexts, tableTexts, moved, change.GetPosition(), fields{})
	}
}

// migrateNames moves up to maxCount names and requests, and returns their number. Only the current names stay in
// effect, because the texts and the events have the earlier ones.
func (b *batch) migrateNames(maxCount int) int {
	names := listNewest[message](b, tableOldNames, maxCount)
	for _, name := range names {
		u, a := name.buildUpdate(update.KindInert), b.loadAuthor(name.Author)
		switch {
		case name.IsProvisional && name.Sequence > a.NameSequence:
			key := b.buildKey(tableAuthors, name.Author[:]...)
			u.Kind, a.NameSequence = update.KindName, name.Sequence
			b.moveRecord(key, key, fields{"Name": name.Content.Text, "NameID": name.ID, "NameSequence": name.Sequence})
		case name.ID == a.NameID:
			u.Kind = update.KindName
		case name.ID == b.conversation.DisplayNameID && b.conversation.Group != nil:
			u.Kind, u.OriginalRound = update.KindGroupName, b.conversation.Group.NameRound
		}
		u.IsSilent = true
		b.log.Merge(u, nil)
		b.moveRow(tableOldNames, tableNames, name, projection.Position{Round: name.Round, Sequence: name.Sequence, ID: name.ID}, fields{})
	}
	return len(names)
}

// migrateOwnGroupName gives an update to the group's name if this member chose it, which left no row.
func (b *batch) migrateOwnGroupName() {
	if c := b.conversation; c.Group != nil && c.DisplayName != "" && c.DisplayNameID == (update.ID{}) {
		content := franking.Content{Kind: franking.KindGroupName, Text: c.DisplayName}
		u := (&message{ID: c.ID, Author: b.ownKey, Content: content, Round: c.Group.NameRound}).buildUpdate(update.KindGroupName)
		u.IsSilent = true
		b.log.Merge(u, nil)
	}
}
