package slots

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/schedule"
	"hushmarket.example/hush/client/internal/schema"
)

// This file has the further flows of a reader that ReadsNewestFirst.

// appendNewestFlow appends the flow of r's newest records, which each chat shows before any backlog. reads is r's other flow.
// With low data, a record that is written during the catch-up has the priority that it would have afterwards, and reads becomes a backlog.
func (s *readScheduler) appendNewestFlow(
	flows []schedule.Flow, reads *schedule.Flow, r *readers.Reader, hasLowDataFrames bool,
) []schedule.Flow {
	newest, cursor := *reads, r.Cursors[len(r.Cursors)-1]
	newest.StartTask = func(plan *schedule.Plan) *schedule.Task { return s.startNewestRead(r, plan) }
	records, isKnown := cursor.FindNewRecords()
	if !hasLowDataFrames || !isKnown {
		newest.IsBulk, newest.IsUrgent = false, true
		return append(flows, newest)
	}
	if !s.readPolicy.LacksManyRecords(r) { // No text is shown ahead of its turn.
		return flows
	}
	if reads.IsBulk, reads.IsBacklog = true, true; records.Count == 0 {
		return flows
	}
	if records.Count <= readpolicy.MaxInOrderCount {
		reads.StartTask = func(plan *schedule.Plan) *schedule.Task {
			return s.startRead(r, plan, func(index, _ uint64) bool { return index < records.FirstIndex })
		}
		newest.StartTask = func(plan *schedule.Plan) *schedule.Task {
			if read, ok := cursor.StartNewRead(plan.CountPageRecords()); ok {
				return s.newCursorTask(r, cursor, read, plan)
			}
			return nil
		}
	}
	newest.RecordCount = int(min(records.Count, readpolicy.MaxInOrderCount))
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
