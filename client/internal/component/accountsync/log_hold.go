package accountsync

import (
	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/schema"
)

// MustHoldEntry reports whether entry must wait until the log has been written or read.
func (l *Log) MustHoldEntry(conversation *schema.Conversation, entry *schema.OutboxEntry) bool {
	if _, isUnlogged := l.findUnloggedAttempt(entry, l.Clock.FilledRound); isUnlogged || l.isReplacementUnlogged(entry) {
		return true
	}
	if entry.WasHeld && l.Profile.IsKnownOutdated() { // The log may show that another copy has replaced it.
		return true
	}
	if l.isUnlogged(conversation) || l.mayReplaceName(conversation, entry) || l.mayMoveNickname(conversation) && entry.IsUnattemptedText() {
		return true
	}
	// The log may hold a membership, whose author key the approval of a request would replace.
	return entry.Route.Kind == schema.RouteRequest && conversation.Group != nil && l.mayLackMembership(conversation) ||
		(entry.Route.Kind == schema.RoutePost || entry.Route.Kind == schema.RouteResponse) && l.mayHaveEndedMembership(conversation)
}

// mayMoveNickname reports whether the unread log may show that the nickname of conversation no longer names it.
func (l *Log) mayMoveNickname(conversation *schema.Conversation) bool {
	return conversation.Name != "" && l.MayLackSettings()
}

// MayLackSettings reports whether the log may hold an earlier run's settings that this copy has not applied.
func (l *Log) MayLackSettings() bool {
	return l.Profile.HasLog && (!l.hasReadEarlierRuns || l.Profile.Replay != nil)
}

// RecordSentText takes the conversation of each direct text. The caller saves it.
func (l *Log) RecordSentText(conversation *schema.Conversation) {
	if round := max(l.Clock.GetCurrentRound(), l.Clock.FilledRound); l.Profile.HasLog && round >= conversation.Contact.LeaseEndRound {
		conversation.Contact.LeaseEndRound = round + l.Network.CountRounds(LogActivityInterval)
		l.RequestEntry()
	}
}

// mayReplaceName reports whether entry waits because the unread log may replace the display name that it carries.
// A pending contact's other entries wait too, because they must not precede the request by clock.MaxAnnouncementDelay.
func (l *Log) mayReplaceName(conversation *schema.Conversation, entry *schema.OutboxEntry) bool {
	hasName := entry.Introduction != nil || entry.IsAnnouncement || entry.Route.Kind == schema.RouteAnnouncement && len(entry.Content) > 0
	return l.MayLackSettings() && (hasName || conversation.State == schema.ConversationPending) && !entry.IsAttempted()
}

// findUnloggedAttempt returns the period in which entry, a text with IsUnsentInBackup, is written in round, unless the log has that.
func (l *Log) findUnloggedAttempt(entry *schema.OutboxEntry, round uint64) (period channel.Period, isUnlogged bool) {
	if entry.Route.Kind != schema.RouteContact || entry.AbandonedState != "" || !l.Profile.HasLog {
		return period, false
	}
	if message := l.outbox.FindEntryMessage(entry); message == nil || !message.IsUnsentInBackup {
		return period, false
	}
	period = channel.FindPeriod(l.Network, round, l.conversations.ByID[entry.ConversationID].State == schema.ConversationPending)
	record := l.Account.Find(entry.MessageID.BuildRegisterKey(account.KindAttempt))
	logged, _ := account.Decode[channel.Period](record)
	return period, logged != period || record.LoggedRound == 0
}

// RecordAttempts precedes the slots of round. The profile may be lost between a text's delivery and the entry that logs it.
func (l *Log) RecordAttempts(round uint64) {
	for _, entry := range l.outbox.Entries {
		if period, isUnlogged := l.findUnloggedAttempt(entry, round); isUnlogged {
			l.Account.RecordFact(entry.MessageID.BuildRegisterKey(account.KindAttempt), period)
		}
	}
}

// RecordReplacement tells older copies of the profile never to send the envelope with replacedID. The entry of
// replacement waits until that is logged, or a restore could deliver both.
func (l *Log) RecordReplacement(conversationID, replacedID, replacementID schema.ID) {
	l.Account.RecordFact(buildTextDeletionKey(conversationID, replacedID), true)
	for _, entry := range l.outbox.Entries {
		if entry.MessageID == replacementID {
			entry.ReplacedID = replacedID
			l.DB.SaveRecord(entry)
		}
	}
}

func (l *Log) isReplacementUnlogged(entry *schema.OutboxEntry) bool {
	return !entry.ReplacedID.IsZero() && l.Account.IsUnlogged(buildTextDeletionKey(entry.ConversationID, entry.ReplacedID))
}

func buildTextDeletionKey(conversationID, messageID schema.ID) account.Key {
	return account.NewKey(account.KindTextDeletion, account.BuildTextSubject(conversationID, messageID))
}

// WasSealedBeforeOpening takes one of this member's messages.
func (l *Log) WasSealedBeforeOpening(message *schema.Message) bool {
	return message.Sequence <= l.applier.openedSequences[message.ConversationID]
}
