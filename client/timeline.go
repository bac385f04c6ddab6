package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
)

type historyEventRecord struct {
	Kind HistoryEventKind
	// Position is in the same series as messageRecord.Position.
	Position       uint64
	TimeMs         int64
	Actor, Subject participantRecord `cbor:",omitzero"`
	Text           string            `cbor:",omitzero"`
	MessageID      identifier        `cbor:",omitzero"`
	TimerSeconds   uint32            `cbor:",omitzero"`
	Change         *GroupChange      `cbor:",omitzero"`
}

// timeline stores what a history shows between its messages: events and gaps.
type timeline struct {
	*environment
	notices       *noticeTable
	conversations *conversationTable
	authors       *authorTable
}

// insertEvent appends event, which happened in round, to the conversation's history.
func (t *timeline) insertEvent(conversation *conversationRecord, round uint64, event historyEventRecord) {
	event.Position, event.TimeMs = conversation.takePosition(round >= conversation.AheadRound), t.network.CloseTime(round).UnixMilli()
	t.db.PutValue(tableHistoryEvents.buildKey(conversation.ID[:], encodeUint64(event.Position)), event)
	t.conversations.saveConversation(conversation)
}

// insertNote takes the ID that reports an incoming note in messageID.
func (t *timeline) insertNote(conversation *conversationRecord, round uint64, author [32]byte, note string, messageID identifier) {
	if note != "" {
		t.insertEvent(conversation, round, historyEventRecord{Kind: HistoryRequested, Actor: t.authors.describeMember(conversation, author), Text: note, MessageID: messageID})
	}
}

// insertTimerEvent follows author's change from previousSeconds, if that began or ended an agreement with the other's timer.
func (t *timeline) insertTimerEvent(conversation *conversationRecord, round uint64, author [32]byte, previousSeconds, otherSeconds uint32) {
	event, contact := historyEventRecord{Actor: t.authors.describeMember(conversation, author)}, conversation.Contact
	switch {
	case otherSeconds == 0 || conversation.State == conversationDismissed:
		return
	case previousSeconds == otherSeconds:
		event.Kind = HistoryTimerEnded
	case contact.OwnTimerSeconds == contact.PeerTimerSeconds:
		event.Kind, event.TimerSeconds = HistoryTimerAgreed, otherSeconds
	default:
		return
	}
	t.insertEvent(conversation, round, event)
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
