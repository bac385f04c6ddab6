package grouprepair

import (
	"slices"

	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// Nobody reads the channel of a superseded version, except after a loss. So a later retransmission of one of its posts goes on
// the current channel, sealed under a key of the post's version, which a member who was added since lacks.

func (re *Retransmitter) loadVersionHistory(conversation *schema.Conversation) outbox.VersionHistory {
	return outbox.VersionHistory{
		Network: re.Network, AdditionTimes: re.timeline.ListAdditionTimes(conversation), Successions: re.forks.listSuccessions(conversation),
	}
}

// SealRetransmission replaces entry, a retransmission for which FindPostChannel has no result.
func (re *Retransmitter) SealRetransmission(conversation *schema.Conversation, entry *schema.OutboxEntry) {
	re.outbox.RemoveEntries(entry)
	sent := re.outbox.FindSentEnvelope(entry)
	sealed := re.loadVersionHistory(conversation).SealForReaders(conversation.Group.State.Key, sent.GetOriginalRound(), sent.JoinFragments())
	if sealed == nil {
		re.HoldPost(*sent)
		return
	}
	payload := &hushpb.Payload{Control: &hushpb.Payload_ResentPost{ResentPost: sealed}}
	re.enqueuePost(conversation, *sent, re.composer.SealPayload(conversation, payload))
}

// FinishWelcome takes a stored answer to a request. A new member refuses the posts that its admin wrote over
// clock.MaxAnnouncementDelay before the welcome, so a late welcome is followed by retransmissions of those.
func (re *Retransmitter) FinishWelcome(conversation *schema.Conversation, entry *schema.OutboxEntry) {
	payload, _ := hushpb.Unmarshal[hushpb.Payload](schema.NewSentEnvelope(entry).JoinFragments())
	welcome, firstTimelyRound := payload.GetGroupWelcome(), re.Clock.GetFirstTimelyRound(entry.GetCompletionRound())
	if welcome != nil && welcome.Round < firstTimelyRound {
		re.retransmitEarlyPosts(conversation, welcome.Round, firstTimelyRound)
	}
}

// retransmitEarlyPosts copies the posts whose newest transmission is after round, and before firstTimelyRound.
func (re *Retransmitter) retransmitEarlyPosts(conversation *schema.Conversation, round, firstTimelyRound uint64) {
	re.RetransmitPosts(conversation, slices.DeleteFunc(re.ListPostsAfter(conversation, round), func(sent schema.SentEnvelope) bool {
		return sent.FirstRound >= firstTimelyRound
	}))
}

// OpenRetransmittedPost returns the envelope in sealed, or nil unless this member has had its version, or has asked for this copy.
func (f *Forks) OpenRetransmittedPost(conversation *schema.Conversation, sealed []byte) []byte {
	current := &outbox.Succession{ForkKey: group.DeriveForkKey(conversation.Group.State.Key)}
	for _, applied := range slices.Backward(append(f.listSuccessions(conversation), current)) {
		if envelope, ok := symmetric.Open(outbox.DeriveRetransmissionKey(applied.ForkKey), nil, slices.Clone(sealed)); ok {
			return envelope
		}
	}
	envelope, _ := payloads.OpenSealed(schema.DeriveCheckLink(conversation).SealingKey, labelMissedPost, sealed)
	return envelope
}
