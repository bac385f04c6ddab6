package slots

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/schedule"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/onion"
)

// This file orders the reads of a group whose backlog has several versions: first the changes, and then the newest version's posts.

// startPrefetch returns the read of a later version's change than that of r, which is the current one's reader of changes, or nil.
func (s *readScheduler) startPrefetch(r *readers.Reader, plan *schedule.Plan) *schedule.Task {
	if r.Kind != schema.ChannelChange || plan.IsIdleWriteSlot {
		return nil
	}
	prefetches := s.readers.ListPrefetches(r)
	index := slices.IndexFunc(prefetches, func(prefetch *readers.Prefetch) bool { return prefetch.Result == nil && !prefetch.IsInFlight })
	if index < 0 {
		return nil
	}
	prefetch := prefetches[index]
	prefetch.IsInFlight = true
	return schedule.NewReadTask(prefetch.Address, 0, func(result *onion.Result) {
		if prefetch.IsInFlight = false; result.Kind == onion.ResultRecords {
			prefetch.Result = cloneResult(result)
			s.consumer.ConsumeChannel(r)
		}
	})
}

func cloneResult(result *onion.Result) *onion.Result {
	cloned := &onion.Result{Kind: result.Kind, AsOf: result.AsOf, RecordCount: result.RecordCount}
	for _, record := range result.Records {
		record.Body, record.Trailer = slices.Clone(record.Body), slices.Clone(record.Trailer)
		cloned.Records = append(cloned.Records, record)
	}
	return cloned
}

// countLaterVersions returns the number of newer versions whose newest record is unread, if r reads a version's posts. After a
// first change, the next that a digest lists counts as one. Before that, the listing is usually a false match.
func (s *readScheduler) countLaterVersions(r *readers.Reader, isCatchingUp bool) (count int) {
	if !isCatchingUp || r.Kind != schema.ChannelGroup || len(s.conversations.ByID[r.OwnerID].Group.Retired) == 0 {
		return 0
	}
	g := s.conversations.ByID[r.OwnerID].Group
	findIndex := func(key channel.Key) int {
		switch key {
		case g.State.Key:
			return len(g.Retired)
		case g.State.GetChangeKey():
			return len(g.Retired) + 1
		}
		return slices.IndexFunc(g.Retired, func(retired schema.RetiredChannel) bool { return retired.Key == key })
	}
	ownIndex := findIndex(r.Key)
	for _, other := range s.readers.Pending {
		if other.OwnerID == r.OwnerID && ownIndex >= 0 && findIndex(other.Key) > ownIndex && isVersionUnread(other) {
			count++
		}
	}
	return count
}

func isVersionUnread(r *readers.Reader) bool {
	return slices.ContainsFunc(r.Cursors, func(cursor *channel.Cursor) bool {
		return cursor.IsSizeUnknown() || r.Kind == schema.ChannelChange && cursor.HasBacklog()
	})
}
