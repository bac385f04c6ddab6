package groupchanges

import (
	"slices"

	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
)

// An origin is its author's word. A reader takes its round only if it can have missed a post of that round, and its timer only if
// the group had that. So no author can backdate a post in an undisturbed group, or give one a timer of its own choice.

// receiveOrigins takes an authenticated member's post with origins.
func (p *Posts) receiveOrigins(conversation *schema.Conversation, post receivedPost) {
	var origins []messages.PostOrigin
	for _, stated := range post.payload.Origins {
		if len(stated.Id) != len(schema.ID{}) || stated.Round == 0 || stated.Round > post.CompletionRound ||
			post.author.MemberKey != p.Profile.MemberKey && !p.mayHaveMissedRound(conversation, stated.Round) {
			continue
		}
		origin := messages.PostOrigin{ID: schema.ID(stated.Id), Round: stated.Round}
		resolution := grouphistory.ResolveGroup(p.Environment, conversation)
		if seconds := resolution.ListVersionsSince(stated.Round)[0].TimerSeconds; seconds != 0 && stated.Round > resolution.Chain[0].Round {
			origin.TimerSeconds = &seconds // Its author may have lacked the change that set it.
		} else if p.hadTimer(conversation, stated.Round, stated.TimerSeconds) {
			origin.TimerSeconds = &stated.TimerSeconds
		}
		origins = append(origins, origin)
	}
	p.messages.ApplyOrigins(conversation, post.author.MemberKey, origins, post.CompletionRound)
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
func (p *Posts) mayHaveMissedRound(conversation *schema.Conversation, round uint64) bool {
	g, lag := conversation.Group, p.Network.CountRoundsCeil(schema.MaxGroupLag)
	resolution, losses := grouphistory.ResolveGroup(p.Environment, conversation), grouphistory.LoadLosses(p.Environment)
	if round < p.Clock.GetFirstLiveRound(p.Clock.GetFirstLiveRound(p.Clock.GetCurrentRound())) { // Both records have a lifetime.
		return false
	}
	return round <= max(resolution.Chain[0].Round, g.WelcomeRound)+lag ||
		slices.ContainsFunc(g.Retired, func(retired schema.RetiredChannel) bool { // The original may be in this backlog.
			return round <= retired.LastRound && !p.changes.groupOrder.HasReadChannel(conversation, retired.Key, round)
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
func (p *Posts) hadTimer(conversation *schema.Conversation, round uint64, seconds uint32) bool {
	resolution := grouphistory.ResolveGroup(p.Environment, conversation)
	firstRound := min(round-min(round, p.Network.CountRoundsCeil(schema.MaxGroupLag)), findFirstRetainedRound(conversation.Group))
	return firstRound <= resolution.Chain[0].Round && slices.Contains(conversation.Group.EarlierTimers, seconds) ||
		slices.ContainsFunc(slices.Concat(resolution.ListVersionsSince(firstRound), resolution.Discarded), func(version *group.Version) bool {
			return version.TimerSeconds == seconds && (version.Round < round || version.Parent == nil)
		})
}
