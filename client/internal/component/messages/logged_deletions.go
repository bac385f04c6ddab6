package messages

import (
	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
)

// A deletion for everyone expires from the mailboxes, and an older backup holds its text for ever. So a register outlasts it.

// recordDeletionForEveryone follows the change of target by action, which may be any.
func (t *Table) recordDeletionForEveryone(action, target *schema.Message, wasDeleted bool) {
	key := buildDeletionKey(target)
	switch _, isRecorded := account.Decode[uint64](t.Account.Find(key)); {
	case !target.IsDeleted() && wasDeleted:
		t.Account.RecordFact(key, nil)
	case target.IsDeleted() && !isRecorded && action.Content.Kind == franking.KindDeletion && action.State == schema.MessageDelivered:
		t.Account.RecordFact(key, action.Round)
	}
}

// ApplyLoggedDeletions applies each deletion for everyone that another copy has logged, and that this one may never read.
// It follows a replay and each daily review.
func (t *Table) ApplyLoggedDeletions(eraseText func(*schema.Message)) {
	for _, record := range t.Account.ListKind(account.KindDeletionForEveryone) {
		id, _ := account.ParseTextSubject(record.Key, schema.ID{})
		if !record.IsForeign {
			continue
		}
		text := t.FindMessage(id)
		if text == nil {
			continue
		}
		switch round, isDeleted := t.findLoggedDeletion(text); {
		case !isDeleted:
		case t.conversations.ByID[text.ConversationID].Group != nil: // Its mailbox has the action until that expires.
			if t.Clock.IsExpired(round) && !text.IsDeleted() {
				eraseText(text)
			}
		case t.Clock.IndexRound >= round+t.Network.CountRounds(directory.ReportWindow):
			eraseText(text)
		default:
			t.hideDeletedText(text)
		}
	}
}

// findLoggedDeletion returns the round in which another copy of the profile saw text deleted for everyone.
func (t *Table) findLoggedDeletion(text *schema.Message) (round uint64, isDeleted bool) {
	record := t.Account.Find(buildDeletionKey(text))
	round, isDeleted = account.Decode[uint64](record)
	return round, isDeleted && record.IsForeign
}

// hideDeletedText applies the logged deletion of a direct text, if there is one. Only the contact could return the action itself,
// and only the text's author can have written it. The text stays for a report.
func (t *Table) hideDeletedText(text *schema.Message) {
	if round, isDeleted := t.findLoggedDeletion(text); isDeleted && !text.IsDeleted() {
		t.storeAction(&schema.Message{
			ID: schema.DeriveID(append([]byte("logged deletion\x00"), text.ID[:]...)), ConversationID: text.ConversationID, Author: text.Author,
			Content: franking.Content{Kind: franking.KindDeletion}, State: schema.MessageDelivered, Target: text.GetReference(),
			Round: round, Sequence: text.Sequence + 1,
		})
	}
}

func buildDeletionKey(text *schema.Message) account.Key {
	return account.NewKey(account.KindDeletionForEveryone, account.BuildTextSubject(text.ConversationID, text.ID))
}
