package messages

import (
	"math"
	"slices"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/directory"
)

func (t *Table) IsDeclinedText(message *schema.Message) bool {
	mark, _ := t.Account.FindMark(message.ConversationID.BuildRegisterKey(account.KindDeclinedMark), false)
	return message.Content.Kind.IsMessage() && mark.Covers(message.Sequence, message.Round)
}

func (t *Table) MarkDeclinedTextsRead(conversation *schema.Conversation) {
	for _, message := range t.ListReferencedMessages(SelectUnread(conversation.ID), math.MaxInt) {
		t.MarkDeclinedTextRead(message)
	}
}

// MarkDeclinedTextRead lets no timer end while its text can be reported.
func (t *Table) MarkDeclinedTextRead(message *schema.Message) {
	t.clearUnread(message)
	t.startTimerAtLeast(message, t.Network.CloseTime(message.Round).Add(directory.ReportWindow).Sub(t.Clock.GetNetworkTime()))
	t.PutMessage(message)
}

// MarkDeclinedTextsUnread undoes MarkDeclinedTextsRead for disappearing texts, whose timers then start at reading.
func (t *Table) MarkDeclinedTextsUnread(conversation *schema.Conversation) {
	for _, message := range slices.Collect(t.ScanTexts(conversation)) {
		if message.Author != t.Profile.MemberKey && message.ExpiryMs > t.Clock.GetNetworkTime().UnixMilli()+1000*int64(message.TimerSeconds) {
			t.DB.Delete(buildExpiryKey(message))
			message.ExpiryMs = 0
			t.clearUnread(message) // It may have an unread edit.
			t.markUnread(message)
		}
	}
}
