package client

import (
	"fmt"
	"math"
	"slices"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/franking"
)

// deleteText is Client.DeleteMessage.
func (a *accountApplier) deleteText(messageID string) error {
	message, err := a.messages.getMessage(messageID)
	if err != nil {
		return err
	}
	if !message.State.IsFinal() || message.Content.Kind != franking.KindText {
		return fmt.Errorf("%w: only a delivered, failed or cancelled text can be deleted", ErrNotAllowed)
	}
	a.account.writeChoice(account.NewKey(account.KindTextDeletion, account.BuildTextSubject(message.ConversationID, message.ID)), true)
	return nil
}

func (a *accountApplier) applyTextDeletion(key account.Key) {
	id, _ := account.ParseTextSubject(key, identifier{})
	message := a.messages.findMessage(id)
	if message == nil {
		return
	}
	if _, isOfChat := account.ParseTextSubject(key, message.ConversationID); isOfChat {
		a.eraseText(message)
	}
}

// eraseText also ends the writing of a text that an older copy still has in its outbox.
func (a *accountApplier) eraseText(message *messageRecord) {
	a.outbox.removeEntries(slices.DeleteFunc(slices.Clone(a.outbox.entries), func(entry *outboxEntry) bool {
		return entry.MessageID != message.ID || message.State.IsFinal()
	})...)
	a.inbox.eraseText(message)
}

// isDeletedText reports whether a replay must drop message, because a copy of the profile has deleted it.
func (t *messageTable) isDeletedText(conversation *conversationRecord, message *messageRecord) bool {
	return message.Round <= t.profile.RestoredRound && (t.account.IsTextDeleted(conversation.ID, message.ID, message.Round) ||
		message.Author != t.profile.MemberKey && t.account.WasTextErased(conversation.ID, message.ID, message.Round))
}

// applyRetainedTexts erases the disappearing texts that a backup holds unread, and that were gone at an upgrade.
func (a *accountApplier) applyRetainedTexts(conversationID identifier) {
	for _, message := range a.messages.listReferencedMessages(selectUnread(conversationID), math.MaxInt) {
		if message.TimerSeconds != 0 && a.account.WasTextErased(conversationID, message.ID, message.Round) {
			a.eraseText(message)
		}
	}
}

// canEraseChat is false for a group that this member has not left.
func canEraseChat(conversation *conversationRecord) bool {
	g := conversation.Group
	return g == nil || g.state == nil || g.isReadingBacklog() || conversation.State == ConversationLeft || g.hasIntent(intentLeave)
}

// deleteChat is Client.DeleteConversation.
func (a *accountApplier) deleteChat(conversation *conversationRecord) error {
	if !canEraseChat(conversation) {
		return fmt.Errorf("%w: leave the group first", ErrNotAllowed)
	}
	key := conversation.ID.buildRegisterKey(account.KindChatDeletion)
	deletion, _ := account.Decode[account.ChatDeletion](a.account.Find(key))
	deletion.ReadRound = a.findReadRound(conversation)
	for message := range a.messages.scanTexts(conversation) {
		deletion.AddText(message.ID, message.Round)
	}
	a.conversations.setNickname(conversation.ID, nil)
	a.account.writeChoice(key, deletion)
	return nil
}

// findReadRound returns the round through which the conversation has no unread record.
func (a *accountApplier) findReadRound(conversation *conversationRecord) uint64 {
	round := a.clock.IndexRound
	if conversation.Group != nil {
		round = min(round, a.clock.BroadcastRound)
	}
	for _, r := range a.readers.pending {
		if r.ownerID == conversation.ID {
			round = min(round, max(r.cursors[0].OldestRound, 1)-1)
		}
	}
	return round
}

// applyChatDeletion erases the chat. If this copy has used it since, or has not left it, it erases only the deleted texts.
func (a *accountApplier) applyChatDeletion(id identifier, record *account.Record) {
	a.account.EvictChat(id, record.Timestamp)
	conversation := a.conversations.byID[id]
	deletion, ok := account.Decode[account.ChatDeletion](record)
	if conversation == nil || !ok {
		return
	}
	texts := slices.Collect(a.messages.scanTexts(conversation))
	textCount := len(texts)
	texts = slices.DeleteFunc(texts, func(message *messageRecord) bool {
		if message.Round == 0 { // This copy has not sent it.
			return record.IsForeign && message.TimeMs > record.Timestamp.Time().UnixMilli()
		}
		// Copied files can write a queued text again before they have read the log.
		wasQueued := message.Author == a.profile.MemberKey && getSequenceRound(message.Sequence) <= deletion.ReadRound
		return !wasQueued && !deletion.CoversStoredText(message.ID, message.Round)
	})
	beginning := a.account.Find(id.buildRegisterKey(account.KindContact))
	if conversation.Group != nil {
		beginning = a.account.Find(getMembershipID(conversation).buildRegisterKey(account.KindMembership))
	}
	isReopened := beginning != nil && !beginning.IsUnapplied && beginning.Timestamp > record.Timestamp && conversation.isListed()
	if len(texts) == textCount && !isReopened && canEraseChat(conversation) {
		a.eraseChat(conversation)
		return
	}
	for _, message := range texts {
		a.eraseText(message)
	}
}

// eraseChat requires canEraseChat.
func (a *accountApplier) eraseChat(conversation *conversationRecord) {
	switch g := conversation.Group; {
	case a.outbox.mayBeAccepted(conversation) || a.account.isReplaying && g != nil && conversation.State == ConversationPending:
		a.versions.withdrawRequests(conversation)
	case g == nil || g.state == nil:
		a.contacts.eraseConversation(conversation)
	case g.isReadingBacklog():
		a.versions.closeGroup(conversation, ConversationLeft)
		a.contacts.eraseConversation(conversation)
	default:
		a.versions.hideGroup(conversation)
	}
	if a.conversations.byID[conversation.ID] == nil && !a.account.isReplaying { // Another copy may have added the contact.
		for _, kind := range []account.Kind{account.KindContact, account.KindVerification, account.KindTimer, account.KindRetainedTexts} {
			a.account.EvictSeries(conversation.ID.buildRegisterKey(kind))
		}
	}
}
