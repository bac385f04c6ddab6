package client

import (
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

// deferEarlierPost keeps message, the verified content of post, if it is a text that only the current block hides.
func (p *groupPosts) deferEarlierPost(conversation *conversationRecord, post receivedPost, message *messageRecord) {
	if message.Content.Kind == franking.KindText && post.role >= group.RolePoster &&
		p.profile.findBlockEnd(message.Author, message.Round) == 0 && !p.profile.wasWrittenDuringBlock(message.Author, post.payload) {
		key := append(buildDeferredPostPrefix(conversation.ID, franking.FormatFingerprint(message.Author)), encodeUint64(message.Sequence)...)
		database.PutTransient(&p.db, append(key, message.ID[:]...), message.Round, deferredName{*message, message.evidence})
	}
}

// applyDeferredPosts shows the member's deferred posts that can still be reported.
func (t *messageTable) applyDeferredPosts(conversation *conversationRecord, fingerprint string) {
	prefix := buildDeferredPostPrefix(conversation.ID, fingerprint)
	for _, deferred := range database.ListValues[database.Transient[deferredName]](&t.db, prefix) {
		if message := &deferred.Value.Message; !t.clock.isExpired(message.Round) && t.findMessage(message.ID) == nil {
			message.evidence = deferred.Value.Evidence
			t.insertText(conversation, message)
		}
	}
	t.db.DeletePrefix(prefix)
}
