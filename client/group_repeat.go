package client

import (
	"encoding/binary"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// Each member retains the changes and departures that it applies. If the servers lose one, the member repeats it on the
// fork channel of its version, which takes neither an admin nor the erased key. All members write the same bytes, so the
// mailbox stores one copy. A reader who is still on that version applies it as if it had read the original.
//
//	repetition = 5 || the round that stored the original (8) || the signed envelope

const (
	forkRepetition       = 5
	repetitionHeaderSize = 1 + 8
	// maxInterruptionEndCount bounds forkRecord.InterruptionEnds.
	maxInterruptionEndCount = 64
)

// recordInterruptionEnd keeps the oldest ends, because a repetition can follow any of them, and the newest.
func (g *groupRecord) recordInterruptionEnd(round uint64) {
	ends := slices.DeleteFunc(g.InterruptionEnds, func(end uint64) bool { return end < g.VersionRound || end == round })
	g.InterruptionEnds = append(ends[:min(len(ends), maxInterruptionEndCount-1)], round)
	slices.Sort(g.InterruptionEnds)
}

// findInterruptionEnd returns the last round of the first interruption that may have erased a record of the current version, or 0.
func (g *groupRecord) findInterruptionEnd() uint64 {
	if index, _ := slices.BinarySearch(g.InterruptionEnds, g.VersionRound); index < len(g.InterruptionEnds) {
		return g.InterruptionEnds[index]
	}
	return 0
}

// boundOriginalRound returns the round after which a change of the current version refuses posts, or 0 if claimedRound is 0.
// claimedRound is from a repetition, whose writer could otherwise hide the posts from before the interruption.
func (f *groupForks) boundOriginalRound(g *groupRecord, claimedRound uint64) uint64 {
	if claimedRound == 0 || f.clock.mayLackExpiredChange(g) || g.Interruption.containsRound(claimedRound) || g.LostRounds.containsRound(claimedRound) {
		return claimedRound
	}
	return max(claimedRound, g.findInterruptionEnd())
}

// findCurrentWatch returns the watch of the current version's fork channel, or nil.
func (g *groupRecord) findCurrentWatch() *forkWatch {
	if index := slices.IndexFunc(g.ForkWatches, func(w *forkWatch) bool { return w.SuccessorID.isZero() }); index >= 0 {
		return g.ForkWatches[index]
	}
	return nil
}

// awaitsRepetition reports whether the current version's fork channel may have an unread record of round or earlier.
// Any member can write that channel, so a backlog of over maxPendingCount records is not awaited.
func (o *groupOrder) awaitsRepetition(conversation *conversationRecord, round, maxPendingCount uint64) bool {
	w := conversation.Group.findCurrentWatch()
	if w == nil {
		return false
	}
	if o.clock.mayLackExpiredChange(conversation.Group) { // Each day's probe counts as a record.
		maxPendingCount = maxCatchUpBacklogCount
	}
	r := o.readers.findReader(conversation.ID, w.Key)
	return r.hasPendingRecord(round) && r.countPending() <= maxPendingCount
}

// mayFollowRepeatedChange reports whether a post of round waits for the fork channel. A repeated change counts from the
// round of its original, so a member who was away reads every repetition of that time before any post.
func (o *groupOrder) mayFollowRepeatedChange(conversation *conversationRecord, round uint64) bool {
	g := conversation.Group
	if g.findCurrentWatch() == nil {
		return false
	}
	if o.connection.isBackground && o.clock.BroadcastRound < o.connection.status.SyncRound {
		return true // The fork channel has yet to be probed for the absence.
	}
	lastRound := g.GapRound
	if o.connection.isBackground {
		lastRound = max(min(lastRound, o.connection.status.SyncRound), g.DetectionRound)
	} else if o.awaitsRepetition(conversation, round-1, maxBacklogCount) {
		return true
	}
	// A later repetition waits for this change, which waits for the post.
	if cursors := o.readers.findChangeReader(conversation).cursors; len(cursors) > 0 && cursors[0].PeekRecord() != nil {
		lastRound = min(lastRound, cursors[0].PeekRecord().Round-1)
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

// newRepetition returns the retained form of envelope, which round stored for the version with forkKey.
func (f *groupForks) newRepetition(conversation *conversationRecord, forkKey channel.Key, round uint64, envelope []byte) sentEnvelope {
	record := slices.Concat([]byte{forkRepetition}, encodeUint64(round), envelope)
	return sentEnvelope{
		ConversationID: conversation.ID, Route: route{Kind: routeFork, Key: forkKey}, FirstRound: round, OriginalRound: round,
		Fragments: channel.Split(record, f.network.OnionLayout.RecordBodySize, true),
	}
}

// parseRepetition returns the signed envelope that s repeats, and its payload. Both are nil unless s is a repetition.
func (s *sentEnvelope) parseRepetition() ([]byte, *hushpb.Payload) {
	if s.Route.Kind != routeFork || s.Fragments[0].Data[0] != forkRepetition {
		return nil, nil
	}
	envelope := s.joinFragments()[repetitionHeaderSize:]
	payload, _ := hushpb.Unmarshal[hushpb.Payload](envelope[group.PostHeaderSize:])
	return envelope, payload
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

// deleteRepetitions deletes those of the rounds after lastRound, and their queued copies.
func (f *groupForks) deleteRepetitions(conversation *conversationRecord, lastRound uint64) {
	for _, sent := range f.outbox.listSentEnvelopes(conversation) {
		if sent.Value.Route.Kind == routeFork && sent.Value.OriginalRound > lastRound {
			f.db.Delete(sent.Value.buildKey())
			f.outbox.removeEntries(slices.DeleteFunc(f.outbox.listEntries(conversation, routeFork), func(entry *outboxEntry) bool {
				return entry.Fragments[0].Fragment.ComputeDigest() != sent.Value.Fragments[0].ComputeDigest()
			})...)
		}
	}
}

// receiveRepetition takes an envelope of that type from the fork channel with key.
func (c *groupChanges) receiveRepetition(conversation *conversationRecord, key channel.Key, envelope *receivedEnvelope) {
	g := conversation.Group
	if len(envelope.data) < repetitionHeaderSize || g.Removal != nil {
		return
	}
	original := *envelope
	original.data = envelope.data[repetitionHeaderSize:]
	original.id = deriveIdentifier(original.data)
	author, encoded, ok := g.state.VerifyPost(conversation.ID[:], original.data)
	payload, err := hushpb.Unmarshal[hushpb.Payload](encoded)
	if !ok || err != nil {
		return
	}
	post := receivedPost{receivedEnvelope: &original, payload: payload, author: author, forkKey: key, precedesChange: true}
	post.originalRound = min(max(binary.BigEndian.Uint64(envelope.data[1:]), 1), envelope.completionRound)
	// Members who were reading did not watch the channel before the interruption, and so would not apply an earlier record.
	switch end := g.findInterruptionEnd(); {
	case payload.GetGroupLeave() || payload.GetHasLeft():
		c.applyDeparture(conversation, post)
	case payload.GetGroupChange() != nil && key == deriveForkKey(g.state.Key) &&
		(end != 0 && end < envelope.completionRound || c.clock.mayLackExpiredChange(g) && c.clock.isExpired(post.originalRound)):
		post.originalRound = min(max(post.originalRound, g.VersionRound), envelope.completionRound)
		c.applyChange(conversation, post)
	}
}

// listRosterChanges returns the entries that only previous has, and those that only next has.
func listRosterChanges(previous, next *group.State) (removed, added []group.Member) {
	listMissing := func(state, other *group.State) []group.Member {
		members := mapRoster(other)
		return slices.DeleteFunc(slices.Clone(state.Roster), func(member group.Member) bool { return members[member.MemberKey].AuthorKey == member.AuthorKey })
	}
	return listMissing(previous, next), listMissing(next, previous)
}
