package eraser

import (
	"slices"

	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/requests"
	"hushmarket.example/hush/client/internal/component/resends"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/schema"
)

// Eraser deletes what every table holds of a conversation.
type Eraser struct {
	*environment.Environment
	conversations *conversations.Table
	messages      *messages.Table
	requests      *requests.Table
	resends       *resends.Table
	readers       *readers.Table
	outbox        *outbox.Outbox
	notices       *conversations.Notices
}

// DeleteContent deletes the conversation's messages, names, notices and requests. It keeps the actions that have overtaken their
// targets, because the conversation's channels are still read, and those records are not read again.
func (e *Eraser) DeleteContent(conversation *schema.Conversation) {
	var earlyActions []*schema.Message
	if slices.ContainsFunc(e.readers.Pending, func(r *readers.Reader) bool { return r.OwnerID == conversation.ID && r.HasTexts() }) {
		earlyActions = e.messages.ListEarlyActions(conversation)
	}
	e.deleteAllContent(conversation)
	e.messages.ReinsertActions(conversation, earlyActions)
}

func (e *Eraser) deleteAllContent(conversation *schema.Conversation) {
	id := conversation.ID
	e.resends.DeleteResend(id)
	e.notices.RemoveChatNotices(id)
	for _, list := range []schema.Table{schema.TableHistory, schema.TableActions, schema.TableNames} {
		for _, message := range database.ListValues[schema.Message](&e.DB, list.BuildKey(id[:])) {
			e.messages.DeleteMessage(message)
		}
	}
	e.requests.TakeRequests(id)
	e.DB.DeletePrefix(messages.BuildDeferredPrefix(id))
	for _, t := range []schema.Table{
		schema.TableUpdates, schema.TableGaps, schema.TableHeld, schema.TableAuthors, schema.TableSentEnvelopes,
		schema.TableHistoryEvents, schema.TableGroupOutcomes, schema.TableGroupPins, schema.TableDrafts,
		schema.TableExpiredTexts, schema.TableExpiredParts, schema.TableWithheldPosts, schema.TableRelayedPosts,
	} {
		e.DB.DeletePrefix(t.BuildKey(id[:]))
	}
}

func (e *Eraser) DeleteConversation(conversation *schema.Conversation) {
	id := conversation.ID
	e.deleteAllContent(conversation)
	e.outbox.RemoveEntries(e.outbox.ListEntries(conversation)...)
	e.DB.DeletePrefix(schema.TableWelcomes.BuildKey(id[:]))
	e.readers.SetWatches(id)
	e.conversations.RemoveConversation(conversation)
}

// Wire connects e to its dependencies, and precedes every other use.
func (e *Eraser) Wire(
	env *environment.Environment, conversations *conversations.Components, messages *messages.Table,
	requests *requests.Table, resends *resends.Table, readers *readers.Components, outbox *outbox.Outbox,
) {
	*e = Eraser{
		Environment: env, conversations: &conversations.Table, messages: messages, requests: requests, resends: resends,
		readers: &readers.Table, outbox: outbox, notices: &conversations.Notices,
	}
}

// DeleteExceptDepartures is DeleteConversation, but keeps this member's statements that it has left, under a hidden record.
func (e *Eraser) DeleteExceptDepartures(conversation *schema.Conversation) {
	e.outbox.AbandonRemovedGroup(conversation)
	departures := slices.DeleteFunc(e.outbox.ListSentEnvelopes(conversation), func(sent *database.Transient[schema.SentEnvelope]) bool {
		return !e.Profile.IsOwnDeparture(&sent.Value)
	})
	queued := slices.DeleteFunc(e.outbox.ListEntries(conversation, schema.RouteFork, schema.RouteWelcome),
		func(entry *schema.OutboxEntry) bool {
			sent := schema.NewSentEnvelope(entry)
			return !e.Profile.IsOwnDeparture(sent) && !outbox.IsWithdrawal(sent.JoinFragments())
		})
	e.DeleteConversation(conversation)
	if len(departures)+len(queued) == 0 {
		return
	}
	hidden := &schema.Conversation{
		ID: conversation.ID, State: schema.ConversationLeft, Group: &schema.Group{Departure: schema.Departure{IsDeleted: true}},
	}
	e.conversations.TrackConversation(hidden)
	e.DB.SaveRecord(hidden)
	for _, sent := range departures {
		database.PutTransient(&e.DB, sent.Value.BuildKey(), sent.Round, sent.Value)
	}
	for _, entry := range queued {
		e.outbox.RetransmitEnvelope(*schema.NewSentEnvelope(entry))
	}
}
