package client

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"hushmarket.example/hush/internal/client/session"
)

// statusTracker derives the Status, and whether work remains.
type statusTracker struct {
	*environment
	conversations *conversationTable
	resends       *resendTable
	reports       *reportTable
	connection    *connectionState
	live          *liveReads
	readers       *readerTable
	readPolicy    *readPolicy
	outbox        *outbox
	resender      *resender
	settings      *settingTable
	consumer      *recordConsumer

	// mutex guards the remaining fields, which are as of the last commit. Their writer holds the profile lock too.
	mutex     sync.Mutex
	published Status
	// Status.IsLive can change between transactions, and depends on these.
	isLiveEnabled bool
	indexRound    uint64
}

// waitForSync is Client.Sync. It takes the profile lock itself.
func (t *statusTracker) waitForSync(ctx context.Context) error {
	t.connection.syncCount.Add(1)
	defer t.connection.syncCount.Add(-1)
	var previousRound uint64
	t.db.View(func() { previousRound = max(t.clock.FilledRound, t.clock.receiptRound) })

	// A receipt for a round that was filled after the call proves that this round was still open.
	// So whatever had been committed is in an earlier round, whichever clocks are wrong.
	var lastRound uint64
	var suspensionErr error
	err := t.db.WaitUntil(ctx, func() bool {
		if t.connection.status.State == session.StateSuspended {
			suspensionErr = ErrSuspended
			return true
		}
		if lastRound == 0 && t.clock.receiptRound > previousRound {
			lastRound = t.clock.receiptRound - 1
		}
		return lastRound != 0 && t.readPolicy.hasReadThrough(lastRound)
	})
	return cmp.Or(err, suspensionErr)
}

func (t *statusTracker) isFlushed() bool {
	for _, conversation := range t.conversations.byID {
		if conversation.Group != nil && len(conversation.Group.Intents) > 0 {
			return false
		}
	}
	return len(t.outbox.entries) == 0 && !t.hasRecoveryWork() && !slices.ContainsFunc(t.reports.open, func(report *reportRecord) bool { return report.Submitted == nil })
}

func (t *statusTracker) computeStatus() Status {
	status := Status{
		State: t.connection.status.State.String(), Cause: t.connection.status.Cause, CompletedReadCount: t.consumer.readCount, OutboxSize: len(t.outbox.entries),
		IsBackground: t.connection.isBackground, IsBoosted: t.connection.status.IsBoosted, IsOverloaded: t.connection.status.IsOverloaded,
		IsLive: t.live.isLive(), IsStalled: t.connection.status.IsStalled, IsSuspended: t.profile.IsSuspended, Suspension: t.profile.Suspension,
	}
	status.DataUsage, status.IsBudgetSpent = cmp.Or(t.profile.DataUsage, DataNormal), t.connection.status.IsBudgetSpent
	status.IsStorageFull = slices.ContainsFunc(t.outbox.entries, func(entry *outboxEntry) bool { return entry.refusedRound != 0 })
	for _, r := range t.readers.pending {
		status.PendingReadCount += r.countPending()
	}
	if syncRound := t.connection.status.SyncRound; t.readPolicy.isCatchingUp() {
		status.IsCatchingUp, status.PendingIndexRounds = true, syncRound-min(syncRound, t.clock.IndexRound)
	}
	return status
}

// publishStatus follows each commit.
func (t *statusTracker) publishStatus() {
	status := t.computeStatus()
	if status != t.published {
		t.events.emitEvent(Event{Kind: EventStatus, Status: new(status)})
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.published, t.isLiveEnabled, t.indexRound = status, t.live.isEnabled, t.clock.IndexRound
}

// getStatus does not need the profile lock, so it never waits for the disk.
func (t *statusTracker) getStatus() Status {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	status := t.published
	status.IsLive = t.isLiveEnabled && t.live.tracker.IsHealthy(t.indexRound)
	return status
}

// hasRecoveryWork reports whether a changed setting or a resend request has yet to be sent.
func (t *statusTracker) hasRecoveryWork() bool {
	for _, resend := range t.resends.byConversation {
		if t.resender.isResendDue(resend, 0) {
			return true
		}
	}
	return len(t.settings.unloggedKeys) > 0
}
