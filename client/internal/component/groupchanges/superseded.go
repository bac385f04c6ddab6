package groupchanges

import (
	"slices"

	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/component/grouprepair"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
)

// finishSupersededRequests ends the stored requests and the approvals that the change from previous to the current version supersedes.
// If isOwn, this admin proposed that change, and so before its remaining approvals.
func (c *Changes) finishSupersededRequests(conversation *schema.Conversation, previous *group.State, isOwn bool) {
	g, previousMembers, isAdded := conversation.Group, conversations.MapRoster(previous), map[[32]byte]bool{}
	for _, member := range g.State.Roster {
		if previousMembers[member.MemberKey].AuthorKey == member.AuthorKey {
			continue
		}
		isAdded[member.MemberKey] = true
		if request := c.requests.FindRequest(conversation.ID, member.MemberKey); request != nil &&
			c.welcomer.FindRequestRound(*request) <= g.VersionRound &&
			!c.welcomer.FollowsApprovedRequest(conversation, group.Member{MemberKey: member.MemberKey, AuthorKey: request.AuthorKey},
				c.welcomer.FindRequestRound(*request)) {
			c.requests.TakeRequest(conversation.ID, member.MemberKey)
			c.welcomer.AnswerSupersededRequest(conversation, group.Member{MemberKey: member.MemberKey, AuthorKey: request.AuthorKey},
				request.WelcomeRoute)
		}
	}
	isSuperseded := func(i schema.Intent) bool {
		return i.Kind == schema.IntentAdd && isAdded[i.Member.MemberKey] && i.RequestRound <= g.VersionRound &&
			(!isOwn || g.State.FindRole(i.Member) != group.RoleNone)
	}
	for _, i := range g.Intents {
		if isSuperseded(i) {
			c.welcomer.AnswerSupersededRequest(conversation, i.Member, i.WelcomeRoute)
		}
	}
	c.welcomer.SendWelcomes(conversation, func(i schema.Intent) bool {
		return isSuperseded(i) && c.isAdditionReproposed(conversation, i.Member)
	})
	c.outcomes.FinishIntents(conversation, "", isSuperseded)
}

// isAdditionReproposed reports whether the roster has member, whom a discarded change had added. The admin who has proposed that
// again may lack the request, and then sends no welcome.
func (c *Changes) isAdditionReproposed(conversation *schema.Conversation, member group.Member) bool {
	return conversation.Group.State.FindRole(member) != group.RoleNone &&
		slices.ContainsFunc(grouphistory.ResolveGroup(c.Environment, conversation).Discarded, func(version *group.Version) bool {
			return version.FindRole(member) != group.RoleNone && version.Parent.FindRole(member) == group.RoleNone
		})
}

// welcomeAfterRestore ends the schema.Author.Request of each member whom the change from previous has added. If isOtherCopy,
// another copy of this profile made that change, and may have stopped before the welcomes.
func (c *Changes) welcomeAfterRestore(conversation *schema.Conversation, previous *group.State, isOtherCopy bool) {
	_, added := grouprepair.ListRosterChanges(previous, conversation.Group.State)
	var requests []schema.Intent
	for _, member := range added {
		c.authors.UpdateAuthor(conversation, member.MemberKey, func(author *schema.Author) {
			request := author.Request
			if request == nil || request.Member.AuthorKey != member.AuthorKey {
				if isOtherCopy {
					author.UnwelcomedKey = member.AuthorKey
				}
				return
			}
			author.Request = nil
			if request.RequestRound == 0 {
				requests = append(requests, *request)
			} else if isOtherCopy { // A replay can have any number of additions, which then share snapshots.
				conversation.Group.Intents = append(conversation.Group.Intents, *request)
			}
		})
	}
	if isOtherCopy {
		c.welcomer.WelcomeMembers(conversation, requests)
	}
}
