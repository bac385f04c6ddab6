package client

import (
	"math"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A member whose welcome is late asks the authors for renewals: copies of their texts, whose later round restores its time to
// report them (group_copy.go). A renewal is sealed for the members of its text's version, so all who were welcomed together
// share it. Its refusal does not change the text's state.

const (
	// labelMissedPost opens the copies that earlier releases sealed to one member.
	labelMissedPost = "hush/v1/group/missed-post\x00"
	// maxCopyRequestCount bounds authorRecord.CopyRequests.
	maxCopyRequestCount = 4
)

type copyRecord struct {
	// CopyRound is at least the round of the newest copy that this member has written for a copyRequest.
	CopyRound uint64 `cbor:",omitzero"`
	// OwesCopies means that such a copy was not written, or may have been lost or refused.
	OwesCopies bool `cbor:",omitzero"`
}

// copyRequest selects this member's texts after FirstRound whose newest copy is in RenewalRounds.
type copyRequest struct {
	FirstRound    uint64
	RenewalRounds roundRange
}

// isRequestedCopy reports whether e answers a copyRequest.
func (e *outboxEntry) isRequestedCopy() bool {
	return e.Route.Kind == routePost && e.IsResend && e.ResentID.isZero()
}

// requestRenewals follows the adoption of the current version by a member who has too little time to report the texts before round.
func (re *groupResender) requestRenewals(conversation *conversationRecord, round uint64) {
	if versionRound := conversation.Group.VersionRound; round > versionRound {
		missed := &hushpb.MissedPosts{LastRound: versionRound, RenewalRound: round}
		re.composer.sendPayload(conversation, &hushpb.Payload{Control: &hushpb.Payload_MissedPosts{MissedPosts: missed}})
	}
}

// receiveMissedPosts takes another member's request for copies.
func (c *groupChanges) receiveMissedPosts(conversation *conversationRecord, post receivedPost) {
	missed, author := post.payload.GetMissedPosts(), c.authors.loadAuthor(conversation.ID, post.author.MemberKey)
	request := copyRequest{FirstRound: missed.LastRound}
	if author.ApprovedKey != post.author.AuthorKey { // See finishWelcome for the late admin's own texts.
		request.RenewalRounds = roundRange{author.RenewedRound + 1, min(missed.RenewalRound, c.clock.getFirstTimelyRound(post.completionRound))}
	}
	author.RenewedRound = max(author.RenewedRound, request.RenewalRounds.LastRound)
	author.CopyRequests = append(author.CopyRequests[max(len(author.CopyRequests)+1-maxCopyRequestCount, 0):], request)
	c.authors.putAuthor(conversation.ID, post.author.MemberKey, author)
	if c.outcomes.settlePosts(conversation); c.profile.isRestricted(conversation.Group) {
		conversation.Group.OwesCopies = true
		c.db.SaveRecord(conversation)
	}
	c.resender.copyTexts(conversation, post.author, request, request.RenewalRounds.LastRound)
}

// copyTexts queues the answer to request, if this member can still write it. It skips the texts that it has renewed since renewalRound.
func (re *groupResender) copyTexts(conversation *conversationRecord, requester group.Member, request copyRequest, renewalRound uint64) {
	entryMs, history := re.timeline.findEntryTime(conversation, requester.MemberKey), re.loadVersionHistory(conversation)
	for _, sent := range re.listPostsAfter(conversation, request.FirstRound) {
		envelope, round := sent.joinFragments(), sent.getOriginalRound()
		payload, _ := hushpb.Unmarshal[hushpb.Payload](envelope[group.PostHeaderSize:])
		if re.network.CloseTime(round).UnixMilli() <= entryMs || !isTextPayload(payload) || !re.canResend(conversation, envelope) ||
			!request.RenewalRounds.containsRound(sent.FirstRound) || sent.RenewalRound >= renewalRound {
			continue
		}
		sealed := history.sealForReaders(conversation.Group.state.Key, round, envelope)
		re.recordRenewal(sent)
		if sealed != nil {
			entry, _ := re.composer.sendPayload(conversation, &hushpb.Payload{Control: &hushpb.Payload_ResentPost{ResentPost: sealed}})
			entry.Seed, entry.Content, entry.IsResend = sent.Seed, sent.Content, true
		}
	}
}

// sealForReaders is sealForVersion, but uses the version with currentKey if no member has been added since round.
func (h versionHistory) sealForReaders(currentKey channel.Key, round uint64, envelope []byte) []byte {
	if h.hasAdditionSince(round) {
		return h.sealForVersion(round, envelope)
	}
	return sealResentPost(group.DeriveForkKey(currentKey), envelope)
}

func (re *groupResender) recordRenewal(sent sentEnvelope) {
	var stored database.Transient[sentEnvelope]
	re.db.LoadValue(sent.buildKey(), &stored)
	sent.RenewalRound = re.clock.getCurrentRound()
	database.PutTransient(&re.db, sent.buildKey(), stored.Round, sent)
}

// invalidateCopies follows the news that the requesters may lack the copies that were written after round.
func (re *groupResender) invalidateCopies(conversation *conversationRecord, round uint64) {
	if g := conversation.Group; g.CopyRound > round || slices.ContainsFunc(re.outbox.listEntries(conversation), (*outboxEntry).isRequestedCopy) {
		g.OwesCopies = true
		re.db.SaveRecord(conversation)
	}
}

// repeatCopies answers the current members' requests again, if that is due and this member may post.
func (c *groupChanges) repeatCopies(conversation *conversationRecord) {
	g := conversation.Group
	if !g.OwesCopies || c.profile.isRestricted(g) {
		return
	}
	g.OwesCopies = false
	c.db.SaveRecord(conversation)
	for _, requester := range g.listMembers() {
		for _, request := range c.authors.loadAuthor(conversation.ID, requester.MemberKey).CopyRequests {
			c.resender.copyTexts(conversation, requester, request, c.clock.getCurrentRound())
		}
	}
}

// findEntryTime returns the Unix milliseconds since which this member's rosters have had the current key of the member with
// memberKey. It returns math.MaxInt64 if a snapshot has reverted that member's removal.
func (t *timeline) findEntryTime(conversation *conversationRecord, memberKey [32]byte) int64 {
	var entryMs, removalMs int64
	for _, event := range database.ListValues[historyEventRecord](&t.db, tableHistoryEvents.buildKey(conversation.ID[:])) {
		switch {
		case event.Subject.MemberKey != memberKey:
		case event.Kind == HistoryAdded || event.Kind == HistoryKeyReplaced:
			entryMs = max(entryMs, event.TimeMs)
		case event.Kind == HistoryRemoved:
			removalMs = max(removalMs, event.TimeMs)
		}
	}
	if removalMs > entryMs {
		return math.MaxInt64
	}
	return entryMs
}
