package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A statement that names a removal (group_readmission.go) counts only if its author is not readmitted.
// A reader who cannot decide that yet keeps the statement, and judges it again after each change.

type deferredStatement struct {
	Author     group.Member
	Repetition sentEnvelope
	// StoredRound stored Repetition.
	StoredRound uint64
	// BranchRound is the result of findReadmissionRound. Author has been readmitted once it has a version of that round or later.
	BranchRound uint64 `cbor:",omitzero"`
}

// hasDeferredStatement reports whether member may have erased the group's keys.
func (g *groupRecord) hasDeferredStatement(member group.Member) bool {
	return slices.ContainsFunc(g.DeferredStatements, func(deferred deferredStatement) bool { return deferred.Author.AuthorKey == member.AuthorKey })
}

// deferStatement reports whether it keeps post, a departure, for judgeDeferredStatements. It keeps one for each author.
func (c *groupChanges) deferStatement(conversation *conversationRecord, post receivedPost) bool {
	g := conversation.Group
	branchRound := c.forks.findReadmissionRound(conversation, post.payload.Removal)
	if post.payload.Removal == nil || branchRound == 0 && c.forks.findLoggedSuccessor(g, post.completionRound) == nil {
		return false
	}
	isReadmitted := branchRound != 0 && c.authors.loadAuthor(conversation.ID, post.author.MemberKey).BranchRound >= branchRound
	if !isReadmitted && !g.hasDeferredStatement(post.author) {
		repetition := c.forks.newRepetition(conversation, post.forkKey, post.getOriginalRound(), post.data)
		g.DeferredStatements = append(g.DeferredStatements, deferredStatement{post.author, repetition, post.completionRound, branchRound})
		c.db.SaveRecord(conversation)
	}
	return true
}

// findReadmissionRound returns the round of the newest lost change before removal, which may be nil.
// It returns 0 unless removal is discarded, and an admin who got the removed member's check remains.
func (f *groupForks) findReadmissionRound(conversation *conversationRecord, removal *hushpb.GroupRemoval) (round uint64) {
	g := conversation.Group
	canAnswer := func(member group.Member) bool {
		return member.IsAdmin && isAdminChecked(removal, member.MemberKey) && !g.hasDeferredStatement(member)
	}
	if !f.isRemovalDiscarded(conversation, removal) || !slices.ContainsFunc(g.listMembers(), canAnswer) {
		return 0
	}
	for _, applied := range f.listLostSuccessions(conversation) {
		if applied.Round < removal.Round {
			round = applied.Round
		}
	}
	return round
}

// deleteDeferredStatement takes a member who has the version that versionRound created, and reports whether that ends a statement.
func (g *groupRecord) deleteDeferredStatement(memberKey [32]byte, versionRound uint64) bool {
	previousCount := len(g.DeferredStatements)
	g.DeferredStatements = slices.DeleteFunc(g.DeferredStatements, func(deferred deferredStatement) bool {
		return deferred.Author.MemberKey == memberKey && deferred.BranchRound != 0 && deferred.BranchRound <= versionRound
	})
	return len(g.DeferredStatements) < previousCount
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
