package client

import (
	"math"
	"slices"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/franking"
)

// A group's channel is read during a block, unlike a contact's. So a post that was stored before the block and is read
// during it is kept, and is shown after the unblocking.

// buildDeferredPrefix starts the keys of the group's deferred posts and names. Like the history, they outlast the membership.
func buildDeferredPrefix(groupID identifier) []byte {
	return tableReceived.buildKey(groupID[:], []byte("deferred "))
}

func buildDeferredPostPrefix(groupID identifier, fingerprint string) []byte {
	return append(buildDeferredPrefix(groupID), "post\x00"+fingerprint...)
}

// deferEarlierPost keeps message, the verified content of post, if it is a text that only the current block hides, or the group's name.
func (p *groupPosts) deferEarlierPost(conversation *conversationRecord, post receivedPost, message *messageRecord) {
	isEarlier := p.profile.findBlockEnd(message.Author, message.Round) == 0 && !p.profile.wasWrittenDuringBlock(message.Author, post.payload)
	isText := message.Content.Kind == franking.KindText && post.role >= group.RolePoster
	isName := message.Content.Kind == franking.KindGroupName && post.laterRole == group.RoleAdmin
	fingerprint := franking.FormatFingerprint(message.Author)
	key := buildDeferredPostPrefix(conversation.ID, fingerprint)
	switch {
	case isEarlier && (isText || isName):
		key = slices.Concat(key, encodeUint64(message.Sequence), message.ID[:])
	case isName: // Only the newest name of the block's time is kept, and is applied last.
		key = append(key, encodeUint64(math.MaxUint64)...)
		if previous := database.FindTransient[deferredName](&p.db, key); previous != nil && previous.Message.Sequence > message.Sequence {
			return
		}
	default:
		return
	}
	database.PutTransient(&p.db, key, message.Round, deferredName{*message, message.evidence, post.getNameOrder()})
	if !p.profile.isBlocked(message.Author) {
		p.messages.applyDeferredPosts(conversation, fingerprint)
	}
}

// applyDeferredPosts shows the member's deferred posts that can still be reported.
func (t *messageTable) applyDeferredPosts(conversation *conversationRecord, fingerprint string) {
	prefix := buildDeferredPostPrefix(conversation.ID, fingerprint)
	for _, deferred := range database.ListValues[database.Transient[deferredName]](&t.db, prefix) {
		if message := &deferred.Value.Message; !t.clock.isExpired(message.Round) && t.findMessage(message.ID) == nil {
			if message.evidence = deferred.Value.Evidence; message.Content.Kind == franking.KindText {
				t.insertText(conversation, message)
			} else {
				t.applyOrderedGroupName(conversation, message, deferred.Value.Order, false)
			}
		}
	}
	t.db.DeletePrefix(prefix)
}
