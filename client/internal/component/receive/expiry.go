package receive

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/contacts"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/groupchanges"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/client/session"
)

// A channel's horizon is the oldest round that may hold an unread record: that of a cursor, or else the first round without an
// index. An index only moves records from the second kind to the first. Records are missed if the horizon expires, and a later
// index or reply erases the evidence of that. So the detection precedes each.

// ExpiryDetector tells the member, the contacts' timers and the groups' posts of records that have expired unread.
type ExpiryDetector struct {
	*environment.Environment
	notices       *conversations.Notices
	conversations *conversations.Table
	readers       *readers.Table
	readPolicy    *readpolicy.Policy
	contacts      *contacts.Sync
	groupChecks   *groupchanges.Checks

	// checkedRound is the round of the last examination of the cursors.
	checkedRound uint64
}

// DetectExpiredRecords examines the cursors. It precedes the application of an index that ends in round, and of a reply as of round.
// A paused reader keeps its cursors, and is examined when it resumes.
func (d *ExpiryDetector) DetectExpiredRecords(round uint64) {
	if round = max(round, d.readers.GetNewestRound()); round <= d.checkedRound || d.Connection.IsLogOnly {
		return
	}
	d.checkedRound = round
	firstLiveRound, intervalRounds := d.Clock.GetFirstLiveRound(round), d.Network.CountRounds(contacts.MinResetInterval)
	isLate := func(r *readers.Reader) bool { return r.FindOldestRound() < firstLiveRound && !d.readPolicy.IsPaused(r) }
	if !slices.ContainsFunc(d.readers.Pending, isLate) {
		return
	}
	for _, r := range slices.Clone(d.readers.Pending) { // RecordGap can change the table.
		if !isLate(r) {
			continue
		}
		hasExpiry := false
		for _, cursor := range r.Cursors {
			if cursor.HasNewExpiry(firstLiveRound, intervalRounds) {
				hasExpiry = true
				d.readers.UpdateCursor(r, cursor.Period, func(cursor *channel.Cursor) { cursor.ExpiryRound = firstLiveRound })
			}
		}
		if hasExpiry {
			d.reportExpiredRecords(r, round)
		}
	}
}

// reportExpiredRecords takes a reader whose horizon has expired by round.
func (d *ExpiryDetector) reportExpiredRecords(r *readers.Reader, round uint64) {
	switch r.Kind {
	case schema.ChannelCheck, schema.ChannelWithdrawal, schema.ChannelFork, schema.ChannelDeparture: // None holds a message, or leads to one.
	default:
		d.addNotice(d.Clock.GetFirstLiveRound(round))
	}
	conversation := d.conversations.ByID[r.OwnerID]
	if r.Kind == schema.ChannelContact || r.Kind == schema.ChannelGroup || r.Kind == schema.ChannelResponse {
		d.conversations.RecordMissedActions(conversation, d.Clock.GetFirstLiveRound(round))
	}
	switch {
	case r.Kind == schema.ChannelContact:
		d.contacts.ResynchronizeState(conversation)
	case r.Kind == schema.ChannelWelcome || r.Kind == schema.ChannelApproval || r.Kind == schema.ChannelSnapshot:
		d.groupChecks.RecordExpiredAnswers(conversation, round)
	case conversation == nil || conversation.Group == nil || conversation.Group.State == nil:
	case r.Kind == schema.ChannelFork || r.Key == conversation.Group.State.GetChangeKey():
		d.groupChecks.RecordGap(conversation, r.FindOldestRound(), round)
	}
}

// detectExpiredHints takes a new index of the member's bucket. A round is lost if its hints have expired, or if its messages
// are too old to be shown.
func (d *ExpiryDetector) detectExpiredHints(index session.Index) {
	firstLiveRound := d.Clock.GetFirstLiveRound(max(index.LastRound, d.readers.GetNewestRound()))
	if firstRound := max(index.FirstRound, firstLiveRound); firstRound > d.Clock.IndexRound+1 {
		d.addNotice(firstRound)
		for _, conversation := range schema.ScanByID(d.conversations.ByID) {
			if conversation.Contact != nil {
				d.conversations.RecordMissedActions(conversation, firstRound-1)
			}
			d.contacts.ResynchronizeState(conversation)
			d.groupChecks.RecordExpiredAnswers(conversation, max(index.LastRound, d.readers.GetNewestRound()))
		}
	}
}

// recordGroupGaps tells the groups that the member was away after BroadcastRound, until lastRound or the time that it came online.
func (d *ExpiryDetector) recordGroupGaps(lastRound uint64) {
	firstRound, lastRound := d.Clock.BroadcastRound+1, max(lastRound, d.Connection.Status.SyncRound)
	hasGroup := slices.ContainsFunc(d.readers.Broadcast.List, func(r *readers.Reader) bool { return r.Kind != schema.ChannelDeparture })
	if firstLiveRound := d.Clock.GetFirstLiveRound(lastRound); firstRound < firstLiveRound && hasGroup {
		d.addNotice(firstLiveRound) // A run with its conversations paused has advanced only IndexRound.
	}
	for _, r := range slices.Clone(d.readers.Broadcast.List) { // RecordGap can change the table.
		if r.Kind == schema.ChannelGroup && firstRound <= lastRound {
			d.groupChecks.RecordGap(d.conversations.ByID[r.OwnerID], firstRound, lastRound)
		}
	}
}

func (d *ExpiryDetector) addNotice(firstLiveRound uint64) {
	d.notices.AddNotice(schema.NoticeMissedMessages, schema.ID{}, d.Network.OpenTime(firstLiveRound))
}
