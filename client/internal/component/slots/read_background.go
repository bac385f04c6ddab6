package slots

import (
	"slices"

	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/schema"
)

// A background member learns of its groups' records from digests, which come minutes apart. Its own post cannot wait for those,
// so it reads the channels of that one group without a hint. The exit sees the post there anyway.

// delaysFetchedPost reports whether a background member's fetched post waits for r: for a retransmission, or the changes before that.
func (s *readScheduler) delaysFetchedPost(r *readers.Reader) bool {
	return s.Connection.IsBackground && (r.Kind == schema.ChannelFork || r.Kind == schema.ChannelChange) &&
		s.groupOrder.IsPostAwaitingRetransmission(s.conversations.ByID[r.OwnerID])
}

// needsReadForRetransmission reports whether r reads the changes for which a fetched record of the fork channel, and so a post, waits.
func (s *readScheduler) needsReadForRetransmission(r *readers.Reader) bool {
	if r.Kind != schema.ChannelChange || !s.delaysFetchedPost(r) {
		return false
	}
	conversation := s.conversations.ByID[r.OwnerID]
	return slices.ContainsFunc(s.readers.Pending, func(fork *readers.Reader) bool {
		next := fork.Cursors[0].PeekRecord()
		return next != nil && conversation.Group.IsCurrentFork(fork.Key) && !s.groupOrder.HasReadChanges(conversation, next.Round-1)
	})
}

// probeGroup probes r, unless it is being read.
func (s *readScheduler) probeGroup(r *readers.Reader, round uint64) {
	if len(r.Cursors) == 0 {
		s.readers.ProbeChannel(r, readers.GetCountedRound(&s.Clock, r)+1, round-1)
	}
}

// probeAwaitedChannels probes the channels for which a post of this member, or a fetched one, waits.
func (s *readScheduler) probeAwaitedChannels(round uint64) {
	for _, r := range s.readers.Broadcast.List {
		if s.needsReadForPost(r, round) || s.needsReadForRetransmission(r) || s.groupOrder.IsChangeExpected(r) && s.isChangeProbeDue(r) ||
			s.groupOrder.MayLackDecline(r, round) {
			s.probeGroup(r, round)
		}
	}
}

// isChangeProbeDue reports whether a read of the group's posts has ended, or waits, at a later round than r was read.
func (s *readScheduler) isChangeProbeDue(r *readers.Reader) bool {
	posts := s.readers.FindReader(r.OwnerID, s.conversations.ByID[r.OwnerID].Group.State.Key)
	if len(posts.Cursors) == 0 {
		return readers.GetCountedRound(&s.Clock, r) < posts.CountRound
	}
	return readers.GetCountedRound(&s.Clock, r)+1 < posts.Cursors[0].FindOldestRound()
}

func (s *readScheduler) needsReadForPost(r *readers.Reader, round uint64) bool {
	if !s.hasWaitingPost(r) {
		return false
	}
	conversation := s.conversations.ByID[r.OwnerID]
	return conversation.Group.State.GetChangeKey() == r.Key &&
		(!s.groupOrder.IsVersionRecent(conversation, round) ||
			slices.ContainsFunc(s.outbox.ListEntries(conversation, schema.RoutePost, schema.RouteResponse), (*schema.OutboxEntry).IsStored))
}
