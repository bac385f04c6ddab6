package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// Each member retains the changes and departures that it reads. If the servers lose one, the member repeats it as a
// group.Retransmission on the fork channel of its version, which takes no admin.

// awaitsRepetition reports whether a retained channel may have an unread change of round or earlier.
// Any member can write a fork channel, so a backlog of over maxPendingCount records is not awaited.
func (o *groupOrder) awaitsRepetition(conversation *conversationRecord, round, maxPendingCount uint64) bool {
	if len(conversation.Group.RetainedChannels) == 0 {
		return false
	}
	if o.clock.hasRecentReturn(conversation.Group) { // Each day's probe counts as a record.
		maxPendingCount = max(maxPendingCount, maxCatchUpBacklogCount)
	}
	return slices.ContainsFunc(o.readers.pending, func(r *reader) bool {
		return r.ownerID == conversation.ID && r.kind == channelFork && r.hasPendingRecord(round) && r.countPending() <= maxPendingCount
	})
}

// mayFollowRepeatedChange reports whether a post of round waits for the fork channel. A repeated change counts from the
// round of its original, so a member who was away reads every repetition of that time before any post.
func (o *groupOrder) mayFollowRepeatedChange(conversation *conversationRecord, round uint64) bool {
	g := conversation.Group
	if len(g.RetainedChannels) == 0 {
		return false
	}
	if o.clock.BroadcastRound < o.connection.status.SyncRound {
		return true // The fork channel has yet to be probed for the absence.
	}
	lastRound := g.GapRound
	if o.connection.isBackground {
		lastRound = max(min(lastRound, o.connection.status.SyncRound), g.DetectionRound)
	} else if o.awaitsRepetition(conversation, round-1, maxBacklogCount) {
		return true
	}
	if !g.state.IsGuarded() { // A later repetition waits for the changes, which are among the posts.
		lastRound = min(lastRound, round-1)
	}
	return o.awaitsRepetition(conversation, lastRound, maxCatchUpBacklogCount)
}

// isPostAwaitingRepetition reports whether a post has been fetched, and waits for the fork channel.
func (o *groupOrder) isPostAwaitingRepetition(conversation *conversationRecord) bool {
	return slices.ContainsFunc(o.readers.pending, func(r *reader) bool {
		next := r.cursors[0].PeekRecord()
		return r.ownerID == conversation.ID && r.kind == channelGroup && next != nil && o.mayFollowRepeatedChange(conversation, next.Round)
	})
}

// mayLackRepetition reports whether a member who was away has yet to learn of an interruption, or to read what followed it.
func (o *groupOrder) mayLackRepetition(conversation *conversationRecord, maxPendingCount uint64) bool {
	round := conversation.Group.GapRound
	if o.connection.isBackground { // Each probe ends a gap, and a read of this channel before each post would cost a slot.
		round = min(round, max(o.connection.status.SyncRound, conversation.Group.Interruption.LastRound+1))
	}
	return o.clock.IndexRound < round || o.awaitsRepetition(conversation, round, maxPendingCount)
}

// newRepetition returns the retained form of record, which is for the version with forkKey.
func (e *environment) newRepetition(conversation *conversationRecord, forkKey channel.Key, record group.Retransmission) sentEnvelope {
	return sentEnvelope{
		ConversationID: conversation.ID, Route: route{Kind: routeFork, Key: forkKey}, FirstRound: record.Round, OriginalRound: record.Round,
		Fragments: channel.Split(record.Encode(), e.network.OnionLayout.RecordBodySize, true),
	}
}

// parseRepetition returns the signed envelope that s repeats, and its payload. Both are nil unless s is a repetition.
func (s *sentEnvelope) parseRepetition() ([]byte, *hushpb.Payload) {
	if s.Route.Kind != routeFork {
		return nil, nil
	}
	record, ok := group.ParseRetransmission(s.joinFragments())
	if !ok {
		return nil, nil
	}
	payload, _ := hushpb.Unmarshal[hushpb.Payload](record.Envelope[group.PostHeaderSize:])
	return record.Envelope, payload
}

// retainRepetition takes a repetition whose newest copy is in storedRound, and writes it now if isDue.
func (f *groupForks) retainRepetition(repetition sentEnvelope, storedRound uint64, isDue bool) {
	if database.PutTransient(&f.db, repetition.buildKey(), storedRound, repetition); isDue {
		f.outbox.resendEnvelope(repetition)
	}
}

func (o *outbox) hasRepetition() bool {
	return slices.ContainsFunc(o.entries, func(entry *outboxEntry) bool { return entry.IsResend && entry.Route.Kind == routeFork })
}

// hasControlPost reports whether a post without a state of its own is queued, such as a request for copies or its answer.
func (o *outbox) hasControlPost() bool {
	return slices.ContainsFunc(o.entries, func(entry *outboxEntry) bool { return entry.Route.Kind == routePost && !entry.isGroupText() })
}

// listRosterChanges returns the entries that only previous has, and those that only next has.
func listRosterChanges(previous, next *group.State) (removed, added []group.Member) {
	listMissing := func(state, other *group.State) []group.Member {
		members := mapRoster(other)
		return slices.DeleteFunc(slices.Clone(state.Roster), func(member group.Member) bool { return members[member.MemberKey].AuthorKey == member.AuthorKey })
	}
	return listMissing(previous, next), listMissing(next, previous)
}
