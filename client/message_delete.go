package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/database"
)

// eraseText is messageTable.deleteMessage, and also erases a post's fragments, or removes a former contact's text from its request.
func (ri *requestInbox) eraseText(message *messageRecord) {
	_, request, requestErr := ri.requests.getRequest(message.ID.String())
	if ri.messages.deleteMessage(message); ri.conversations.byID[message.ConversationID].Group != nil {
		ri.messages.erasePostFragments(message)
	}
	if requestErr == nil {
		ri.requests.takeRequest(message.ConversationID, message.Author)
		ids := append(slices.Clone(request.EarlierIDs), request.MessageID)
		request.EarlierIDs = nil
		for _, id := range ids {
			if remaining := ri.messages.findMessage(id); remaining != nil {
				ri.requests.putRequest(remaining, request)
			}
		}
		if ri.requests.findRequest(message.ConversationID, message.Author) == nil {
			ri.contacts.dismissContact(ri.conversations.byID[message.ConversationID])
		}
	}
}

// postFragments names the fragments that remain in tableFragments after a post's assembly.
type postFragments struct {
	Keys      [][]byte
	IsDeleted bool
}

func buildPostFragmentsKey(groupID, postID identifier) []byte {
	return buildScopedKey(groupID, deriveIdentifier(append([]byte("post fragments\x00"), postID[:]...)))
}

func (t *messageTable) erasePostFragments(post *messageRecord) {
	key := buildPostFragmentsKey(post.ConversationID, post.ID)
	if fragments := database.FindTransient[postFragments](&t.db, key); fragments != nil {
		for _, fragmentKey := range fragments.Keys {
			t.db.Delete(fragmentKey)
		}
	}
	database.PutTransient(&t.db, key, t.clock.getCurrentRound(), postFragments{IsDeleted: true})
}
