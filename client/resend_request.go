package client

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/ratchet"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A member who cannot decrypt a contact's envelope keeps its head, and asks for its payload. The payload
// is verified against that head, so the text has its original ID, round and tag. Requests and answers
// bypass the ratchet, so they work whichever side lost its state, and never cause further requests.

const (
	// The first byte of an envelope on a contact's channel. The ratchet uses 1 and 2.
	typeResendRequest = 3
	typeResendAnswer  = 4

	labelResendAnswer = "hush/v1/resend/answer\x00"

	// maxResendIDCount keeps a request within one record.
	maxResendIDCount = 32
	// maxUnreadableCount bounds the stored heads of one conversation. Further envelopes count as lost.
	maxUnreadableCount = MaxOutboxSize
	// firstResendTimeout doubles with each attempt.
	firstResendTimeout = 30 * time.Second
	// resendNoticeAttempt is the attempt, 7.5 minutes after the first, that raises a notice.
	resendNoticeAttempt = 4
)

// unreadableRecord is an envelope that did not decrypt.
type unreadableRecord struct {
	ID              identifier
	Head            headRecord
	CompletionRound uint64
	// RequestRound is that of the first request since the envelope was read, or 0.
	RequestRound uint64
}

// resendRecord exists while a conversation has unreadable envelopes, or lacks history.
type resendRecord struct {
	ConversationID  identifier
	UnreadableCount int
	// FirstRound, LastRound and FirstSequence are those of hushpb.ResendRequest.
	FirstRound, LastRound, FirstSequence uint64
	// SealingKey is replaced, and Attempt and DueRound become 0, whenever an answer makes progress.
	SealingKey ratchet.KeyPair
	Attempt    uint32
	DueRound   uint64
}

func (r *resendRecord) getKey() []byte { return tableResends.buildKey(r.ConversationID[:]) }

// buildScopedKey returns the key of a transient mark on id that only ownerID's channel can observe.
func buildScopedKey(ownerID, id identifier) []byte { return tableReceived.buildKey(ownerID[:], id[:]) }

func (c *Client) trackResend(resend *resendRecord) {
	if c.recovery.resends == nil {
		c.recovery.resends = map[identifier]*resendRecord{}
	}
	c.recovery.resends[resend.ConversationID] = resend
}

func (c *Client) ensureResend(conversation *conversationRecord) *resendRecord {
	resend := c.recovery.resends[conversation.ID]
	if resend == nil {
		resend = &resendRecord{ConversationID: conversation.ID, SealingKey: ratchet.GenerateKeyPair()}
		c.trackResend(resend)
	}
	c.saveRecord(resend)
	return resend
}

// recordUnreadable queues a request for an envelope of the contact that did not decrypt.
func (c *Client) recordUnreadable(conversation *conversationRecord, envelope *receivedEnvelope) {
	if envelope.head.Round < c.getFirstTimelyRound(envelope.completionRound) {
		return // No payload can be shown with this head. The contact writes it again: see renewStaleFragments.
	}
	key := tableUnreadable.buildKey(conversation.ID[:], envelope.id[:])
	if c.store.Get(key) != nil || c.store.Get(buildScopedKey(conversation.ID, envelope.id)) != nil {
		return
	}
	resend := c.ensureResend(conversation)
	if resend.UnreadableCount >= maxUnreadableCount {
		c.recordLoss(conversation, envelope.head.Round)
		return
	}
	head := envelope.head
	head.Fragment = channel.Fragment{}
	c.store.Put(key, store.Encode(unreadableRecord{ID: envelope.id, Head: head, CompletionRound: envelope.completionRound}))
	resend.UnreadableCount++
	// The contact's time to answer starts with the request, so the backoff of unanswered ones must not postpone that.
	resend.DueRound = min(resend.DueRound, c.getCurrentRound()+c.network.CountRoundsCeil(firstResendTimeout))
	c.saveConversation(conversation)
}

