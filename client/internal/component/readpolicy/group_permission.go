package readpolicy

import "hushmarket.example/hush/client/internal/schema"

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
func (o *GroupOrder) findPostPermission(conversation *schema.Conversation, round uint64) postPermission {
	switch g := conversation.Group; {
	case g.State == nil || g.Removal != nil || g.DepartureRound != 0 ||
		conversation.State == schema.ConversationLeft && !g.ProposalID.IsZero():
		return postForbidden
	case !g.ProposalID.IsZero() || !o.IsVersionRecent(conversation, round) || o.MayLackRetransmission(conversation, MaxCatchUpBacklogCount):
		return postWaiting
	case len(g.Reproposal.RemovedKeys) > 0:
		return postWaiting
	case o.Profile.IsRestricted(g):
		return postRestricted
	}
	return postAllowed
}
