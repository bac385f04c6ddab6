package client

import (
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/schedule"
)

// A background member does not stream the broadcast index. It probes its groups with the slots that would be cover.

const (
	// A group is active for activeGroupDuration after another member's post. Its probe is due after
	// activeProbeInterval, which leaves a slot for other work within 3 minutes.
	activeGroupDuration = 24 * time.Hour
	activeProbeInterval = 120 * time.Second
	// The channels that only repair a group yield to those with posts for up to maxRepairDelay.
	maxRepairDelay = 6 * time.Hour
)

func (s *readScheduler) isActiveGroup(r *reader) bool {
	if r.kind != channelGroup || s.conversations.byID[r.ownerID].Group.isRetainedChannel(r.key) {
		return false
	}
	conversation := s.conversations.byID[r.ownerID]
	heardRound := conversation.Group.HeardRound
	return conversation.IsPinned || heardRound != 0 && s.clock.IndexRound < heardRound+s.network.CountRounds(activeGroupDuration)
}

// isProbePostponed reports whether r reads the changes of a version that has had no notice of one, and nothing waits
// for it. In the background, that probe would double the time in which the spare slots cover all groups.
func (s *readScheduler) isProbePostponed(r *reader) bool {
	return s.connection.isBackground && r.kind == channelChange && !s.groupOrder.isChangeExpected(r) && !s.hasWaitingPost(r) && !s.delaysFetchedPost(r) &&
		s.connection.syncCount.Load() == 0 && s.clock.IndexRound < r.cursors[0].OldestRound+s.network.CountRounds(maxRepairDelay)
}

// delaysFetchedPost reports whether a background member's fetched post waits for r: for a repetition, or the changes before that.
func (s *readScheduler) delaysFetchedPost(r *reader) bool {
	return s.connection.isBackground && (r.kind == channelFork || r.kind == channelChange) && s.groupOrder.isPostAwaitingRepetition(s.conversations.byID[r.ownerID])
}

// needsReadForRepetition reports whether r reads the changes for which a fetched record of the fork channel, and so a post, waits.
func (s *readScheduler) needsReadForRepetition(r *reader) bool {
	if r.kind != channelChange || !s.delaysFetchedPost(r) {
		return false
	}
	conversation := s.conversations.byID[r.ownerID]
	return slices.ContainsFunc(s.readers.pending, func(fork *reader) bool {
		next := fork.cursors[0].PeekRecord()
		return next != nil && conversation.Group.isCurrentFork(fork.key) && !s.groupOrder.hasReadChanges(conversation, next.Round-1)
	})
}

// probeGroup probes r, unless it is being read.
func (s *readScheduler) probeGroup(r *reader, round uint64) {
	if len(r.cursors) == 0 {
		s.readers.probeChannel(r, s.clock.getCountedRound(r)+1, round-1)
	}
}

// probeDueGroups probes the active groups that are due, and those for which a post of this member waits.
func (s *readScheduler) probeDueGroups(round uint64) {
	for _, r := range s.readers.broadcast.list {
		isDue := s.isActiveGroup(r) && s.clock.getCountedRound(r)+s.network.CountRounds(activeProbeInterval) <= round
		if isDue || s.needsReadForPost(r, round) || s.needsReadForRepetition(r) || s.groupOrder.isChangeExpected(r) && s.isChangeProbeDue(r) {
			s.probeGroup(r, round)
		}
	}
}

// isChangeProbeDue reports whether a read of the group's posts has ended, or waits, at a later round than r was read.
func (s *readScheduler) isChangeProbeDue(r *reader) bool {
	posts := s.readers.findReader(r.ownerID, s.conversations.byID[r.ownerID].Group.state.Key)
	if len(posts.cursors) == 0 {
		return s.clock.getCountedRound(r) < posts.countRound
	}
	return s.clock.getCountedRound(r)+1 < posts.cursors[0].FindOldestRound()
}

func (s *readScheduler) needsReadForPost(r *reader, round uint64) bool {
	if !s.hasWaitingPost(r) {
		return false
	}
	conversation := s.conversations.byID[r.ownerID]
	return conversation.Group.state.GetChangeKey() == r.key &&
		(!s.groupOrder.isVersionRecent(conversation, round) || slices.ContainsFunc(s.outbox.listEntries(conversation, routePost), (*outboxEntry).isStored))
}

// startSpareProbe returns a probe of the group that was read longest ago, or nil.
func (s *readScheduler) startSpareProbe(plan *schedule.Plan) *schedule.Task {
	var oldest *reader
	for _, r := range s.readers.broadcast.list {
		isProbed := r.kind == channelGroup && !s.conversations.byID[r.ownerID].Group.isRetainedChannel(r.key)
		if isProbed && len(r.cursors) == 0 && !s.readPolicy.isPaused(r) && (oldest == nil || r.countRound < oldest.countRound) {
			oldest = r
		}
	}
	// During a catch-up or a boost, a background member has a slot in every round.
	if oldest == nil || plan.Round < s.clock.getCountedRound(oldest)+s.network.Schedule.BackgroundRounds/2 {
		return nil
	}
	s.probeGroup(oldest, plan.Round)
	return s.startRead(oldest, plan)
}
