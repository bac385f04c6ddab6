package receive

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/ratchet"
	"hushmarket.example/hush/client/internal/schema"
)

// A backlog is fetched newest first, and consumed in order. A text whose acceptance cannot depend on the earlier records
// is shown when it arrives. Every other envelope, such as a rename, a departure or a new ratchet session, waits for its turn.

// maxEnvelopesPerCall bounds a transaction. On a phone, a wave's 120 would delay the filling of the next wave, whose slots are then lost.
const maxEnvelopesPerCall = 24

// ProcessBufferedRecords shows the texts that have overtaken a backlog, and stores the records that await their turn.
// It follows each group of results, so that those which complete a backlog are shown in order. If it sets
// HasUnprocessedRecords, another transaction must call it again.
func (c *RecordConsumer) ProcessBufferedRecords() {
	envelopeCount := 0
	c.HasUnprocessedRecords = false
	pending := slices.Clone(c.readers.Pending) // A text can change the table.
	responses := slices.DeleteFunc(slices.Clone(pending), func(r *readers.Reader) bool { return !r.IsResponses() })
	for index, r := range append(slices.DeleteFunc(pending, (*readers.Reader).IsResponses), responses...) {
		if index == len(pending)-len(responses) && envelopeCount > 0 { // The texts' commit waits for no response.
			envelopeCount = maxEnvelopesPerCall
		}
		if r.CountBuffered() > 0 && c.canShowAhead(r) {
			for _, cursor := range slices.Backward(slices.Clone(r.Cursors)) {
				cursor.ProcessAhead(r.BuildMailbox(cursor.Period), func(envelope channel.Envelope) channel.Verdict {
					if c.mustPostpone(r, envelope) {
						return channel.VerdictPostponed
					}
					if envelopeCount++; envelopeCount > maxEnvelopesPerCall {
						c.HasUnprocessedRecords = true
						return channel.VerdictPostponed
					}
					return c.showAhead(r, envelope)
				})
			}
		}
		c.readers.StoreBufferedRecords(r)
		c.readers.SetBehind(r, c.readPolicy.IsBehind(r))
		c.readers.PublishResponseProgress(r)
	}
}

// canShowAhead reports whether r lacks enough records that the later ones should not wait, and has the state to judge those.
func (c *RecordConsumer) canShowAhead(r *readers.Reader) bool {
	if r.IsResponses() { // Their order has no effect.
		return !c.readPolicy.AwaitsLog(r)
	}
	if !r.HasTexts() || !c.readPolicy.LacksManyRecords(r) && !slices.ContainsFunc(r.Cursors, (*channel.Cursor).IsSizeUnknown) ||
		c.readPolicy.IsPaused(r) || c.readPolicy.AwaitsLog(r) {
		return false
	}
	conversation := c.conversations.ByID[r.OwnerID]
	if contact := conversation.Contact; contact != nil {
		return conversation.State == schema.ConversationActive && !contact.IsPeerProofPending && r.CountPending() <= readpolicy.MaxOvertakenCount
	}
	g := conversation.Group
	if g.LacksAdmin() {
		return false // A flood of the fork channel could hide a succession.
	}
	return (g.IsCurrentChannel(r.Key) || g.FindRetired(r.Key) != nil && r.Guard.IsGuarded) && g.Removal == nil &&
		!c.groupOrder.AwaitsRetransmission(conversation, c.Connection.Status.SyncRound, readpolicy.MaxBacklogCount)
}

// mustPostpone reports whether buffered waits for an index, or for the changes of its group. A change's notice may be in
// the backlog, so only the channel of changes can rule one out. In an unguarded version, that is r itself.
func (c *RecordConsumer) mustPostpone(r *readers.Reader, buffered channel.Envelope) bool {
	round, lastIndexedRound := buffered.CompletionRound, c.Clock.IndexRound
	if buffered.IsLive {
		lastIndexedRound++ // See AwaitsIndex.
	}
	if round > lastIndexedRound || c.readers.FindReader(r.OwnerID, r.Key) != r {
		return true
	}
	if r.IsResponses() {
		return c.groupOrder.AwaitsGroupChannel(r, round)
	}
	conversation := c.conversations.ByID[r.OwnerID]
	return r.Kind == schema.ChannelGroup &&
		(round > c.groupOrder.FindUnreadRound(conversation, conversation.Group.State.GetChangeKey()) || c.groupOrder.AwaitsGroupChannel(r, round))
}

func (c *RecordConsumer) showAhead(r *readers.Reader, buffered channel.Envelope) channel.Verdict {
	record, round := buffered.HeadRecord, buffered.CompletionRound
	conversation, eventCount := c.conversations.ByID[r.OwnerID], c.Events.CountEvents()
	envelope := &schema.ReceivedEnvelope{
		ID: schema.DeriveID(buffered.Data), Data: buffered.Data, Head: schema.Head{
			Fragment: buffered.HeadFragment, WriteID: record.WriteID, Round: record.Round, Trailer: record.Trailer,
		},
		CompletionRound: round, AnnouncementRound: round, IsOutOfOrder: true,
	}
	if r.Kind == schema.ChannelContact {
		envelope.AnnouncementRound = max(round, conversation.OpenedRound)
	}
	if g := conversation.Group; r.Kind == schema.ChannelGroup && (g.IsChannelClosed(r.Key, round) || g.IsLatePost(r.Key, round)) {
		return channel.VerdictRetained
	}
	if c.readPolicy.FindReaderBlockEnd(r, record.Round)+c.readPolicy.FindReaderBlockEnd(r, round) != 0 || c.messages.IsReceived(envelope.ID) ||
		c.messages.IsDuplicate(r.OwnerID, envelope) {
		return channel.VerdictRetained
	}
	c.Clock.RecordReply(round)
	if !c.assembler.dispatcher.receiveEnvelope(r, envelope) {
		return channel.VerdictRetained
	}
	c.messages.MarkReceivedFrom(r.OwnerID, envelope.ID, round)
	c.Events.TraceRecord(round, buffered.IsLive, eventCount)
	if r.Kind == schema.ChannelGroup && !buffered.HeadFragment.IsLast {
		return channel.VerdictRetained // Another post may need these fragments. In its turn, the post is a duplicate.
	}
	return channel.VerdictProcessed
}

// canOvertakeBacklog reports whether decryption, which started from sessions, yields only a text, and leaves every
// earlier message decryptable.
func canOvertakeBacklog(sessions ratchet.Sessions, decryption ratchet.Decryption) bool {
	payload, err := payloads.ParsePayload(decryption.Plaintext)
	if err != nil || !payloads.IsTextPayload(payload) || payload.GetContactState() != nil {
		return false
	}
	used := decryption.Sessions[decryption.SessionIndex]
	isKnown := slices.ContainsFunc(sessions, func(known ratchet.Session) bool { return known.BaseKey == used.BaseKey })
	return (isKnown || len(decryption.Sessions) > len(sessions)) && used.CanKeepSkippedKeys(readpolicy.MaxOvertakenCount)
}
