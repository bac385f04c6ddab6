package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/group"
)

// A statement that names a removal (group_readmission.go) counts only if its author is not readmitted.
// A reader who cannot decide that yet keeps the statement, and judges it again after each change.

type deferredStatement struct {
	Author     group.Member
	Repetition sentEnvelope
	// StoredRound stored Repetition.
	StoredRound uint64
}

// hasDeferredStatement reports whether member may have erased the group's keys.
func (g *groupRecord) hasDeferredStatement(member group.Member) bool {
	return slices.ContainsFunc(g.DeferredStatements, func(deferred deferredStatement) bool { return deferred.Author.AuthorKey == member.AuthorKey })
}

// deferStatement reports whether it keeps post, a departure, for judgeDeferredStatements. It keeps one for each author.
func (c *groupChanges) deferStatement(conversation *conversationRecord, post receivedPost) bool {
	g := conversation.Group
	if post.payload.Removal == nil || c.forks.findLoggedSuccessor(g, post.completionRound) == nil {
		return false
	}
	if !g.hasDeferredStatement(post.author) {
		repetition := c.forks.newRepetition(conversation, post.forkKey, post.getOriginalRound(), post.data)
		g.DeferredStatements = append(g.DeferredStatements, deferredStatement{post.author, repetition, post.completionRound})
		c.db.SaveRecord(conversation)
	}
	return true
}

// judgeDeferredStatements follows a new version.
func (c *groupChanges) judgeDeferredStatements(conversation *conversationRecord) {
	statements := conversation.Group.DeferredStatements
	conversation.Group.DeferredStatements = nil
	for _, deferred := range statements {
		if conversation.Group.state != nil { // A departure can complete this member's own.
			c.receiveRepetition(conversation, deferred.Repetition.Route.Key, &receivedEnvelope{data: deferred.Repetition.joinFragments(), completionRound: deferred.StoredRound})
		}
	}
}
