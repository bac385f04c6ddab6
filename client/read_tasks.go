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
	case r.kind == channelChange && isCatchingUp: // The newest posts wait for it.
		reads.IsBulk = false
	case r.kind == channelContact && isCatchingUp && r.countMissing() > maxInOrderCount:
		reads.IsBulk = true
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
		isCongested := s.readPolicy.isCongested(r, isCatchingUp)
		if s.readPolicy.readsNewestFirst(r) {
			spare, newest := reads, reads
			spare.IsBulk, spare.IsSpare, spare.StartTask = true, true, func(plan *schedule.Plan) *schedule.Task { return s.startSpareRead(r, plan) }
			newest.IsBulk, newest.IsUrgent, newest.StartTask = false, true, func(plan *schedule.Plan) *schedule.Task { return s.startNewestRead(r, plan) }
			deferred = append(deferred, spare)
			if isCatchingUp && r.hasTexts() && (!isCongested || r.cursors[len(r.cursors)-1].IsSizeUnknown()) {
				unpinned = append(unpinned, newest)
			}
		}
		if isCongested {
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

// startRead returns the next read that r needs, or nil.
func (s *readScheduler) startRead(r *reader, plan *schedule.Plan) *schedule.Task {
	cursors, startRead := slices.Clone(r.cursors), (*channel.Cursor).StartRead
	if plan.AcceptsPages() && s.readPolicy.readsNewestFirst(r) {
		slices.Reverse(cursors)
		startRead = (*channel.Cursor).StartNewestRead
	} else if overtaking := r.findUncrowdedCursor(); overtaking != nil {
		cursors = slices.Insert(cursors, 0, overtaking)
	}
	for _, cursor := range cursors {
		if read, ok := startRead(cursor, plan.CountPageRecords(), s.live.buildReadFilter(r, cursor)); ok {
			return s.newCursorTask(r, cursor, read)
		}
	}
	return nil
}

// startNewestRead is startRead for the newest record of r, a reader that readsNewestFirst. Each chat shows that before any backlog.
func (s *readScheduler) startNewestRead(r *reader, plan *schedule.Plan) *schedule.Task {
	if !plan.AcceptsPages() || !r.cursors[len(r.cursors)-1].LacksNewestRecord() {
		return nil
	}
	return s.startRead(r, plan)
}

// A mailbox of unknown size gets at most this many pages at once. A ten-minute one seldom has more than maxShortSparePages.
const (
	maxDailySparePages = 40
	maxShortSparePages = 8
)

// startSpareRead returns a further page of r's newest mailbox whose size is unknown, or nil.
func (s *readScheduler) startSpareRead(r *reader, plan *schedule.Plan) *schedule.Task {
	if !plan.AcceptsPages() {
		return nil
	}
	for _, cursor := range slices.Backward(r.cursors) {
		maxPageCount := uint64(maxShortSparePages)
		if cursor.Period == channel.FindPeriod(s.network, cursor.Period.FirstRound, true) {
			maxPageCount = maxDailySparePages
		}
		if read, ok := cursor.StartSpareRead(plan.CountPageRecords(), maxPageCount); ok {
			return s.newCursorTask(r, cursor, read)
		}
	}
	return nil
}

func (s *readScheduler) newCursorTask(r *reader, cursor *channel.Cursor, read channel.Read) *schedule.Task {
	return schedule.NewCursorTask(r.buildMailbox(cursor.Period).DeriveAddress(), read, func(result *onion.Result) {
		if !slices.Contains(r.cursors, cursor) {
			return
		}
		round := result.AsOf
		if result.Kind == onion.ResultRecords && round <= cursor.Period.LastRound && s.clock.areEarlierPeriodsIndexed(r, cursor.Period) {
			r.countRound = max(r.countRound, round)
		}
		s.readers.updateCursor(r, cursor.Period, func(cursor *channel.Cursor) { cursor.FinishRead(read, round, result) })
		s.consumer.consumeChannel(r)
		s.live.tracker.DismissRows(s.live.describeProgress(r, cursor))
	})
}
