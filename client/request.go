package client

import (
	"cmp"
	"fmt"
	"slices"

	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// requestRecord is an unanswered request. A member's newer request for the same conversation replaces it.
type requestRecord struct {
	MessageID identifier
	// FirstRound is that of a contact request.
	FirstRound uint64
	// AuthorKey and WelcomeRoute are those of a group request.
	AuthorKey    [32]byte
	WelcomeRoute route
}

func buildRequestKey(message *messageRecord) []byte {
	return tableRequests.buildKey(message.ConversationID[:], message.Author[:])
}

// ListRequests returns the unanswered contact and group requests of unblocked members, oldest first.
func (c *Client) ListRequests() ([]Request, error) {
	return evaluateTransaction(c, func() ([]Request, error) {
		requests := []Request{}
		for _, request := range listValues[requestRecord](c, tableRequests.buildKey()) {
			if stored := c.findMessage(request.MessageID); stored != nil && !c.isBlocked(stored.Author) {
				message, isGroup := c.presentMessage(stored), c.conversations[stored.ConversationID].Group != nil
				requests = append(requests, Request{message.ID, message.ConversationID, isGroup, message.Sender, message.SenderName, message.Text, message.Time})
			}
		}
		slices.SortStableFunc(requests, func(a, b Request) int { return a.Time.Compare(b.Time) })
		return requests, nil
	})
}

// AcceptRequest makes the requester a contact with the optional localName, or adds the requester to the group.
func (c *Client) AcceptRequest(requestID, localName string) (Conversation, error) {
	return evaluateTransaction(c, func() (Conversation, error) {
		message, request, err := c.getRequest(requestID)
		if err = cmp.Or(err, c.checkOutboxSpace()); err != nil {
			return Conversation{}, err
		}
		conversation := c.conversations[message.ConversationID]
		switch {
		case c.isBlocked(message.Author):
			err = fmt.Errorf("%w: the requester is blocked", ErrNotAllowed)
		case conversation.Group != nil:
			err = c.approveGroupRequest(conversation, message.Author, request)
		default:
			if localName, err = c.normalizeLocalName(localName, conversation.ID); err == nil {
				conversation.Name = localName
				c.acceptContact(conversation, request.FirstRound)
			}
		}
		if err != nil {
			return Conversation{}, err
		}
		c.deleteRequests(buildRequestKey(message))
		return c.presentConversation(conversation), nil
	})
}

// DeclineRequest discards a request. The requester is not told. Report or block first, if at all.
func (c *Client) DeclineRequest(requestID string) error {
	return c.runTransaction(func() error {
		message, _, err := c.getRequest(requestID)
		if err != nil {
			return err
		}
		c.deleteRequests(buildRequestKey(message))
		if conversation := c.conversations[message.ConversationID]; conversation.Contact != nil {
			c.deleteConversation(conversation)
		} else {
			c.saveConversation(conversation)
		}
		return nil
	})
}

func (c *Client) getRequest(requestID string) (*messageRecord, requestRecord, error) {
	var request requestRecord
	message := c.findMessage(parseIdentifier(requestID))
	if message == nil || !c.loadValue(buildRequestKey(message), &request) || request.MessageID != message.ID {
		return nil, request, fmt.Errorf("request %.40q %w", requestID, ErrNotFound)
	}
	return message, request, nil
}

func (c *Client) putRequest(message *messageRecord, request requestRecord) {
	c.deleteRequests(buildRequestKey(message))
	request.MessageID = message.ID
	c.store.Put(buildRequestKey(message), store.Encode(request))
	c.requestCount++
}

func (c *Client) deleteRequests(prefix []byte) {
	c.requestCount -= len(c.listKeys(prefix))
	c.deletePrefix(prefix)
}

// newRequestPayload returns a payload that franks this member's name and note.
func (c *Client) newRequestPayload(note string) (*hushpb.Payload, error) {
	if err := cmp.Or(checkTextSize(note), c.checkOutboxSpace()); err != nil {
		return nil, err
	}
	return newContentPayload(franking.Content{Kind: franking.KindContactRequest, Name: c.profile.Name, Text: note}), nil
}

// verifyRequest is verifyContent for a request that claims to be from memberKey.
func (c *Client) verifyRequest(envelope *receivedEnvelope, payload *hushpb.Payload, memberKey []byte) *messageRecord {
	if len(memberKey) != 32 || [32]byte(memberKey) == c.profile.MemberKey || c.isBlocked([32]byte(memberKey)) {
		return nil
	}
	message := c.verifyContent(envelope, payload, [32]byte(memberKey))
	if message == nil || message.Content.Kind != franking.KindContactRequest {
		return nil
	}
	return message
}

func (c *Client) receiveRequest(link *linkRecord, envelope *receivedEnvelope) bool {
	receive := c.receiveContactRequest
	if !link.GroupID.isZero() {
		receive = c.receiveGroupRequest
	}
	if plaintext, err := link.openRequest(envelope.data); err != nil || !receive(link, envelope, plaintext) {
		return false
	}
	link.RequestCount++
	c.saveRecord(link)
	c.emitEvent(Event{Kind: EventLinks})
	if link.IsSingleUse {
		c.revokeLink(link)
	}
	return true
}
