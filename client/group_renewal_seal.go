package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// Nobody reads the channel of a superseded version, except after a loss. So a later copy of one of its posts goes on
// the current channel, sealed under a key of the post's version, which a member who was added since lacks.

const labelResentPost = "hush/v1/group/resent-post\x00"

func deriveResendKey(forkKey channel.Key) [32]byte {
	return symmetric.ComputeMAC(forkKey[:], []byte(labelResentPost))
}

func sealResentPost(forkKey channel.Key, envelope []byte) []byte {
	sealed := append(make([]byte, symmetric.Overhead), envelope...)
	symmetric.Seal(deriveResendKey(forkKey), nil, sealed)
	return sealed
}

// versionHistory tells who may read the copy of a post.
type versionHistory struct {
	network       *directory.Network
	additionTimes []int64
	successions   []*succession
}

func (re *groupResender) loadVersionHistory(conversation *conversationRecord) versionHistory {
	return versionHistory{re.network, re.timeline.listAdditionTimes(conversation), re.forks.listSuccessions(conversation)}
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
	return sealResentPost(h.successions[index].ForkKey, envelope)
}

// sealRetransmission replaces entry, a retransmission for which findPostChannel has no result.
func (re *groupResender) sealRetransmission(conversation *conversationRecord, entry *outboxEntry) {
	re.outbox.removeEntries(entry)
	sent := re.outbox.findSentEnvelope(entry)
	sealed := re.loadVersionHistory(conversation).sealForReaders(conversation.Group.state.Key, sent.getOriginalRound(), sent.joinFragments())
	if sealed == nil {
		re.holdPost(*sent)
		return
	}
	payload := &hushpb.Payload{Control: &hushpb.Payload_ResentPost{ResentPost: sealed}}
	re.enqueuePost(conversation, *sent, re.composer.sealPayload(conversation, payload))
}

// finishWelcome takes a stored answer to a request. A new member refuses the posts that its admin wrote over
// maxAnnouncementDelay before the welcome, so a late welcome is followed by copies of those.
func (re *groupResender) finishWelcome(conversation *conversationRecord, entry *outboxEntry) {
	payload, _ := hushpb.Unmarshal[hushpb.Payload](newSentEnvelope(entry).joinFragments())
	welcome, firstTimelyRound := payload.GetGroupWelcome(), re.clock.getFirstTimelyRound(entry.getCompletionRound())
	if welcome != nil && welcome.Round < firstTimelyRound {
		re.resendEarlyPosts(conversation, welcome.Round, firstTimelyRound)
	}
}

// resendEarlyPosts copies the posts whose newest copy is after round, and before firstTimelyRound.
func (re *groupResender) resendEarlyPosts(conversation *conversationRecord, round, firstTimelyRound uint64) {
	re.resendPosts(conversation, slices.DeleteFunc(re.listPostsAfter(conversation, round), func(sent sentEnvelope) bool { return sent.FirstRound >= firstTimelyRound }))
}

// openResentPost returns the envelope in sealed, or nil unless this member has had its version, or has asked for this copy.
func (f *groupForks) openResentPost(conversation *conversationRecord, sealed []byte) []byte {
	current := &succession{ForkKey: group.DeriveForkKey(conversation.Group.state.Key)}
	for _, applied := range slices.Backward(append(f.listSuccessions(conversation), current)) {
		if envelope, ok := symmetric.Open(deriveResendKey(applied.ForkKey), nil, slices.Clone(sealed)); ok {
			return envelope
		}
	}
	envelope, _ := openSealed(deriveCheckLink(conversation).SealingKey, labelMissedPost, sealed)
	return envelope
}

// receiveResentPost replaces envelope with the one in sealed, and judges that by the copy's channel and rounds.
func (p *groupPosts) receiveResentPost(conversation *conversationRecord, key channel.Key, envelope *receivedEnvelope, sealed []byte) bool {
	data := p.forks.openResentPost(conversation, sealed)
	if data == nil {
		return false
	}
	envelope.id, envelope.data = deriveIdentifier(data), data
	payload, _ := hushpb.Unmarshal[hushpb.Payload](data[min(len(data), group.PostHeaderSize):])
	return len(payload.GetContent())+len(payload.GetContactOffer()) > 0 && payload.GetResentPost() == nil &&
		(p.messages.isDuplicate(conversation.ID, envelope) || p.receivePost(conversation, key, envelope))
}
