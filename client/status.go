package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"hushmarket.example/hush/client/internal/channel"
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
	consumer      *recordConsumer
	publisher     *eventPublisher

	// published is the Status of the last commit. Its writer holds both locks, and a reader either.
	mutex     sync.Mutex
	published Status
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
	return t.connection.waitUnlessSuspended(ctx, func() bool {
		if lastRound == 0 && t.clock.receiptRound > previousRound {
			lastRound = t.clock.receiptRound - 1
		}
		return lastRound != 0 && t.connection.status.State != session.StateSuspended && t.readPolicy.hasReadThrough(lastRound)
	})
}

// waitForSettings is Client.SyncSettings. It takes the profile lock itself.
func (t *statusTracker) waitForSettings(ctx context.Context, log *profileLog) error {
	return t.waitWhileConnected(ctx, func() bool {
		// A background member's later indexes can take 32 s.
		status := t.connection.status
		return !log.mayLackSettings() || status.State == session.StateOnline && status.Cause == "" && !status.IsStalled &&
			t.profile.Replay == nil && t.clock.IndexRound >= status.SyncRound && !t.readers.logReader.hasPendingRecord(status.SyncRound)
	})
}

// waitWhileConnected blocks until condition holds, and fails once the network is known to be unavailable.
func (t *statusTracker) waitWhileConnected(ctx context.Context, condition func() bool) error {
	var connectionErr error
	err := t.connection.waitUnlessSuspended(ctx, func() bool {
		switch status := t.connection.status; {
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
		IsLive: t.live.isLive(), IsStalled: t.connection.status.IsStalled, IsSuspended: t.profile.IsSuspended, Suspension: Sanction(t.profile.Suspension),
	}
	status.DataUsage, status.IsBudgetSpent = cmp.Or(t.profile.DataUsage, DataNormal), t.connection.status.IsBudgetSpent
	status.IsRecoveringReports = t.reports.copies.isSearching()
	status.IsStorageFull = slices.ContainsFunc(t.outbox.entries, func(entry *outboxEntry) bool { return entry.refusedRound != 0 })
	for _, entry := range t.outbox.entries {
		if !entry.MessageID.isZero() && entry.AbandonedState == "" && !entry.isStored() {
			status.UnsentTextCount++
		}
	}
	for _, r := range t.readers.pending {
		processedCount := r.sumCursors((*channel.Cursor).CountProcessed)
		status.CompletedReadCount += processedCount
		status.PendingReadCount += r.countPending() - processedCount
		status.IsBehind = status.IsBehind || r.isBehind
	}
	if syncRound := t.connection.status.SyncRound; t.readPolicy.isCatchingUp() {
		status.IsCatchingUp, status.PendingIndexRounds = true, syncRound-min(syncRound, t.clock.IndexRound)
	}
	return status
}

// publishStatus follows each commit. In an idle round it visits no component but live.
func (t *statusTracker) publishStatus() {
	if !t.publisher.isStatusStale && !t.db.HasWrites() && !t.published.IsCatchingUp && t.published.IsLive == t.live.isLive() {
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

// hasRecoveryWork reports whether a changed setting, the copy of a report or a resend request has yet to be sent.
func (t *statusTracker) hasRecoveryWork() bool {
	for _, resend := range t.resends.byConversation {
		if t.resender.isResendDue(resend, 0) {
			return true
		}
	}
	return t.profile.HasLog && t.account.HasUnlogged(false) || t.reports.copies.hasDueCopy()
}

// hasContactRepair reports whether there is recovery work, or an unsent envelope to a contact that is not a text.
func (t *statusTracker) hasContactRepair() bool {
	return t.hasRecoveryWork() || slices.ContainsFunc(t.outbox.entries, func(entry *outboxEntry) bool {
		return entry.Route.Kind == routeContact && entry.MessageID.isZero()
	})
}
