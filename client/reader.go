package client

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/onion"
)

type channelKind uint8

const (
	channelContact channelKind = iota
	channelWelcome
	channelLink
	channelSnapshot
	channelGroup
	channelCheck
	channelLog
	channelFork
	channelChange
	channelApproval
)

// watch names a channel to read.
type watch struct {
	kind channelKind
	key  channel.Key
}

func (w watch) isBroadcast() bool {
	return w.kind == channelSnapshot || w.kind == channelGroup || w.kind == channelCheck || w.kind == channelFork || w.kind == channelChange || w.kind == channelApproval
}

// reader follows one channel for a conversation or a link, its owner.
type reader struct {
	watch
	ownerID identifier
	guard   channel.Guard
	// cursors holds exactly the cursors with pending reads, oldest period first. Records are consumed
	// from the first only, so every reader of a channel sees them in the same order, but see findOvertakingCursor.
	cursors []*channel.Cursor
	// countRound is the newest round in which a read told the size of that round's mailbox.
	countRound  uint64
	servedRound uint64
}

// setWatches makes the owner's readers match watches.
func (c *Client) setWatches(ownerID identifier, watches ...watch) {
	for _, r := range c.readers.listAll() {
		if r.ownerID == ownerID && !slices.Contains(watches, r.watch) {
			c.readers.removeReader(r)
			c.removeLiveChannels(r)
			c.deletePrefix(tableCursors.buildKey(r.ownerID[:], r.key[:]))
			c.deletePrefix(tableIdleCursors.buildKey(r.ownerID[:], r.key[:]))
		}
	}
	for _, w := range watches {
		if c.findReader(ownerID, w.key) == nil {
			r := &reader{watch: w, ownerID: ownerID}
			if w.kind == channelGroup || w.kind == channelChange {
				r.guard = c.conversations[ownerID].Group.findGuard(w.key)
			}
			c.readers.addReader(r)
			c.addLiveChannels(r)
			c.readers.setCursors(r, listValues[channel.Cursor](c, tableCursors.buildKey(ownerID[:], w.key[:])))
		}
	}
	if len(watches) == 0 {
		c.deletePrefix(tableFragments.buildKey(ownerID[:]))
		c.deletePrefix(tableHeads.buildKey(ownerID[:]))
	}
}

// updateReaders makes the conversation's readers match its state.
func (c *Client) updateReaders(conversation *conversationRecord) {
	var watches []watch
	if conversation.Group != nil {
		watches = c.listGroupWatches(conversation)
	} else if conversation.isListed() || conversation.Contact.IsFormerContact {
		watches = []watch{{channelContact, conversation.Contact.ReceivingKey}}
	}
	c.setWatches(conversation.ID, watches...)
}

func (c *Client) findReader(ownerID identifier, key channel.Key) *reader {
	for _, r := range c.readers.listAll() {
		if r.ownerID == ownerID && r.key == key {
			return r
		}
	}
	return nil
}

func (r *reader) buildMailbox(period channel.Period) channel.Mailbox {
	return channel.Mailbox{Key: r.key, Period: period, Guard: r.guard}
}

func (r *reader) countPending() (count uint64) {
	for _, cursor := range r.cursors {
		count += cursor.CountPending()
	}
	return count
}

func (r *reader) buildCursorKey(t table, period channel.Period) []byte {
	return t.buildKey(r.ownerID[:], r.key[:], encodeUint64(period.FirstRound), encodeUint64(period.LastRound))
}

// updateCursor applies change to the cursor of period, and stores it.
func (c *Client) updateCursor(r *reader, period channel.Period, change func(*channel.Cursor)) {
	index, isPending := slices.BinarySearchFunc(r.cursors, period, func(cursor *channel.Cursor, period channel.Period) int {
		return cmp.Or(cmp.Compare(cursor.Period.FirstRound, period.FirstRound), cmp.Compare(cursor.Period.LastRound, period.LastRound))
	})
	pendingKey, idleKey := r.buildCursorKey(tableCursors, period), r.buildCursorKey(tableIdleCursors, period)
	if !isPending {
		c.readers.setCursors(r, slices.Insert(r.cursors, index, cmp.Or(findTransient[channel.Cursor](c, idleKey), &channel.Cursor{Period: period})))
	}
	cursor := r.cursors[index]
	change(cursor)
	if cursor.CountPending() > 0 {
		c.store.Put(pendingKey, store.Encode(cursor))
	} else {
		c.readers.setCursors(r, slices.Delete(r.cursors, index, index+1))
		c.store.Delete(pendingKey)
		putTransient(c, idleKey, period.LastRound, cursor)
	}
	c.saveRecord(&c.progress)
}

// probeChannel reads the daily mailboxes of the rounds from firstRound to lastRound, whose hints were not examined.
func (c *Client) probeChannel(r *reader, firstRound, lastRound uint64) {
	firstRound = max(firstRound, c.getFirstLiveRound(lastRound))
	for r != nil && firstRound <= lastRound {
		period := channel.FindPeriod(c.network, firstRound, true)
		c.updateCursor(r, period, func(cursor *channel.Cursor) { cursor.AddProbe(firstRound, min(period.LastRound, lastRound)) })
		firstRound = period.LastRound + 1
	}
}

