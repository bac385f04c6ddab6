package client

import (
	"math"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/history"
	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/store"
)

type historyEventRecord struct {
	Kind HistoryEventKind
	// Position, Sequence and ID are the event's projection.Position. It precedes a text with the same round and Sequence.
	Position, Sequence uint64
	ID                 identifier
	TimeMs             int64
	Actor, Subject     participantRecord  `cbor:",omitzero"`
	Text               string             `cbor:",omitzero"`
	MessageID          identifier         `cbor:",omitzero"`
	TimerSeconds       uint32             `cbor:",omitzero"`
	Change             *groupChangeRecord `cbor:",omitzero"`
}

// groupChangeRecord is a GroupChange.
type groupChangeRecord struct {
	Kind      GroupChangeKind  `cbor:"kind"`
	Member    string           `cbor:"member,omitempty"`
	IsEnabled bool             `cbor:"is_enabled,omitempty"`
	State     GroupChangeState `cbor:"state"`
	Cause     FailureCause     `cbor:"cause,omitempty"`
	Time      time.Time        `cbor:"time,omitzero"`
}

func (e *historyEventRecord) getPosition() projection.Position {
	return projection.Position{Round: e.Position, Sequence: e.Sequence, ID: e.ID}
}

func buildEventKey(conversationID identifier, position projection.Position) []byte {
	return tableHistoryEvents.buildKey(conversationID[:], history.EncodePosition(position))
}

// timeline stores what a history shows between its messages: events and gaps.
type timeline struct {
	*environment
	notices       *noticeTable
	conversations *conversationTable
	authors       *authorTable
}

// putEvent stores event, which happened in round, at position.
func (t *timeline) putEvent(conversation *conversationRecord, position projection.Position, round uint64, event historyEventRecord) {
	event.Position, event.Sequence, event.ID = position.Round, position.Sequence, position.ID
	event.TimeMs = t.network.CloseTime(round).UnixMilli()
	t.db.PutValue(buildEventKey(conversation.ID, position), event)
	t.conversations.saveConversation(conversation)
}

// takePosition returns a position that follows the earlier events with the same round and sequence.
func (r *conversationRecord) takePosition(round, sequence uint64) projection.Position {
	r.LastPosition++
	return projection.Position{Round: round, Sequence: sequence, ID: identifier(encodeUint64(r.LastPosition))}
}

// insertEvent stores a group's event after the posts of round, which were written under the previous version.
func (t *timeline) insertEvent(conversation *conversationRecord, round uint64, event historyEventRecord) {
	if event.Kind == HistoryAdded || event.Kind == HistoryRemoved {
		t.openLog(conversation.ID).RecordMembership(event.Subject.MemberKey, round, event.Kind == HistoryRemoved)
	}
	t.putEvent(conversation, conversation.takePosition(round, math.MaxUint64), round, event)
}

// insertNote stores the note of this member's request of round, before its later texts.
func (t *timeline) insertNote(conversation *conversationRecord, round uint64, note string) {
	if note != "" {
		event := historyEventRecord{Kind: HistoryRequested, Actor: t.authors.describeMember(conversation, t.profile.MemberKey), Text: note}
		t.putEvent(conversation, conversation.takePosition(round, conversation.Sequence+1), round, event)
	}
}

// insertRequestNote stores the note of an incoming request. The texts that its author wrote next may have overtaken it.
func (t *timeline) insertRequestNote(conversation *conversationRecord, request *messageRecord) {
	if request.Content.Text != "" {
		actor := participantRecord{MemberKey: request.Author, Name: request.Content.Name}
		event := historyEventRecord{Kind: HistoryRequested, Actor: actor, Text: request.Content.Text, MessageID: request.ID}
		round := request.Round
		if next := t.openLog(conversation.ID).FindNext(request.buildLogKey()); next != nil {
			round = min(round, next.OrderRound)
		}
		if t.isEmpty(conversation) { // A request that was sealed again follows its author's texts in both round and sequence.
			round = 0
		}
		t.putEvent(conversation, conversation.takePosition(round, request.Sequence+1), request.Round, event)
	}
}

// isEmpty reports whether the history has no text and no event.
func (t *timeline) isEmpty(conversation *conversationRecord) bool {
	for _, list := range []table{tableHistory, tableHistoryEvents} {
		for range t.db.Scan(store.SelectPrefix(list.buildKey(conversation.ID[:]))) {
			return false
		}
	}
	return true
}

// recordWithheld tells the member, once for each author key, that a post of round is not shown.
func (t *timeline) recordWithheld(conversation *conversationRecord, member group.Member, round uint64) {
	if t.authors.loadAuthor(conversation.ID, member.MemberKey).WithheldKey != member.AuthorKey {
		t.authors.updateAuthor(conversation, member.MemberKey, func(author *authorRecord) { author.WithheldKey = member.AuthorKey })
		t.insertEvent(conversation, round, historyEventRecord{Kind: HistoryWithheld, Actor: t.authors.describeEntry(conversation, member)})
	}
}

// listAdditionTimes returns the Unix milliseconds at which the group gained a member, ascending.
func (t *timeline) listAdditionTimes(conversation *conversationRecord) (times []int64) {
	for _, event := range database.ListValues[historyEventRecord](&t.db, tableHistoryEvents.buildKey(conversation.ID[:])) {
		if event.Kind == HistoryAdded {
			times = append(times, event.TimeMs)
		}
	}
	slices.Sort(times)
	return times
}

type gapRecord struct {
	Kind                  GapKind
	FirstRound, LastRound uint64
}

// addGap merges the gaps of one kind that start in the same ten minutes, which bounds their number.
func (t *timeline) addGap(conversation *conversationRecord, gap gapRecord) {
	period := channel.FindPeriod(t.network, gap.FirstRound, false)
	key := tableGaps.buildKey(conversation.ID[:], encodeUint64(period.FirstRound), []byte(gap.Kind))
	if previous := (gapRecord{}); t.db.LoadValue(key, &previous) {
		gap.FirstRound, gap.LastRound = min(gap.FirstRound, previous.FirstRound), max(gap.LastRound, previous.LastRound)
	}
	t.db.PutValue(key, gap)
	t.conversations.saveConversation(conversation)
}

// recordLoss tells the member that the contact's envelope of round will never be shown.
func (t *timeline) recordLoss(conversation *conversationRecord, round uint64) {
	t.addGap(conversation, gapRecord{GapLost, round, round})
	t.notices.addNotice(NoticeUndecryptable, conversation.ID, t.network.CloseTime(round))
}

func (t *timeline) listGaps(conversation *conversationRecord) []*gapRecord {
	return database.ListValues[gapRecord](&t.db, tableGaps.buildKey(conversation.ID[:]))
}
