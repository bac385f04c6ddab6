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
		FirstRound: contact.FirstRound, IsReplyRequested: isReplyRequested,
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

func (c *Client) applyContactState(conversation *conversationRecord, state *hushpb.ContactState, sequence uint64) {
	c.applyPeerTimer(conversation, state.TimerSeconds, state.TimerRound, sequence)
	if state.IsReplyRequested && conversation.isListed() {
		c.answerContact(conversation)
	}
}

// answerContact sends this member's state, unless an unsent copy is queued. So a contact cannot fill the outbox.
func (c *Client) answerContact(conversation *conversationRecord) {
	queued := conversation.Contact.stateEntry
	if queued == nil || !slices.Contains(c.outbox, queued) || queued.Fragments[0].AttemptRound != 0 {
		c.sendContactState(conversation, false)
	}
}

// activateContact ends the handshake, and reads the daily mailboxes that the contact has written since firstRound.
func (c *Client) activateContact(conversation *conversationRecord, firstRound uint64) {
	conversation.State = ConversationActive
	c.saveConversation(conversation)
	c.updateReaders(conversation)
	c.probeChannel(c.findReader(conversation.ID, conversation.Contact.ReceivingKey), firstRound, c.progress.IndexRound)
}
