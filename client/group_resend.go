package client

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A delivered post is written again, on the current channel, if the servers have lost it, or if its author has learned
// that its version was already superseded. If a member has been added since, the copy is sealed under a key of the
// post's own version, which that member lacks. A text that cannot be written again becomes MessageHeld.

const labelResentPost = "hush/v1/group/resent-post\x00"

// groupResender writes this member's posts again.
type groupResender struct {
	*environment
	timeline  *timeline
	messages  *messageTable
	outbox    *outbox
	composer  *composer
	announcer *groupAnnouncer
	forks     *groupForks
}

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

// resendPosts takes retained posts of the group, oldest first. It skips those that are queued.
func (re *groupResender) resendPosts(conversation *conversationRecord, posts []sentEnvelope) {
	if len(posts) == 0 {
		return
	}
	history, isQueued := re.loadVersionHistory(conversation), map[identifier]bool{}
	for _, entry := range re.outbox.listEntries(conversation, routePost) {
		isQueued[entry.ResentID] = true
	}
	hasName := false
	for _, sent := range posts {
		envelope, round := sent.joinFragments(), sent.getOriginalRound()
		payload, _ := hushpb.Unmarshal[hushpb.Payload](envelope[group.PostHeaderSize:])
		content, _ := franking.ParseContent(payload.GetContent())
		switch {
		case isQueued[deriveIdentifier(envelope)]:
		case content.Kind == franking.KindGroupName: // A copy would have a later round than the renames that followed it.
			hasName = true
		case !re.canResend(conversation, envelope):
			re.holdPost(sent)
		case !history.hasAdditionSince(round):
			re.enqueuePost(conversation, sent, envelope)
		default:
			if sealed := history.sealForVersion(round, envelope); sealed != nil {
				re.enqueuePost(conversation, sent, re.composer.sealPayload(conversation, &hushpb.Payload{Control: &hushpb.Payload_ResentPost{ResentPost: sealed}}))
			} else {
				re.holdPost(sent)
			}
		}
	}
	if hasName {
		re.announcer.repeatGroupName(conversation)
	}
}

// canResend reports whether this member may post, and has the author key that signed envelope.
func (re *groupResender) canResend(conversation *conversationRecord, envelope []byte) bool {
	g := conversation.Group
	if g.state == nil || g.Removal != nil || g.DepartureRound != 0 || conversation.State == ConversationLeft && !g.ProposalID.isZero() {
		return false
	}
	author, _, ok := g.state.VerifyPost(conversation.ID[:], envelope)
	return ok && g.state.FindRole(author) >= group.RolePoster
}

// enqueuePost queues envelope, which is that of sent or contains it.
func (re *groupResender) enqueuePost(conversation *conversationRecord, sent sentEnvelope, envelope []byte) {
	entry := re.outbox.enqueueEnvelope(conversation, sent.Route, envelope, nil)
	entry.Seed, entry.Content, entry.IsResend, entry.ResentID = sent.Seed, sent.Content, true, deriveIdentifier(sent.joinFragments())
	entry.OriginalRound, entry.OfferedLinkID = sent.getOriginalRound(), sent.OfferedLinkID
}

// holdPost stops claiming that sent is delivered. A retry writes its envelope for the members of that time.
func (re *groupResender) holdPost(sent sentEnvelope) {
	re.db.Delete(sent.buildKey())
	entry := &outboxEntry{ConversationID: sent.ConversationID, MessageID: deriveIdentifier(sent.joinFragments()), Route: sent.Route, Seed: sent.Seed, Content: sent.Content}
	entry.IsPartlyShown = true
	if message := re.messages.findMessage(entry.MessageID); message == nil || message.Content.Kind != franking.KindText {
		return
	}
	for _, fragment := range sent.Fragments {
		entry.Fragments = append(entry.Fragments, &outboxFragment{Fragment: fragment})
	}
	re.db.PutValue(buildHeldKey(entry), entry)
	re.outbox.setMessageState(entry, MessageHeld)
}

// resendPostsAfter follows the news that a change of changeRound had superseded the version on which this member has posted since.
func (re *groupResender) resendPostsAfter(conversation *conversationRecord, changeRound uint64) {
	for _, entry := range re.outbox.listEntries(conversation, routePost) {
		re.outbox.extendLostRounds(entry, roundRange{changeRound + 1, max(re.clock.FilledRound, re.clock.getCurrentRound())})
	}
	re.resendPosts(conversation, re.listPostsAfter(conversation, changeRound))
	re.invalidateCopies(conversation, changeRound)
}

// listPostsAfter returns the unexpired posts whose newest copy follows round, oldest first.
func (re *groupResender) listPostsAfter(conversation *conversationRecord, round uint64) (posts []sentEnvelope) {
	for _, sent := range re.outbox.listSentEnvelopes(conversation) {
		if sent.Value.Route.Kind == routePost && sent.Round > round && !re.clock.isExpired(sent.Round) {
			posts = append(posts, sent.Value)
		}
	}
	slices.SortFunc(posts, func(a, b sentEnvelope) int { return cmp.Compare(a.getOriginalRound(), b.getOriginalRound()) })
	return posts
}

// requeuePosts follows an addition. The queued copies that are not stored would otherwise reach the new member.
func (re *groupResender) requeuePosts(conversation *conversationRecord) {
	var posts []sentEnvelope
	for _, entry := range re.outbox.listEntries(conversation, routePost) {
		if sent := re.outbox.findSentEnvelope(entry); !entry.ResentID.isZero() && !entry.isStored() && conversation.Group.findRewrite(entry.ResentID) == nil {
			if re.outbox.removeEntries(entry); sent != nil {
				posts = append(posts, *sent)
			}
		}
	}
	re.resendPosts(conversation, posts)
}

// finishPost takes a post's entry that has left the outbox in state.
func (re *groupResender) finishPost(conversation *conversationRecord, entry *outboxEntry, state MessageState) {
	if entry.isRequestedCopy() {
		conversation.Group.CopyRound = re.clock.FilledRound
		re.db.SaveRecord(conversation)
	}
	if state == MessageDelivered && entry.OriginalRound != 0 {
		re.recordMissedReaders(conversation, entry)
	}
	isRefused, isLost := state != MessageDelivered && !entry.ResentID.isZero(), state == MessageDelivered && entry.hasLostFragment()
	if !isRefused && !isLost {
		return
	}
	if sent := re.outbox.findSentEnvelope(entry); sent != nil && isRefused {
		re.holdPost(*sent)
	} else if sent != nil {
		re.resendPosts(conversation, []sentEnvelope{*sent})
	}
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
