package client

import (
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/franking"
)

// A group's member announces each name once. So the newest name of a blocked member is kept, and is shown after the unblocking.

type deferredName struct {
	Message  messageRecord
	Evidence []byte
	// Order is set for a group's name.
	Order groupNameOrder `cbor:",omitzero"`
}

func buildDeferredNameKey(groupID identifier, fingerprint string) []byte {
	return append(buildDeferredPrefix(groupID), "name\x00"+fingerprint...)
}

// deferBlockedName takes an authenticated post that a block hides. It returns false if the post must be judged again in its turn.
func (p *groupPosts) deferBlockedName(conversation *conversationRecord, post receivedPost) bool {
	name := p.verifier.verifyContent(post.receivedEnvelope, post.payload, post.author.MemberKey)
	if name == nil || post.isAhead {
		return name == nil
	}
	if p.deferEarlierPost(conversation, post, name); name.Content.Kind != franking.KindDisplayName {
		name = name.pairedName
	}
	if name == nil {
		return true
	}
	fingerprint := franking.FormatFingerprint(name.Author)
	key := buildDeferredNameKey(conversation.ID, fingerprint)
	if previous := database.FindTransient[deferredName](&p.db, key); previous == nil || previous.Message.Sequence < name.Sequence {
		database.PutTransient(&p.db, key, name.Round, deferredName{Message: *name, Evidence: name.evidence})
	}
	if !p.profile.isBlocked(name.Author) {
		p.messages.applyDeferredName(conversation, fingerprint)
	}
	return true
}

// applyDeferredName shows the member's deferred name, if there is one and it can still be reported.
func (t *messageTable) applyDeferredName(conversation *conversationRecord, fingerprint string) {
	key := buildDeferredNameKey(conversation.ID, fingerprint)
	deferred := database.FindTransient[deferredName](&t.db, key)
	if deferred == nil {
		return
	}
	if t.db.Delete(key); !t.clock.isExpired(deferred.Message.Round) && t.findMessage(deferred.Message.ID) == nil {
		deferred.Message.evidence = deferred.Evidence
		t.insertName(conversation, &deferred.Message, deferred.Message.Content.Text)
	}
}
