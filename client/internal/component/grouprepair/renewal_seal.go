package grouprepair

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// Nobody reads the channel of a superseded version, except after a loss. So a later retransmission of one of its posts goes on
// the current channel, sealed under a key of the post's version, which a member who was added since lacks.

// succession is a change of Round. ForkKey is that of the superseded version.
type succession struct {
	ForkKey channel.Key
	Round   uint64
}

const labelRetransmittedPost = "hush/v1/group/resent-post\x00"

func DeriveRetransmissionKey(forkKey channel.Key) [32]byte {
	return symmetric.ComputeMAC(forkKey[:], []byte(labelRetransmittedPost))
}

func sealRetransmittedPost(forkKey channel.Key, envelope []byte) []byte {
	sealed := append(make([]byte, symmetric.Overhead), envelope...)
	symmetric.Seal(DeriveRetransmissionKey(forkKey), nil, sealed)
	return sealed
}

// versionHistory tells who may read the retransmission of a post.
type versionHistory struct {
	network       *directory.Network
	additionTimes []int64
	successions   []*succession
}

func (h versionHistory) countAdditionsBefore(round uint64) int {
	count, _ := slices.BinarySearch(h.additionTimes, h.network.CloseTime(round).UnixMilli())
	return count
}

func (h versionHistory) hasAdditionSince(round uint64) bool {
	return h.countAdditionsBefore(round) < len(h.additionTimes)
}

// sealForVersion seals envelope for a superseded version that has no member who was added since round. It returns nil if it knows none.
func (h versionHistory) sealForVersion(round uint64, envelope []byte) []byte {
	index := slices.IndexFunc(h.successions, func(applied *succession) bool { return applied.Round >= round })
	if index < 0 || h.countAdditionsBefore(h.successions[index].Round) > h.countAdditionsBefore(round) {
		return nil
	}
	return sealRetransmittedPost(h.successions[index].ForkKey, envelope)
}

// sealForReaders is sealForVersion, but uses the version with currentKey if no member has been added since round.
func (h versionHistory) sealForReaders(currentKey channel.Key, round uint64, envelope []byte) []byte {
	if h.hasAdditionSince(round) {
		return h.sealForVersion(round, envelope)
	}
	return sealRetransmittedPost(group.DeriveForkKey(currentKey), envelope)
}

func (re *Retransmitter) loadVersionHistory(conversation *schema.Conversation) versionHistory {
	return versionHistory{
		network: re.Network, additionTimes: re.timeline.ListAdditionTimes(conversation), successions: re.forks.listSuccessions(conversation),
	}
}

// SealRetransmission replaces entry, a retransmission for which FindPostChannel has no result.
func (re *Retransmitter) SealRetransmission(conversation *schema.Conversation, entry *schema.OutboxEntry) {
	re.outbox.RemoveEntries(entry)
	sent := re.outbox.FindSentEnvelope(entry)
	sealed := re.loadVersionHistory(conversation).sealForReaders(conversation.Group.State.Key, sent.GetOriginalRound(), sent.JoinFragments())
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
	payload, _ := payloads.ParsePayload(entry.JoinFragments())
	welcome, firstTimelyRound := payload.GetGroupWelcome(), re.Clock.GetFirstTimelyRound(entry.GetCompletionRound())
	if welcome != nil && welcome.Round < firstTimelyRound {
		re.retransmitEarlyPosts(conversation, welcome.Round, firstTimelyRound)
	}
}

// retransmitEarlyPosts copies the posts whose newest transmission is after round, and before firstTimelyRound.
func (re *Retransmitter) retransmitEarlyPosts(conversation *schema.Conversation, round, firstTimelyRound uint64) {
	re.pins.InvalidateCopies(conversation)
	re.outbox.RequeueResponses(conversation, schema.RoundRange{FirstRound: round + 1, LastRound: firstTimelyRound - 1})
	re.RetransmitPosts(conversation, slices.DeleteFunc(re.ListPostsAfter(conversation, round), func(sent schema.SentEnvelope) bool {
		return sent.FirstRound >= firstTimelyRound
	}))
}

// OpenRetransmittedPost returns the envelope in sealed, or nil unless this member has had its version, or has asked for this copy.
func (f *Forks) OpenRetransmittedPost(conversation *schema.Conversation, sealed []byte) []byte {
	current := &succession{ForkKey: group.DeriveForkKey(conversation.Group.State.Key)}
	for _, applied := range slices.Backward(append(f.listSuccessions(conversation), current)) {
		if envelope, ok := symmetric.Open(DeriveRetransmissionKey(applied.ForkKey), nil, slices.Clone(sealed)); ok {
			return envelope
		}
	}
	envelope, _ := payloads.OpenSealed(schema.DeriveCheckLink(conversation).SealingKey, labelMissedPost, sealed)
	return envelope
}
