package slots

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/schedule"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/onion"
)

// This file has the further flows of a reader that ReadsNewestFirst.

// buildNewestFlow returns the flow of r's newest record, which each chat shows before any backlog. reads is r's other flow.
func (s *readScheduler) buildNewestFlow(reads schedule.Flow, r *readers.Reader) schedule.Flow {
	reads.IsBulk, reads.IsUrgent, reads.IsCongested, reads.NeedsPage = false, true, false, true
	reads.StartTask = func(plan *schedule.Plan) *schedule.Task { return s.startNewestRead(r, plan) }
	return reads
}

// appendNewRecordsFlow appends the flow of records, which follow r's backlog, for a member on low data. It reads them in order, and
// has the priority that it would have without the backlog. reads, which is r's other flow, keeps the backlog.
func (s *readScheduler) appendNewRecordsFlow(
	flows []schedule.Flow, reads *schedule.Flow, r *readers.Reader, records channel.NewRecords, offer session.Offer,
) []schedule.Flow {
	newest, cursor, pageSize := *reads, r.Cursors[len(r.Cursors)-1], offer.Keys.GetLayout(onion.ClassRead).RecordsPerReply
	startBacklogRead := func(plan *schedule.Plan) *schedule.Task {
		return s.startRead(r, plan, func(index, _ uint64) bool { return index < records.FirstIndex })
	}
	startNewRead := func(plan *schedule.Plan) *schedule.Task {
		if read, ok := cursor.StartNewRead(plan.CountPageRecords()); ok {
			return s.newCursorTask(r, cursor, read, plan)
		}
		return nil
	}
	if !s.readPolicy.LacksManyRecords(r) { // No text is shown ahead of its turn, so the backlog goes first.
		reads.StartTask = func(plan *schedule.Plan) *schedule.Task {
			if task := startBacklogRead(plan); task != nil {
				return task
			}
			return startNewRead(plan)
		}
		return flows
	}
	if reads.IsBulk, reads.IsBacklog = true, true; records.Count == 0 {
		return flows
	}
	newest.StartTask, newest.NeedsPage = func(plan *schedule.Plan) *schedule.Task { return s.startNewestRead(r, plan) }, true
	maxInOrderCount := uint64(readpolicy.MaxBacklogCount)
	if records.FirstRound <= s.Connection.Status.SyncRound { // They may be those of an absence.
		maxInOrderCount = readpolicy.MaxInOrderCount
	}
	if records.Count <= maxInOrderCount { // Any more join the backlog.
		reads.StartTask, newest.StartTask, newest.NeedsPage = startBacklogRead, startNewRead, false
	}
	newest.RecordCount = int(min(records.Count, uint64(pageSize)))
	newest.IsPartialPage = newest.RecordCount+s.countUnannouncedRecords(offer.Round) < pageSize
	newest.ReadyRound, newest.ServedRound = records.FirstRound, &r.NewServedRound
	return append(flows, newest)
}

// startNewestRead is startRead for the newest record of r.
func (s *readScheduler) startNewestRead(r *readers.Reader, plan *schedule.Plan) *schedule.Task {
	if !plan.AcceptsPages() || !r.Cursors[len(r.Cursors)-1].LacksNewestRecord() {
		return nil
	}
	return s.startRead(r, plan, nil)
}

// appendSpareFlows appends the flow of startSpareRead, as a copy of reads. A group's posts get two turns, because they have several writers
// and daily mailboxes, and so usually more pages.
func (s *readScheduler) appendSpareFlows(deferred []schedule.Flow, reads schedule.Flow, r *readers.Reader) []schedule.Flow {
	reads.IsBulk, reads.IsSpare = true, true
	reads.StartTask = func(plan *schedule.Plan) *schedule.Task { return s.startSpareRead(r, plan) }
	if r.Kind == schema.ChannelGroup {
		return append(deferred, reads, reads)
	}
	return append(deferred, reads)
}

// A mailbox of unknown size gets at most this many pages at once. A ten-minute one seldom has more than maxShortSparePages.
const (
	maxDailySparePages = 40
	maxShortSparePages = 8
)

// startSpareRead returns a further page of r's newest mailbox whose size is unknown, or nil.
func (s *readScheduler) startSpareRead(r *readers.Reader, plan *schedule.Plan) *schedule.Task {
	if !plan.AcceptsPages() {
		return nil
	}
	for _, cursor := range slices.Backward(r.Cursors) {
		maxPageCount := uint64(maxShortSparePages)
		if cursor.Period == channel.FindPeriod(s.Network, cursor.Period.FirstRound, true) {
			maxPageCount = maxDailySparePages
		}
		if read, ok := cursor.StartSpareRead(plan.CountPageRecords(), maxPageCount); ok {
			return s.newCursorTask(r, cursor, read, plan)
		}
	}
	return nil
}
