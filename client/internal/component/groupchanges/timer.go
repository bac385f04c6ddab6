package groupchanges

import (
	"slices"

	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
)

// findPostTimer takes a post whose earlier changes have been read.
func (p *Posts) findPostTimer(conversation *schema.Conversation, post receivedPost) uint32 {
	g := conversation.Group
	if len(g.RetainedChannels) > 0 { // A retransmitted change counts from its first round, as it does for the post's author.
		if resolution := grouphistory.ResolveGroup(p.Environment, conversation); post.CompletionRound > resolution.Chain[0].Round {
			return group.FindPostTimer(post.state, resolution.ListVersionsSince(post.CompletionRound)[0].State)
		}
	}
	for _, retired := range g.Retired {
		if retired.State != nil && post.CompletionRound <= p.Clock.GetChangeRound(&retired) {
			return group.FindPostTimer(post.state, retired.State)
		}
	}
	return group.FindPostTimer(post.state, g.State)
}

// reviseTimers follows a change that this member has read after the posts of firstRound and later. A post keeps its timer if the
// version of its round has none, because the version of its channel had that.
func (c *Changes) reviseTimers(conversation *schema.Conversation, firstRound uint64) {
	resolution := grouphistory.ResolveGroup(c.Environment, conversation)
	if !slices.ContainsFunc(resolution.ListVersionsSince(firstRound), func(version *group.Version) bool { return version.TimerSeconds != 0 }) {
		return
	}
	var posts []*schema.Message
	earlierCount := 0
	for post := range c.messages.ScanTextsBackward(conversation) {
		if post.Position < firstRound {
			if earlierCount++; earlierCount == messages.MaxReorderDistance {
				break
			}
		}
		if post.Round != 0 {
			posts = append(posts, post)
		}
	}
	for _, post := range posts {
		round := c.messages.LoadUpdate(post).StoredRound
		if seconds := resolution.ListVersionsSince(round)[0].TimerSeconds; round >= firstRound && seconds != 0 && seconds != post.TimerSeconds {
			c.messages.ApplyOrigin(conversation, post, messages.PostOrigin{Round: round, TimerSeconds: &seconds})
		}
	}
}

// insertTimerEvent marks where the timer of the current version, which a change of round created, begins to differ from that of previous.
func (c *Changes) insertTimerEvent(conversation *schema.Conversation, actor schema.Participant, round uint64, previous *group.State) {
	if seconds := conversation.Group.State.TimerSeconds; seconds != previous.TimerSeconds {
		c.timeline.InsertEvent(conversation, round, schema.HistoryEvent{
			Kind: selectKind(seconds != 0, schema.HistoryTimerAgreed, schema.HistoryTimerEnded), Actor: actor, TimerSeconds: seconds,
		})
	}
}
