package client

// A group has the name of the rename that was stored last, except that each admin's own renames count in the order of
// their sequence numbers. A welcome or a repetition states the round of its rename.

// groupNameOrder orders a post with a group's name among the renames.
type groupNameOrder struct {
	// Round is that of the rename.
	Round      uint64
	IsRepeated bool
}

func (p receivedPost) getNameOrder() groupNameOrder {
	if p.payload.GetIsRepeatedName() {
		return groupNameOrder{min(p.payload.NameRound, p.completionRound), true}
	}
	return groupNameOrder{Round: p.completionRound}
}

// applyGroupName takes an admin's post, whose verified content is name.
func (p *groupPosts) applyGroupName(conversation *conversationRecord, post receivedPost, name *messageRecord) {
	p.messages.applyOrderedGroupName(conversation, name, post.getNameOrder(), post.isCurrent)
	if post.isCurrent { // Otherwise a member whom the change added lacks the name, and retryLostIntents repeats it.
		p.outcomes.finishIntents(conversation, "", func(i intent) bool { return i.PostID == post.id })
	}
}

// applyOrderedGroupName takes an admin's name for the group. isNewest means that no later post has been read.
func (t *messageTable) applyOrderedGroupName(conversation *conversationRecord, name *messageRecord, order groupNameOrder, isNewest bool) {
	if order.IsRepeated {
		t.applyRepeatedGroupName(conversation, name, order.Round)
		return
	}
	if g := conversation.Group; name.Sequence >= t.authors.loadAuthor(conversation.ID, name.Author).GroupNameSequence {
		t.authors.updateAuthor(conversation, name.Author, func(author *authorRecord) { author.GroupNameSequence = name.Sequence })
		if name.Content.Text != conversation.DisplayName {
			t.timeline.insertEvent(conversation, name.Round, historyEventRecord{
				Kind: HistoryGroupRenamed, Actor: t.authors.describeMember(conversation, name.Author), Text: name.Content.Text,
			})
		}
		if isNewest || order.Round >= g.NameRound {
			g.NameRound = order.Round
			t.insertGroupName(conversation, name)
		}
	}
}

// applyRepeatedGroupName takes the name that a post of nameRound has set.
func (t *messageTable) applyRepeatedGroupName(conversation *conversationRecord, name *messageRecord, nameRound uint64) {
	if g := conversation.Group; conversation.DisplayName == "" || nameRound > g.NameRound {
		g.NameRound = nameRound
		t.insertGroupName(conversation, name)
	}
}
