package client

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// maxEarlierRequestCount bounds requestRecord.EarlierIDs. ListDismissedRequests returns the older ones.
const maxEarlierRequestCount = 20

// requestRecord is one member's unanswered request for one conversation. The newest message determines the answer.
type requestRecord struct {
	MessageID identifier
	// EarlierIDs holds the member's previous unanswered requests, oldest first.
	EarlierIDs []identifier `cbor:",omitempty"`
	// FirstRound is that of a contact request.
	FirstRound uint64
	// IsText is set if MessageID is a former contact's text.
	IsText bool `cbor:",omitzero"`
	// OfferedLink is set if the request came through a group. Accepting then uses that link.
	OfferedLink string `cbor:",omitzero"`
	// AuthorKey, WelcomeRoute and ApprovalKey are those of a group request.
	AuthorKey    [32]byte
	WelcomeRoute route
	ApprovalKey  channel.Key `cbor:",omitzero"`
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
				requests = append(requests, c.presentRequest(stored, request))
			}
		}
		slices.SortStableFunc(requests, func(a, b Request) int { return a.Time.Compare(b.Time) })
		return requests, nil
	})
}

func (c *Client) presentRequest(stored *messageRecord, record *requestRecord) Request {
	message := c.presentMessage(stored)
	request := Request{
		ID: message.ID, ConversationID: message.ConversationID, IsGroup: c.conversations[stored.ConversationID].Group != nil,
		Member: message.Sender, Name: message.SenderName, Note: message.Text, Time: message.Time,
	}
	request.WasRemoved = c.loadAuthor(stored.ConversationID, stored.Author).WasRemoved
	for _, id := range record.EarlierIDs {
		if earlier := c.findMessage(id); earlier != nil {
			request.Earlier = append(request.Earlier, c.presentMessage(earlier))
		}
	}
	return request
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
		case request.OfferedLink != "":
			_, err = c.requestContact(request.OfferedLink, localName, "")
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
		c.store.Delete(buildRequestQuotaKey(message.Author))
		return c.presentConversation(conversation), nil
	})
}

// DeclineRequest moves a request to [Client.ListDismissedRequests], where it stays reportable. The requester is not told.
func (c *Client) DeclineRequest(requestID string) error {
	return c.runTransaction(func() error {
		message, _, err := c.getRequest(requestID)
		if err != nil {
			return err
		}
		c.deleteRequests(buildRequestKey(message))
		if conversation := c.conversations[message.ConversationID]; conversation.Contact != nil {
			for _, text := range c.listReferencedMessages(store.SelectPrefix(tableUnread.buildKey(tableHistory.buildKey(conversation.ID[:]))), math.MaxInt) {
				c.markMessageRead(text)
			}
			c.dismissContact(conversation)
		} else {
			c.saveConversation(conversation)
		}
		return nil
	})
}

func (c *Client) getRequest(requestID string) (*messageRecord, requestRecord, error) {
	var request requestRecord
	message := c.findMessage(parseIdentifier(requestID))
	// A group request has keys of its own, so only the newest can be answered.
	if message == nil || !c.loadValue(buildRequestKey(message), &request) ||
		request.MessageID != message.ID && (c.conversations[message.ConversationID].Group != nil || !slices.Contains(request.EarlierIDs, message.ID)) {
		return nil, request, fmt.Errorf("request %.40q %w", requestID, ErrNotFound)
	}
	return message, request, nil
}

func (c *Client) putRequest(message *messageRecord, request requestRecord) {
	if previous := new(requestRecord); c.loadValue(buildRequestKey(message), previous) {
		request.FirstRound = min(request.FirstRound, previous.FirstRound)
		request.EarlierIDs = append(previous.EarlierIDs[max(len(previous.EarlierIDs)+1-maxEarlierRequestCount, 0):], previous.MessageID)
	}
	c.deleteRequests(buildRequestKey(message))
	request.MessageID = message.ID
	c.store.Put(buildRequestKey(message), store.Encode(request))
	c.requestCount++
}

// takeContactRequest deletes and returns the contact's unanswered request, or returns nil.
func (c *Client) takeContactRequest(conversation *conversationRecord) *requestRecord {
	key, request := tableRequests.buildKey(conversation.ID[:], conversation.Contact.MemberKey[:]), new(requestRecord)
	if !c.loadValue(key, request) {
		return nil
	}
	c.deleteRequests(key)
	return request
}

// insertRequest stores a contact request, and shows its note in the history.
func (c *Client) insertRequest(conversation *conversationRecord, message *messageRecord) {
	c.insertName(conversation, message, message.Content.Name)
	c.insertNote(conversation, message.Round, message.Author, message.Content.Text, message.ID)
}

// insertNote takes the ID that reports an incoming note in messageID.
func (c *Client) insertNote(conversation *conversationRecord, round uint64, author [32]byte, note string, messageID identifier) {
	if note != "" {
		c.insertEvent(conversation, round, historyEventRecord{Kind: HistoryRequested, Actor: c.describeMember(conversation, author), Text: note, MessageID: messageID})
	}
}

func (c *Client) deleteRequests(prefix []byte) {
	c.requestCount -= len(c.listKeys(prefix))
	c.deletePrefix(prefix)
}

// newRequestPayload returns a payload that franks this member's name and note.
func (c *Client) newRequestPayload(note string) (*hushpb.Payload, error) {
	if c.profile.IsSuspended {
		return nil, ErrSuspended
	}
	if err := cmp.Or(checkTextSize(note), c.checkOutboxSpace()); err != nil {
		return nil, err
	}
	return newContentPayload(franking.Content{Kind: franking.KindContactRequest, Name: c.profile.Name, Text: note}), nil
}

// verifyRequest is verifyContent for a request that claims to be from memberKey.
func (c *Client) verifyRequest(envelope *receivedEnvelope, payload *hushpb.Payload, memberKey []byte) *messageRecord {
	if len(memberKey) != 32 || [32]byte(memberKey) == c.profile.MemberKey || c.wasBlocked([32]byte(memberKey), envelope.head.Round) {
		return nil
	}
	message := c.verifyContent(envelope, payload, [32]byte(memberKey))
	if message == nil || message.Content.Kind != franking.KindContactRequest {
		return nil
	}
	return message
}

func (c *Client) receiveRequest(link *linkRecord, envelope *receivedEnvelope) bool {
	if link.IsRevoked && envelope.completionRound > link.RevokedRound && !c.isRequestUnanswered(envelope.id) {
		return false
	}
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