// requestHistory queues a request for the texts of both members from firstRound to lastRound.
func (c *Client) requestHistory(conversation *conversationRecord, firstRound, lastRound uint64) {
	resend := c.ensureResend(conversation)
	if resend.LastRound != 0 {
		firstRound = min(firstRound, resend.FirstRound)
	}
	resend.FirstRound, resend.LastRound, resend.FirstSequence = firstRound, lastRound, 0
	c.renewResend(resend)
}

// renewResend makes the next request due, or deletes resend if nothing is left to ask for.
func (c *Client) renewResend(resend *resendRecord) {
	resend.SealingKey, resend.Attempt, resend.DueRound = ratchet.GenerateKeyPair(), 0, 0
	if c.saveRecord(resend); resend.UnreadableCount == 0 && resend.LastRound == 0 {
		c.deleteResend(resend.ConversationID)
	}
}

func (c *Client) deleteResend(conversationID identifier) {
	if resend := c.recovery.resends[conversationID]; resend != nil {
		delete(c.recovery.resends, conversationID)
		c.deleteRecord(resend)
		c.deletePrefix(tableUnreadable.buildKey(conversationID[:]))
		c.removeNotice(NoticeAwaitingResend, conversationID)
	}
}

// isResendDue is false while the answer would not be read.
func (c *Client) isResendDue(resend *resendRecord, round uint64) bool {
	if round < resend.DueRound {
		return false
	}
	conversation := c.conversations[resend.ConversationID]
	return c.findReader(conversation.ID, conversation.Contact.ReceivingKey) != nil && !c.isBlocked(conversation.Contact.MemberKey)
}

func (c *Client) sendResendRequests(round uint64) {
	for _, resend := range c.recovery.resends {
		if c.isResendDue(resend, round) && c.checkOutboxSpace() == nil {
			c.sendResendRequest(c.conversations[resend.ConversationID], resend, round)
		}
	}
}

func (c *Client) sendResendRequest(conversation *conversationRecord, resend *resendRecord, round uint64) {
	if c.isExpired(resend.LastRound) {
		resend.LastRound = 0
	}
	request := &hushpb.ResendRequest{
		SealingKey: resend.SealingKey.Public[:], Attempt: resend.Attempt,
		FirstRound: resend.FirstRound, LastRound: resend.LastRound, FirstSequence: resend.FirstSequence,
	}
	// The oldest come first, so that each text is inserted after its predecessors.
	for _, unreadable := range c.listUnreadable(conversation.ID) {
		if c.isExpired(unreadable.Head.Round) {
			c.settleUnreadable(resend, unreadable.ID[:])
			c.recordLoss(conversation, unreadable.Head.Round)
			continue
		}
		if unreadable.RequestRound == 0 {
			unreadable.RequestRound = round
			c.store.Put(tableUnreadable.buildKey(conversation.ID[:], unreadable.ID[:]), store.Encode(unreadable))
		}
		if len(request.EnvelopeIds) < maxResendIDCount {
			request.EnvelopeIds = append(request.EnvelopeIds, unreadable.ID[:])
		}
	}
	if len(request.EnvelopeIds) == 0 && request.LastRound == 0 {
		c.deleteResend(conversation.ID)
		return
	}
	if resend.Attempt == resendNoticeAttempt && len(request.EnvelopeIds) > 0 {
		c.addNotice(NoticeAwaitingResend, conversation.ID, c.getNetworkTime())
	}
	resend.DueRound = round + c.network.CountRoundsCeil(firstResendTimeout<<min(resend.Attempt, 12))
	resend.Attempt++
	c.saveRecord(resend)
	c.enqueueResendEnvelope(conversation, typeResendRequest, hushpb.Marshal(request), nil)
}

func (c *Client) enqueueResendEnvelope(conversation *conversationRecord, envelopeType byte, body []byte, franked *hushpb.Payload) {
	contact := conversation.Contact
	c.enqueueEnvelope(conversation, route{routeContact, contact.SendingKey, contact.BucketValue}, append([]byte{envelopeType}, body...), franked)
}

