package sendgate

import (
	"slices"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/schema"
)

// An envelope is sealed when it is queued. This file replaces one whose display name the member has changed since,
// or whose date a correction of the time has shown to be too early.

// buildDeletionKey returns the key of the register which tells an older copy of the profile that e has been replaced.
func buildDeletionKey(e *schema.OutboxEntry) account.Key {
	envelopeID := e.DeriveEnvelopeID()
	return account.NewKey(account.KindTextDeletion, account.BuildTextSubject(e.ConversationID, envelopeID))
}

func (g *Gate) resealEntry(conversation *schema.Conversation, entry *schema.OutboxEntry) {
	if entry.Route.Kind == schema.RouteResponse {
		g.sender.ResealResponse(conversation, entry)
		return
	}
	if entry.IsRetransmission {
		g.retransmitter.SealRetransmission(conversation, entry)
		return
	}
	g.Account.RecordFact(buildDeletionKey(entry), true)
	if !entry.MessageID.IsZero() {
		entry.ReplacedID = entry.MessageID
		g.sender.ResealText(conversation, entry)
		return
	}
	g.outbox.RemoveEntries(entry)
	switch {
	case entry.Introduction != nil && entry.Route.Kind == schema.RouteContact:
		g.contacts.SendAcceptance(conversation)
	case entry.Introduction != nil:
		entryCount := len(g.outbox.Entries)
		g.recovery.RepeatIntroduction(conversation, entry)
		if len(g.outbox.Entries) > entryCount {
			g.outbox.Entries[len(g.outbox.Entries)-1].Introduction = entry.Introduction
		}
	case entry.Route.Kind == schema.RouteAnnouncement:
		g.announcer.AnnounceRename(conversation)
	case entry.Route.Kind == schema.RoutePost: // It renames the group.
		postID, intents := entry.DeriveEnvelopeID(), conversation.Group.Intents
		if index := slices.IndexFunc(intents, func(i schema.Intent) bool { return i.PostID == postID }); index >= 0 {
			intents[index].PostID = schema.ID{}
			g.intents.ReconcileGroup(conversation)
		}
	case entry.HasContactState || entry.MinSequence != 0:
		g.contacts.SendContactState(conversation, true)
	} // Otherwise the rename has queued the new name.
}
