package slots

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/component/receive"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/schedule"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/base/random"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/onion"
)

// readScheduler makes the flows and tasks that read channels.
type readScheduler struct {
	*environment.Environment
	conversations *conversations.Table
	live          *readers.Live
	readers       *readers.Table
	groupOrder    *readpolicy.GroupOrder
	readPolicy    *readpolicy.Policy
	outbox        *outbox.Outbox
	consumer      *receive.RecordConsumer
	reminders     *linkReminders
}

// hasWaitingPost reports whether a post of this member depends on r: its key must be recent, and no change may precede it.
func (s *readScheduler) hasWaitingPost(r *readers.Reader) bool {
	if r.Kind != schema.ChannelGroup && r.Kind != schema.ChannelChange {
		return false
	}
	changes := s.readers.FindChangeReader(s.conversations.ByID[r.OwnerID])
	isChangeWaiting := len(changes.Cursors) > 0 && changes.Cursors[0].PeekRecord() != nil
	return (r == changes || isChangeWaiting) && slices.ContainsFunc(s.outbox.Entries, func(entry *schema.OutboxEntry) bool {
		return entry.ConversationID == r.OwnerID &&
			(entry.Route.Kind == schema.RoutePost || entry.Route.Kind == schema.RouteAnnouncement || entry.Route.Kind == schema.RouteResponse)
	})
}

// isRetransmissionAwaited reports whether other reads or writes wait for r, which reads retained changes.
func (s *readScheduler) isRetransmissionAwaited(r *readers.Reader) bool {
	conversation := s.conversations.ByID[r.OwnerID]
	g := conversation.Group
	return g.State != nil &&
		(!s.Connection.IsBackground || g.IsChangeExpected ||
			s.groupOrder.AwaitsRetransmission(conversation, s.Connection.Status.SyncRound, readpolicy.MaxCatchUpBacklogCount) ||
			len(s.outbox.ListEntries(conversation, schema.RoutePost, schema.RouteChange)) > 0 &&
				s.groupOrder.MayLackRetransmission(conversation, readpolicy.MaxCatchUpBacklogCount))
}

// prioritizeReads adjusts the flow of r's reads during a catch-up, and in the background. It puts new messages, and
// the reads that the member's own wait for, ahead of the backlog.
func (s *readScheduler) prioritizeReads(reads *schedule.Flow, r *readers.Reader, isCatchingUp, hasLowDataFrames bool) {
	switch {
	case (isCatchingUp || s.Connection.IsBackground) && s.hasWaitingPost(r):
		reads.IsBulk, reads.IsBacklog, reads.IsUrgent = false, false, true
	case r.Kind == schema.ChannelFork && s.isRetransmissionAwaited(r), s.delaysFetchedPost(r),
		r.Kind == schema.ChannelChange &&
			s.groupOrder.AwaitsRetransmission(s.conversations.ByID[r.OwnerID], s.Connection.Status.SyncRound, readpolicy.MaxCatchUpBacklogCount):
		reads.IsBulk, reads.IsUrgent = false, true
	case s.groupOrder.IsChangeExpected(r):
		reads.IsBulk = false
	case r.Kind == schema.ChannelChange && isCatchingUp: // The newest posts wait for it.
		reads.IsBulk, reads.IsUrgent = false, true
	case r.Kind == schema.ChannelContact && isCatchingUp && r.CountMissing() > readpolicy.MaxInOrderCount:
		reads.IsBulk = true
	case r.Kind == schema.ChannelContact && isCatchingUp && !hasLowDataFrames:
		// Busy groups always lack their newest post, which appendNewestFlow makes urgent.
		reads.IsUrgent = true
	}
}

// appendReadFlows appends in random order, pinned conversations first. That order breaks the ties
// among the reads of a catch-up. It returns the deferred flows separately.
func (s *readScheduler) appendReadFlows(flows []schedule.Flow, offer session.Offer) (_, deferred []schedule.Flow) {
	hasLowDataFrames := offer.PrefersWrites
	unpinned, isCatchingUp := make([]schedule.Flow, 0, 4), len(s.readers.Pending) > 0 && s.readPolicy.IsCatchingUp()
	for _, r := range s.readers.Pending {
		if s.readPolicy.IsPaused(r) || s.Connection.IsLogOnly && r.Kind != schema.ChannelLog {
			continue
		}
		reads := schedule.Flow{
			Operations: schedule.OperationsRead, IsBulk: r.Kind != schema.ChannelContact, ReadyRound: r.Cursors[0].OldestRound,
			ServedRound: &r.ServedRound,
			StartTask:   func(plan *schedule.Plan) *schedule.Task { return s.startRead(r, plan, nil) },
		}
		if hasLowDataFrames {
			s.describeNextRead(&reads, r, offer)
		}
		if r.IsResponses() {
			reads.IsIdle = true
			deferred = append(deferred, reads)
			continue
		}
		if r.Kind == schema.ChannelLink {
			deferred = s.reminders.appendReminderFlows(deferred, r)
			if s.reminders.yieldsToReminders(r) {
				continue
			}
		}
		if laterCount := s.countLaterVersions(r, isCatchingUp); laterCount > 0 {
			reads.ReadyRound, reads.ServedRound = uint64(laterCount), new(uint64) // The newest version goes first.
			deferred = append(deferred, reads)
			continue
		}
		isCongested := s.readPolicy.IsCongested(r, isCatchingUp)
		// A longer backlog than a catch-up could read is a flood.
		reads.IsCongested = isCongested && r.HasTexts() && r.CountPending() <= readpolicy.MaxCatchUpBacklogCount
		if s.readPolicy.ReadsNewestFirst(r) {
			deferred = s.appendSpareFlows(deferred, reads, r)
			newRecords, hasEnd := r.Cursors[len(r.Cursors)-1].FindNewRecords()
			switch {
			case !r.HasTexts():
			case hasLowDataFrames && hasEnd && isCongested:
				deferred = s.appendNewRecordsFlow(deferred, &reads, r, newRecords, offer)
			case hasLowDataFrames && hasEnd:
				unpinned = s.appendNewRecordsFlow(unpinned, &reads, r, newRecords, offer)
			case isCatchingUp && (!isCongested || r.Cursors[len(r.Cursors)-1].IsSizeUnknown()):
				unpinned = append(unpinned, s.buildNewestFlow(reads, r))
			}
		}
		if isCongested {
			deferred = append(deferred, reads)
			continue
		}
		s.prioritizeReads(&reads, r, isCatchingUp, hasLowDataFrames)
		if conversation := s.conversations.ByID[r.OwnerID]; conversation != nil && conversation.IsPinned {
			flows = append(flows, reads)
		} else {
			unpinned = append(unpinned, reads)
		}
	}
	random.Shuffle(unpinned)
	return append(flows, unpinned...), deferred
}

