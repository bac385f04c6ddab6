package groupchanges

import (
	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/component/groupintents"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
)

// The last two admins can leave on different sides of a loss. The first remaining member of the roster then promotes itself, in a
// change that carries their signed departures. Only admins can write the channel of changes, and a post can overtake the posts,
// so it counts only on the fork channel. A copy among the posts warns the members who do not read that.

// receiveSuccessionNotice takes heir's copy of a succession among the current version's posts.
func (c *Changes) receiveSuccessionNotice(conversation *schema.Conversation, heir group.Member, envelope []byte) {
	g := conversation.Group
	if c.verifySuccession(conversation, g.State, envelope) && g.FindRetainedChannel(group.DeriveForkKey(g.State.Key)) == nil {
		c.markDiverged(conversation, heir)
	}
}

func (c *Changes) markDiverged(conversation *schema.Conversation, heir group.Member) {
	g := conversation.Group
	g.MayBeStale, g.Divergence = true, &schema.Divergence{AdminKey: heir.MemberKey, Round: c.Clock.GetCurrentRound()}
	c.notices.AddNotice(schema.NoticeGroupDiverged, conversation.ID, c.Clock.GetNetworkTime())
	c.conversations.SaveConversation(conversation)
}

// verifySuccession reports whether envelope is the change with which the heir of state promotes itself.
func (c *Changes) verifySuccession(conversation *schema.Conversation, state *group.State, envelope []byte) bool {
	author, encoded, isSigned := state.VerifyPost(conversation.ID[:], envelope)
	payload, _ := payloads.ParsePayload(encoded)
	change := payload.GetGroupChange()
	if !isSigned || len(change.GetDepartures()) == 0 || len(change.Departures) >= len(state.Roster) {
		return false
	}
	parent, isVerifiable := grouphistory.ResolveGroup(c.Environment, conversation).FindVersion(state.Key), true
	if parent == nil {
		return false
	}
	var departedKeys [][32]byte
	for _, departure := range change.Departures {
		member, isValid, isUnknown := groupintents.VerifyDeparture(c.Environment, conversation, parent, departure)
		if !isValid && !isUnknown {
			return false
		}
		departedKeys, isVerifiable = append(departedKeys, member.MemberKey), isVerifiable && isValid
	}
	if !state.IsSuccession(author, change, departedKeys) {
		return false
	}
	if !isVerifiable && conversation.Group.IsCurrentChannel(state.Key) { // Earlier members may follow it, or it is a replay.
		c.markDiverged(conversation, author)
	}
	return isVerifiable
}
