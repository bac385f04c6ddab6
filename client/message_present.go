package client

import (
	"cmp"
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
)

func (t *messageTable) emitMessage(kind EventKind, stored *messageRecord) {
	if conversation := t.conversations.byID[stored.ConversationID]; conversation != nil && conversation.isDeletedGroup() {
		return
	}
	message := t.presentMessage(stored)
	t.events.emitEvent(Event{Kind: kind, ConversationID: message.ConversationID, Message: &message})
}

func (t *messageTable) presentMessage(stored *messageRecord) Message {
	message := Message{
		ID: stored.ID.String(), ConversationID: stored.ConversationID.String(), Kind: stored.Content.Kind.String(),
		Direction: Outgoing, State: stored.State, Sender: franking.FormatFingerprint(stored.Author), SenderName: t.profile.Name,
		Text: stored.Content.Text, ReplyTo: stored.ReplyTo.String(), Time: time.UnixMilli(stored.TimeMs),
		IsUnread: stored.IsUnread, Round: stored.Round, Tag: stored.Tag, TimerSeconds: stored.TimerSeconds, IsCancelling: stored.IsCancelling,
	}
	if stored.Author != t.profile.MemberKey {
		message.Direction, message.SenderName = Incoming, t.findSenderName(stored)
		frankedMs := max(stored.TimeMs, t.network.CloseTime(stored.Round).UnixMilli()) // A renewed post keeps its time.
		message.ReportableUntil, message.IsLate = time.UnixMilli(frankedMs).Add(directory.MessageLifetime), stored.IsLate
		message.IsAfterRemoval = stored.isInHistory() && t.conversations.byID[stored.ConversationID].Group != nil &&
			t.openLog(stored.ConversationID).WasRemoved(stored.Author, stored.Round)
	}
	message.IsFromOtherCopy = stored.IsRecovered && message.Direction == Outgoing
	if stored.ExpiryMs != 0 {
		message.ExpiresAt = time.UnixMilli(stored.ExpiryMs)
	}
	return message
}

func (t *messageTable) findSenderName(message *messageRecord) string {
	if message.Content.Kind == franking.KindContactRequest {
		return message.Content.Name
	}
	if conversation := t.conversations.byID[message.ConversationID]; conversation.Contact != nil && conversation.Name != "" {
		return conversation.Name
	}
	switch {
	case message.AuthorName != "":
		return message.AuthorName
	case message.Content.Kind == franking.KindText:
		return t.openLog(message.ConversationID).FindAuthorName(message.Author, cmp.Or(message.OriginalRound, message.Round), message.Sequence)
	}
	return t.authors.loadAuthor(message.ConversationID, message.Author).Name
}
