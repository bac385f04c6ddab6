package groupchanges

import (
	"slices"

	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// An origin is its author's word. A reader takes its round only if it can have missed a post of that round, and its timer only if
// the group had that. So no author can backdate a post in an undisturbed group, or give one a timer of its own choice.

// receiveOrigins takes an authenticated member's post with origins.
func (c *Changes) receiveOrigins(conversation *schema.Conversation, post receivedPost) {
	var origins []messages.PostOrigin
	for _, stated := range post.payload.Origins {
		if len(stated.Id) != len(schema.ID{}) || stated.Round == 0 || stated.Round > post.CompletionRound ||
			post.author.MemberKey != c.Profile.MemberKey && !c.mayHaveMissedRound(conversation, stated.Round) {
			continue
		}
		origin := messages.PostOrigin{ID: schema.ID(stated.Id), Round: stated.Round}
		resolution := grouphistory.ResolveGroup(c.Environment, conversation)
		if seconds := resolution.ListVersionsSince(stated.Round)[0].TimerSeconds; seconds != 0 && stated.Round > resolution.Chain[0].Round {
			origin.TimerSeconds = &seconds // Its author may have lacked the change that set it.
		} else if c.hadTimer(conversation, stated.Round, stated.TimerSeconds) {
			origin.TimerSeconds = &stated.TimerSeconds
		}
		origins = append(origins, origin)
	}
	c.messages.ApplyOrigins(conversation, post.author.MemberKey, origins, post.CompletionRound)
}

// forwardOwnOrigins takes this member's post with origins. A member who was removed between a post and its origin reads no later post,
// but reads the fork channel of the version that the loss affected.
func (c *Changes) forwardOwnOrigins(conversation *schema.Conversation, post receivedPost) {
	resolution := grouphistory.ResolveGroup(c.Environment, conversation)
	for _, stated := range post.payload.Origins {
		if len(stated.Id) != len(schema.ID{}) {
			continue
		}
		text := c.messages.FindMessage(schema.ID(stated.Id))
		if text == nil || stated.Round >= c.messages.LoadUpdate(text).StoredRound { // Readers need no origin that precedes its post.
			continue
		}
		if slices.ContainsFunc(resolution.ListVersionsSince(text.Round)[1:], func(version *group.Version) bool {
			return version.Round <= post.CompletionRound && len(version.ListExpelledKeys()) > 0
		}) {
			envelope := c.composer.SealPayload(conversation, &hushpb.Payload{Origins: []*hushpb.PostOrigin{stated}})
			forkKey := group.DeriveForkKey(resolution.ListVersionsSince(stated.Round)[0].Key)
			c.outbox.RetransmitEnvelope(outbox.NewRetransmission(c.Environment, conversation, forkKey,
				group.Retransmission{Round: post.CompletionRound, Envelope: envelope}))
		}
	}
}

// ReceiveDuplicate takes an envelope on a channel of posts that this member has already received or written.
func (p *Posts) ReceiveDuplicate(conversation *schema.Conversation, envelope *schema.ReceivedEnvelope) {
	p.changes.retransmitter.RecordOwnPost(conversation, envelope)
}

// mayFollowOrigin reports whether post is a text that was written before a loss, or so long ago that a late welcome may have
// repeated it. Its origin or its original may then be in the backlog.
func (p *Posts) mayFollowOrigin(post receivedPost) bool {
	content, _ := franking.ParseContent(post.payload.Content)
	writtenRound := projection.GetSequenceRound(post.payload.Sequence)
	return content.Kind.IsMessage() && (writtenRound < p.Clock.GetFirstTimelyRound(post.CompletionRound) ||
		slices.ContainsFunc(grouphistory.LoadLosses(p.Environment), func(lost group.RoundRange) bool {
			return writtenRound <= lost.LastRound && lost.LastRound < post.CompletionRound &&
				!slices.Contains(grouphistory.LoadAborts(p.Environment), lost)
		}))
}

// mayHaveMissedRound reports whether a post of round can have been lost, or been on a channel that this member did not read.
func (c *Changes) mayHaveMissedRound(conversation *schema.Conversation, round uint64) bool {
	g, lag := conversation.Group, c.Network.CountRoundsCeil(schema.MaxGroupLag)
	resolution, losses := grouphistory.ResolveGroup(c.Environment, conversation), grouphistory.LoadLosses(c.Environment)
	if round < c.Clock.GetFirstLiveRound(c.Clock.GetFirstLiveRound(c.Clock.GetCurrentRound())) { // Both records have a lifetime.
		return false
	}
	return round <= max(resolution.Chain[0].Round, g.WelcomeRound)+lag ||
		slices.ContainsFunc(g.Retired, func(retired schema.RetiredChannel) bool { // The original may be in this backlog.
			return round <= retired.LastRound && !c.groupOrder.HasReadChannel(conversation, retired.Key, round)
		}) ||
		slices.ContainsFunc(losses, func(lost group.RoundRange) bool {
			return lost.FirstRound <= round && round <= lost.LastRound+lag
		}) ||
		slices.ContainsFunc(resolution.Discarded, func(version *group.Version) bool {
			return min(version.Round, version.FindForkPoint().GetSuccessor().Round) <= round
		}) ||
		slices.ContainsFunc(resolution.Chain[1:], func(version *group.Version) bool {
			return version.Round < round && (round <= max(version.Round, version.StoredRound)+lag || losses.ContainsRound(version.Round))
		})
}

// hadTimer reports whether a version on whose channel a post of round can have been written has the timer seconds.
func (c *Changes) hadTimer(conversation *schema.Conversation, round uint64, seconds uint32) bool {
	resolution := grouphistory.ResolveGroup(c.Environment, conversation)
	firstRound := min(round-min(round, c.Network.CountRoundsCeil(schema.MaxGroupLag)), findFirstRetainedRound(conversation.Group))
	return firstRound <= resolution.Chain[0].Round && slices.Contains(conversation.Group.EarlierTimers, seconds) ||
		slices.ContainsFunc(slices.Concat(resolution.ListVersionsSince(firstRound), resolution.Discarded), func(version *group.Version) bool {
			return version.TimerSeconds == seconds && (version.Round < round || version.Parent == nil)
		})
}
