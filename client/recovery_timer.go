package client

import (
	"maps"
	"math"
	"time"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/store"
)

// The mailboxes keep a text after it has disappeared. So a profile logs how far it has read each contact's disappearing
// texts, and a restored copy drops those whose timers have ended. It shows the unread ones, whose timers never started.

// readMark holds the highest sequence number and the highest round of a contact's disappearing texts that have been read,
// or of its texts that have been declined.
type readMark struct {
	_               struct{} `cbor:",toarray"`
	Sequence, Round uint64
}

func (m readMark) coversMessage(message *messageRecord) bool {
	return message.Sequence <= m.Sequence && message.Round <= m.Round
}

// readMarks maps the ID of a conversation to its readMark. For the ID of a text, see recordSentMark.
type readMarks map[identifier]readMark

// raiseMark also drops the marks before firstLiveRound.
func (m *readMarks) raiseMark(conversationID identifier, mark readMark, firstLiveRound uint64) {
	if *m == nil {
		*m = readMarks{}
	}
	previous := (*m)[conversationID]
	(*m)[conversationID] = readMark{Sequence: max(previous.Sequence, mark.Sequence), Round: max(previous.Round, mark.Round)}
	maps.DeleteFunc(*m, func(_ identifier, other readMark) bool { return other.Round < firstLiveRound })
}

// recordReadMark follows the start of an incoming text's timer.
func (t *messageTable) recordReadMark(message *messageRecord) {
	if message.TimerSeconds != 0 && t.profile.HasLog {
		t.profile.ReadMarks.raiseMark(message.ConversationID, readMark{Sequence: message.Sequence, Round: message.Round}, t.clock.getFirstLiveRound(t.clock.IndexRound))
		t.db.SaveRecord(&t.profile)
	}
}

// mergeReadMark raises marks to another copy's mark. Marks only rise, so their order is irrelevant.
func (t *settingTable) mergeReadMark(marks *readMarks, other setting) {
	var mark readMark
	if id := other.Key[1:]; len(id) == len(identifier{}) && !other.IsDeleted && store.Decode(other.Value, &mark) == nil {
		marks.raiseMark(identifier([]byte(id)), mark, t.clock.getFirstLiveRound(t.clock.IndexRound))
		t.db.SaveRecord(&t.profile)
	}
}

// screenDisappearedText takes each new text of a contact, and reports whether it must not be shown: the copy of the
// profile that this one replaces has read it, and its timer may have ended before the restore.
func (t *messageTable) screenDisappearedText(conversation *conversationRecord, message *messageRecord) bool {
	return t.hasDisappeared(conversation, message, conversation.Contact.selectTimer(message))
}

func (t *messageTable) hasDisappeared(conversation *conversationRecord, message *messageRecord, timerSeconds uint32) bool {
	mark, endRound := t.profile.OtherReadMarks[conversation.ID], message.Round+t.network.CountRounds(time.Duration(timerSeconds)*time.Second)
	return timerSeconds != 0 && mark.coversMessage(message) && endRound <= t.profile.RestoredRound
}

// deleteDisappearedTexts applies the rule of screenDisappearedText to the texts that the backup held unread, and
// the marks of recordSentMark to those that it held unsent.
func (t *messageTable) deleteDisappearedTexts(conversation *conversationRecord) {
	for _, entry := range database.ListValues[outboxEntry](&t.db, tableHeld.buildKey(conversation.ID[:])) {
		mark, isDelivered := t.profile.OtherReadMarks[entry.MessageID]
		if message := t.findMessage(entry.MessageID); message != nil && isDelivered {
			if t.settleHeldMessage(message, mark.Round); mark.coversMessage(message) {
				t.deleteMessage(message)
			}
		}
	}
	for _, message := range t.listReferencedMessages(selectUnread(conversation.ID), math.MaxInt) {
		if t.hasDisappeared(conversation, message, message.TimerSeconds) {
			t.deleteMessage(message)
		}
	}
}

// markTextsInBackup precedes a backup, and sets IsUnsentInBackup.
func (o *outbox) markTextsInBackup() {
	for _, entry := range append(database.ListValues[outboxEntry](&o.db, tableHeld.buildKey()), o.entries...) {
		if message := o.findEntryMessage(entry); message != nil && message.TimerSeconds != 0 {
			message.IsUnsentInBackup = true
			o.messages.putMessage(message)
		}
	}
}

// recordSentMark logs a mark under the ID of a delivered text with IsUnsentInBackup, which no contact returns.
// sequence is 0 at the delivery, and the text's own at its deletion.
func (t *messageTable) recordSentMark(message *messageRecord, sequence uint64) {
	if message.IsUnsentInBackup && message.State == MessageDelivered {
		t.profile.ReadMarks.raiseMark(message.ID, readMark{Sequence: sequence, Round: message.Round}, t.clock.getFirstLiveRound(t.clock.IndexRound))
		t.db.SaveRecord(&t.profile)
	}
}
