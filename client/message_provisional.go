package client

// A post that is shown ahead of a backlog may follow an unread rename, and a name that it carries must not apply to
// the backlog. So both stay provisional until the cursor reads the post, which gives the names of a reading in order.

// insertPairedName stores the name that a post carries.
func (t *messageTable) insertPairedName(conversation *conversationRecord, name *messageRecord) {
	if !name.IsProvisional {
		t.insertName(conversation, name, name.Content.Text)
		return
	}
	t.insertMessage(conversation, name)
	t.authors.updateAuthor(conversation, name.Author, func(author *authorRecord) { author.ProvisionalName = name.Content.Text })
}

// confirmPost applies the name of the post with postID, and sets the post's AuthorName, if they are provisional.
func (t *messageTable) confirmPost(conversation *conversationRecord, postID identifier) {
	if name := t.findProvisional(conversation, derivePairedNameID(postID)); name != nil {
		name.IsProvisional = false
		t.putMessage(name)
		t.authors.updateAuthor(conversation, name.Author, func(author *authorRecord) { author.ProvisionalName = "" })
		t.applyName(conversation, name, name.Content.Text)
	}
	if post := t.findProvisional(conversation, postID); post != nil {
		post.IsProvisional, post.AuthorName = false, t.findTextName(t.authors.loadAuthor(conversation.ID, post.Author), post)
		t.putMessage(post)
		t.conversations.emitConversation(conversation)
	}
}

// findProvisional returns nil unless conversation has a provisional message with id.
func (t *messageTable) findProvisional(conversation *conversationRecord, id identifier) *messageRecord {
	if message := t.findMessage(id); message != nil && message.IsProvisional && message.ConversationID == conversation.ID {
		return message
	}
	return nil
}
