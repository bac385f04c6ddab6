package client

import (
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/schedule"
	"hushmarket.example/hush/internal/base/random"
	"hushmarket.example/hush/onion"
)

// readScheduler makes the flows and tasks that read channels.
type readScheduler struct {
	*environment
	conversations *conversationTable
	connection    *connectionState
	live          *liveReads
	readers       *readerTable
	groupOrder    *groupOrder
	readPolicy    *readPolicy
	outbox        *outbox
	consumer      *recordConsumer
	reminders     *linkReminders
}

// hasWaitingPost reports whether a post of this member depends on r: its key must be recent, and no change may precede it.
func (s *readScheduler) hasWaitingPost(r *reader) bool {
	if r.kind != channelGroup && r.kind != channelChange {
		return false
	}
	changes := s.readers.findChangeReader(s.conversations.byID[r.ownerID])
	isChangeWaiting := len(changes.cursors) > 0 && changes.cursors[0].PeekRecord() != nil
	return (r == changes || isChangeWaiting) && slices.ContainsFunc(s.outbox.entries, func(entry *outboxEntry) bool {
		return entry.ConversationID == r.ownerID && (entry.Route.Kind == routePost || entry.Route.Kind == routeAnnouncement)
	})
}

// isRepetitionAwaited reports whether other reads or writes wait for r, which reads retained changes.
func (s *readScheduler) isRepetitionAwaited(r *reader) bool {
	conversation := s.conversations.byID[r.ownerID]
	g := conversation.Group
	return g.state != nil &&
		(!s.connection.isBackground || g.IsChangeExpected || s.groupOrder.awaitsRepetition(conversation, s.connection.status.SyncRound, maxCatchUpBacklogCount) ||
			len(s.outbox.listEntries(conversation, routePost, routeChange)) > 0 && s.groupOrder.mayLackRepetition(conversation, maxCatchUpBacklogCount))
}

// prioritizeReads adjusts the flow of r's reads during a catch-up, and in the background. It puts new messages, and
// the reads that the member's own wait for, ahead of the backlog.
func (s *readScheduler) prioritizeReads(reads *schedule.Flow, r *reader, isCatchingUp bool) {
	switch {
	case (isCatchingUp || s.connection.isBackground) && s.hasWaitingPost(r):
		reads.IsBulk, reads.IsUrgent = false, true
	case r.kind == channelFork && s.isRepetitionAwaited(r), s.delaysFetchedPost(r),
		r.kind == channelChange && s.groupOrder.awaitsRepetition(s.conversations.byID[r.ownerID], s.connection.status.SyncRound, maxCatchUpBacklogCount):
		reads.IsBulk, reads.IsUrgent = false, true
	case s.groupOrder.isChangeExpected(r):
		reads.IsBulk = false
	case isCatchingUp && (r.kind == channelContact || r.kind == channelGroup) && s.readPolicy.hasNewRecord(r):
		reads.IsBulk, reads.IsUrgent = false, true
	case s.connection.isBackground && s.isActiveGroup(r):
		reads.IsBulk = false
	case s.connection.isBackground && (r.kind == channelCheck || r.kind == channelFork || r.kind == channelChange || r.kind == channelApproval):
		reads.ReadyRound += s.network.CountRounds(maxRepairDelay)
	}
}

// maxChangeProbeDelay is how long after coming online the probes of a group's changes yield to all other reads.
const maxChangeProbeDelay = time.Minute

// isChangeProbeDeferred is for a catch-up with low data, whose few slots should go to the posts. Those have a notice of each change.
func (s *readScheduler) isChangeProbeDeferred(r *reader) bool {
	return r.kind == channelChange && s.profile.DataUsage == DataLow && !s.connection.isBackground &&
		s.clock.FilledRound < s.connection.status.SyncRound+s.network.CountRounds(maxChangeProbeDelay)
}

// appendReadFlows appends in random order, pinned conversations first. That order breaks the ties
// among the probes of a catch-up. It returns the deferred flows separately.
func (s *readScheduler) appendReadFlows(flows []schedule.Flow) (_, deferred []schedule.Flow) {
	unpinned, isCatchingUp := make([]schedule.Flow, 0, 4), len(s.readers.pending) > 0 && s.readPolicy.isCatchingUp()
	for _, r := range s.readers.pending {
		if s.readPolicy.isPaused(r) || !isCatchingUp && s.isProbePostponed(r) || s.connection.isLogOnly && r.kind != channelLog {
			continue
		}
		reads := schedule.Flow{
			Operations: schedule.OperationsRead, IsBulk: r.kind != channelContact, ReadyRound: r.cursors[0].OldestRound, ServedRound: &r.servedRound,
			StartTask: func(plan *schedule.Plan) *schedule.Task { return s.startRead(r, plan) },
		}
		if r.kind == channelLink {
			if deferred = s.reminders.appendReminderFlows(deferred, r); s.reminders.yieldsToReminders(r) {
				continue
			}
		}
		if s.readPolicy.isCongested(r, isCatchingUp) {
			deferred = append(deferred, reads)
			continue
		}
		s.prioritizeReads(&reads, r, isCatchingUp)
		if reads.IsBulk && isCatchingUp && s.isChangeProbeDeferred(r) {
			deferred = append(deferred, reads)
		} else if conversation := s.conversations.byID[r.ownerID]; conversation != nil && conversation.IsPinned {
			flows = append(flows, reads)
		} else {
			unpinned = append(unpinned, reads)
		}
	}
	random.Shuffle(unpinned)
	return append(flows, unpinned...), deferred
}

func (s *readScheduler) startRead(r *reader, plan *schedule.Plan) *schedule.Task {
	cursors := r.cursors
	if overtaking := s.readPolicy.findOvertakingCursor(r); overtaking != nil {
		cursors = append([]*channel.Cursor{overtaking}, cursors...)
	}
	for _, cursor := range cursors {
		startIndex, ok := cursor.StartRead(plan.CountPageRecords(), s.live.buildReadFilter(r, cursor))
		if !ok {
			continue
		}
		address := r.buildMailbox(cursor.Period).DeriveAddress()
		return schedule.NewReadTask(address, startIndex, func(result *onion.Result) {
			if !slices.Contains(r.cursors, cursor) {
				return
			}
			round := result.AsOf
			if result.Kind == onion.ResultRecords && round <= cursor.Period.LastRound && s.clock.areEarlierPeriodsIndexed(r, cursor.Period) {
				r.countRound = max(r.countRound, round)
			}
			s.readers.updateCursor(r, cursor.Period, func(cursor *channel.Cursor) { cursor.FinishRead(startIndex, round, result) })
			s.consumer.consumeChannel(r)
			s.live.tracker.DismissRows(s.live.describeProgress(r, cursor))
		})
	}
	return nil
}
