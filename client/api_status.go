package client

import (
	"context"
	"fmt"
	"time"
)

// GetStatus returns the state of the connection and the progress of a catch-up.
func (c *Client) GetStatus() Status { return c.status.getStatus() }

// GetTraffic returns the totals since the client was opened.
func (c *Client) GetTraffic() Traffic { return Traffic(c.session.Traffic()) }

// Boost uses 16 slots a second for duration, or until the day's budget of about 19 minutes is spent. It
// returns the shorter of the two. Call it only at the user's request:
// it shows the entry that the member probably has much to send or to read at that time.
func (c *Client) Boost(duration time.Duration) time.Duration { return c.session.Boost(duration) }

// Sync blocks until everything that was delivered to this member before the call has been read. It needs Run.
// It returns ErrSuspended while the entry refuses the member.
func (c *Client) Sync(ctx context.Context) error {
	return c.status.waitForSync(ctx)
}

// SyncSettings blocks until the profile has the settings that its other copies logged before this Run. Until then, a
// restored backup or copied files may have outdated local names. It fails once the network is known to be unavailable.
func (c *Client) SyncSettings(ctx context.Context) error {
	return c.status.waitForSettings(ctx, &c.accountsync.Log)
}

// SetConversationsPaused limits Run to the profile log, or ends that limit. With [Client.SyncSettings], it lets a
// program resolve a local name before it blocks or deletes that contact, and send or receive nothing meanwhile.
func (c *Client) SetConversationsPaused(isPaused bool) {
	c.env.DB.View(func() { c.env.Connection.IsLogOnly = isPaused })
}

// Flush blocks until the outbox is empty, this member's group changes and automatic admissions have an outcome, and its
// reports are submitted. It needs Run.
func (c *Client) Flush(ctx context.Context) error { return c.env.DB.WaitUntil(ctx, c.status.isFlushed) }

// FlushGroupRepairs blocks until this member has repeated each group change that it knows the servers have lost. Until
// then a removed member may read new posts, so call it before a short Run ends. It returns at once during a suspension.
func (c *Client) FlushGroupRepairs(ctx context.Context) error {
	return c.env.DB.WaitUntil(ctx, func() bool { return c.env.Profile.IsSuspended || !c.outbox.HasRetransmission() })
}

// FlushContactRepairs is [Client.Flush] without the texts, files and actions. That includes the requests and answers by which
// contacts and groups recover, and automatic admissions. Reading causes those, so call it after Sync, before a short Run ends.
// It also waits for a due refresh of the profile log, and returns at once during a suspension.
func (c *Client) FlushContactRepairs(ctx context.Context) error {
	return c.env.DB.WaitUntil(ctx, func() bool {
		return c.env.Profile.IsSuspended || c.status.hasOnlyMessages() && !c.accountsync.Log.IsRefreshing()
	})
}

// Subscribe returns a channel of the events from now on, and a function that ends the subscription.
// The client closes the channel when it stops, or when the subscriber is more than capacity events
// behind. To recover from the latter, subscribe again and reload what you display.
func (c *Client) Subscribe(capacity int) (<-chan Event, func()) {
	return c.publisher.addSubscriber(capacity)
}

// SetDataUsage changes the setting, which the profile keeps.
func (c *Client) SetDataUsage(usage DataUsage) error {
	if usage != DataNormal && usage != DataLow && usage != DataSaver {
		return fmt.Errorf("%w: the data usage is %q, expected normal, low or saver", ErrInvalidArgument, usage)
	}
	return c.env.DB.Run(func() error {
		c.slots.Control.SetDataUsage(usage)
		return nil
	})
}

// SetBackground selects the background schedule, with one slot in 40 s, until the client is closed or the
// next call. The entry sees which schedule a member uses. With DataSaver, it is always that one.
func (c *Client) SetBackground(isBackground bool) {
	_ = c.env.DB.Run(func() error { // A stopped client has no schedule.
		c.slots.Control.SetBackground(isBackground)
		return nil
	})
}
