package slots

import (
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/schedule"
	"hushmarket.example/hush/client/internal/schema"
)

// A background member does not stream the broadcast index. It probes its groups with the slots that would be cover.

const (
	// A group is active for ActiveGroupDuration after another member's post. Its probe is due after
	// activeProbeInterval, which leaves a slot for other work within 3 minutes.
	ActiveGroupDuration = 24 * time.Hour
	activeProbeInterval = 120 * time.Second
	// The channels that only repair a group yield to those with posts for up to MaxRepairDelay.
	MaxRepairDelay = 6 * time.Hour
)

func (s *readScheduler) isActiveGroup(r *readers.Reader) bool {
	if r.Kind != schema.ChannelGroup || s.conversations.ByID[r.OwnerID].Group.IsRetainedChannel(r.Key) {
		return false
	}
	conversation := s.conversations.ByID[r.OwnerID]
	heardRound := conversation.Group.HeardRound
	return conversation.IsPinned || heardRound != 0 && s.Clock.IndexRound < heardRound+s.Network.CountRounds(ActiveGroupDuration)
}

// isProbePostponed reports whether r reads the changes of a version that has had no marker of one, and nothing waits
// for it. In the background, that probe would double the time in which the spare slots cover all groups.
func (s *readScheduler) isProbePostponed(r *readers.Reader) bool {
	return s.Connection.IsBackground && r.Kind == schema.ChannelChange && !s.groupOrder.IsChangeExpected(r) &&
		!s.hasWaitingPost(r) && !s.delaysFetchedPost(r) &&
		s.Connection.SyncCount.Load() == 0 && s.Clock.IndexRound < r.Cursors[0].OldestRound+s.Network.CountRounds(MaxRepairDelay)
}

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

// probeDueGroups probes the active groups that are due, and those for which a post of this member waits.
func (s *readScheduler) probeDueGroups(round uint64) {
	for _, r := range s.readers.Broadcast.List {
		isDue := s.isActiveGroup(r) && readers.GetCountedRound(&s.Clock, r)+s.Network.CountRounds(activeProbeInterval) <= round
		if isDue || s.needsReadForPost(r, round) || s.needsReadForRetransmission(r) || s.groupOrder.IsChangeExpected(r) && s.isChangeProbeDue(r) {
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
			slices.ContainsFunc(s.outbox.ListEntries(conversation, schema.RoutePost), (*schema.OutboxEntry).IsStored))
}

// startSpareProbe returns a probe of the group that was read longest ago, or nil.
func (s *readScheduler) startSpareProbe(plan *schedule.Plan) *schedule.Task {
	var oldest *readers.Reader
	for _, r := range s.readers.Broadcast.List {
		isProbed := r.Kind == schema.ChannelGroup && !s.conversations.ByID[r.OwnerID].Group.IsRetainedChannel(r.Key)
		if isProbed && len(r.Cursors) == 0 && !s.readPolicy.IsPaused(r) && (oldest == nil || r.CountRound < oldest.CountRound) {
			oldest = r
		}
	}
	// During a catch-up or a boost, a background member has a slot in every round.
	if oldest == nil || plan.Round < readers.GetCountedRound(&s.Clock, oldest)+s.Network.Schedule.BackgroundRounds/2 {
		return nil
	}
	s.probeGroup(oldest, plan.Round)
	return s.startRead(oldest, plan)
}
