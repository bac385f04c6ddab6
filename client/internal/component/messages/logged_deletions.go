package messages

import (
	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
)

// A deletion for everyone expires from the mailboxes, and an older backup holds its text for ever. So a register outlasts it.

// recordDeletionForEveryone follows the change of target by action, which may be any.
func (t *Table) recordDeletionForEveryone(action, target *schema.Message, wasDeleted bool) {
	key := account.NewKey(account.KindDeletionForEveryone, account.BuildTextSubject(target.ConversationID, target.ID))
	switch _, isRecorded := account.Decode[uint64](t.Account.Find(key)); {
	case !target.IsDeleted() && wasDeleted:
		t.Account.RecordFact(key, nil)
	case target.IsDeleted() && !isRecorded && action.Content.Kind == franking.KindDeletion && action.State == schema.MessageDelivered:
		t.Account.RecordFact(key, action.Round)
	}
}

// EraseTextsOfExpiredDeletions erases each text whose deletion for everyone another copy has logged, and this one can no longer read.
func (t *Table) EraseTextsOfExpiredDeletions(eraseText func(*schema.Message)) {
	for _, record := range t.Account.ListKind(account.KindDeletionForEveryone) {
		id, _ := account.ParseTextSubject(record.Key, schema.ID{})
		round, ok := account.Decode[uint64](record)
		if !ok || !record.IsForeign || !t.Clock.IsExpired(round) {
			continue
		}
		if text := t.FindMessage(id); text != nil && !text.IsDeleted() {
			if _, isOfChat := account.ParseTextSubject(record.Key, text.ConversationID); isOfChat {
				eraseText(text)
			}
		}
	}
}
