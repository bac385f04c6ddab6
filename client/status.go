package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/accountsync"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/groupintents"
	"hushmarket.example/hush/client/internal/component/groupjoins"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/component/receive"
	"hushmarket.example/hush/client/internal/component/reports"
	"hushmarket.example/hush/client/internal/component/resender"
	"hushmarket.example/hush/client/internal/component/resends"
	"hushmarket.example/hush/client/internal/component/transfers"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/client/session"
)

// statusTracker derives the Status, and whether work remains.
type statusTracker struct {
	*environment.Environment
	conversations *conversations.Table
	resends       *resends.Table
	reports       *reports.Table
	live          *readers.Live
	readers       *readers.Table
	readPolicy    *readpolicy.Policy
	outbox        *outbox.Outbox
	resender      *resender.Resender
	consumer      *receive.RecordConsumer
	publisher     *eventPublisher
	copies        *reports.Backups
	intents       *groupintents.Intents
	admissions    *groupjoins.Admissions
	uploads       *transfers.Uploads

	// published is the Status of the last commit. Its writer holds both locks, and a reader either.
	mutex     sync.Mutex
	published Status
}

// waitForSync is Client.Sync. It takes the profile lock itself.
func (t *statusTracker) waitForSync(ctx context.Context) error {
	var previousRound uint64
	t.DB.View(func() { previousRound = max(t.Clock.FilledRound, t.Clock.ReceiptRound) })

	// A receipt for a round that was filled after the call proves that this round was still open.
	// So whatever had been committed is in an earlier round, whichever clocks are wrong.
	var lastRound uint64
	return t.Connection.WaitUnlessSuspended(ctx, func() bool {
		if lastRound == 0 && t.Clock.ReceiptRound > previousRound {
			lastRound = t.Clock.ReceiptRound - 1
		}
		return lastRound != 0 && t.Connection.Status.State != session.StateSuspended && t.readPolicy.HasReadThrough(lastRound)
	})
}

// waitForSettings is Client.SyncSettings. It takes the profile lock itself.
func (t *statusTracker) waitForSettings(ctx context.Context, log *accountsync.Log) error {
	return t.waitWhileConnected(ctx, func() bool {
		// A background member's later indexes can take 32 s.
		status := t.Connection.Status
		return !log.MayLackSettings() || status.State == session.StateOnline && status.Cause == "" && !status.IsStalled &&
			t.Profile.Replay == nil && t.Clock.IndexRound >= status.SyncRound && !t.readers.LogReader.HasPendingRecord(status.SyncRound)
	})
}

// waitWhileConnected blocks until condition holds, and fails once the network is known to be unavailable.
func (t *statusTracker) waitWhileConnected(ctx context.Context, condition func() bool) error {
	var connectionErr error
	err := t.Connection.WaitUnlessSuspended(ctx, func() bool {
		switch status := t.Connection.Status; {
		case condition():
		case status.State != session.StateSuspended && (status.Cause != "" || status.IsStalled):
			connectionErr = errors.New(cmp.Or(status.Cause, "the network is not delivering"))
		default:
			return false
		}
		return true
	})
	return cmp.Or(err, connectionErr)
}

func (t *statusTracker) computeStatus() Status {
	status := Status{
		State: t.Connection.Status.State.String(), Cause: t.Connection.Status.Cause, CompletedReadCount: t.consumer.ReadCount,
		OutboxSize:   len(t.outbox.Entries),
		IsBackground: t.Connection.IsBackground, IsBoosted: t.Connection.Status.IsBoosted, IsOverloaded: t.Connection.Status.IsOverloaded,
		IsLive: t.live.IsLive(), IsStalled: t.Connection.Status.IsStalled, IsSuspended: t.Profile.IsSuspended,
		Suspension: Sanction(t.Profile.Suspension),
	}
	status.DataUsage, status.IsBudgetSpent = cmp.Or(t.Profile.DataUsage, DataNormal), t.Connection.Status.IsBudgetSpent
	status.LockSeconds, _ = account.Decode[uint32](t.Account.Find(account.Key{Kind: account.KindLockTimeout}))
	status.IsRecoveringReports = t.copies.IsSearching()
	status.IsStorageFull = slices.ContainsFunc(t.outbox.Entries, func(entry *schema.OutboxEntry) bool { return entry.RefusedRound != 0 })
	work := t.listUnsentWork()
	status.UnsentTextCount, status.UnsentControlCount = work.unstoredCount, work.controlCount
	for _, r := range t.readers.Pending {
		if r.IsResponses() {
			continue
		}
		processedCount := r.SumCursors((*channel.Cursor).CountProcessed)
		status.CompletedReadCount += processedCount
		status.PendingReadCount += r.CountPending() - processedCount
		status.IsBehind = status.IsBehind || r.IsBehind
	}
	if syncRound := t.Connection.Status.SyncRound; t.readPolicy.IsCatchingUp() {
		status.IsCatchingUp, status.PendingIndexRounds = true, syncRound-min(syncRound, t.Clock.IndexRound)
	}
	return status
}

// publishStatus follows each commit. In an idle round it visits no component but live.
func (t *statusTracker) publishStatus() {
	if !t.publisher.isStatusStale && !t.DB.HasWrites() && !t.published.IsCatchingUp && t.published.IsLive == t.live.IsLive() {
		return
	}
	t.publisher.isStatusStale = false
	if status := t.computeStatus(); status != t.published {
		t.publisher.emitEvent(Event{Kind: EventStatus, Status: new(status)})
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.published = status
	}
}

// getStatus does not need the profile lock, so it never waits for the disk.
func (t *statusTracker) getStatus() Status {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.published
}
