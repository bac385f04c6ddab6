package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"hushmarket.example/hush/internal/client/session"
)

// GetStatus returns the state of the connection and the progress of a catch-up.
func (c *Client) GetStatus() Status {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.computeStatus()
}

// GetTraffic returns the totals since the client was opened.
func (c *Client) GetTraffic() Traffic { return Traffic(c.session.Traffic()) }

// Boost uses 16 slots a second for duration, or until the day's budget of about 19 minutes is spent. It
// returns the shorter of the two. Call it only at the user's request:
// it shows the entry that the member probably has much to send or to read at that time.
func (c *Client) Boost(duration time.Duration) time.Duration { return c.session.Boost(duration) }

// Sync blocks until everything that was delivered to this member before the call has been read. It needs Run.
// It returns ErrSuspended while the entry refuses the member.
func (c *Client) Sync(ctx context.Context) error {
	c.mutex.Lock()
	c.syncCount++
	previousRound := max(c.progress.FilledRound, c.scheduler.receiptRound)
	c.mutex.Unlock()
	defer func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.syncCount--
	}()

	// A receipt for a round that was filled after the call proves that this round was still open.
	// So whatever had been committed is in an earlier round, whichever clocks are wrong.
	var lastRound uint64
	var suspensionErr error
	err := c.waitUntil(ctx, func() bool {
		if c.sessionStatus.State == session.StateSuspended {
			suspensionErr = ErrSuspended
			return true
		}
		if lastRound == 0 && c.scheduler.receiptRound > previousRound {
			lastRound = c.scheduler.receiptRound - 1
		}
		return lastRound != 0 && c.hasReadThrough(lastRound)
	})
	return cmp.Or(err, suspensionErr)
}

// Flush blocks until the outbox is empty, this member's group changes have an outcome, and its
// reports are submitted. It needs Run.
func (c *Client) Flush(ctx context.Context) error { return c.waitUntil(ctx, c.isFlushed) }

func (c *Client) isFlushed() bool {
	for _, conversation := range c.conversations {
		if conversation.Group != nil && len(conversation.Group.Intents) > 0 {
			return false
		}
	}
	return len(c.outbox) == 0 && !c.hasRecoveryWork() && !slices.ContainsFunc(c.openReports, func(report *reportRecord) bool { return report.Submitted == nil })
}

// hasReadThrough reports whether every record for this member from round or earlier has been processed.
func (c *Client) hasReadThrough(round uint64) bool {
	return c.profile.Replay == nil && c.progress.IndexRound >= round && (c.progress.BroadcastRound >= round || len(c.readers.broadcast.list) == 0) &&
		!slices.ContainsFunc(c.readers.pending, func(r *reader) bool { return r.hasPendingRecord(round) && !c.isPaused(r) })
}

func (c *Client) computeStatus() Status {
	status := Status{
		State: c.sessionStatus.State.String(), Cause: c.sessionStatus.Cause, CompletedReadCount: c.readCount, OutboxSize: len(c.outbox),
		IsBackground: c.isBackground, IsBoosted: c.sessionStatus.IsBoosted, IsOverloaded: c.sessionStatus.IsOverloaded,
		IsLive: c.isLive(), IsStalled: c.sessionStatus.IsStalled, IsSuspended: c.profile.IsSuspended, Suspension: c.profile.Suspension,
	}
	status.DataUsage, status.IsBudgetSpent = cmp.Or(c.profile.DataUsage, DataNormal), c.sessionStatus.IsBudgetSpent
	status.IsStorageFull = slices.ContainsFunc(c.outbox, func(entry *outboxEntry) bool { return entry.refusedRound != 0 })
	for _, r := range c.readers.pending {
		for _, cursor := range r.cursors {
			status.PendingReadCount += cursor.CountPending()
		}
	}
	if syncRound := c.sessionStatus.SyncRound; c.isCatchingUp() {
		status.IsCatchingUp, status.PendingIndexRounds = true, syncRound-min(syncRound, c.progress.IndexRound)
	}
	return status
}