// hasPendingRecord reports whether a record from round or earlier may be known and unread.
func (r *reader) hasPendingRecord(round uint64) bool {
	return slices.ContainsFunc(r.cursors, func(cursor *channel.Cursor) bool { return cursor.FindOldestRound() <= round })
}

func (c *Client) isPaused(r *reader) bool {
	return r.kind == channelLink && (c.requestCount >= MaxRequestCount || c.links[r.ownerID].IsPaused) || c.isReaderBlocked(r)
}

// appendReadFlows appends in random order, pinned conversations first. That order breaks the ties
// among the probes of a catch-up. It returns the deferred flows separately.
func (c *Client) appendReadFlows(flows []flow) (_, deferred []flow) {
	unpinned, isCatchingUp := make([]flow, 0, 4), len(c.readers.pending) > 0 && c.isCatchingUp()
	for _, r := range c.readers.pending {
		if c.isPaused(r) {
			continue
		}
		reads := flow{r.kind != channelContact, false, r.cursors[0].OldestRound, &r.servedRound, func(plan *roundPlan) *task { return c.startRead(r, plan.round) }}
		if r.kind == channelLink {
			if deferred = c.appendReminderFlows(deferred, r); c.yieldsToReminders(r) {
				continue
			}
		}
		if c.isCongested(r, isCatchingUp) {
			deferred = append(deferred, reads)
			continue
		}
		c.prioritizeReads(&reads, r, isCatchingUp)
		if conversation := c.conversations[r.ownerID]; conversation != nil && conversation.IsPinned {
			flows = append(flows, reads)
		} else {
			unpinned = append(unpinned, reads)
		}
	}
	rand.Shuffle(len(unpinned), func(i, j int) { unpinned[i], unpinned[j] = unpinned[j], unpinned[i] })
	return append(flows, unpinned...), deferred
}

func (c *Client) startRead(r *reader, round uint64) *task {
	cursors := r.cursors
	if overtaking := c.findOvertakingCursor(r); overtaking != nil {
		cursors = append([]*channel.Cursor{overtaking}, cursors...)
	}
	for _, cursor := range cursors {
		startIndex, ok := cursor.StartRead(c.network.OnionLayout.RecordsPerReply, c.buildReadFilter(r, cursor))
		if !ok {
			continue
		}
		address := r.buildMailbox(cursor.Period).DeriveAddress()
		return &task{
			slot: session.Slot{Operation: onion.Operation{Kind: onion.OperationRead, Address: address, StartIndex: startIndex}},
			handleResult: func(result *onion.Result) {
				if !slices.Contains(r.cursors, cursor) {
					return
				}
				if result.Kind == onion.ResultRecords && round <= cursor.Period.LastRound && c.areEarlierPeriodsIndexed(r, cursor.Period) {
					r.countRound = max(r.countRound, round)
				}
				c.updateCursor(r, cursor.Period, func(cursor *channel.Cursor) { cursor.FinishRead(startIndex, round, result) })
				c.consumeChannel(r)
				c.live.tracker.DismissRows(c.describeProgress(r, cursor))
			},
		}
	}
	return nil
}

// consumeRecords processes the records that are next in order. A record's effects and the advance
// of its cursor are in one transaction, so a crash neither loses nor repeats it.
func (c *Client) consumeRecords(r *reader) {
	for cursor := c.findNextCursor(r); cursor != nil && !c.isReaderBlocked(r) && !c.awaitsLog(r); cursor = c.findNextCursor(r) {
		period, next := cursor.Period, cursor.PeekRecord()
		if next.Round < period.FirstRound || next.Round > period.LastRound {
			c.updateCursor(r, period, (*channel.Cursor).ConsumeRecord)
			continue // No honest client writes outside the period, and such a record has no agreed order.
		}
		if endRound := max(c.findReaderBlockEnd(r, next.Round), cursor.RereadRound); next.Round < endRound {
			c.updateCursor(r, period, func(cursor *channel.Cursor) { cursor.SkipRecords(endRound) })
			continue
		}
		if c.awaitsIndex(r, cursor) || c.awaitsGroupChannel(r, next.Round) {
			return // Discarding it would lose a delivered message. resumeReaders tries again.
		}
		isLive, eventCount := cursor.IsNextRecordLive(), len(c.transaction.events)
		c.scheduler.replyRound = max(c.scheduler.replyRound, next.Round)
		c.updateCursor(r, period, (*channel.Cursor).ConsumeRecord)
		c.readCount++
		c.receiveRecord(r, r.buildMailbox(period), next)
		if c.trace.Record != nil {
			c.trace.Record(next.Round, isLive, c.transaction.events[eventCount:])
		}
	}
}

// resumeReaders processes the records that waited for an index.
func (c *Client) resumeReaders() {
	for _, r := range slices.Clone(c.readers.pending) { // A record can change the table.
		c.consumeChannel(r)
	}
}
