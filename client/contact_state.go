package client

import (
	"slices"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A contact's name, timer and acceptance each arrive once. A client that may have missed one, because
// it blocked the contact or deleted the conversation, sends its own state and asks for the contact's.

// sendContactState queues this member's state. It includes the name, which means acceptance, only if this member may send.
func (c *Client) sendContactState(conversation *conversationRecord, isReplyRequested bool) {
	c.sendStatePayload(conversation, c.newContactState(conversation, !c.isNameHeld(), isReplyRequested))
}

func (c *Client) newContactState(conversation *conversationRecord, hasName, isReplyRequested bool) *hushpb.Payload {
	contact, payload := conversation.Contact, &hushpb.Payload{}
	if contact.OwesName = !hasName; hasName && conversation.isListed() {
		payload = c.newNamePayload()
	}
	payload.Control = &hushpb.Payload_ContactState{ContactState: &hushpb.ContactState{
		TimerSeconds: contact.OwnTimerSeconds, TimerRound: contact.OwnTimerRound,
		FirstRound: contact.FirstRound, FirstShownRound: contact.FirstShownRound, IsReplyRequested: isReplyRequested,
	}}
	return payload
}

func (c *Client) sendStatePayload(conversation *conversationRecord, payload *hushpb.Payload) {
	conversation.Contact.stateEntry, _ = c.sendPayload(conversation, payload)
}

// resynchronizeContact follows a time in which the contact's channel was not read.
func (c *Client) resynchronizeContact(conversation *conversationRecord) {
	conversation.Contact.IsPeerTimerStale = true
	c.saveConversation(conversation)
	if conversation.isListed() {
		c.sendContactState(conversation, true)
	}
}

func (c *Client) applyContactState(conversation *conversationRecord, state *hushpb.ContactState, sequence, round uint64) {
	c.applyPeerTimer(conversation, state.TimerSeconds, state.TimerRound, sequence)
	c.failUnshownTexts(conversation, state.FirstShownRound)
	if !conversation.isListed() {
		return
	}
	contact, isReplyDue := conversation.Contact, state.IsReplyRequested
	if state.FirstRound > contact.ProbedRound { // The contact wrote while pending, and its request may not have arrived.
		c.probeContactChannel(conversation, max(state.FirstRound, c.getFirstTimelyRound(round)))
		isReplyDue = isReplyDue || state.FirstRound < contact.FirstShownRound
	}
	if isReplyDue {
		c.answerContact(conversation)
	}
}

// failUnshownTexts fails the texts that this member wrote while pending, and that were too old to be shown on acceptance.
func (c *Client) failUnshownTexts(conversation *conversationRecord, firstShownRound uint64) {
	firstRound := conversation.Contact.FirstRound
	if firstRound == 0 || firstShownRound <= firstRound {
		return
	}
	for _, message := range listValues[messageRecord](c, tableHistory.buildKey(conversation.ID[:])) {
		if message.Author == c.profile.MemberKey && message.State == MessageDelivered && firstRound <= message.Round && message.Round < firstShownRound {
			message.State = MessageFailed
			c.putMessage(message)
			c.addFailure(message)
			c.emitMessage(EventMessageState, message)
		}
	}
}

// answerContact sends this member's state, unless an unsent copy is queued. So a contact cannot fill the outbox.
func (c *Client) answerContact(conversation *conversationRecord) {
	queued := conversation.Contact.stateEntry
	if queued == nil || !slices.Contains(c.outbox, queued) || queued.Fragments[0].AttemptRound != 0 {
		c.sendContactState(conversation, false)
	}
}

// prepareContactChannel precedes the change of state that makes this member read the contact's channel.
func (c *Client) prepareContactChannel(conversation *conversationRecord) {
	if contact := conversation.Contact; c.findReader(conversation.ID, contact.ReceivingKey) == nil {
		contact.FirstShownRound = c.getFirstLiveRound(c.getCurrentRound())
	}
}

// activateContact ends the handshake, and reads the daily mailboxes that the contact has written since firstRound.
func (c *Client) activateContact(conversation *conversationRecord, firstRound uint64) {
	conversation.State = ConversationActive
	c.saveConversation(conversation)
	c.updateReaders(conversation)
	c.completeOffer(conversation)
	if firstRound <= c.getCurrentRound() {
		c.probeContactChannel(conversation, firstRound)
	}
}

func (c *Client) probeContactChannel(conversation *conversationRecord, firstRound uint64) {
	contact := conversation.Contact
	if contact.ProbedRound == 0 {
		contact.FirstShownRound = max(contact.FirstShownRound, min(firstRound, conversation.OpenedRound))
	}
	contact.ProbedRound = max(contact.ProbedRound, firstRound, 1)
	c.probeChannel(c.findReader(conversation.ID, conversation.Contact.ReceivingKey), firstRound, c.progress.IndexRound)
}
