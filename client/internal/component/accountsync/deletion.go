package accountsync

import (
	"fmt"
	"math"
	"slices"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/resends"
	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/schema"
)

// DeleteText is Client.DeleteMessage.
func (a *Applier) DeleteText(messageID string) error {
	message, err := a.messages.GetMessage(messageID)
	if err != nil {
		return err
	}
	if !message.State.IsFinal() || !message.Content.Kind.IsMessage() && (!message.IsAction() || message.State == schema.MessageDelivered) {
		return fmt.Errorf("%w: only a delivered, failed or cancelled text can be deleted", schema.ErrNotAllowed)
	}
	a.Account.WriteChoice(account.NewKey(account.KindTextDeletion, account.BuildTextSubject(message.ConversationID, message.ID)), true)
	return nil
}

func (a *Applier) applyTextDeletion(key account.Key) {
	id, _ := account.ParseTextSubject(key, schema.ID{})
	message := a.messages.FindMessage(id)
	if message == nil {
		return
	}
	if _, isOfChat := account.ParseTextSubject(key, message.ConversationID); isOfChat {
		a.eraseText(message)
	}
}

// eraseText also ends the writing of a text that an older copy still has in its outbox.
func (a *Applier) eraseText(message *schema.Message) {
	a.outbox.RemoveEntries(slices.DeleteFunc(slices.Clone(a.outbox.Entries), func(entry *schema.OutboxEntry) bool {
		return entry.MessageID != message.ID || message.State.IsFinal()
	})...)
	a.inbox.EraseText(message)
}

// applyRetainedTexts erases the disappearing texts that a backup holds unread, and that were gone at an upgrade.
func (a *Applier) applyRetainedTexts(conversationID schema.ID) {
	for _, message := range a.messages.ListReferencedMessages(messages.SelectUnread(conversationID), math.MaxInt) {
		if message.TimerSeconds != 0 && a.Account.WasTextErased(conversationID, message.ID, message.Round) {
			a.eraseText(message)
		}
	}
}

// canEraseChat is false for a group that this member has not left.
func canEraseChat(conversation *schema.Conversation) bool {
	g := conversation.Group
	return g == nil || g.State == nil || g.IsReadingBacklog() || conversation.State == schema.ConversationLeft ||
		g.HasIntent(schema.IntentLeave)
}

// DeleteChat is Client.DeleteConversation.
func (a *Applier) DeleteChat(conversation *schema.Conversation) error {
	if !canEraseChat(conversation) {
		return fmt.Errorf("%w: leave the group first", schema.ErrNotAllowed)
	}
	key := conversation.ID.BuildRegisterKey(account.KindChatDeletion)
	deletion, _ := account.Decode[account.ChatDeletion](a.Account.Find(key))
	deletion.ReadRound = a.findReadRound(conversation)
	for message := range a.messages.ScanTexts(conversation) {
		deletion.AddText(message.ID, message.Round)
	}
	a.conversations.SetNickname(conversation.ID, nil)
	a.Account.WriteChoice(key, deletion)
	return nil
}

// findReadRound returns the round through which the conversation has no unread record.
func (a *Applier) findReadRound(conversation *schema.Conversation) uint64 {
	round := a.Clock.IndexRound
	if conversation.Group != nil {
		round = min(round, a.Clock.BroadcastRound)
	}
	for _, r := range a.readers.Pending {
		if r.OwnerID == conversation.ID {
			round = min(round, max(r.FindOldestRound(), 1)-1)
		}
	}
	return round
}

// RecordOpenedSequences follows the loading of the conversations.
func (a *Applier) RecordOpenedSequences() {
	a.openedSequences = map[schema.ID]uint64{}
	for id, conversation := range a.conversations.ByID {
		a.openedSequences[id] = conversation.Sequence
	}
}

// isUnknownToOtherCopies reports whether message was queued by this process, or after a restore or a copy of the files.
// Its time cannot show that, because a step of the clock can make a correction date it as early as the backup.
func (a *Applier) isUnknownToOtherCopies(message *schema.Message) bool {
	if message.Round != 0 { // Only a snapshot writes a text before its replay.
		return a.Profile.Replay != nil && message.Sequence > a.openedSequences[message.ConversationID]
	}
	return slices.ContainsFunc(a.outbox.Entries, func(entry *schema.OutboxEntry) bool {
		return entry.MessageID == message.ID && a.Profile.Branch.IsAfterCopy(entry.Origin)
	})
}

// applyChatDeletion erases the chat. If this copy has used it since, or has not left it, it erases only the deleted texts.
func (a *Applier) applyChatDeletion(id schema.ID, record *account.Record) {
	a.Account.EvictChat(id, record.Timestamp)
	conversation := a.conversations.ByID[id]
	deletion, ok := account.Decode[account.ChatDeletion](record)
	if conversation == nil || !ok {
		return
	}
	texts := slices.Collect(a.messages.ScanTexts(conversation))
	textCount := len(texts)
	texts = slices.DeleteFunc(texts, func(message *schema.Message) bool {
		if message.Round == 0 { // This copy has not sent it.
			return record.IsForeign && (a.isUnknownToOtherCopies(message) || message.TimeMs > record.Timestamp.Time().UnixMilli())
		}
		// Copied files can write a queued text again before they have read the log.
		wasQueued := message.Author == a.Profile.MemberKey && !a.isUnknownToOtherCopies(message) &&
			projection.GetSequenceRound(message.Sequence) <= deletion.ReadRound
		return !wasQueued && !deletion.CoversStoredText(message.ID, message.Round)
	})
	beginning := a.Account.Find(id.BuildRegisterKey(account.KindContact))
	if conversation.Group != nil {
		beginning = a.Account.Find(schema.GetMembershipID(conversation).BuildRegisterKey(account.KindMembership))
	}
	isReopened := beginning != nil && !beginning.IsUnapplied && beginning.Timestamp > record.Timestamp && conversation.IsListed()
	// Copied files can read a later text before the log, and lack the keys for it. Only its record here makes them ask for it.
	awaitsLaterText := record.IsForeign && slices.ContainsFunc(a.resends.ListUnreadable(id), func(unreadable *resends.Unreadable) bool {
		return !deletion.CoversStoredText(unreadable.ID, unreadable.Head.Round)
	})
	if len(texts) == textCount && !isReopened && !awaitsLaterText && canEraseChat(conversation) {
		a.eraseChat(conversation)
		return
	}
	for _, message := range texts {
		a.eraseText(message)
	}
}

// eraseChat requires canEraseChat.
func (a *Applier) eraseChat(conversation *schema.Conversation) {
	switch g := conversation.Group; {
	case a.outbox.MayBeAccepted(conversation) || a.Account.IsReplaying && g != nil && conversation.State == schema.ConversationPending:
		a.versions.WithdrawRequests(conversation)
	case g == nil || g.State == nil:
		a.contacts.EraseConversation(conversation)
	case g.IsReadingBacklog():
		a.versions.CloseGroup(conversation, schema.ConversationLeft)
		a.contacts.EraseConversation(conversation)
	default:
		a.versions.HideGroup(conversation)
	}
	if a.conversations.ByID[conversation.ID] == nil && !a.Account.IsReplaying { // Another copy may have added the contact.
		for _, kind := range []account.Kind{account.KindContact, account.KindVerification, account.KindTimer, account.KindRetainedTexts} {
			a.Account.EvictSeries(conversation.ID.BuildRegisterKey(kind))
		}
	}
}
