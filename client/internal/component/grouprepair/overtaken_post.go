package grouprepair

import (
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/schema"
)

// A retried text is shown before its author's later text. If that one preceded an addition, so does the retried text, and the new
// member must not read it. Its entry is therefore completed on a channel that only its author can derive, under the usual
// rules for a text. It is then retransmitted, sealed for the members of the later text's round.

// prepareOvertakenRetransmission takes the retained form of entry, which is stored privately, before its retransmission.
func (re *Retransmitter) prepareOvertakenRetransmission(
	conversation *schema.Conversation, entry *schema.OutboxEntry, sent *schema.SentEnvelope,
) {
	if round := re.outbox.FindOvertakingRound(conversation, entry, re.timeline); round != 0 {
		sent.OriginalRound = round
	}
	sent.KeyID = schema.DeriveKeyID(conversation.Group.DerivePrivateKey())
	database.PutTransient(&re.DB, sent.BuildKey(), entry.GetCompletionRound(), sent)
}
