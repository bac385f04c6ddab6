package client

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/client/session"
)

// When every server is restored from one backup, only clients know of the lost rounds: they had replies in
// rounds that a signed index now shows as not committed. Each then rewinds its cursors, and writes its envelopes again.

// maxReplyRoundCount bounds replyLog.Rounds.
const maxReplyRoundCount = 64

// replyLog holds rounds with an authentic reply, ascending: the newest up to progressRecord.IndexRound, and all later ones.
type replyLog struct{ Rounds []uint64 }

func (*replyLog) getKey() []byte { return tableReplyLog.buildKey() }

func (c *Client) recordReplyRound(round uint64) {
	log := &c.replyLog
	if position, isFound := slices.BinarySearch(log.Rounds, round); !isFound {
		log.Rounds = slices.Insert(log.Rounds, position, round)
		indexedCount, _ := slices.BinarySearch(log.Rounds, c.progress.IndexRound+1)
		log.Rounds = slices.Delete(log.Rounds, 0, max(indexedCount-1, len(log.Rounds)-maxReplyRoundCount, 0))
		c.saveRecord(log)
	}
}

// detectRollback takes an index of the member's bucket before its hints are applied.
func (c *Client) detectRollback(index session.Index) {
	var firstLostRound, lastLostRound uint64
	for i, round := range c.replyLog.Rounds {
		if round+index.IdleRoundCount < index.FirstRound || round > index.LastRound {
			continue
		}
		position, isCommitted := slices.BinarySearchFunc(index.Rounds, round, func(hints session.RoundHints, round uint64) int { return cmp.Compare(hints.Round, round) })
		if isCommitted {
			continue
		}
		firstIdleRound := index.FirstRound - index.IdleRoundCount
		if position > 0 {
			firstIdleRound = index.Rounds[position-1].Round + 1
		}
		firstLostRound, lastLostRound = cmp.Or(firstLostRound, max(firstIdleRound, 1)), round
		c.replyLog.Rounds[i] = firstLostRound - 1 // It reveals a later restore from an older backup.
	}
	if lastLostRound != 0 {
		slices.Sort(c.replyLog.Rounds)
		c.saveRecord(&c.replyLog)
		c.recoverFromRollback(firstLostRound, lastLostRound)
	}
}

// recoverFromRollback takes the first lost round, and the last in which this member had a reply.
func (c *Client) recoverFromRollback(firstRound, lastRound uint64) {
	for _, r := range c.readers.listAll() {
		for _, isDaily := range []bool{false, true} { // Earlier periods get no new records, and later ones had no reply.
			c.updateCursor(r, channel.FindPeriod(c.network, lastRound, isDaily), func(cursor *channel.Cursor) { cursor.Rewind(firstRound) })
		}
	}
	c.recoverLostRecords(firstRound, lastRound)
}

// applyAcceptedLosses takes the losses of shards that were announced after previousRound. A shard reuses no
// index afterwards, so cursors stay. The index names no shard, so each envelope of those rounds is written again.
func (c *Client) applyAcceptedLosses(index session.Index, previousRound uint64) {
	for _, loss := range index.Losses {
		if loss.AnnouncedRound > previousRound && loss.FirstRound <= loss.LastRound && loss.LastRound <= index.LastRound {
			c.recoverLostRecords(max(loss.FirstRound, c.getFirstLiveRound(loss.LastRound)), loss.LastRound)
		}
	}
}

// recoverLostRecords writes again what was stored from firstRound to lastRound, and tells the member.
func (c *Client) recoverLostRecords(firstRound, lastRound uint64) {
	isLost := roundRange{firstRound, lastRound}.containsRound
	for _, entry := range c.outbox {
		for _, fragment := range entry.Fragments {
			if fragment.IsStored && isLost(fragment.StoredRound) {
				fragment.IsStored = false // AttemptRound remains, so a query precedes a write to another mailbox.
				c.markRetrying(entry, fragment)
				c.saveRecord(entry)
			}
		}
	}
	var lost []sentEnvelope
	for _, stored := range listValues[transientValue[sentEnvelope]](c, tableSentEnvelopes.buildKey()) {
		if stored.Value.FirstRound <= lastRound && stored.Round >= firstRound {
			lost = append(lost, stored.Value)
		}
	}
	slices.SortFunc(lost, func(a, b sentEnvelope) int { return cmp.Compare(a.FirstRound, b.FirstRound) })
	additionTimes := c.mapAdditionTimes()
	for _, envelope := range lost {
		// A member must not read the posts from before it joined.
		if c.network.CloseTime(envelope.FirstRound).UnixMilli() >= additionTimes[envelope.ConversationID] {
			c.resendEnvelope(envelope)
		}
	}
	c.recoverGroups(roundRange{firstRound, lastRound})
	c.relogSettings(roundRange{firstRound, lastRound})
	c.addNotice(NoticeRollback, identifier{}, c.network.OpenTime(firstRound))
}

// mapAdditionTimes returns the Unix milliseconds at which each group last gained a member.
func (c *Client) mapAdditionTimes() map[identifier]int64 {
	times := map[identifier]int64{}
	for id := range c.conversations {
		for _, event := range listValues[historyEventRecord](c, tableHistoryEvents.buildKey(id[:])) {
			if event.Kind == HistoryAdded {
				times[id] = max(times[id], event.TimeMs)
			}
		}
	}
	return times
}

// sentEnvelope is what remains of a stored outboxEntry. It is deleted with its message.
type sentEnvelope struct {
	ConversationID identifier
	Route          route
	Seed           franking.Seed
	Content        []byte
	Fragments      []channel.Fragment
	// FirstRound stored the oldest fragment. The transientValue's round stored the newest.
	FirstRound uint64
}

func buildSentEnvelopeKey(conversationID, envelopeID identifier) []byte {
	return tableSentEnvelopes.buildKey(conversationID[:], envelopeID[:])
}

// retainEnvelope keeps no envelope whose route holds a group's key, because superseded keys must be erased.
func (c *Client) retainEnvelope(entry *outboxEntry) {
	if kind := entry.Route.Kind; kind != routeContact && kind != routePost && kind != routeRequest {
		return
	}
	sent := &sentEnvelope{ConversationID: entry.ConversationID, Route: entry.Route, Seed: entry.Seed, Content: entry.Content, FirstRound: entry.getCompletionRound()}
	var envelope []byte
	for _, fragment := range entry.Fragments {
		sent.Fragments, sent.FirstRound = append(sent.Fragments, fragment.Fragment), min(sent.FirstRound, fragment.StoredRound)
		envelope = append(envelope, fragment.Fragment.Data...)
	}
	key := buildSentEnvelopeKey(entry.ConversationID, deriveIdentifier(envelope))
	if !entry.IsResend || c.store.Get(key) != nil { // The message may have been deleted during a resend.
		putTransient(c, key, entry.getCompletionRound(), sent)
	}
}

// resendEnvelope queues the same bytes, so a recipient who has the envelope discards it. A text stays delivered.
func (c *Client) resendEnvelope(sent sentEnvelope) {
	conversation := c.conversations[sent.ConversationID]
	if conversation == nil {
		return
	}
	expectedState := ConversationActive
	if sent.Route.Kind == routeRequest || conversation.Contact != nil && conversation.State == ConversationPending {
		expectedState = ConversationPending
	}
	if conversation.State != expectedState || conversation.Contact != nil && c.isBlocked(conversation.Contact.MemberKey) {
		return
	}
	entry := c.enqueueFragments(conversation, sent.Route, sent.Fragments)
	entry.Seed, entry.Content, entry.IsResend = sent.Seed, sent.Content, true
}
