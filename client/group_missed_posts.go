package client

import (
	"math"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/deniable"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A member who adopts a snapshot can lack the versions before it, whose keys every admin has erased. So it asks the
// authors for the texts that they posted while it was in their roster. Each gets at most one copy for each member.
// A copy is sealed to the requester's author key, so later members cannot read it. Its refusal does not change the text's state.

const labelMissedPost = "hush/v1/group/missed-post\x00"

// requestMissedPosts follows the adoption of the current version by a member who lacks those since firstRound.
func (re *groupResender) requestMissedPosts(conversation *conversationRecord, firstRound uint64) {
	if lastRound := conversation.Group.VersionRound; firstRound < lastRound {
		re.composer.sendPayload(conversation, &hushpb.Payload{Control: &hushpb.Payload_MissedPosts{MissedPosts: &hushpb.MissedPosts{FirstRound: firstRound, LastRound: lastRound}}})
	}
}

// receiveMissedPosts takes another member's request for copies.
func (c *groupChanges) receiveMissedPosts(conversation *conversationRecord, post receivedPost) {
	missed, requester := post.payload.GetMissedPosts(), post.author
	copiedRound := c.authors.loadAuthor(conversation.ID, requester.MemberKey).CopiedRound
	rounds := roundRange{max(missed.FirstRound, copiedRound), min(min(missed.LastRound, post.completionRound)+c.network.CountRoundsCeil(maxGroupLag), post.completionRound)}
	c.authors.updateAuthor(conversation, requester.MemberKey, func(author *authorRecord) { author.CopiedRound = max(copiedRound, rounds.LastRound) })
	c.outcomes.settlePosts(conversation)
	entryMs := c.timeline.findEntryTime(conversation, requester.MemberKey)
	var posts []sentEnvelope
	for _, sent := range c.resender.listPostsAfter(conversation, rounds.FirstRound) {
		if round := sent.getOriginalRound(); round > copiedRound && sent.FirstRound <= rounds.LastRound && c.network.CloseTime(round).UnixMilli() > entryMs {
			posts = append(posts, sent)
		}
	}
	c.resender.copyTexts(conversation, requester, posts)
}

// copyTexts queues copies for requester of the texts among posts, if this member can still write them.
func (re *groupResender) copyTexts(conversation *conversationRecord, requester group.Member, posts []sentEnvelope) {
	for _, sent := range posts {
		envelope := sent.joinFragments()
		if payload, _ := hushpb.Unmarshal[hushpb.Payload](envelope[group.PostHeaderSize:]); !isTextPayload(payload) || !re.canResend(conversation, envelope) {
			continue
		}
		publicKey := deniable.ConvertPublicKey(requester.AuthorKey)
		sealed, _ := sealToKey(publicKey[:], labelMissedPost, envelope) // It fails only for a key of small order, which no roster has.
		entry, _ := re.composer.sendPayload(conversation, &hushpb.Payload{Control: &hushpb.Payload_ResentPost{ResentPost: sealed}})
		entry.Seed, entry.Content, entry.IsResend = sent.Seed, sent.Content, true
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
