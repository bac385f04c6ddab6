package conversations

import (
	"math"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/client/internal/update"
)

// Timeline stores what a history shows between its messages: events and gaps.
type Timeline struct {
	*environment.Environment
	notices       *Notices
	conversations *Table
	authors       *Authors
}

// PutEvent stores event, which happened in round, at position.
func (t *Timeline) PutEvent(conversation *schema.Conversation, position projection.Position, round uint64, event schema.HistoryEvent) {
	event.Position, event.Sequence, event.ID = position.Round, position.Sequence, position.ID
	event.TimeMs = t.Network.CloseTime(round).UnixMilli()
	t.DB.PutValue(schema.BuildEventKey(conversation.ID, position), event)
	t.conversations.SaveConversation(conversation)
}

// takePosition returns a position that follows the earlier events with the same round and sequence.
func takePosition(r *schema.Conversation, round, sequence uint64) projection.Position {
	r.LastPosition++
	return projection.Position{Round: round, Sequence: sequence, ID: schema.ID(schema.EncodeUint64(r.LastPosition))}
}

// InsertEvent stores a group's event after the posts of round, which were written under the previous version.
func (t *Timeline) InsertEvent(conversation *schema.Conversation, round uint64, event schema.HistoryEvent) {
	if event.Kind == schema.HistoryAdded || event.Kind == schema.HistoryRemoved {
		t.OpenLog(conversation.ID).RecordMembership(event.Subject.MemberKey, round, event.Kind == schema.HistoryRemoved)
	}
	t.PutEvent(conversation, takePosition(conversation, round, math.MaxUint64), round, event)
}

// InsertNote stores the note of this member's request of round, before its later texts.
func (t *Timeline) InsertNote(conversation *schema.Conversation, round uint64, note string) {
	if note != "" {
		event := schema.HistoryEvent{
			Kind: schema.HistoryRequested, Actor: t.authors.DescribeMember(conversation, t.Profile.MemberKey), Text: note,
		}
		t.PutEvent(conversation, takePosition(conversation, round, conversation.Sequence+1), round, event)
	}
}

// InsertRequestNote stores the note of an incoming request. The texts that its author wrote next may have overtaken it.
func (t *Timeline) InsertRequestNote(conversation *schema.Conversation, request *schema.Message) {
	if request.Content.Text != "" {
		actor := schema.Participant{MemberKey: request.Author, Name: request.Content.Name}
		event := schema.HistoryEvent{Kind: schema.HistoryRequested, Actor: actor, Text: request.Content.Text, MessageID: request.ID}
		round := request.Round
		if next := t.OpenLog(conversation.ID).FindNext(request.BuildLogKey()); next != nil {
			round = min(round, next.OrderRound)
		}
		if t.isEmpty(conversation) { // A request that was sealed again follows its author's texts in both round and sequence.
			round = 0
		}
		t.PutEvent(conversation, takePosition(conversation, round, request.Sequence+1), request.Round, event)
	}
}

// isEmpty reports whether the history has no text and no event.
func (t *Timeline) isEmpty(conversation *schema.Conversation) bool {
	for _, list := range []schema.Table{schema.TableHistory, schema.TableHistoryEvents} {
		for range t.DB.Scan(store.SelectPrefix(list.BuildKey(conversation.ID[:]))) {
			return false
		}
	}
	return true
}

// RecordWithheld tells the member, once for each author key, that a post of round is not shown.
func (t *Timeline) RecordWithheld(conversation *schema.Conversation, member group.Member, round uint64) {
	if t.authors.LoadAuthor(conversation.ID, member.MemberKey).WithheldKey != member.AuthorKey {
		t.authors.UpdateAuthor(conversation, member.MemberKey, func(author *schema.Author) { author.WithheldKey = member.AuthorKey })
		t.InsertEvent(conversation, round, schema.HistoryEvent{
			Kind: schema.HistoryWithheld, Actor: t.authors.DescribeEntry(conversation, member),
		})
	}
}

// ListAdditionTimes returns the Unix milliseconds at which the group gained a member, ascending.
func (t *Timeline) ListAdditionTimes(conversation *schema.Conversation) (times []int64) {
	for _, event := range database.ListValues[schema.HistoryEvent](&t.DB, schema.TableHistoryEvents.BuildKey(conversation.ID[:])) {
		if event.Kind == schema.HistoryAdded {
			times = append(times, event.TimeMs)
		}
	}
	slices.Sort(times)
	return times
}

