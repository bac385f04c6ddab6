package messages

import (
	"math"
	"time"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/clock"
	"hushmarket.example/hush/client/internal/schema"
)

// IsDeletedText reports whether a replay must drop message, because a copy of the profile has deleted it.
func (t *Table) IsDeletedText(conversation *schema.Conversation, message *schema.Message) bool {
	return message.Round <= t.Profile.RestoredRound && (t.Account.IsTextDeleted(conversation.ID, message.ID, message.Round) ||
		message.Author != t.Profile.MemberKey && t.Account.WasTextErased(conversation.ID, message.ID, message.Round))
}

// ScreenDisappearedText takes each new text of a contact, and reports whether it must not be shown: the copy of the
// profile that this one replaces has deleted it, or has read it and its timer may have ended before the restore.
func (t *Table) ScreenDisappearedText(conversation *schema.Conversation, message *schema.Message) bool {
	timerSeconds := conversation.Contact.SelectTimer(message)
	if t.IsDeletedText(conversation, message) || t.hasDisappeared(conversation, message, timerSeconds) {
		t.dropText(conversation, message)
		return true
	}
	t.noteReturnedText(conversation, message, timerSeconds)
	return false
}

// dropText takes a new text that must not be stored, and so neither may its earlier and later actions.
func (t *Table) dropText(conversation *schema.Conversation, message *schema.Message) {
	message.ConversationID = conversation.ID
	t.recordTombstone(conversation, message.ID)
	t.eraseActions(message)
}

// noteReturnedText takes each unread text that a restore keeps. A reading without a connection leaves no trace in the log.
func (t *Table) noteReturnedText(conversation *schema.Conversation, message *schema.Message, timerSeconds uint32) {
	if timerSeconds != 0 && message.Round <= t.Profile.RestoredRound && conversation.IsListed() {
		t.notices.AddNotice(schema.NoticeTextsReturned, conversation.ID, t.Network.CloseTime(message.Round))
	}
}

func (t *Table) hasDisappeared(conversation *schema.Conversation, message *schema.Message, timerSeconds uint32) bool {
	if !t.mayTimerHaveEnded(message, timerSeconds) {
		return false
	}
	legacyMark, _ := t.Account.FindMark(conversation.ID.BuildRegisterKey(account.KindReadMark), true)
	return t.Account.WasTextRead(conversation.ID, message.ID) || legacyMark.Covers(message.Sequence, message.Round)
}

// mayTimerHaveEnded reports whether a timer that started when message was stored would have ended before the restore.
func (t *Table) mayTimerHaveEnded(message *schema.Message, timerSeconds uint32) bool {
	return timerSeconds != 0 && message.Round+t.Network.CountRounds(time.Duration(timerSeconds)*time.Second) <= t.Profile.RestoredRound
}

// ApplyReadTexts takes another copy's record of account.KindReadTexts. If that was written after this copy was taken, its writer had
// every text of this copy. So its ThroughRound decides for the unread ones that are too old for the log to name.
func (t *Table) ApplyReadTexts(conversationID schema.ID, record *account.Record) {
	read, _ := account.Decode[account.ReadTexts](record)
	replay, firstLiveRound := t.Profile.Replay, t.Clock.GetFirstLiveRound(t.Profile.RestoredRound)
	if replay == nil || t.Account.GetRound(record.Timestamp) < replay.FirstRound {
		return
	}
	span := SelectUnread(conversationID)
	span.End = schema.TableUnread.BuildKey(schema.TableHistory.BuildKey(conversationID[:],
		schema.EncodeUint64(min(firstLiveRound, read.ThroughRound)+t.Network.CountRounds(clock.MaxAnnouncementDelay)+1)))
	for _, text := range t.ListReferencedMessages(span, math.MaxInt) {
		if text.Round < firstLiveRound && text.Round <= read.ThroughRound && text.ExpiryMs == 0 && t.mayTimerHaveEnded(text, text.TimerSeconds) {
			t.DeleteMessage(text)
		}
	}
}

// hasPostDisappeared is hasDisappeared for a new post. That of another copy of the profile started its timer when it was stored.
func (t *Table) hasPostDisappeared(conversation *schema.Conversation, post *schema.Message) bool {
	if post.Author == t.Profile.MemberKey {
		return post.TimerSeconds != 0 && getOwnPostExpiryMs(post) <= t.Clock.GetNetworkTime().UnixMilli()
	}
	return post.TimerSeconds != 0 && t.hasDisappeared(conversation, post, post.TimerSeconds)
}

func getOwnPostExpiryMs(post *schema.Message) int64 {
	return post.TimeMs + 1000*int64(post.TimerSeconds)
}

// DeleteDisappearedTexts applies the rule of ScreenDisappearedText to the texts that the backup held unread, and
// the marks of RecordSentMark to those that it held unsent.
func (t *Table) DeleteDisappearedTexts(conversation *schema.Conversation) {
	for _, entry := range t.ListHeldEntries(conversation.ID[:]) {
		mark, isDelivered := t.Account.FindMark(entry.MessageID.BuildRegisterKey(account.KindReadMark), true)
		if message := t.FindMessage(entry.MessageID); message != nil && isDelivered {
			t.SettleHeldMessage(message, mark.Round)
			if mark.Covers(message.Sequence, message.Round) {
				t.DeleteMessage(message)
			}
		}
	}
	for _, message := range t.ListReferencedMessages(SelectUnread(conversation.ID), math.MaxInt) {
		if t.hasUnreadVersionDisappeared(conversation, message) {
			t.DeleteMessage(message)
		} else {
			t.noteReturnedText(conversation, message, message.TimerSeconds)
		}
	}
}

// hasUnreadVersionDisappeared is hasDisappeared for a stored unread text. If its timer runs, only its edit is unread.
func (t *Table) hasUnreadVersionDisappeared(conversation *schema.Conversation, text *schema.Message) bool {
	if text.ExpiryMs == 0 {
		return t.hasDisappeared(conversation, text, text.TimerSeconds)
	}
	edit := t.FindMessage(text.GetEditID())
	return edit != nil && t.mayTimerHaveEnded(edit, text.TimerSeconds) && t.Account.WasTextRead(conversation.ID, edit.ID)
}

// RecordSentMark logs a mark under the ID of a delivered text with IsUnsentInBackup, which no contact returns.
// sequence is 0 at the delivery, and the text's own at its deletion.
func (t *Table) RecordSentMark(message *schema.Message, sequence uint64) {
	if message.IsUnsentInBackup && message.State == schema.MessageDelivered {
		t.Account.RaiseMark(message.ID.BuildRegisterKey(account.KindReadMark), account.Mark{Sequence: sequence, Round: message.Round})
		if sequence != 0 { // The mark expires from the log, and the backup does not.
			t.Account.RecordFact(account.NewKey(account.KindTextDeletion, account.BuildTextSubject(message.ConversationID, message.ID)), true)
		}
	}
}
