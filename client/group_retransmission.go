package client

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A delivered post is retransmitted if the servers have lost it, or if a member of its version cannot read the channel that
// stored it. The same envelope goes on the channel of that version. A text that cannot be retransmitted becomes MessageHeld.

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

// resendPosts takes retained posts of the group, oldest first. It skips those that are queued.
func (re *groupResender) resendPosts(conversation *conversationRecord, posts []sentEnvelope) {
	if len(posts) == 0 {
		return
	}
	isQueued := map[identifier]bool{}
	for _, entry := range re.outbox.listEntries(conversation, routePost) {
		isQueued[entry.ResentID] = true
	}
	hasName := false
	for _, sent := range posts {
		envelope := sent.joinFragments()
		payload, _ := hushpb.Unmarshal[hushpb.Payload](envelope[group.PostHeaderSize:])
		content, _ := franking.ParseContent(payload.GetContent())
		switch {
		case isQueued[deriveIdentifier(envelope)]:
		case content.Kind == franking.KindGroupName: // A copy would have a later round than the renames that followed it.
			hasName = true
		case !re.canResend(conversation, envelope):
			re.holdPost(sent)
		default:
			re.enqueuePost(conversation, sent, envelope)
			isQueued[deriveIdentifier(envelope)] = true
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
	entry.OriginalRound, entry.OriginalKeyID, entry.OfferedLinkID = sent.getOriginalRound(), sent.KeyID, sent.OfferedLinkID
}

// findPostChannel returns the key under which the post in entry is written in round. It returns false if members would
// not accept a retransmission on the channel of its version.
func (re *groupResender) findPostChannel(conversation *conversationRecord, entry *outboxEntry, round uint64) (channel.Key, bool) {
	g := conversation.Group
	if re.outbox.findOvertakingRound(conversation, entry, re.timeline) != 0 {
		return g.derivePrivateKey(), true
	}
	if entry.OriginalRound == 0 || entry.ResentID != deriveIdentifier(newSentEnvelope(entry).joinFragments()) { // It is new, or sealed.
		return g.state.Key, true
	}
	chain := re.resolveGroup(conversation).Chain
	writtenIndex := slices.IndexFunc(chain, func(version *group.Version) bool { return deriveKeyID(version.Key) == entry.OriginalKeyID })
	if writtenIndex < 0 { // The chain's version of that round may have a member whom the author had removed.
		return channel.Key{}, false
	}
	versions := chain[max(writtenIndex, len(chain)-len(re.resolveGroup(conversation).ListVersionsSince(entry.OriginalRound))):]
	self, _ := g.state.FindMember(re.profile.MemberKey)
	wasRestricted := slices.ContainsFunc(versions, func(version *group.Version) bool { return version.FindRole(self) < group.RolePoster })
	key := versions[0].Key
	return key, key == g.state.Key || g.findRetainedChannel(key) != nil && !g.isChannelClosed(key, round) && !wasRestricted
}

// missesNewMember reports whether an addition preceded the storage of the text in entry, and followed the key of one of its fragments.
func (o *groupOutcomes) missesNewMember(conversation *conversationRecord, entry *outboxEntry) bool {
	resolution := o.resolveGroup(conversation)
	if resolution == nil || entry.MessageID.isZero() || o.outbox.findOvertakingRound(conversation, entry, o.timeline) != 0 {
		return false
	}
	current := resolution.ListVersionsSince(entry.getCompletionRound())[0]
	return slices.ContainsFunc(entry.Fragments, func(fragment *outboxFragment) bool {
		written := resolution.FindVersion(fragment.Mailbox.Key)
		if written == nil || written.Round >= current.Round || current.RemovesSelf {
			return false
		}
		_, added := listRosterChanges(written.State, current.State)
		return len(added) > 0
	})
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
	posts := re.listPostsAfter(conversation, changeRound)
	for _, entry := range re.outbox.listEntries(conversation, routePost) {
		re.outbox.extendLostRounds(entry, roundRange{changeRound + 1, max(re.clock.FilledRound, re.clock.getCurrentRound())})
		if sent := re.outbox.findSentEnvelope(entry); entry.OriginalRound != 0 && sent != nil { // It may be sealed for a discarded version.
			re.outbox.removeEntries(entry)
			posts = append(posts, *sent)
		}
	}
	re.resendPosts(conversation, posts)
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

// finishPost takes a post's entry that has left the outbox in state.
func (re *groupResender) finishPost(conversation *conversationRecord, entry *outboxEntry, state MessageState) {
	if entry.isRequestedCopy() {
		conversation.Group.CopyRound = re.clock.FilledRound
		re.db.SaveRecord(conversation)
	}
	if state == MessageDelivered && entry.OriginalRound != 0 {
		re.recordMissedReaders(conversation, entry)
		if message := re.messages.findMessage(entry.ResentID); message != nil && !message.State.IsFinal() && !entry.hasLostFragment() {
			re.outbox.updateMessage(&outboxEntry{MessageID: message.ID}, func(message *messageRecord) {
				if message.State = MessageDelivered; entry.OriginalKeyID == deriveKeyID(conversation.Group.derivePrivateKey()) {
					tag := entry.Seed.ComputeTag(entry.StoredRound, entry.Content)
					message.Round, message.Tag = entry.StoredRound, tag[:] // Readers have only the copy.
				}
			})
		}
	}
	isRefused := state != MessageDelivered && !entry.ResentID.isZero()
	isLost := state == MessageDelivered && (entry.hasLostFragment() || entry.awaitsCopy)
	if !isRefused && !isLost {
		return
	}
	if sent := re.outbox.findSentEnvelope(entry); sent != nil && isRefused {
		re.holdPost(*sent)
	} else if sent != nil {
		if entry.awaitsCopy && entry.isStoredPrivately(conversation.Group) {
			re.prepareOvertakenCopy(conversation, entry, sent)
		}
		re.resendPosts(conversation, []sentEnvelope{*sent})
	}
}

// awaitsAuthorProofs reports whether a record of round on r, a channel of posts, waits for the current channel.
// An author announces itself there before it retransmits, because the servers may have lost its proof too.
func (o *groupOrder) awaitsAuthorProofs(r *reader, round uint64) bool {
	conversation := o.conversations.byID[r.ownerID]
	g := conversation.Group
	retained := g.findRetainedChannel(r.key)
	return retained != nil && round >= retained.FirstRound && r.key != g.state.Key && g.Removal == nil &&
		!o.hasReadChannel(conversation, g.state.Key, round-1)
}
