package client

import (
	"fmt"
	"slices"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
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

// hasMessage reports whether r, which may be nil, includes the message with id.
func (r *requestRecord) hasMessage(id identifier) bool {
	return r != nil && (r.MessageID == id || slices.Contains(r.EarlierIDs, id))
}

func buildRequestKey(conversationID identifier, memberKey [32]byte) []byte {
	return tableRequests.buildKey(conversationID[:], memberKey[:])
}

// requestTable stores the unanswered contact and group requests.
type requestTable struct {
	*environment
	conversations *conversationTable
	messages      *messageTable

	count int
}

func (t *requestTable) loadRequestCount() { t.count = len(t.db.ListKeys(tableRequests.buildKey())) }

// findRequest returns the member's unanswered request, or nil.
func (t *requestTable) findRequest(conversationID identifier, memberKey [32]byte) *requestRecord {
	if request := new(requestRecord); t.db.LoadValue(buildRequestKey(conversationID, memberKey), request) {
		return request
	}
	return nil
}

func (t *requestTable) getRequest(requestID string) (*messageRecord, requestRecord, error) {
	if message := t.messages.findMessage(parseIdentifier(requestID)); message != nil {
		request := t.findRequest(message.ConversationID, message.Author)
		// A group request has keys of its own, so only the newest can be answered.
		if request.hasMessage(message.ID) && (request.MessageID == message.ID || t.conversations.byID[message.ConversationID].Group == nil) {
			return message, *request, nil
		}
	}
	return nil, requestRecord{}, fmt.Errorf("request %.40q %w", requestID, ErrNotFound)
}

// listRequests returns the requests of all conversations.
func (t *requestTable) listRequests() []*requestRecord {
	return database.ListValues[requestRecord](&t.db, tableRequests.buildKey())
}

func (t *requestTable) putRequest(message *messageRecord, request requestRecord) {
	if previous := t.takeRequest(message.ConversationID, message.Author); previous != nil {
		request.FirstRound = min(request.FirstRound, previous.FirstRound)
		request.EarlierIDs = appendBounded(previous.EarlierIDs, previous.MessageID, maxEarlierRequestCount)
	}
	request.MessageID = message.ID
	t.db.PutValue(buildRequestKey(message.ConversationID, message.Author), request)
	t.count++
	t.recordAnswer(&request, false)
}

// takeRequest deletes and returns the member's unanswered request, or returns nil.
func (t *requestTable) takeRequest(conversationID identifier, memberKey [32]byte) *requestRecord {
	request := t.findRequest(conversationID, memberKey)
	if request != nil {
		t.db.Delete(buildRequestKey(conversationID, memberKey))
		t.count--
		t.recordAnswer(request, true)
	}
	return request
}

// takeRequests deletes and returns the unanswered requests of a conversation.
func (t *requestTable) takeRequests(conversationID identifier) []*requestRecord {
	prefix := tableRequests.buildKey(conversationID[:])
	requests := database.ListValues[requestRecord](&t.db, prefix)
	t.db.DeletePrefix(prefix)
	t.count -= len(requests)
	for _, request := range requests {
		t.recordAnswer(request, true)
	}
	return requests
}

// recordAnswer logs whether request is answered. A declined mark holds the answer to a text.
func (t *requestTable) recordAnswer(request *requestRecord, isAnswered bool) {
	if !request.IsText {
		t.account.recordFact(request.MessageID.buildRegisterKey(account.KindRequest), isAnswered)
	}
}

// isRequestLogged reports whether any copy of the profile has received the request.
func (t *requestTable) isRequestLogged(id identifier) bool {
	return len(t.account.ListSeries(id.buildRegisterKey(account.KindRequest))) > 0
}

// isRequestAnswered reports whether the log shows that another copy accepted or declined the request.
func (t *requestTable) isRequestAnswered(id identifier) bool {
	record := t.account.Find(id.buildRegisterKey(account.KindRequest))
	isAnswered, _ := account.Decode[bool](record)
	return isAnswered && record.IsForeign
}

// buildRepeatedRequestKey returns the key that marks a request of a member whose chat was listed, and which so needed no answer.
func buildRepeatedRequestKey(id identifier) account.Key {
	return id.buildRegisterKey(account.KindRequest).WithChangeID(1)
}

// screenContactRequest reports whether another copy has dealt with the request with id, from the contact of conversation.
// A listed chat takes a repeated request again, because the other copy's reply may never have been sent.
func (t *requestTable) screenContactRequest(conversation *conversationRecord, id identifier) bool {
	if t.isRequestAnswered(id) {
		return true
	}
	if conversation.isListed() {
		t.account.recordFact(buildRepeatedRequestKey(id), true)
		return false
	}
	return t.account.Find(buildRepeatedRequestKey(id)) != nil
}
