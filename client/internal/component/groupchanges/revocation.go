package groupchanges

import (
	"math"
	"slices"

	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
)

// One rule decides whether an edit, a deletion, a reaction or a vote counts. It depends only on the chain and the losses, which all
// members share, and is applied again whenever either changes:
//
//   - Its author had the required role in its round. A lost change can reveal later that it had not.
//   - Only its author can repeat a lost action, and only while it has that role. So an action of a lost round counts for nobody once
//     the role has ended. A repetition has a later round. A response on a channel that other members had left counts as lost.

// isActionRevoked takes a stored or a newly read action.
func (c *Changes) isActionRevoked(conversation *schema.Conversation, action *schema.Message) bool {
	resolution, round := grouphistory.ResolveGroup(c.Environment, conversation), max(action.Round, action.Position, action.CompletionRound)
	if action.Author == c.Profile.MemberKey || resolution == nil {
		return action.IsRevoked
	}
	versions := resolution.ListVersionsSince(round)
	lacksRole := func(version *group.Version) bool {
		author, _ := version.FindMember(action.Author)
		return version.FindRole(author) < action.FindRequiredRole()
	}
	if slices.ContainsFunc(versions, lacksRole) && (c.messages.IsActionLost(action) || c.isChannelAbandoned(resolution, action)) {
		return true
	}
	if round <= resolution.Chain[0].Round { // The versions that decided it are no longer retained.
		return action.IsRevoked
	}
	for _, version := range slices.Backward(resolution.Chain[:len(resolution.Chain)-len(versions)+1]) {
		if author, isInRoster := version.FindMember(action.Author); isInRoster {
			return resolution.FindRoleInRound(author, round) < action.FindRequiredRole()
		}
	}
	return true
}

// isChannelAbandoned reports whether action is a response for a discarded version, or for one that a lost change had long superseded.
func (c *Changes) isChannelAbandoned(resolution *group.Resolution, action *schema.Message) bool {
	versions := slices.Concat(resolution.Discarded, resolution.Chain)
	return !action.VersionID.IsZero() && slices.ContainsFunc(versions, func(v *group.Version) bool {
		isAbandoned := v.IsDiscarded ||
			v.GetSuccessor() != nil && v.GetSuccessor().Round+c.Network.CountRoundsCeil(schema.MaxGroupLag) < action.Round
		return isAbandoned && schema.DeriveKeyID(v.Key) == action.VersionID
	})
}

// reviseActions follows a change of the chain that can affect the actions of firstRound and later.
func (c *Changes) reviseActions(conversation *schema.Conversation, firstRound uint64) {
	c.reviseRounds(conversation, schema.RoundRange{FirstRound: firstRound, LastRound: c.Clock.GetOpenRound()})
}

// reviseLostActions follows a loss, the end of a role, or a switch of branches.
func (c *Changes) reviseLostActions(conversation *schema.Conversation) {
	c.clearRevokedMarks(conversation)
	for _, lost := range grouphistory.LoadLosses(c.Environment) {
		lost.LastRound += c.Network.CountRoundsCeil(schema.MaxGroupLag) // An edit can begin in a loss, and end after it.
		c.reviseRounds(conversation, lost)
	}
	if len(conversation.Group.RetainedChannels) > 0 {
		c.reviseActions(conversation, findFirstRetainedRound(conversation.Group))
	}
}

// findFirstRetainedRound returns the first round in which a member can have written for a version without knowing its lost change.
func findFirstRetainedRound(g *schema.Group) uint64 {
	round := uint64(math.MaxUint64)
	for _, retained := range g.RetainedChannels {
		round = min(round, retained.FirstRound)
	}
	return round
}

func (c *Changes) reviseRounds(conversation *schema.Conversation, rounds schema.RoundRange) {
	c.messages.ReviseActions(conversation, rounds, func(action *schema.Message) bool { return c.isActionRevoked(conversation, action) })
}

// hasLoweredRole reports whether a member of previous is missing from next, or has a lower role there.
func hasLoweredRole(previous, next *group.State) bool {
	nextMembers := conversations.MapRoster(next)
	return next.IsAnnouncementOnly && !previous.IsAnnouncementOnly || slices.ContainsFunc(previous.Roster, func(member group.Member) bool {
		entry := nextMembers[member.MemberKey]
		return entry.AuthorKey != member.AuthorKey || member.IsAdmin && !entry.IsAdmin
	})
}
