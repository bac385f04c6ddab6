package groupchanges

import (
	"slices"

	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// To a member who was offline, a loss looks like an outage. So each witness of lost actions names them, and a member who lacks one
// marks its target until the action's author has repeated it, or has lost the role for that.

// maxStatedActionCount lost actions take about three records. Beyond it, a member who lacks one marks every text from before the loss.
const maxStatedActionCount = 10

// receiveStatements takes an authenticated member's post without content.
func (c *Changes) receiveStatements(conversation *schema.Conversation, post receivedPost) {
	if len(post.payload.Origins) > 0 {
		if post.author.MemberKey == c.Profile.MemberKey {
			c.forwardOwnOrigins(conversation, post)
		}
		c.receiveOrigins(conversation, post)
	}
	c.receiveLostActions(conversation, post)
}

// stateLostActions follows the loss of the rounds in lost. A member who has blocked another states nothing, because the omission of
// that member's actions would reveal the block.
func (c *Changes) stateLostActions(conversation *schema.Conversation, lost schema.RoundRange) {
	actions := c.messages.ListCountedActions(conversation, lost)
	if len(actions) == 0 || conversation.State != schema.ConversationActive ||
		slices.ContainsFunc(conversation.Group.State.Roster, func(member group.Member) bool {
			return len(c.Profile.GetBlocks(member.MemberKey).Intervals) > 0
		}) {
		return
	}
	slices.Reverse(actions)
	payload := &hushpb.Payload{HasMoreLostActions: len(actions) > maxStatedActionCount}
	for _, action := range actions[:min(len(actions), maxStatedActionCount)] {
		payload.LostActions = append(payload.LostActions, &hushpb.LostAction{
			Author: action.Author[:], Kind: uint32(action.Content.Kind), Sequence: action.Sequence, Round: action.Position,
			TargetAuthor: action.Target.Author[:], TargetId: action.Target.ID[:],
		})
	}
	c.composer.SendPayload(conversation, payload)
}

// receiveLostActions takes a witness's word only for rounds that this member's indexes show as lost.
func (c *Changes) receiveLostActions(conversation *schema.Conversation, post receivedPost) {
	if len(post.payload.LostActions) == 0 || post.author.MemberKey == c.Profile.MemberKey {
		return
	}
	losses, aborts := grouphistory.LoadLosses(c.Environment), group.Losses(grouphistory.LoadAborts(c.Environment))
	for _, stated := range post.payload.LostActions[:min(len(post.payload.LostActions), maxStatedActionCount)] {
		if len(stated.Author) != len(c.Profile.MemberKey) || len(stated.TargetAuthor) != len(c.Profile.MemberKey) ||
			len(stated.TargetId) != len(schema.ID{}) || !losses.ContainsRound(stated.Round) || aborts.ContainsRound(stated.Round) {
			continue
		}
		action := &schema.Message{
			Author: [32]byte(stated.Author), Content: franking.Content{Kind: franking.ContentKind(stated.Kind)}, Sequence: stated.Sequence,
		}
		action.Target.Author, action.Target.ID = [32]byte(stated.TargetAuthor), schema.ID(stated.TargetId)
		if !action.IsAction() || action.Author == c.Profile.MemberKey || len(c.Profile.GetBlocks(action.Author).Intervals) > 0 ||
			!canRepeatAction(conversation.Group, action.Author, action.FindRequiredRole()) {
			continue
		}
		if c.messages.RecordLostAction(conversation, action, stated.Round) && post.payload.HasMoreLostActions {
			c.conversations.RecordMissedActions(conversation, stated.Round)
		}
	}
}

func canRepeatAction(g *schema.Group, authorKey [32]byte, requiredRole group.Role) bool {
	if !g.HasMember(authorKey) {
		return false
	}
	author, _ := g.State.FindMember(authorKey)
	return g.State.FindRole(author) >= requiredRole
}

// clearRevokedMarks ends the marks for the lost actions that count for nobody, because their authors cannot repeat them.
func (c *Changes) clearRevokedMarks(conversation *schema.Conversation) {
	previousCount := len(conversation.RefusedActions)
	conversation.RefusedActions = slices.DeleteFunc(conversation.RefusedActions, func(missing schema.RefusedAction) bool {
		return missing.RequiredRole != group.RoleNone && !canRepeatAction(conversation.Group, missing.Author, missing.RequiredRole)
	})
	if len(conversation.RefusedActions) < previousCount {
		c.conversations.SaveConversation(conversation)
	}
}
