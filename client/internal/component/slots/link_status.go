package slots

import (
	"slices"

	"hushmarket.example/hush/client/internal/component/groupjoins"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/linkstatus"
	"hushmarket.example/hush/client/internal/schedule"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/onion"
)

// statusReader reads the status of each shared link for which a request is queued. The request waits for that.
type statusReader struct {
	*environment.Environment
	outbox *outbox.Outbox
	joins  *groupjoins.Joins
}

func (s *statusReader) appendStatusFlows(flows []schedule.Flow, round uint64) []schedule.Flow {
	for _, entry := range s.outbox.Entries {
		request := entry.SharedRequest
		if request == nil {
			continue
		}
		if lookup := request.Lookup; lookup == nil || lookup.IsConfirmed && !lookup.IsRecent(s.Network, round) {
			request.Lookup = new(schema.StatusLookup)
			for _, mailbox := range request.Link.Root.ListMailboxes(s.Network, round) {
				request.Lookup.Reads = append(request.Lookup.Reads, &schema.StatusRead{Mailbox: mailbox})
			}
		}
		if !request.Lookup.IsConfirmed {
			flows = append(flows, schedule.Flow{
				Operations: schedule.OperationsRead, IsUrgent: true, ReadyRound: entry.ReadyRound, ServedRound: &request.Lookup.ServedRound,
				StartTask: func(plan *schedule.Plan) *schedule.Task { return s.startStatusRead(entry, plan.Round) },
			})
		}
	}
	return flows
}

func (s *statusReader) startStatusRead(entry *schema.OutboxEntry, round uint64) *schedule.Task {
	lookup := entry.SharedRequest.Lookup
	index := slices.IndexFunc(lookup.Reads, func(read *schema.StatusRead) bool { return !read.IsInFlight && !read.IsDone })
	if index < 0 {
		return nil
	}
	read := lookup.Reads[index]
	read.IsInFlight = true
	return schedule.NewReadTask(read.Mailbox.DeriveAddress(), read.NextIndex, func(result *onion.Result) {
		if read.IsInFlight = false; entry.IsRemoved || result.Kind != onion.ResultRecords {
			return
		}
		for _, stored := range result.Records {
			fragment, _ := read.Mailbox.Open(stored.WriteID, stored.Body)
			lookup.Statuses, read.NextIndex = append(lookup.Statuses, fragment.Data), stored.Index+1
		}
		read.IsDone = len(result.Records) == 0 || read.NextIndex >= result.RecordCount || len(lookup.Statuses) > linkstatus.MaxRecordCount
		if index == len(lookup.Reads)-1 {
			lookup.Round = round
		}
		if !slices.ContainsFunc(lookup.Reads, func(other *schema.StatusRead) bool { return !other.IsDone }) {
			s.joins.ApplyLinkStatus(entry)
		}
	})
}
