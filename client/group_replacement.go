package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// Release 1 kept neither the envelope nor the seed of a post. After a loss, its author writes a replacement: a new
// envelope with the same content and sequence number, which names the original's ID. That is always sealed, so
// earlier releases, which would show both, ignore it.

// replaceLostPosts queues a replacement of each of this member's posts of release 1 that the servers may have lost.
func (re *groupResender) replaceLostPosts(conversation *conversationRecord, lost roundRange) {
	if conversation.Group == nil || conversation.Group.state == nil {
		return
	}
	history := re.loadVersionHistory(conversation)
	for _, post := range slices.Backward(re.listUnretainedPosts(conversation, lost)) {
		seed := franking.NewSeed()
		payload := buildResentPayload(post, seed[:])
		payload.Control, payload.ReplacedId = nil, post.ID[:]
		envelope := group.SignPost(conversation.ID[:], re.profile.MemberKey, conversation.Group.AuthorSeed, hushpb.Marshal(payload))
		sealed := history.sealForReaders(conversation.Group.state.Key, post.Round, envelope)
		if sealed == nil || !re.canResend(conversation, envelope) {
			continue
		}
		entry, _ := re.composer.sendPayload(conversation, &hushpb.Payload{Control: &hushpb.Payload_ResentPost{ResentPost: sealed}})
		entry.Seed, entry.Content, entry.IsResend, entry.OriginalRound = seed, payload.Content, true, post.Round
		post.HasReplacement = true
		re.messages.putMessage(post)
	}
}

// listUnretainedPosts returns the posts for replaceLostPosts, newest first. A replacement may be in any later round than its post.
func (re *groupResender) listUnretainedPosts(conversation *conversationRecord, lost roundRange) (posts []*messageRecord) {
	expiredCount := 0
	for post := range re.messages.scanTextsBackward(conversation) {
		switch {
		case post.Round != 0 && re.clock.isExpired(post.Round):
			if expiredCount++; expiredCount > maxReorderDistance {
				return posts
			}
		case post.Author != re.profile.MemberKey || post.State != MessageDelivered || post.IsPaired || post.IsRecovered:
		case post.Round > lost.LastRound || post.Round < lost.FirstRound && !post.HasReplacement:
		case !re.db.HasKey(buildSentEnvelopeKey(conversation.ID, post.ID)):
			posts = append(posts, post)
		}
	}
	return posts
}

// screenReplacedPost takes each valid text of a group, and reports whether this member has had its original or a replacement.
// The author chooses ReplacedId, so a replacement's mark counts only for the posts of that author.
func (p *groupPosts) screenReplacedPost(conversation *conversationRecord, post receivedPost) bool {
	originalID, isReplacement := post.id, len(post.payload.ReplacedId) == len(identifier{})
	if isReplacement {
		originalID = identifier(post.payload.ReplacedId)
	} else if post.payload.IsPaired {
		return false
	}
	key := buildScopedKey(conversation.ID, deriveIdentifier(slices.Concat([]byte("replaced post\x00"), post.author.MemberKey[:], originalID[:])))
	if isReplaced := p.db.HasKey(key); isReplaced || !isReplacement {
		return isReplaced
	}
	database.PutTransient(&p.db, key, post.completionRound, true)
	return p.messages.isReceived(originalID) || p.db.HasKey(buildTombstoneKey(conversation.ID, originalID))
}