// RecordMissedActions notes that this member may never get the conversation's actions of round, or of an earlier one.
func (t *Table) RecordMissedActions(conversation *schema.Conversation, round uint64) {
	if round > conversation.MissedActionRound {
		conversation.MissedActionRound = round
		t.SaveConversation(conversation)
	}
}

// AddGap is PutGap for a time whose records are unknown, and so may hold actions on any earlier text.
func (t *Timeline) AddGap(conversation *schema.Conversation, gap schema.Gap) {
	if conversation.Group != nil || gap.Kind == schema.GapLost { // A contact returns what the other gaps cover.
		t.conversations.RecordMissedActions(conversation, gap.LastRound)
	}
	t.PutGap(conversation, gap)
}

// PutGap merges the gaps of one kind that start in the same ten minutes, which bounds their number.
func (t *Timeline) PutGap(conversation *schema.Conversation, gap schema.Gap) {
	period := channel.FindPeriod(t.Network, gap.FirstRound, false)
	key := schema.TableGaps.BuildKey(conversation.ID[:], schema.EncodeUint64(period.FirstRound), []byte(gap.Kind))
	if previous := (schema.Gap{}); t.DB.LoadValue(key, &previous) {
		gap.FirstRound, gap.LastRound = min(gap.FirstRound, previous.FirstRound), max(gap.LastRound, previous.LastRound)
	}
	t.DB.PutValue(key, gap)
	t.conversations.SaveConversation(conversation)
}

// RecordLoss tells the member that the contact's envelope of round will never be shown.
func (t *Timeline) RecordLoss(conversation *schema.Conversation, round uint64) {
	t.AddGap(conversation, schema.Gap{Kind: schema.GapLost, FirstRound: round, LastRound: round})
	t.notices.AddNotice(schema.NoticeUndecryptable, conversation.ID, t.Network.CloseTime(round))
}

func (t *Timeline) ListGaps(conversation *schema.Conversation) []*schema.Gap {
	return database.ListValues[schema.Gap](&t.DB, schema.TableGaps.BuildKey(conversation.ID[:]))
}

// FindEntryTime returns the Unix milliseconds since which this member's rosters have had the current key of the member with
// memberKey. It returns math.MaxInt64 if a snapshot has reverted that member's removal.
func (t *Timeline) FindEntryTime(conversation *schema.Conversation, memberKey [32]byte) int64 {
	var entryMs, removalMs int64
	for _, event := range database.ListValues[schema.HistoryEvent](&t.DB, schema.TableHistoryEvents.BuildKey(conversation.ID[:])) {
		switch {
		case event.Subject.MemberKey != memberKey:
		case event.Kind == schema.HistoryAdded || event.Kind == schema.HistoryKeyReplaced:
			entryMs = max(entryMs, event.TimeMs)
		case event.Kind == schema.HistoryRemoved:
			removalMs = max(removalMs, event.TimeMs)
		}
	}
	if removalMs > entryMs {
		return math.MaxInt64
	}
	return entryMs
}

// MapEntryTimes returns, by member key, the Unix milliseconds of the newest change that added each member or replaced
// its author key. It omits the changes that this member has not read.
func (t *Timeline) MapEntryTimes(conversation *schema.Conversation) map[[32]byte]int64 {
	times := map[[32]byte]int64{}
	for _, event := range database.ListValues[schema.HistoryEvent](&t.DB, schema.TableHistoryEvents.BuildKey(conversation.ID[:])) {
		if (event.Kind == schema.HistoryAdded || event.Kind == schema.HistoryKeyReplaced) && event.Actor.MemberKey != [32]byte{} {
			times[event.Subject.MemberKey] = max(times[event.Subject.MemberKey], event.TimeMs)
		}
	}
	return times
}

func (t *Timeline) InsertTimerEvent(conversation *schema.Conversation, change update.Update, kind schema.HistoryEventKind) {
	event := schema.HistoryEvent{Kind: kind, Actor: t.authors.DescribeMember(conversation, change.Reference.Author)}
	if kind == schema.HistoryTimerAgreed {
		event.TimerSeconds = change.TimerSeconds
	}
	changeRound := min(change.StoredRound, t.Clock.GetOpenRound()) // A contact's clock may be fast.
	round, text := changeRound, update.Update{Reference: change.Reference, Kind: update.KindText, Sequence: change.Sequence}
	if previous := t.OpenLog(conversation.ID).FindPrevious(text); previous != nil {
		// The event follows its author's earlier texts.
		round = max(round, previous.OrderRound)
	}
	t.PutEvent(conversation, takePosition(conversation, round, change.Sequence), changeRound, event)
}
