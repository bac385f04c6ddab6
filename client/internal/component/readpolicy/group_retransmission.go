package readpolicy

import (
	"slices"

	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/schema"
)

// AwaitsRetransmission reports whether a retained channel may have an unread change of round or earlier.
// Any member can write a fork channel, so a backlog of over maxPendingCount records is not awaited.
func (o *GroupOrder) AwaitsRetransmission(conversation *schema.Conversation, round, maxPendingCount uint64) bool {
	if len(conversation.Group.RetainedChannels) == 0 {
		return false
	}
	if o.Clock.HasRecentReturn(conversation.Group) { // Each day's probe counts as a record.
		maxPendingCount = max(maxPendingCount, MaxCatchUpBacklogCount)
	}
	return slices.ContainsFunc(o.readers.Pending, func(r *readers.Reader) bool {
		return r.OwnerID == conversation.ID && r.Kind == schema.ChannelFork && r.HasPendingRecord(round) && r.CountPending() <= maxPendingCount
	})
}

// mayFollowRetransmittedChange reports whether a post of round waits for the fork channel. A repeated change counts from the
// round of its original, so a member who was away reads every retransmission of that time before any post.
func (o *GroupOrder) mayFollowRetransmittedChange(conversation *schema.Conversation, round uint64) bool {
	g := conversation.Group
	if len(g.RetainedChannels) == 0 {
		return false
	}
	if o.Clock.BroadcastRound < o.Connection.Status.SyncRound {
		return true // The fork channel has yet to be probed for the absence.
	}
	lastRound := g.GapRound
	if o.Connection.IsBackground {
		lastRound = max(min(lastRound, o.Connection.Status.SyncRound), g.DetectionRound)
	} else if o.AwaitsRetransmission(conversation, round-1, MaxBacklogCount) {
		return true
	}
	if !g.State.IsGuarded() { // A later retransmission waits for the changes, which are among the posts.
		lastRound = min(lastRound, round-1)
	}
	return o.AwaitsRetransmission(conversation, lastRound, MaxCatchUpBacklogCount)
}

// IsPostAwaitingRetransmission reports whether a post has been fetched, and waits for the fork channel.
func (o *GroupOrder) IsPostAwaitingRetransmission(conversation *schema.Conversation) bool {
	return slices.ContainsFunc(o.readers.Pending, func(r *readers.Reader) bool {
		next := r.Cursors[0].PeekRecord()
		return r.OwnerID == conversation.ID && r.Kind == schema.ChannelGroup && next != nil &&
			o.mayFollowRetransmittedChange(conversation, next.Round)
	})
}

// MayLackRetransmission reports whether a member who was away has yet to learn of an interruption, or to read what followed it.
func (o *GroupOrder) MayLackRetransmission(conversation *schema.Conversation, maxPendingCount uint64) bool {
	round := conversation.Group.GapRound
	if o.Connection.IsBackground { // Each probe ends a gap, and a read of this channel before each post would cost a slot.
		round = min(round, max(o.Connection.Status.SyncRound, conversation.Group.Interruption.LastRound+1))
	}
	return o.Clock.IndexRound < round || o.AwaitsRetransmission(conversation, round, maxPendingCount)
}
