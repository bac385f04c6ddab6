package client

import (
	"slices"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
)

// Deleting a contact and declining a request tell the other member nothing, so that member goes on
// writing in the same session. The conversation therefore stays as a hidden record with its keys.

// conversationDismissed is the state of that record. No method returns it. The value is part of the disk format.
const conversationDismissed ConversationState = "dismissed"

// isListed reports whether this member has added, accepted or joined the conversation.
func (r *conversationRecord) isListed() bool {
	return r.State != ConversationRequested && !r.isHidden()
}

func (r *conversationRecord) isHidden() bool {
	return r.State == conversationDismissed || r.isDeletedGroup()
}

// markOpened precedes a request of round, and reports whether that opens a channel that was neither read nor requested.
func (r *conversationRecord) markOpened(round uint64) bool {
	isOpening := r.State == conversationDismissed && !r.Contact.IsFormerContact
	if isOpening {
		r.OpenedRound = round
	}
	return isOpening
}

// dismissContact hides a direct conversation, and keeps its messages.
func (c *Client) dismissContact(conversation *conversationRecord) {
	if conversation.isListed() {
		conversation.Contact.IsFormerContact = true
	}
	conversation.State = conversationDismissed
	c.saveConversation(conversation)
	c.updateReaders(conversation)
}

// isKnownToContact reports whether a request or an acceptance of this member may have reached the contact.
func (c *Client) isKnownToContact(conversation *conversationRecord) bool {
	contact, requests := conversation.Contact, c.listEntries(conversation, routeRequest)
	// Each request starts a session, so a second session shows an earlier request.
	isUnsent := conversation.State == ConversationPending && len(contact.Sessions) == 1 && len(requests) == 1 &&
		!slices.ContainsFunc(requests[0].Fragments, func(fragment *outboxFragment) bool { return fragment.AttemptRound != 0 })
	return contact.IsFormerContact || conversation.isListed() && !isUnsent
}

// eraseContact is deleteConversation for a member who may think that the two are contacts. It keeps the keys, the
// cursors and the timers, and sends the queued control messages, because those can withdraw from a timer.
func (c *Client) eraseContact(conversation *conversationRecord) {
	c.deleteContent(conversation)
	c.removeEntries(slices.DeleteFunc(c.listEntries(conversation), func(entry *outboxEntry) bool {
		return entry.Route.Kind == routeContact && entry.MessageID.isZero()
	})...)
	c.dismissContact(conversation)
	*conversation = conversationRecord{
		ID: conversation.ID, State: conversation.State, Contact: conversation.Contact,
		Sequence: conversation.Sequence, LastPosition: conversation.LastPosition, OpenedRound: conversation.OpenedRound,
	}
}

// requestByText makes a former contact's text a request.
func (c *Client) requestByText(conversation *conversationRecord, message *messageRecord) {
	if conversation.DisplayName == "" && conversation.State == conversationDismissed {
		c.sendContactState(conversation, true) // The answer has the name.
	}
	conversation.State = ConversationRequested
	c.putRequest(message, requestRecord{FirstRound: c.getCurrentRound(), IsText: true})
	c.saveConversation(conversation)
}

// ListDismissedRequests returns the requests that were declined, replaced or hidden by a block and can still be
// reported, newest first. They include the texts of a former contact who was not accepted again.
func (c *Client) ListDismissedRequests() ([]Message, error) {
	return evaluateTransaction(c, func() ([]Message, error) {
		messages := []Message{}
		for _, conversation := range c.conversations {
			for _, stored := range c.listUnacceptedMessages(conversation) {
				var request requestRecord
				isOpen := c.loadValue(buildRequestKey(stored), &request) && !c.isBlocked(stored.Author) &&
					(request.MessageID == stored.ID || slices.Contains(request.EarlierIDs, stored.ID))
				if !isOpen && !c.isExpired(stored.Round) {
					messages = append(messages, c.presentMessage(stored))
				}
			}
		}
		slices.SortFunc(messages, func(a, b Message) int { return b.Time.Compare(a.Time) })
		return messages, nil
	})
}

// listUnacceptedMessages returns what the conversation holds from members who are not, or not yet, part of it.
func (c *Client) listUnacceptedMessages(conversation *conversationRecord) []*messageRecord {
	g, id := conversation.Group, conversation.ID[:]
	if g == nil && conversation.isListed() {
		return nil
	}
	messages := listValues[messageRecord](c, tableNames.buildKey(id))
	if g == nil {
		return append(messages, listValues[messageRecord](c, tableHistory.buildKey(id))...)
	}
	return slices.DeleteFunc(messages, func(message *messageRecord) bool {
		if isRequest := message.Content.Kind == franking.KindContactRequest; !isRequest || g.state == nil {
			return !isRequest
		}
		_, isInRoster := g.state.FindMember(message.Author)
		return isInRoster
	})
}

// sweepDismissed erases what dismissed conversations hold once none of it can be reported.
func (c *Client) sweepDismissed() {
	isReportable := func(message *messageRecord) bool {
		return message.Round+c.network.CountRounds(directory.ReportWindow) >= c.progress.IndexRound
	}
	for _, conversation := range c.conversations {
		if conversation.isDeletedGroup() && conversation.Group.state == nil {
			c.deleteConversation(conversation)
		}
		if conversation.State != conversationDismissed {
			continue
		}
		if messages := c.listUnacceptedMessages(conversation); len(messages) > 0 && !slices.ContainsFunc(messages, isReportable) {
			c.eraseConversation(conversation)
		}
	}
}
