package messages

import (
	"math"
	"slices"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/schema"
)

// A read position only keeps a restore from showing old texts as unread. It starts no timer, and causes no log entry of its own.

// recordReadPosition follows a reading. It records nothing while the conversation has a text that is unread, or yet to arrive.
func (t *Table) recordReadPosition(conversation *schema.Conversation) {
	if conversation.UnreadCount > 0 || conversation.IsBehind || t.Profile.Replay != nil {
		return
	}
	var round uint64
	for text := range t.ScanTextsBackward(conversation) {
		if round = text.Round; text.Author != t.Profile.MemberKey {
			break
		}
	}
	key := conversation.ID.BuildRegisterKey(account.KindReadPosition)
	if previous, _ := account.Decode[uint64](t.Account.Find(key)); round > previous {
		t.Account.RecordFact(key, round)
	}
}

// wasReadByOtherCopy is false for a disappearing text, whose reading account.KindReadTexts records exactly.
func (t *Table) wasReadByOtherCopy(conversationID schema.ID, text *schema.Message) bool {
	record := t.Account.Find(conversationID.BuildRegisterKey(account.KindReadPosition))
	round, ok := account.Decode[uint64](record)
	return ok && record.IsForeign && text.TimerSeconds == 0 && !text.HasUnreadEdit && text.Round <= round
}

// ApplyReadPosition marks the texts that a backup held unread, and that another copy of the profile has read.
func (t *Table) ApplyReadPosition(conversationID schema.ID) {
	t.MarkTextsRead(slices.DeleteFunc(t.ListReferencedMessages(SelectUnread(conversationID), math.MaxInt), func(text *schema.Message) bool {
		return !t.wasReadByOtherCopy(conversationID, text)
	}))
}
