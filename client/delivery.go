package client

import (
	"cmp"
	"fmt"
	"slices"

	"hushmarket.example/hush/internal/client/session"
)

// This file derives a text's state from its outbox entry, and ends entries that must not be sent.

// CancelMessage stops sending a text. The result is MessageCancelled, unless every fragment may
// already be stored. The mailbox's answer then decides between that and MessageDelivered: see [Client.WaitMessage].
func (c *Client) CancelMessage(messageID string) (Message, error) {
	return evaluateTransaction(c, func() (Message, error) {
		message, err := c.getMessage(messageID)
		if err != nil {
			return Message{}, err
		}
		index := slices.IndexFunc(c.outbox, func(entry *outboxEntry) bool { return entry.MessageID == message.ID })
		if index < 0 || message.State.IsFinal() {
			return Message{}, fmt.Errorf("%w: the message is already %s", ErrNotAllowed, message.State)
		}
		c.abandonEntry(c.outbox[index], MessageCancelled)
		return c.presentMessage(c.findMessage(message.ID)), nil
	})
}

// cancelTexts is CancelMessage for each unsent text of conversation.
func (c *Client) cancelTexts(conversation *conversationRecord) {
	c.abandonTexts(c.listEntries(conversation), MessageCancelled)
}

func (c *Client) abandonTexts(entries []*outboxEntry, state MessageState) {
	for _, entry := range entries {
		if !entry.MessageID.isZero() && !entry.isRemoved {
			c.abandonEntry(entry, state)
		}
	}
}

// abandonEntry stops further writes of entry, which ends in state unless queries find every fragment stored.
func (c *Client) abandonEntry(entry *outboxEntry, state MessageState) {
	isAbsent := func(fragment *outboxFragment) bool { return !fragment.IsStored && fragment.AttemptRound == 0 }
	if entry.MessageID.isZero() || slices.ContainsFunc(entry.Fragments, isAbsent) {
		c.finishEntry(entry, state)
		return
	}
	entry.AbandonedState = state
	c.saveRecord(entry)
	c.updateMessage(entry, func(message *messageRecord) { message.IsCancelling = state == MessageCancelled })
}

// applySuspension fails the unsent texts of a suspended member, so that reinstatement releases none.
func (c *Client) applySuspension(state session.State) {
	isSuspended := state == session.StateSuspended || c.profile.IsSuspended && state != session.StateOnline
	if isSuspended == c.profile.IsSuspended {
		return
	}
	c.profile.IsSuspended = isSuspended
	c.saveRecord(&c.profile)
	if isSuspended {
		c.abandonTexts(slices.Clone(c.outbox), MessageFailed)
	}
	for id := range c.conversations { // Conversation.CanSend has changed.
		c.emitEvent(Event{Kind: EventConversation, ConversationID: id.String()})
	}
}

// loadOutbox loads the entries. The outcomes of an earlier process's attempts will never arrive.
func (c *Client) loadOutbox() {
	c.outbox = listValues[outboxEntry](c, tableOutbox.buildKey())
	for _, entry := range slices.Clone(c.outbox) {
		for _, fragment := range entry.Fragments {
			c.markRetrying(entry, fragment)
			if fragment.IsStored && fragment.StoredRound == 0 { // Profile version 1 has only the head's round.
				fragment.StoredRound = cmp.Or(entry.StoredRound, fragment.AttemptRound)
			}
		}
		// A stored entry may lack AbandonedState, and a closed group has no key to write under.
		if g := c.conversations[entry.ConversationID].Group; g != nil && g.state == nil && entry.Route.Kind == routePost && entry.AbandonedState == "" && !entry.isRemoved {
			c.abandonEntry(entry, MessageFailed)
		}
	}
}

func (c *Client) countReceipt(entry *outboxEntry, fragment *outboxFragment) {
	if entry.isRemoved {
		return
	}
	fragment.ReceiptCount++
	c.saveRecord(entry)
	if !slices.ContainsFunc(entry.Fragments, func(other *outboxFragment) bool { return other.ReceiptCount == 0 && !other.IsStored }) {
		c.setMessageState(entry, MessageSaved)
	}
}

// markRetrying takes a fragment whose acknowledgement is overdue, or will not arrive.
func (c *Client) markRetrying(entry *outboxEntry, fragment *outboxFragment) {
	if !entry.isRemoved && !fragment.IsStored && fragment.ReceiptCount > 0 {
		c.setMessageState(entry, MessageRetrying)
	}
}

func (c *Client) finishEntry(entry *outboxEntry, state MessageState) {
	c.removeEntries(entry)
	if state == MessageDelivered {
		c.retainEnvelope(entry)
	}
	c.setMessageState(entry, state)
	if conversation := c.conversations[entry.ConversationID]; conversation.Group != nil {
		if entry.IsAnnouncement && state == MessageDelivered {
			c.recordAnnouncement(conversation)
		}
		c.recordDeparture(conversation, entry)
		c.reconcileGroup(conversation)
	}
}

// setMessageState never goes back from MessageRetrying to MessageSaved.
func (c *Client) setMessageState(entry *outboxEntry, state MessageState) {
	if message := c.findEntryMessage(entry); message == nil || message.State == state || message.State == MessageRetrying && state == MessageSaved {
		return
	}
	c.updateMessage(entry, func(message *messageRecord) {
		message.State, message.IsCancelling = state, message.IsCancelling && !state.IsFinal()
		switch state {
		case MessageDelivered:
			tag := entry.Seed.ComputeTag(entry.StoredRound, entry.Content)
			message.Round, message.Tag = entry.StoredRound, tag[:]
			c.startTimer(message)
		case MessageFailed:
			c.addFailure(message)
		}
	})
}

// findEntryMessage returns nil if entry is not a text, or if that has been deleted.
func (c *Client) findEntryMessage(entry *outboxEntry) *messageRecord {
	if entry.message == nil && !entry.MessageID.isZero() {
		entry.message = c.findMessage(entry.MessageID)
	}
	return entry.message
}

func (c *Client) updateMessage(entry *outboxEntry, change func(*messageRecord)) {
	if message := c.findEntryMessage(entry); message != nil {
		change(message)
		c.putMessage(message)
		c.emitMessage(EventMessageState, message)
	}
}

func (c *Client) addFailure(message *messageRecord) {
	conversation := c.conversations[message.ConversationID]
	conversation.FailedIDs = append(conversation.FailedIDs[max(len(conversation.FailedIDs)+1-MaxOutboxSize, 0):], message.ID)
	c.saveConversation(conversation)
}

func (c *Client) removeFailure(message *messageRecord) {
	conversation := c.conversations[message.ConversationID]
	if index := slices.Index(conversation.FailedIDs, message.ID); index >= 0 {
		conversation.FailedIDs = slices.Delete(conversation.FailedIDs, index, index+1)
		c.saveRecord(conversation)
	}
}