// listUnreadable returns the oldest first.
func (c *Client) listUnreadable(conversationID identifier) []*unreadableRecord {
	records := listValues[unreadableRecord](c, tableUnreadable.buildKey(conversationID[:]))
	slices.SortFunc(records, func(a, b *unreadableRecord) int {
		return cmp.Compare(a.Head.Round, b.Head.Round)
	})
	return records
}

// settleUnreadable removes and returns the unreadable envelope with the given ID, or returns nil.
func (c *Client) settleUnreadable(resend *resendRecord, id []byte) *unreadableRecord {
	key, unreadable := tableUnreadable.buildKey(resend.ConversationID[:], id), new(unreadableRecord)
	if !c.loadValue(key, unreadable) {
		return nil
	}
	c.store.Delete(key)
	putTransient(c, buildScopedKey(resend.ConversationID, unreadable.ID), c.getCurrentRound(), true)
	resend.UnreadableCount--
	c.saveRecord(resend)
	c.saveConversation(c.conversations[resend.ConversationID])
	return unreadable
}

// receiveResendAnswer ignores an answer to an earlier request, or to that of another copy of the profile.
func (c *Client) receiveResendAnswer(conversation *conversationRecord, envelope *receivedEnvelope) bool {
	resend, contact := c.recovery.resends[conversation.ID], conversation.Contact
	if resend == nil {
		return true
	}
	plaintext, err := openSealed(resend.SealingKey, labelResendAnswer, envelope.data[1:])
	if err != nil {
		return true
	}
	answer, err := hushpb.Unmarshal[hushpb.ResendAnswer](plaintext)
	if err != nil || !c.verifyContactMAC(plaintext, contact.MemberKey, contact.IdentityKey) {
		return false
	}
	if state := answer.State; state.GetContactState() != nil {
		name := c.verifyContent(envelope, state, contact.MemberKey)
		if len(state.Content) > 0 && (name == nil || name.Content.Kind != franking.KindDisplayName) {
			return false // The contact repeats an answer whose trailer is invalid.
		}
		c.applyContactPayload(conversation, state, name)
	}
	previous := *resend
	for _, text := range answer.Texts {
		if unreadable := c.settleUnreadable(resend, text.Id); unreadable != nil {
			c.applyResentText(conversation, unreadable, text.Payload, envelope.completionRound)
		}
	}
	for _, id := range answer.EmptyIds {
		c.settleUnreadable(resend, id)
	}
	for _, id := range answer.LostIds {
		switch unreadable := c.settleUnreadable(resend, id); {
		case unreadable == nil:
		case unreadable.Head.Round > max(conversation.OpenedRound, contact.AcceptedRound):
			c.recordLoss(conversation, unreadable.Head.Round)
		default: // It preceded the acceptance, and its author has deleted it, which needs no warning of a restore.
			c.addGap(conversation, gapRecord{GapLost, unreadable.Head.Round, unreadable.Head.Round})
		}
	}
	if resend.LastRound != 0 {
		c.applyHistoryAnswer(conversation, resend, answer)
	}
	if *resend != previous {
		c.renewResend(resend)
	}
	return true
}

func (c *Client) applyResentText(conversation *conversationRecord, unreadable *unreadableRecord, payload *hushpb.Payload, answerRound uint64) {
	var message *messageRecord
	if isTextPayload(payload) {
		envelope := &receivedEnvelope{id: unreadable.ID, head: unreadable.Head, completionRound: unreadable.CompletionRound}
		envelope.announcementRound = c.findResendAnnouncementRound(conversation, unreadable, answerRound)
		message = c.verifyContent(envelope, payload, conversation.Contact.MemberKey)
	}
	if message == nil || c.isReceived(message.ID) {
		c.recordLoss(conversation, unreadable.Head.Round)
		return
	}
	message.IsRecovered = true
	c.applyContactPayload(conversation, payload, message)
}