// describeNextRead sets the fields of reads from which a frame's slots get their values.
func (s *readScheduler) describeNextRead(reads *schedule.Flow, r *readers.Reader, offer session.Offer) {
	pageSize, isNewestFirst := offer.Keys.GetLayout(onion.ClassRead).RecordsPerReply, s.readPolicy.ReadsNewestFirst(r)
	for _, cursor := range r.Cursors {
		if cursor.IsSizeUnknown() {
			reads.RecordCount, reads.NeedsPage = pageSize, isNewestFirst && len(r.Cursors) == 1
			return
		}
		if isNewestFirst {
			reads.RecordCount = max(reads.RecordCount, cursor.CountUnrequested(pageSize))
		} else if reads.RecordCount == 0 {
			reads.RecordCount = cursor.CountUnrequested(readpolicy.MaxBacklogCount)
		}
	}
	reads.IsPartialPage = !isNewestFirst && reads.RecordCount+s.countUnannouncedRecords(offer.Round) < pageSize
}

// startRead returns the next read that r needs, or nil. claimLast, unless it is nil, selects the records of r's last mailbox.
func (s *readScheduler) startRead(r *readers.Reader, plan *schedule.Plan, claimLast channel.ClaimFunc) *schedule.Task {
	cursors, startRead, furtherCount := slices.Clone(r.Cursors), (*channel.Cursor).StartRead, plan.CountPageRecords()-1
	if (plan.AcceptsPages() || plan.IsIdleWriteSlot) && s.readPolicy.ReadsNewestFirst(r) {
		if plan.IsIdleWriteSlot { // It cannot count from the end of a mailbox.
			cursors = slices.DeleteFunc(cursors, (*channel.Cursor).IsSizeUnknown)
		}
		slices.Reverse(cursors)
		startRead, furtherCount = (*channel.Cursor).StartNewestRead, 0
	} else if overtaking := r.FindUncrowdedCursor(); overtaking != nil {
		cursors = slices.Insert(cursors, 0, overtaking)
	}
	for _, cursor := range cursors {
		if s.readers.IsPrefetching(r, cursor) {
			continue
		}
		claimRecord := s.live.BuildReadFilter(r, cursor, furtherCount)
		if claimLast != nil && cursor == r.Cursors[len(r.Cursors)-1] {
			claimRecord = claimLast
		}
		if read, ok := startRead(cursor, plan.CountPageRecords(), claimRecord); ok {
			return s.newCursorTask(r, cursor, read, plan)
		}
	}
	return s.startPrefetch(r, plan)
}

// countUnannouncedRecords allows for one further record if a page of round may be as of a round whose index has not arrived.
func (s *readScheduler) countUnannouncedRecords(round uint64) int {
	if s.Clock.IndexRound+1 < round {
		return 1
	}
	return 0
}

func (s *readScheduler) isPartialPage(cursor *channel.Cursor, read channel.Read, plan *schedule.Plan) bool {
	endIndex := cursor.NextIndex + cursor.CountPending() + uint64(s.countUnannouncedRecords(plan.Round))
	return !read.IsFromEnd && !cursor.IsSizeUnknown() && endIndex < read.StartIndex+uint64(plan.CountPageRecords())
}

func (s *readScheduler) newCursorTask(r *readers.Reader, cursor *channel.Cursor, read channel.Read, plan *schedule.Plan) *schedule.Task {
	task := schedule.NewCursorTask(r.BuildMailbox(cursor.Period).DeriveAddress(), read, func(result *onion.Result) {
		if !slices.Contains(r.Cursors, cursor) {
			return
		}
		s.readers.FinishRead(r, cursor, read, result)
		s.consumer.ConsumeChannel(r)
		s.live.Tracker.DismissRows(s.live.DescribeProgress(r, cursor))
	})
	task.IsPartialPage = s.isPartialPage(cursor, read, plan)
	return task
}
