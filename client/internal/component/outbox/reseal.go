package outbox

import (
	"slices"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/schema"
)

// MarkMisdatedEntries takes the entries whose sequence numbers are too low. Such a payload could count as written
// during a block, or precede those of a lost profile. The texts after it keep their order.
func (o *Outbox) MarkMisdatedEntries(isEarly func(*schema.OutboxEntry) bool) {
	minSequences := map[schema.ID]uint64{}
	for _, entry := range o.Entries {
		message, previous := o.FindEntryMessage(entry), minSequences[entry.ConversationID]
		switch {
		case entry.IsAttempted() || !entry.IsOrdered:
		case message != nil && (isEarly(entry) || message.Sequence <= previous):
			entry.MinSequence = max(o.Clock.ComputeMinSequence(entry.SealedRound), message.Sequence, previous+1)
			conversation := o.conversations.ByID[entry.ConversationID]
			minSequences[conversation.ID], conversation.Sequence = entry.MinSequence, max(conversation.Sequence, entry.MinSequence)
			o.DB.SaveRecord(conversation)
		case message == nil && isEarly(entry) && (entry.Introduction != nil || o.Profile.Replay != nil):
			entry.MinSequence = o.Clock.ComputeMinSequence(entry.SealedRound)
		}
		o.DB.SaveRecord(entry)
	}
}

// QuotesOutdatedText reports whether entry replies to a text whose ID may yet change.
func (o *Outbox) QuotesOutdatedText(entry *schema.OutboxEntry) bool {
	reply := o.FindEntryMessage(entry)
	return reply != nil && !reply.ReplyTo.IsZero() && slices.ContainsFunc(o.Entries, func(quoted *schema.OutboxEntry) bool {
		return quoted.MessageID == reply.ReplyTo && quoted.IsOutdated(o.Profile.Name)
	})
}

func (o *Outbox) RecordReplacement(previousID, id schema.ID) {
	database.PutTransient(&o.DB, schema.TableResealedIDs.BuildKey(previousID[:]), o.Clock.GetCurrentRound(), id)
	for _, entry := range o.Entries {
		if reply := o.FindEntryMessage(entry); reply != nil && reply.ReplyTo == previousID {
			o.UpdateMessage(entry, func(reply *schema.Message) { reply.ReplyTo = id })
			entry.QuotesResealedText = true
			o.DB.SaveRecord(entry)
		}
	}
}
