package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/internal/client/session"
)

// The session decides how many slots a catch-up has. This file puts new messages and the member's own ahead of the backlog.

// A contact's new mailbox overtakes a backlog of minOvertakenCount to maxOvertakenCount records. A shorter one
// takes one round anyway, and the ratchet skips at most 2,000 keys.
const (
	minOvertakenCount = 64
	maxOvertakenCount = 1500
)

// isCatchingUp is true until all that was written before the client came online has been read.
func (c *Client) isCatchingUp() bool {
	return c.sessionStatus.State == session.StateOnline && !c.hasReadThrough(c.sessionStatus.SyncRound)
}

// findOvertakingCursor returns the cursor of a contact's mailbox that was current when the client came online, or of a later
// one, if its records may precede the backlog. To the conversation this is a reordering by the network, which it
// tolerates. A group's posts cannot overtake, because an unread change may have removed their author.
func (c *Client) findOvertakingCursor(r *reader) *channel.Cursor {
	if r.kind == channelLink {
		return r.findUncrowdedCursor()
	}
	if r.kind != channelContact {
		return nil
	}
	var backlogCount uint64
	for _, cursor := range r.cursors {
		if cursor.Period.LastRound < c.sessionStatus.SyncRound {
			backlogCount += cursor.CountPending()
		} else if minOvertakenCount <= backlogCount && backlogCount <= maxOvertakenCount {
			return cursor
		} else {
			break
		}
	}
	return nil
}

// findNextCursor returns the cursor whose next record has arrived and may be consumed, or nil.
func (c *Client) findNextCursor(r *reader) *channel.Cursor {
	if len(r.cursors) > 0 && r.cursors[0].PeekRecord() != nil {
		return r.cursors[0]
	}
	if overtaking := c.findOvertakingCursor(r); overtaking != nil && overtaking.PeekRecord() != nil {
		return overtaking
	}
	return nil
}

// hasNewRecord reports whether r can yield a record that was written after the client came online.
func (c *Client) hasNewRecord(r *reader) bool {
	return r.cursors[0].OldestRound > c.sessionStatus.SyncRound || c.findOvertakingCursor(r) != nil
}

// hasWaitingPost reports whether a post of this member depends on r: its key must be recent, and no change may precede it.
func (c *Client) hasWaitingPost(r *reader) bool {
	if r.kind != channelGroup && r.kind != channelChange {
		return false
	}
	changes := c.findChangeReader(c.conversations[r.ownerID])
	isChangeWaiting := len(changes.cursors) > 0 && changes.cursors[0].PeekRecord() != nil
	return (r == changes || isChangeWaiting) && slices.ContainsFunc(c.outbox, func(entry *outboxEntry) bool {
		return entry.ConversationID == r.ownerID && (entry.Route.Kind == routePost || entry.Route.Kind == routeAnnouncement)
	})
}

// prioritizeReads adjusts the flow of r's reads during a catch-up, and in the background.
func (c *Client) prioritizeReads(reads *flow, r *reader, isCatchingUp bool) {
	switch {
	case (isCatchingUp || c.isBackground) && c.hasWaitingPost(r):
		reads.isBulk, reads.isUrgent = false, true
	case c.isChangeExpected(r):
		reads.isBulk = false
	case isCatchingUp && (r.kind == channelContact || r.kind == channelGroup) && c.hasNewRecord(r):
		reads.isBulk, reads.isUrgent = false, true
	case c.isBackground && c.isActiveGroup(r):
		reads.isBulk = false
	case c.isBackground && (r.kind == channelCheck || r.kind == channelFork || r.kind == channelChange || r.kind == channelApproval):
		reads.readyRound += c.network.CountRounds(maxRepairDelay)
	}
}
