package client

// A group has the name of the rename that was stored last, except that each admin's own renames count in the order of
// their sequence numbers. A welcome or a repetition states the round of its rename.

// applyGroupName takes an admin's post, whose verified content is name.
func (p *groupPosts) applyGroupName(conversation *conversationRecord, post receivedPost, name *messageRecord) {
	if post.payload.GetIsRepeatedName() {
		p.messages.applyRepeatedGroupName(conversation, name, min(post.payload.NameRound, post.completionRound))
		return
	}
	if g := conversation.Group; name.Sequence >= p.authors.loadAuthor(conversation.ID, name.Author).GroupNameSequence {
		p.authors.updateAuthor(conversation, name.Author, func(author *authorRecord) { author.GroupNameSequence = name.Sequence })
		if name.Content.Text != conversation.DisplayName {
			p.timeline.insertEvent(conversation, name.Round, historyEventRecord{
				Kind: HistoryGroupRenamed, Actor: p.authors.describeMember(conversation, name.Author), Text: name.Content.Text,
			})
		}
		if post.isCurrent || post.completionRound >= g.NameRound {
			g.NameRound = post.completionRound
			p.messages.insertGroupName(conversation, name)
		}
	}
	if post.isCurrent { // Otherwise a member whom the change added lacks the name, and retryLostIntents repeats it.
		p.outcomes.finishIntents(conversation, "", func(i intent) bool { return i.PostID == post.id })
	}
}

// applyRepeatedGroupName takes the name that a post of nameRound has set.
func (t *messageTable) applyRepeatedGroupName(conversation *conversationRecord, name *messageRecord, nameRound uint64) {
	if g := conversation.Group; conversation.DisplayName == "" || nameRound > g.NameRound {
		g.NameRound = nameRound
		t.insertGroupName(conversation, name)
	}
}