func (c *Client) applyHistoryAnswer(conversation *conversationRecord, resend *resendRecord, answer *hushpb.ResendAnswer) {
	c.applyReturnedTexts(conversation, answer.ReturnedTexts)
	// The client did not look for the hints of a contact that it learned of from the profile log.
	if r := c.findReader(conversation.ID, conversation.Contact.ReceivingKey); r != nil {
		for _, round := range answer.WrittenRounds {
			if period := channel.FindPeriod(c.network, round, false); round <= c.progress.IndexRound && !c.isExpired(round) {
				c.updateCursor(r, period, func(cursor *channel.Cursor) { cursor.AddProbe(period.FirstRound, round) })
			}
		}
	}
	if answer.NextSequence <= resend.FirstSequence {
		resend.LastRound = 0
	}
	resend.FirstSequence = answer.NextSequence
}

// applyReturnedTexts takes each seed once. The contact chooses the IDs, and could otherwise repeat this member's text.
func (c *Client) applyReturnedTexts(conversation *conversationRecord, texts []*hushpb.ResentText) {
	if len(texts) == 0 {
		return
	}
	idsBySeed := map[string][]byte{}
	for message := range scanValues[messageRecord](c, store.SelectPrefix(tableHistory.buildKey(conversation.ID[:]))) {
		if message.Author == c.profile.MemberKey {
			idsBySeed[string(message.Seed)] = message.ID[:]
		}
	}
	for _, text := range texts {
		seed := string(text.GetPayload().GetSeed())
		if id, isKnown := idsBySeed[seed]; !isKnown || bytes.Equal(id, text.Id) {
			idsBySeed[seed] = text.Id
			c.applyReturnedText(conversation, text)
		}
	}
}

// applyReturnedText takes a text that this member sent from another copy of its profile.
func (c *Client) applyReturnedText(conversation *conversationRecord, text *hushpb.ResentText) {
	payload := text.GetPayload()
	content, err := franking.ParseContent(payload.GetContent())
	if err != nil || content.Kind != franking.KindText || len(text.Id) != len(identifier{}) || text.Round > c.getCurrentRound() ||
		!c.isOwnSeed(conversation, payload) {
		return
	}
	id := identifier(text.Id)
	if existing := c.findMessage(id); existing != nil {
		if bytes.Equal(existing.Seed, payload.Seed) {
			c.settleHeldMessage(existing, text.Round)
		}
		return
	}
	seed, committed := commitPayload(payload)
	tag := seed.ComputeTag(text.Round, committed)
	message := &messageRecord{
		ID: id, Sequence: payload.Sequence, Author: c.profile.MemberKey, Content: content, State: MessageDelivered,
		TimeMs: c.network.CloseTime(text.Round).UnixMilli(), Round: text.Round, Tag: tag[:], Seed: payload.Seed, IsPaired: payload.IsPaired, IsRecovered: true,
	}
	copy(message.ReplyTo[:], payload.ReplyTo)
	message.senderTimerSeconds = new(uint32) // A disappearing text is never returned.
	c.insertText(conversation, message)
}

// isDuplicate reports whether an envelope of ownerID's channel was received before.
//
// A contact chooses the ID of a recovered text, and could choose that of a post which this member has
// yet to read. So such a text gives way to another conversation's envelope, and gets a new ID.
func (c *Client) isDuplicate(ownerID identifier, envelope *receivedEnvelope) bool {
	if !c.isReceived(envelope.id) {
		return false
	}
	switch message := c.findMessage(envelope.id); {
	case message == nil:
	case message.ConversationID == ownerID:
		c.settleHeldMessage(message, envelope.head.Round)
	case message.IsRecovered && c.conversations[message.ConversationID].Contact != nil:
		conversation, moved := c.conversations[message.ConversationID], *message
		moved.ID, moved.evidence = generateIdentifier(), c.store.Get(tableEvidence.buildKey(message.ID[:]))
		c.deleteMessage(message)
		if moved.IsUnread {
			conversation.UnreadCount++
		} else {
			c.startTimer(&moved)
		}
		c.insertMessage(conversation, &moved)
		return false
	}
	return true
}
