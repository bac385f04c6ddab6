package requests

import (
	"cmp"
	"fmt"
	"slices"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/onion"
)

// maxEarlierRequestCount bounds RequestRecord.EarlierIDs. ListDismissedRequests returns the older ones.
const maxEarlierRequestCount = 20

// RequestRecord is one member's unanswered request for one conversation. The newest message determines the answer.
type RequestRecord struct {
	MessageID schema.ID
	// EarlierIDs holds the member's previous unanswered requests, oldest first.
	EarlierIDs []schema.ID `cbor:",omitempty"`
	// FirstRound is that of a contact request.
	FirstRound uint64
	// IsText is set if MessageID is a former contact's text.
	IsText bool `cbor:",omitzero"`
	// OfferedLink is set if the request came through a group. Accepting then uses that link.
	OfferedLink string `cbor:",omitzero"`
	// AuthorKey, WelcomeRoute and ApprovalKey are those of a group request.
	AuthorKey    [32]byte
	WelcomeRoute schema.Route
	ApprovalKey  channel.Key `cbor:",omitzero"`
	// ApprovalSecret is that of a shared link.
	ApprovalSecret onion.GuardSecret `cbor:",omitzero"`
	// EarlierDeclines ends the member's previous unanswered requests through shared links, which other admins may still list.
	EarlierDeclines []schema.Decline `cbor:",omitempty"`
	// AdmissionSeed is the first seed of the request's link, if that has an admission limit.
	AdmissionSeed group.LinkSeed `cbor:",omitzero"`
}

// HasMessage reports whether r, which may be nil, includes the message with id.
func (r *RequestRecord) HasMessage(id schema.ID) bool {
	return r != nil && (r.MessageID == id || slices.Contains(r.EarlierIDs, id))
}

func buildRequestKey(conversationID schema.ID, memberKey [32]byte) []byte {
	return schema.TableRequests.BuildKey(conversationID[:], memberKey[:])
}

// Table stores the unanswered contact and group requests.
type Table struct {
	*environment.Environment
	conversations *conversations.Table
	messages      *messages.Table

	Count int
}

func (t *Table) LoadRequestCount() { t.Count = len(t.DB.ListKeys(schema.TableRequests.BuildKey())) }

// FindRequest returns the member's unanswered request, or nil.
func (t *Table) FindRequest(conversationID schema.ID, memberKey [32]byte) *RequestRecord {
	if request := new(RequestRecord); t.DB.LoadValue(buildRequestKey(conversationID, memberKey), request) {
		return request
	}
	return nil
}

func (t *Table) GetRequest(requestID string) (*schema.Message, RequestRecord, error) {
	if message := t.messages.FindMessage(schema.ParseID(requestID)); message != nil {
		request := t.FindRequest(message.ConversationID, message.Author)
		// A group request has keys of its own, so only the newest can be answered.
		if request.HasMessage(message.ID) && (request.MessageID == message.ID || t.conversations.ByID[message.ConversationID].Group == nil) {
			return message, *request, nil
		}
	}
	return nil, RequestRecord{}, fmt.Errorf("request %.40q %w", requestID, schema.ErrNotFound)
}

// ListRequests returns the requests of all conversations.
func (t *Table) ListRequests() []*RequestRecord {
	return database.ListValues[RequestRecord](&t.DB, schema.TableRequests.BuildKey())
}

// ListAdmissibleRequests returns the group's requests with admissionSeed, oldest first.
func (t *Table) ListAdmissibleRequests(groupID schema.ID, admissionSeed group.LinkSeed) []*RequestRecord {
	rounds := map[*RequestRecord]uint64{}
	requests := slices.DeleteFunc(database.ListValues[RequestRecord](&t.DB, schema.TableRequests.BuildKey(groupID[:])),
		func(request *RequestRecord) bool { return request.AdmissionSeed != admissionSeed })
	for _, request := range requests {
		rounds[request] = t.messages.FindMessage(request.MessageID).Round
	}
	slices.SortStableFunc(requests, func(a, b *RequestRecord) int { return cmp.Compare(rounds[a], rounds[b]) })
	return requests
}

func (t *Table) PutRequest(message *schema.Message, request RequestRecord) {
	if previous := t.TakeRequest(message.ConversationID, message.Author); previous != nil {
		request.FirstRound = min(request.FirstRound, previous.FirstRound)
		request.EarlierIDs = schema.AppendBounded(previous.EarlierIDs, previous.MessageID, maxEarlierRequestCount)
	}
	request.MessageID = message.ID
	t.DB.PutValue(buildRequestKey(message.ConversationID, message.Author), request)
	t.Count++
	t.recordAnswer(&request, false)
}

// TakeRequest deletes and returns the member's unanswered request, or returns nil.
func (t *Table) TakeRequest(conversationID schema.ID, memberKey [32]byte) *RequestRecord {
	request := t.FindRequest(conversationID, memberKey)
	if request != nil {
		t.DB.Delete(buildRequestKey(conversationID, memberKey))
		t.Count--
		t.recordAnswer(request, true)
	}
	return request
}

// TakeRequests deletes and returns the unanswered requests of a conversation.
func (t *Table) TakeRequests(conversationID schema.ID) []*RequestRecord {
	prefix := schema.TableRequests.BuildKey(conversationID[:])
	requests := database.ListValues[RequestRecord](&t.DB, prefix)
	t.DB.DeletePrefix(prefix)
	t.Count -= len(requests)
	for _, request := range requests {
		t.recordAnswer(request, true)
	}
	return requests
}

// recordAnswer logs whether request is answered. A declined mark holds the answer to a text.
func (t *Table) recordAnswer(request *RequestRecord, isAnswered bool) {
	if !request.IsText {
		t.Account.RecordFact(request.MessageID.BuildRegisterKey(account.KindRequest), isAnswered)
	}
}

// IsRequestLogged reports whether any copy of the profile has received the request.
func (t *Table) IsRequestLogged(id schema.ID) bool {
	return len(t.Account.ListSeries(id.BuildRegisterKey(account.KindRequest))) > 0
}

// IsRequestAnswered reports whether the log shows that another copy accepted or declined the request.
func (t *Table) IsRequestAnswered(id schema.ID) bool {
	record := t.Account.Find(id.BuildRegisterKey(account.KindRequest))
	isAnswered, _ := account.Decode[bool](record)
	return isAnswered && record.IsForeign
}

// buildRepeatedRequestKey returns the key that marks a request of a member whose chat was listed, and which so needed no answer.
func buildRepeatedRequestKey(id schema.ID) account.Key {
	return id.BuildRegisterKey(account.KindRequest).WithChangeID(1)
}

// ScreenContactRequest reports whether another copy has dealt with the request with id, from the contact of conversation.
// A listed chat takes a repeated request again, because the other copy's reply may never have been sent.
func (t *Table) ScreenContactRequest(conversation *schema.Conversation, id schema.ID) bool {
	if t.IsRequestAnswered(id) {
		return true
	}
	if conversation.IsListed() {
		t.Account.RecordFact(buildRepeatedRequestKey(id), true)
		return false
	}
	return t.Account.Find(buildRepeatedRequestKey(id)) != nil
}

// Wire connects t to its dependencies, and precedes every other use.
func (t *Table) Wire(env *environment.Environment, conversations *conversations.Components, messages *messages.Table) {
	*t = Table{Environment: env, conversations: &conversations.Table, messages: messages}
}
