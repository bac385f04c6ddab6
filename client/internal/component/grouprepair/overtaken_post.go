package grouprepair

import (
	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/component/messages"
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

// isUnpublished reports whether post is stored only privately, so that its first retransmission is its origin.
func (re *Retransmitter) isUnpublished(g *schema.Group, post *schema.Message) bool {
	sent := database.FindTransient[schema.SentEnvelope](&re.DB, schema.BuildSentEnvelopeKey(post.ConversationID, post.ID))
	return !post.State.IsFinal() && sent != nil && sent.KeyID == schema.DeriveKeyID(g.DerivePrivateKey())
}

// settlePrivatePost gives a post the position and the timer that its readers compute from entry, its first retransmission.
func (re *Retransmitter) settlePrivatePost(conversation *schema.Conversation, entry *schema.OutboxEntry) {
	post, resolution := re.messages.FindMessage(entry.OriginalID), grouphistory.ResolveGroup(re.Environment, conversation)
	if post == nil || !post.IsInHistory() || resolution == nil {
		return
	}
	u := re.messages.LoadUpdate(post)
	u.StoredRound = entry.GetCompletionRound()
	re.messages.ApplyChanges(conversation, re.OpenLog(conversation.ID).Replace(u))
	re.messages.ApplyOrigin(conversation, post,
		messages.PostOrigin{Round: u.StoredRound, TimerSeconds: &resolution.ListVersionsSince(u.StoredRound)[0].TimerSeconds})
}
