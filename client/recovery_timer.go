package client

import (
	"math"
	"time"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/channel"
)

// The mailboxes keep a text after it has disappeared. So a profile logs how far it has read each contact's disappearing
// texts, and a restored copy drops those whose timers have ended. It shows the unread ones, whose timers never started.

func (m *messageRecord) getMark() account.Mark {
	return account.Mark{Sequence: m.Sequence, Round: m.Round}
}

// recordReadMark follows the start of an incoming text's timer.
func (t *messageTable) recordReadMark(message *messageRecord) {
	if message.TimerSeconds != 0 {
		t.account.raiseMark(message.ConversationID.buildRegisterKey(account.KindReadMark), message.getMark())
	}
}

// screenDisappearedText takes each new text of a contact, and reports whether it must not be shown: the copy of the
// profile that this one replaces has deleted it, or has read it and its timer may have ended before the restore.
func (t *messageTable) screenDisappearedText(conversation *conversationRecord, message *messageRecord) bool {
	timerSeconds := conversation.Contact.selectTimer(message)
	if t.isDeletedText(conversation, message) || t.hasDisappeared(conversation, message, timerSeconds) {
		return true
	}
	t.noteReturnedText(conversation, message, timerSeconds)
	return false
}

// noteReturnedText takes each unread text that a restore keeps. A reading without a connection leaves no trace in the log.
func (t *messageTable) noteReturnedText(conversation *conversationRecord, message *messageRecord, timerSeconds uint32) {
	if timerSeconds != 0 && message.Round <= t.profile.RestoredRound && conversation.isListed() {
		t.timeline.notices.addNotice(NoticeTextsReturned, conversation.ID, t.network.CloseTime(message.Round))
	}
}

func (t *messageTable) hasDisappeared(conversation *conversationRecord, message *messageRecord, timerSeconds uint32) bool {
	mark, _ := t.account.FindMark(conversation.ID.buildRegisterKey(account.KindReadMark), true)
	endRound := message.Round + t.network.CountRounds(time.Duration(timerSeconds)*time.Second)
	return timerSeconds != 0 && mark.Covers(message.Sequence, message.Round) && endRound <= t.profile.RestoredRound
}

// deleteDisappearedTexts applies the rule of screenDisappearedText to the texts that the backup held unread, and
// the marks of recordSentMark to those that it held unsent.
func (t *messageTable) deleteDisappearedTexts(conversation *conversationRecord) {
	for _, entry := range t.listHeldEntries(conversation.ID[:]) {
		mark, isDelivered := t.account.FindMark(entry.MessageID.buildRegisterKey(account.KindReadMark), true)
		if message := t.findMessage(entry.MessageID); message != nil && isDelivered {
			if t.settleHeldMessage(message, mark.Round); mark.Covers(message.Sequence, message.Round) {
				t.deleteMessage(message)
			}
		}
	}
	for _, message := range t.listReferencedMessages(selectUnread(conversation.ID), math.MaxInt) {
		if t.hasDisappeared(conversation, message, message.TimerSeconds) {
			t.deleteMessage(message)
		} else {
			t.noteReturnedText(conversation, message, message.TimerSeconds)
		}
	}
}

// markTextsInBackup precedes a backup, and sets IsUnsentInBackup.
func (o *outbox) markTextsInBackup() {
	for _, entry := range append(o.messages.listHeldEntries(nil), o.entries...) {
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
		t.account.raiseMark(message.ID.buildRegisterKey(account.KindReadMark), account.Mark{Sequence: sequence, Round: message.Round})
	}
}

// findUnloggedAttempt returns the period in which entry, a text with IsUnsentInBackup, is written in round, unless the log has that.
func (l *profileLog) findUnloggedAttempt(entry *outboxEntry, round uint64) (period channel.Period, isUnlogged bool) {
	if entry.Route.Kind != routeContact || entry.AbandonedState != "" || !l.profile.HasLog {
		return period, false
	}
	if message := l.outbox.findEntryMessage(entry); message == nil || !message.IsUnsentInBackup {
		return period, false
	}
	period = channel.FindPeriod(l.network, round, l.conversations.byID[entry.ConversationID].State == ConversationPending)
	record := l.account.Find(entry.MessageID.buildRegisterKey(account.KindAttempt))
	logged, _ := account.Decode[channel.Period](record)
	return period, logged != period || record.LoggedRound == 0
}

// recordAttempts precedes the slots of round. The profile may be lost between a text's delivery and the entry that logs it.
func (l *profileLog) recordAttempts(round uint64) {
	for _, entry := range l.outbox.entries {
		if period, isUnlogged := l.findUnloggedAttempt(entry, round); isUnlogged {
			l.account.recordFact(entry.MessageID.buildRegisterKey(account.KindAttempt), period)
		}
	}
}

// queryHeldTexts asks the mailbox whether another copy has stored the disappearing texts that the backup held unsent.
// It writes none of them. An earlier release logged no attempt, so the period of its last entry stands for that.
func (p *profileRecovery) queryHeldTexts(conversation *conversationRecord) {
	for _, entry := range p.messages.listHeldEntries(conversation.ID[:]) {
		message := p.messages.findMessage(entry.MessageID)
		if message == nil || message.TimerSeconds == 0 || p.messages.takeHeldEntry(message) == nil {
			continue
		}
		period, isLogged := account.Decode[channel.Period](p.account.Find(message.ID.buildRegisterKey(account.KindAttempt)))
		if !isLogged {
			period = channel.FindPeriod(p.network, max(p.profile.OtherCopyRound, p.openedIndexRound), false)
		}
		for _, fragment := range entry.Fragments {
			if fragment.isAbsent() || isLogged && !fragment.IsStored {
				fragment.Mailbox, fragment.AttemptRound = channel.Mailbox{Key: entry.Route.Key, Period: period}, max(period.FirstRound, 1)
			}
		}
		entry.WasHeld, entry.AbandonedState = true, MessageCancelled // Without every fragment it is held again.
		p.outbox.appendEntry(entry)
	}
}
