package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/ratchet"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A backlog is fetched newest first, and consumed in order. A text whose acceptance cannot depend on the earlier records
// is shown when it arrives. Every other envelope, such as a rename, a departure or a new ratchet session, waits for its turn.

// processBufferedRecords shows the texts that have overtaken a backlog, and stores the records that await their turn.
// It follows each group of results, so that those which complete a backlog are shown in order.
func (c *recordConsumer) processBufferedRecords() {
	for _, r := range slices.Clone(c.readers.pending) { // A text can change the table.
		if r.countBuffered() > 0 && c.canShowAhead(r) {
			for _, cursor := range slices.Clone(r.cursors) {
				cursor.ProcessAhead(r.buildMailbox(cursor.Period), func(envelope channel.Envelope) channel.Verdict { return c.showAhead(r, envelope) })
			}
		}
		c.readers.storeBufferedRecords(r)
		c.readers.setBehind(r, c.readPolicy.isBehind(r))
	}
}

// canShowAhead reports whether r lacks enough records that the later ones should not wait, and has the state to judge those.
func (c *recordConsumer) canShowAhead(r *reader) bool {
	if !r.hasTexts() || !c.readPolicy.lacksManyRecords(r) && !slices.ContainsFunc(r.cursors, (*channel.Cursor).IsSizeUnknown) ||
		c.readPolicy.isPaused(r) || c.readPolicy.awaitsLog(r) {
		return false
	}
	conversation := c.conversations.byID[r.ownerID]
	if contact := conversation.Contact; contact != nil {
		return conversation.State == ConversationActive && !contact.AwaitsProof && r.countPending() <= maxOvertakenCount
	}
	g := conversation.Group
	return g.isCurrentChannel(r.key) && g.Removal == nil && !c.groupOrder.awaitsRepetition(conversation, c.connection.status.SyncRound, maxBacklogCount)
}

// mustPostpone reports whether buffered waits for an index, or for the changes of its group. A change's notice may be in
// the backlog, so only the channel of changes can rule one out. In an unguarded version, that is r itself.
func (c *recordConsumer) mustPostpone(r *reader, buffered channel.Envelope) bool {
	round, lastIndexedRound := buffered.CompletionRound, c.clock.IndexRound
	if buffered.IsLive {
		lastIndexedRound++ // See awaitsIndex.
	}
	if round > lastIndexedRound || c.readers.findReader(r.ownerID, r.key) != r {
		return true
	}
	conversation := c.conversations.byID[r.ownerID]
	return r.kind == channelGroup &&
		(round > c.groupOrder.findUnreadRound(conversation, conversation.Group.state.GetChangeKey()) || c.groupOrder.awaitsGroupChannel(r, round))
}

func (c *recordConsumer) showAhead(r *reader, buffered channel.Envelope) channel.Verdict {
	if c.mustPostpone(r, buffered) {
		return channel.VerdictPostponed
	}
	record, round := buffered.HeadRecord, buffered.CompletionRound
	conversation, eventCount := c.conversations.byID[r.ownerID], c.events.countEvents()
	envelope := &receivedEnvelope{
		id: deriveIdentifier(buffered.Data), data: buffered.Data, head: headRecord{buffered.HeadFragment, record.WriteID, record.Round, record.Trailer},
		completionRound: round, announcementRound: round, isAhead: true,
	}
	if r.kind == channelContact {
		envelope.announcementRound = max(round, conversation.OpenedRound)
	}
	if c.readPolicy.findReaderBlockEnd(r, record.Round)+c.readPolicy.findReaderBlockEnd(r, round) != 0 || c.messages.isReceived(envelope.id) ||
		c.messages.isDuplicate(r.ownerID, envelope) {
		return channel.VerdictRetained
	}
	if c.clock.recordReply(round); !c.assembler.dispatcher.receiveEnvelope(r, envelope) {
		return channel.VerdictRetained
	}
	c.messages.markReceivedFrom(r.ownerID, envelope.id, round)
	c.events.traceRecord(round, buffered.IsLive, eventCount)
	if r.kind == channelGroup && !buffered.HeadFragment.IsLast {
		return channel.VerdictRetained // Another post may need these fragments. In its turn, the post is a duplicate.
	}
	return channel.VerdictProcessed
}

// canOvertakeBacklog reports whether decryption, which started from sessions, yields only a text, and leaves every earlier message decryptable.
func canOvertakeBacklog(sessions ratchet.Sessions, decryption ratchet.Decryption) bool {
	payload, err := hushpb.Unmarshal[hushpb.Payload](decryption.Plaintext)
	if err != nil || !isTextPayload(payload) || payload.GetContactState() != nil {
		return false
	}
	used := decryption.Sessions[decryption.SessionIndex]
	isKnown := slices.ContainsFunc(sessions, func(known ratchet.Session) bool { return known.BaseKey == used.BaseKey })
	return (isKnown || len(decryption.Sessions) > len(sessions)) && used.CanKeepSkippedKeys(maxOvertakenCount)
}
