package client

// postPermission says whether this member may write a post to a group.
type postPermission uint8

const (
	postAllowed postPermission = iota
	// postWaiting ends without the member's action: the version may be outdated, or a change must precede the post.
	postWaiting
	// postRestricted means that only admins may post in the current version.
	postRestricted
	// postForbidden means that the membership has not begun, or has ended.
	postForbidden
)

// findPostPermission returns the permission for a write in round.
func (o *groupOrder) findPostPermission(conversation *conversationRecord, round uint64) postPermission {
	switch g := conversation.Group; {
	case g.state == nil || g.Removal != nil || g.DepartureRound != 0 || conversation.State == ConversationLeft && !g.ProposalID.isZero():
		return postForbidden
	case !g.ProposalID.isZero() || !o.isVersionRecent(conversation, round) || o.mayLackRepetition(conversation, maxCatchUpBacklogCount):
		return postWaiting
	case len(g.Reproposal.RemovedKeys) > 0:
		return postWaiting
	case o.profile.isRestricted(g):
		return postRestricted
	}
	return postAllowed
}
